package nodeclient

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
)

// PinCertificate makes c accept exactly the server that has the first
// certificate of a PEM file, under any host name. Call it before any request.
func (c *Client) PinCertificate(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	block, rest := pem.Decode(content)
	for block != nil && block.Type != "CERTIFICATE" {
		block, rest = pem.Decode(rest)
	}
	if block == nil {
		return fmt.Errorf("%s has no PEM certificate", path)
	}
	c.http.Transport.(*http.Transport).TLSClientConfig = &tls.Config{
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain and the name.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, block.Bytes) {
				return fmt.Errorf("the server's certificate is not that of %s", path)
			}
			return nil
		},
	}
	return nil
}
