package transport

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// This file authenticates peers. A peer is known by its public key, whose possession the handshake proves, and by nothing
// else in its certificate. Two processes connect if they share any secret: the client lists the IDs of its secrets in the
// server name, and the server names the one that it has chosen in its request for a certificate.

var errUnknownKey = errors.New("the peer's key is of no secret of this process")

func hasPeerKey(state *tls.ConnectionState, key ed25519.PublicKey) bool {
	return len(state.PeerCertificates) > 0 && key.Equal(state.PeerCertificates[0].PublicKey)
}

// isMember reports whether the peer is a store, a coordinator or an operator.
func (c *Credentials) isMember(state *tls.ConnectionState) bool {
	for index := range c.identities {
		if hasPeerKey(state, c.identities[index].memberPublicKey) {
			return true
		}
	}
	return false
}

// NewTLSConfig returns the configuration of a client. It accepts only a member as the server, so no worker can pose as one.
func (c *Credentials) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         strings.Join(append(c.ListSecretIDs(), ServerName), "."),
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain and the name.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !c.isMember(&state) {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: errUnknownKey}
			}
			return nil
		},
		GetClientCertificate:        c.selectClientCertificate,
		DynamicRecordSizingDisabled: true,
	}
}

func (c *Credentials) selectClientCertificate(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	selected := &c.identities[0]
	for index := range c.identities {
		subject := c.identities[index].workerCertificate.Leaf.RawSubject // It has the ID of the secret.
		if slices.ContainsFunc(request.AcceptableCAs, func(name []byte) bool { return bytes.Equal(name, subject) }) {
			selected = &c.identities[index]
		}
	}
	return cmp.Or(selected.memberCertificate, selected.workerCertificate), nil
}

// newServerConfig returns the configuration of a member's port, which accepts members and workers.
func (c *Credentials) newServerConfig() *tls.Config {
	ids, configs := c.ListSecretIDs(), make([]*tls.Config, len(c.identities))
	for index, identity := range c.identities {
		configs[index] = identity.newServerConfig()
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		index := slices.IndexFunc(ids, func(id string) bool { return strings.Contains(hello.ServerName, id) })
		return configs[max(index, 0)], nil // Without a shared secret, the client finds out and names the cause.
	}}
}

func (i *identity) newServerConfig() *tls.Config {
	names := x509.NewCertPool() // only sent; VerifyConnection decides
	names.AddCert(i.memberCertificate.Leaf)
	names.AddCert(i.workerCertificate.Leaf)
	workerPublicKey := i.workerKey.Public().(ed25519.PublicKey)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		NextProtos:   []string{"h2", "http/1.1"},
		Certificates: []tls.Certificate{*i.memberCertificate},
		ClientCAs:    names,
		ClientAuth:   tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !hasPeerKey(&state, i.memberPublicKey) && !hasPeerKey(&state, workerPublicKey) {
				return errUnknownKey
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// restrictWorkers returns handler, of which a worker reaches only the routes that match workerPatterns.
func (c *Credentials) restrictWorkers(handler http.Handler, workerPatterns []string) http.Handler {
	workerRoutes := http.NewServeMux()
	for _, pattern := range workerPatterns {
		workerRoutes.Handle(pattern, handler)
	}
	warnings := rate.Sometimes{Interval: time.Second}
	workerRoutes.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		message := fmt.Sprintf("a worker's secret does not permit %.20s %.200q", request.Method, request.URL.Path)
		warnings.Do(func() { slog.Warn("refused a request", "client", request.RemoteAddr, "cause", message) })
		http.Error(writer, message, http.StatusForbidden)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c.isMember(request.TLS) {
			handler.ServeHTTP(writer, request)
		} else {
			workerRoutes.ServeHTTP(writer, request)
		}
	})
}
