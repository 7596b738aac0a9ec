package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/spf13/pflag"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/wire/transport"
)

// Default addresses.
const (
	DefaultCoordinatorPort = 7700
	DefaultStorePort       = 7702
	DefaultQueryAddress    = "127.0.0.1:8000"
)

// TokenVariable holds the bearer token that client commands present.
const TokenVariable = EnvironmentPrefix + "TOKEN"

// ListVariables returns the NAME=value pairs that give another process the
// present values of the flags that addFlags binds.
func ListVariables(addFlags func(*pflag.FlagSet)) []string {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	addFlags(flags)
	var pairs []string
	flags.VisitAll(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), " ")
		}
		pairs = append(pairs, GetVariableName(flag.Name)+"="+value)
	})
	return pairs
}

// Membership is what any process needs to reach a cluster.
type Membership struct {
	CoordinatorAddresses []string
	SecretFile           string
}

// AddFlags binds m to flags.
func (m *Membership) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&m.CoordinatorAddresses, "coordinator-addresses", nil, "`HOST:PORT` of each coordinator, separated by commas")
	AddSecretFileFlag(flags, &m.SecretFile)
}

// AddSecretFileFlag binds path to --secret-file.
func AddSecretFileFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "secret-file", "", "`file` with the cluster secret, or for a worker the worker-secret, as written by init")
	MarkPaths(flags, "secret-file")
}

// Resolve validates m and returns the credentials of a store, a coordinator or an operator.
func (m *Membership) Resolve() (*transport.Credentials, error) {
	credentials, err := m.ResolveAnyRole()
	if err == nil && credentials.IsWorker() {
		return nil, fmt.Errorf("--secret-file %s: %w", m.SecretFile, errWorkerSecret)
	}
	return credentials, err
}

// ResolveAnyRole is Resolve, but also accepts a worker's secret.
func (m *Membership) ResolveAnyRole() (*transport.Credentials, error) {
	if err := m.checkAddresses(); err != nil {
		return nil, err
	}
	if m.SecretFile == "" {
		return nil, errors.New("--secret-file is required; give the secret that init wrote, or --config")
	}
	credentials, err := transport.LoadCredentials(m.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("--secret-file: %w", err)
	}
	return credentials, nil
}

func (m *Membership) checkAddresses() error {
	if len(m.CoordinatorAddresses) == 0 {
		return errors.New("--coordinator-addresses is required; give HOST:PORT of each coordinator, or --config")
	}
	for index, address := range m.CoordinatorAddresses {
		m.CoordinatorAddresses[index] = strings.TrimSpace(address)
		if err := endpoint.CheckAddress(m.CoordinatorAddresses[index]); err != nil {
			return fmt.Errorf("--coordinator-addresses: %w", err)
		}
	}
	return nil
}

// Query is the settings of the query port.
type Query struct {
	Listen                         string
	TLSCertificateFile, TLSKeyFile string
	TokenFile, AccessLog           string
	BackupLocations                []string
	CORSOrigins                    []string
	MemoryMB                       uint32 // 0 selects the default
}

// AddFlags binds q to flags, with its present values as the defaults.
func (q *Query) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&q.Listen, "listen", q.Listen, "`HOST:PORT` of the query endpoint (default "+DefaultQueryAddress+", or a free port if that is in use)")
	flags.StringVar(&q.TLSCertificateFile, "tls-certificate", q.TLSCertificateFile, "PEM `file` with the certificate chain of the query endpoint")
	flags.StringVar(&q.TLSKeyFile, "tls-key", q.TLSKeyFile, "PEM `file` with the key of --tls-certificate")
	flags.StringVar(&q.TokenFile, "token-file", q.TokenFile, "`file` with the bearer token, or the named tokens, that queries must present")
	flags.StringVar(&q.AccessLog, "access-log", q.AccessLog, "`file` that receives a line of JSON for each query, or - for standard output")
	flags.StringArrayVar(&q.CORSOrigins, "cors-origin", q.CORSOrigins,
		"`origin`, such as https://app.example, or *, that may call /rpc and /horizon (repeatable)")
	flags.Uint32Var(&q.MemoryMB, "query-memory-mb", q.MemoryMB, "memory for all queries in progress on one store, in `MiB` (default: an eighth of the memory, from 128 to 4096)")
	flags.StringArrayVar(&q.BackupLocations, "backup-location", q.BackupLocations,
		"`location` to which, or below which, the backup command may have the stores upload: "+
			"a directory, or an s3 or gs URL (repeatable; default: none)")
	MarkPaths(flags, "backup-location", "tls-certificate", "tls-key", "token-file", "access-log")
}

// GetLocalURL returns the URL at which the machine that serves q reaches it.
func (q *Query) GetLocalURL() string {
	address := cmp.Or(q.Listen, DefaultQueryAddress)
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		address = net.JoinHostPort("localhost", port)
	}
	if q.TLSCertificateFile != "" {
		return "https://" + address
	}
	return "http://" + address
}

// parseOrigin returns an origin in lower case, without a trailing slash or a default port.
func parseOrigin(text string) (string, error) {
	if text = strings.ToLower(strings.TrimSpace(text)); text == "*" {
		return text, nil
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme == "" || parsed.Host == "" || strings.Contains(parsed.Host, "*") || parsed.Scheme+"://"+parsed.Host != strings.TrimSuffix(text, "/") {
		return "", fmt.Errorf("--cors-origin is %.100q, expected * or SCHEME://HOST[:PORT] without a path", text)
	}
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	return parsed.Scheme + "://" + strings.TrimSuffix(parsed.Host, defaultPort), nil
}
