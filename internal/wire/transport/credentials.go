// Package transport connects the roles: mutual TLS derived from the cluster
// secret, typed calls and streams to the leading coordinator, and HTTP for bulk
// data.
package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"io/fs"
	"math/big"
	"net"
	"os"
	"time"

	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/textfile"
	"ledgersync/internal/storage/vfs"
)

// ServerName is the name in the certificate of every process. Possession of the
// secret authenticates a peer; its address does not.
const ServerName = "ledgersync"

const secretBytes = 32

// Credentials is the certificate and key that a cluster secret determines.
type Credentials struct {
	// CertificatePEM is both the authority and the certificate of every process.
	CertificatePEM []byte
	KeyPEM         []byte

	certificate tls.Certificate
	authority   *x509.CertPool
	dial        dial.Func // nil outside a simulation
}

// WithDialer returns a copy of c whose clients connect with connect instead of the operating system.
func (c *Credentials) WithDialer(connect dial.Func) *Credentials {
	result := *c
	result.dial = connect
	return &result
}

func (c *Credentials) connect(ctx context.Context, network, address string) (net.Conn, error) {
	if c.dial != nil {
		ctx = dial.WithFunc(ctx, c.dial)
	}
	return dial.Connect(ctx, network, address, dialTimeout)
}

// GenerateSecret returns the content of a new secret file.
func GenerateSecret() []byte {
	secret := make([]byte, secretBytes)
	_, _ = rand.Read(secret) // never fails
	return append(hex.AppendEncode(nil, secret), '\n')
}

// CreateSecretFile durably writes a new secret to path with mode 0600. After a
// crash, path is complete or absent. It fails with fs.ErrExist if path exists.
func CreateSecretFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create secret", Path: path, Err: fs.ErrExist}
	}
	return vfs.WritePrivateFile(path, GenerateSecret())
}

// LoadCredentials derives credentials from the secret file at path.
func LoadCredentials(path string) (*Credentials, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read secret: %w", err)
	}
	credentials, err := DeriveCredentials(content)
	if err != nil {
		return nil, fmt.Errorf("secret file %s: %w", path, err)
	}
	return credentials, nil
}

// DeriveCredentials derives credentials from the content of a secret file.
func DeriveCredentials(content []byte) (*Credentials, error) {
	content, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	secret, err := hex.AppendDecode(nil, bytes.TrimSpace(content))
	if err != nil || len(secret) != secretBytes {
		return nil, fmt.Errorf("expected %d hex digits, as written by ledgersync init", 2*secretBytes)
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "ledgersync tls key", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	// The validity period is unbounded so that a skewed clock cannot split the cluster.
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: ServerName},
		DNSNames:              []string{ServerName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
		IsCA:                  true,
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
		authority:      x509.NewCertPool(),
	}
	credentials.authority.AppendCertsFromPEM(credentials.CertificatePEM)
	credentials.certificate, err = tls.X509KeyPair(credentials.CertificatePEM, credentials.KeyPEM)
	return credentials, err
}

// NewTLSConfig returns a configuration, for a client or a server, that accepts
// only peers with the same secret.
func (c *Credentials) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		RootCAs:                     c.authority,
		ServerName:                  ServerName,
		ClientCAs:                   c.authority,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		DynamicRecordSizingDisabled: true,
	}
}
