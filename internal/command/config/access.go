package config

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/reload"
	"ledgersync/internal/query/access"
)

// accessPollInterval is how often the token file and the certificate are compared. A change applies within two intervals.
const accessPollInterval = 500 * time.Millisecond

// Access is the protection of the query port. Its zero value is plain HTTP without a token.
type Access struct {
	// GetCertificate and GetTokens return the last valid content of their files. Each is nil without its files.
	GetCertificate endpoint.CertificateFunc
	GetTokens      func() *access.Tokens
	// CORSOrigins is in the form in which a browser sends an origin.
	CORSOrigins []string

	// files is by the key of the setting.
	files map[string]reloadableFiles
}

type reloadableFiles interface {
	Reload() error
	Poll() (hasChanged bool, err error)
}

// FormatURL returns the base URL of the query port at listener.
func (a *Access) FormatURL(listener net.Listener) string {
	if a.GetCertificate != nil {
		return "https://" + listener.Addr().String()
	}
	return "http://" + listener.Addr().String()
}

// LoadAccess reads the certificate and the tokens, and validates the origins.
func (q *Query) LoadAccess() (*Access, error) {
	if err := q.ResolveBackupLocations(); err != nil {
		return nil, err
	}
	if (q.TLSCertificateFile == "") != (q.TLSKeyFile == "") {
		return nil, fmt.Errorf("--tls-certificate is %q and --tls-key is %q, expected both or neither", q.TLSCertificateFile, q.TLSKeyFile)
	}
	result := &Access{files: map[string]reloadableFiles{}}
	if q.TLSCertificateFile != "" {
		files, err := reload.Open(parseCertificate, q.TLSCertificateFile, q.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-certificate %s with --tls-key %s: %w", q.TLSCertificateFile, q.TLSKeyFile, err)
		}
		result.GetCertificate, result.files["tls_certificate"] = files.Get, files
	}
	for _, text := range q.CORSOrigins {
		origin, err := parseOrigin(text)
		if err != nil {
			return nil, err
		}
		result.CORSOrigins = append(result.CORSOrigins, origin)
	}
	if q.TokenFile != "" {
		files, err := reload.Open(parseTokens, q.TokenFile)
		if err != nil {
			return nil, fmt.Errorf("--token-file %s: %w", q.TokenFile, err)
		}
		result.GetTokens, result.files["token_file"] = files.Get, files
	} else if os.Getenv(TokenVariable) != "" {
		slog.Warn("the query endpoint requires no token: " + TokenVariable + " is only for clients; give --token-file")
	}
	return result, nil
}

func parseTokens(contents [][]byte, previous *access.Tokens) (*access.Tokens, error) {
	tokens, err := access.ParseTokens(contents[0], previous)
	if err == nil && tokens.GetCount() == 0 {
		slog.Warn("the token file has no token, so every request but the probes is refused")
	}
	return tokens, err
}

// parseCertificate never replaces a certificate by an expired one, which every client would refuse.
func parseCertificate(contents [][]byte, previous *tls.Certificate) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(contents[0], contents[1])
	if err != nil {
		return nil, err
	}
	if expiryTime := certificate.Leaf.NotAfter; previous != nil && time.Now().After(expiryTime) {
		return nil, fmt.Errorf("the certificate expired at %s", expiryTime.Format(time.RFC3339))
	}
	return &certificate, nil
}

// WatchFiles reloads the tokens and the certificate when their files change, and at each of hangups, until ctx ends. registerer may be nil.
func (a *Access) WatchFiles(ctx context.Context, hangups <-chan os.Signal, registerer prometheus.Registerer) {
	isInvalid := promauto.With(registerer).NewGaugeVec(prometheus.GaugeOpts{
		Name: "ledgersync_store_access_file_invalid", Help: "1 while the file of a setting is invalid, and its previous content applies.",
	}, []string{"setting"})
	isInvalid.WithLabelValues("token_file")
	isInvalid.WithLabelValues("tls_certificate")
	report := func(setting string, err error) {
		if err != nil {
			isInvalid.WithLabelValues(setting).Set(1)
			slog.Error("the file is invalid; its previous content still applies", "setting", setting, "error", err)
			return
		}
		isInvalid.WithLabelValues(setting).Set(0)
		slog.Info("reloaded the file", "setting", setting)
	}
	ticker := time.NewTicker(accessPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
			for setting, files := range a.files {
				report(setting, files.Reload())
			}
		case <-ticker.C:
			for setting, files := range a.files {
				if hasChanged, err := files.Poll(); hasChanged {
					report(setting, err)
				}
			}
		}
	}
}

// OpenAccessLog returns nil if q has no access log.
func (q *Query) OpenAccessLog(storeName string) (*access.Log, error) {
	if q.AccessLog == "" {
		return nil, nil
	}
	log, err := access.OpenLog(q.AccessLog, storeName)
	if err != nil {
		return nil, fmt.Errorf("--access-log: %w", err)
	}
	return log, nil
}

// ReadToken returns the bearer token that a client takes from the file at path. Errors name flagName.
func ReadToken(flagName, path string) (string, error) {
	content, err := reload.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", flagName, err)
	}
	token, err := access.SelectClientToken(content)
	if err != nil {
		return "", fmt.Errorf("%s %s: %w", flagName, path, err)
	}
	return token, nil
}
