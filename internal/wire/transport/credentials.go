// Package transport connects the roles: mutual TLS derived from the cluster
// secret, typed calls and streams to the leading coordinator, and HTTP for bulk
// data.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/reload"
)

// ServerName is the name in the certificate of every member. Possession of a
// key authenticates a peer; its address does not.
const ServerName = "ledgersync"

// Credentials is the keys and certificates of a secret file.
type Credentials struct {
	identities []identity // one for each secret
	dial       dial.Func  // nil outside a simulation
}

// identity is the keys of one secret, with their self-signed certificates.
type identity struct {
	keySet
	// memberCertificate is nil for a worker.
	memberCertificate, workerCertificate *tls.Certificate
}

// WithDialer returns a copy of c whose clients connect with connect instead of the operating system.
func (c *Credentials) WithDialer(connect dial.Func) *Credentials {
	result := *c
	result.dial = connect
	return &result
}

// RestrictToWorker returns a copy of c without the members' keys.
func (c *Credentials) RestrictToWorker() *Credentials {
	result := &Credentials{identities: slices.Clone(c.identities), dial: c.dial}
	for index := range result.identities {
		result.identities[index].memberKey, result.identities[index].memberCertificate = nil, nil
	}
	return result
}

// IsWorker reports whether c can act only as a worker.
func (c *Credentials) IsWorker() bool { return c.identities[0].memberKey == nil }

// ListSecretIDs returns a public name of each secret, which a cluster secret and its worker's secret share.
func (c *Credentials) ListSecretIDs() (ids []string) {
	for _, identity := range c.identities {
		ids = append(ids, identity.getID())
	}
	return ids
}

func (c *Credentials) connect(ctx context.Context, network, address string) (net.Conn, error) {
	if c.dial != nil {
		ctx = dial.WithFunc(ctx, c.dial)
	}
	return dial.Connect(ctx, network, address, dialTimeout)
}

// LoadCredentials derives credentials from the secret file at path.
func LoadCredentials(path string) (*Credentials, error) {
	content, err := reload.ReadFile(path)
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
	keySets, err := parseSecretFile(content)
	if err != nil {
		return nil, err
	}
	credentials := new(Credentials)
	for _, keys := range keySets {
		added := identity{keySet: keys}
		if added.workerCertificate, err = createCertificate(keys.workerKey, "worker-"+keys.getID()); err != nil {
			return nil, err
		}
		if keys.memberKey != nil {
			if added.memberCertificate, err = createCertificate(keys.memberKey, ServerName); err != nil {
				return nil, err
			}
		}
		credentials.identities = append(credentials.identities, added)
	}
	return credentials, nil
}

func createCertificate(key ed25519.PrivateKey, name string) (*tls.Certificate, error) {
	// The validity period is unbounded so that a skewed clock cannot split the cluster.
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: name},
		DNSNames:              []string{name},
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
	leaf, err := x509.ParseCertificate(certificateDER)
	return &tls.Certificate{Certificate: [][]byte{certificateDER}, PrivateKey: key, Leaf: leaf}, err
}
