package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// accessCluster is a synced cluster with three coordinators and a proxy in its environment.
type accessCluster struct {
	*cluster.Cluster
	directory         string
	internalAddresses []string
	credentials       *transport.Credentials
	status            *protocol.Status
	proxyRequestCount atomic.Int32
}

func startAccessCluster(t *testing.T) *accessCluster {
	source, c := generatortest.Generate(t, 511, 1), &accessCluster{directory: t.TempDir()}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c.proxyRequestCount.Add(1) == 1 {
			t.Errorf("the proxy received %s %s", request.Method, request.Host)
		}
		writer.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(proxy.Close)
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	require.NoError(t, err)
	directory, err := cluster.OpenDirectory(c.directory)
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	c.Cluster, err = cluster.New(directory, cluster.Spec{
		Coordinators: 3, Anchors: anchors, Node: config.Node{Stores: 2, Replicas: 2, Workers: 2, Mirrors: []string{source.ArchiveDirectory}},
		Environment: []string{"HTTPS_PROXY=" + proxy.URL, "HTTP_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy="},
		Advertise: func(_ *cluster.Process, listenAddress string) (string, error) {
			c.internalAddresses = append(c.internalAddresses, listenAddress)
			// net/http never sends a loopback address to a proxy. The unspecified address reaches the same socket.
			return strings.Replace(listenAddress, "127.0.0.1", "0.0.0.0", 1), nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(c.Stop)
	c.Start()
	testutil.WaitUntilWithin(t, testTimeout, "the state synced", func() bool {
		if t.Failed() {
			t.FailNow()
		}
		c.status, _ = getNodeStatus(t.Context(), c.getQueryURL())
		return c.status != nil && c.status.State == protocol.StateSynced
	})
	c.credentials, err = transport.LoadCredentials(filepath.Join(c.directory, syncSecretFileName))
	require.NoError(t, err)
	return c
}

func (c *accessCluster) getQueryURL() string {
	return "http://" + c.ListProcesses(cluster.RoleStore)[0].QueryAddress
}

func TestAccess(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	t.Run("internal ports require the secret", c.testInternalPorts)
	t.Run("keys are private", c.testKeyModes)
	t.Run("foreign processes are refused", c.testForeignProcesses)
	t.Run("the query port is read-only and bounded", c.testQueryPort)
}

// sendRequest returns the status code and body of the reply, or 0 and the error.
func sendRequest(t *testing.T, tlsConfig *tls.Config, method, url, body string, headers ...string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func (c *accessCluster) testInternalPorts(t *testing.T) {
	if len(c.internalAddresses) != 3+2 {
		t.Fatalf("expected one port of each coordinator and store, actual %v", c.internalAddresses)
	}
	other, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	// These clients accept the server, so only the server can end the handshake.
	withoutCertificate, withOtherSecret := c.credentials.NewTLSConfig(), c.credentials.NewTLSConfig()
	withoutCertificate.GetClientCertificate = nil
	withOtherSecret.GetClientCertificate = other.NewTLSConfig().GetClientCertificate
	for _, address := range c.internalAddresses {
		if code, text := sendRequest(t, c.credentials.NewTLSConfig(), http.MethodGet, "https://"+address+"/version", ""); code == 0 {
			t.Errorf("%s: expected a reply with the secret, actual %s", address, text)
		}
		for name, tlsConfig := range map[string]*tls.Config{"no certificate": withoutCertificate, "another secret": withOtherSecret, "another cluster": other.NewTLSConfig()} {
			if code, text := sendRequest(t, tlsConfig, http.MethodGet, "https://"+address+"/version", ""); code != 0 {
				t.Errorf("%s with %s: expected a failed handshake, actual %d %s", address, name, code, text)
			}
		}
		if code, text := sendRequest(t, nil, http.MethodGet, "http://"+address+"/version", ""); code != 0 && !strings.Contains(text, "HTTP request to an HTTPS server") {
			t.Errorf("%s without TLS: expected a refusal, actual %d %s", address, code, text)
		}
	}
}

// listFilesContaining returns the mode of each file under directory that contains text.
func listFilesContaining(t *testing.T, directory string, text []byte) map[string]fs.FileMode {
	modes := map[string]fs.FileMode{}
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, text) {
				modes[path] = info.Mode()
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // The cluster is running.
			return nil
		}
		return err
	})
	require.NoError(t, err)
	return modes
}

func requirePrivateFiles(t *testing.T, directory string, text []byte, minCount int) {
	t.Helper()
	modes := listFilesContaining(t, directory, text)
	if len(modes) < minCount {
		t.Errorf("expected at least %d files with the text, actual %v", minCount, modes)
	}
	for path, mode := range modes {
		if mode != 0o600 {
			t.Errorf("mode of %s: expected 0600, actual %#o", path, mode)
		}
	}
}

func (c *accessCluster) testKeyModes(t *testing.T) {
	secret, err := os.ReadFile(filepath.Join(c.directory, syncSecretFileName))
	require.NoError(t, err)
	requirePrivateFiles(t, c.directory, secret, 1)
	requirePrivateFiles(t, c.directory, []byte("PRIVATE KEY"), 0)
	requirePrivateFiles(t, c.directory, c.credentials.FormatWorkerSecret(), 0)
}

// openSession returns the error that ends a session after its first report, or nil if the leader answers.
func openSession[Report, Command any](t *testing.T, leader *transport.LeaderClient, procedure string, report *Report) error {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	return transport.RunSessions(ctx, leader, procedure, func() transport.SessionHandler[Report, Command] {
		return transport.SessionHandler[Report, Command]{
			SendReports: func(ctx context.Context, send func(*Report) error) error {
				if err := send(report); err != nil {
					return err
				}
				<-ctx.Done()
				return nil
			},
			ApplyCommand: func(context.Context, *Command) error {
				cancel()
				return nil
			},
		}
	})
}

func (c *accessCluster) testForeignProcesses(t *testing.T) {
	membership, err := cluster.ReadMembership(c.directory)
	require.NoError(t, err)
	leader := transport.NewLeaderClient(c.credentials, membership.CoordinatorAddresses)
	defer leader.Close()
	for expected, modify := range map[string]func(*protocol.Hello){
		"protocol version":  func(hello *protocol.Hello) { hello.Version++ },
		"has format":        func(hello *protocol.Hello) { hello.FormatVersion++ },
		"format version is": func(hello *protocol.Hello) { hello.Identity.FormatVersion++ },
		"another chain":     func(hello *protocol.Hello) { hello.Identity.Passphrase = "other" },
		"engine is":         func(hello *protocol.Hello) { hello.Identity.Engine = engine.NameNone },
		"segment size is":   func(hello *protocol.Hello) { hello.Identity.SegmentSize *= 2 },
	} {
		hello := protocol.Hello{Version: protocol.Version, FormatVersion: protocol.FormatVersion, Name: "foreign", Identity: new(c.status.Identity)}
		modify(&hello)
		for role, err := range map[string]error{
			"worker": openSession[protocol.WorkerReport, protocol.WorkerCommand](t, leader, protocol.WorkerSessionProcedure, &protocol.WorkerReport{Hello: &hello}),
			"store": openSession[protocol.StoreReport, protocol.StoreCommand](t, leader, protocol.StoreSessionProcedure,
				&protocol.StoreReport{Hello: &protocol.StoreHello{Hello: hello}}),
		} {
			if refusal, ok := errors.AsType[*transport.RefusedError](err); !ok || !strings.Contains(refusal.Reason, expected) {
				t.Errorf("%s: expected a refusal with %q, actual %v", role, expected, err)
			}
		}
	}
}

func (c *accessCluster) testQueryPort(t *testing.T) {
	const account = "/v1/accounts/GAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAWHF"
	url := c.getQueryURL()
	for _, path := range []string{"/", "/v1/status", "/v1/ledgers/2", "/archive/" + archive.RootStatePath, "/segments", protocol.AdministerProcedure, protocol.WorkerSessionProcedure} {
		for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			if code, text := sendRequest(t, nil, method, url+path, "{}"); code != http.StatusMethodNotAllowed {
				t.Errorf("%s %s: expected 405, actual %d %s", method, path, code, text)
			}
		}
	}
	for _, test := range []struct{ method, path, body, header, expected string }{
		{method: http.MethodGet, path: "/debug/pprof/", expected: "not_found"},
		{method: http.MethodGet, path: "/v1/status?" + strings.Repeat("a", 8<<10), expected: "the limit is"},
		{method: http.MethodGet, path: "/v1/status", header: strings.Repeat("a", 48<<10), expected: "Too Large"},
		{method: http.MethodGet, path: account + "/transactions?limit=201", expected: "invalid_argument"},
		{method: http.MethodPost, path: "/rpc", body: strings.Repeat(" ", 520<<10), expected: "524288"},
		{method: http.MethodPost, path: "/rpc", body: `{"jsonrpc": "2.0", "id": 1, "method": "sendTransaction"}`, expected: "-32601"},
		{method: http.MethodPost, path: "/rpc", body: `{"jsonrpc": "2.0", "id": 1, "method": "getLedgers", "params": {"startLedger": 2, "pagination": {"limit": 100000}}}`, expected: "limit"},
	} {
		if code, text := sendRequest(t, nil, test.method, url+test.path, test.body, "X-Padding", test.header); !strings.Contains(text, test.expected) {
			t.Errorf("%s %.100s %.100s: expected %q, actual %d %.300s", test.method, test.path, strings.TrimSpace(test.body), test.expected, code, text)
		}
	}
	// The server closes a connection whose request never ends, in the headers or in the body.
	var connections []net.Conn
	for _, request := range []string{"GET /v1/status HTTP/1.1\r\n", "POST /rpc HTTP/1.1\r\nHost: node\r\nContent-Length: 10\r\n\r\n", "GET /v1/status HTTP/1.1\r\nHost: node\r\nContent-Length: 10\r\n\r\n"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, request)
		require.NoError(t, errors.Join(err, connection.SetReadDeadline(time.Now().Add(time.Minute))))
		connections = append(connections, connection)
	}
	for index, connection := range connections {
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("incomplete request %d: expected a closed connection, actual %v", index, err)
		}
	}
}
