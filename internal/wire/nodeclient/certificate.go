package nodeclient

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
)

// PinCertificate makes c accept exactly the server that has the first certificate of a PEM file, under any host name. After a
// rotation it accepts the file's new certificate too, since a store loads that with a delay. Call it before any request.
func (c *Client) PinCertificate(path string) error {
	initial, err := readCertificate(path)
	if err != nil {
		return err
	}
	c.http.Transport.(*http.Transport).TLSClientConfig = &tls.Config{
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain and the name.
		VerifyConnection: func(state tls.ConnectionState) error {
			actual := state.PeerCertificates[0].Raw
			if bytes.Equal(actual, initial) {
				return nil
			}
			current, err := readCertificate(path)
			if err == nil && !bytes.Equal(actual, current) {
				return fmt.Errorf("the server's certificate is not that of %s", path)
			}
			return err
		},
	}
	return nil
}

func readCertificate(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(content)
	for block != nil && block.Type != "CERTIFICATE" {
		block, rest = pem.Decode(rest)
	}
	if block == nil {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return block.Bytes, nil
}
