package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

// minStoreTimeout is the shortest timeout that a store applies to a request of queryLoad: that of the first attempt to read from a peer.
// A stall of the machine causes status 503 only through a timeout, and never shortens a request, so it explains no faster 503.
const minStoreTimeout = time.Second

// queryLoad sends requests without retries from several clients, of which half open a connection for each. Any failure fails the test,
// except status 503 after minStoreTimeout. TestRotationFailsNoQuery of package simulator forbids that too, in virtual time.
type queryLoad struct {
	t *testing.T
	// mutex is shared by the requests in progress, so that setTargets waits for them as a load balancer does.
	mutex        sync.RWMutex
	urls         []string
	token        string
	successCount atomic.Int64
	stop         func()
	// allowsUnavailable permits status 503 after any duration.
	allowsUnavailable bool
	// unavailableCount is the number of replies with status 503, which successCount lacks.
	unavailableCount atomic.Int64
}

// startQueryLoad reads ledgers up to lastLedger and the watermark, which needs a quorum.
func startQueryLoad(t *testing.T, tlsConfig *tls.Config, lastLedger int, token string, urls ...string) *queryLoad {
	const clientCount = 4
	load := &queryLoad{t: t, urls: urls, token: token}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for index := range clientCount {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: index%2 == 0}}
		running.Go(func() {
			defer client.CloseIdleConnections()
			for count := index; ctx.Err() == nil; count++ {
				path := []string{"/v1/watermark", fmt.Sprint("/v1/ledgers/", count*67%lastLedger+1)}[count%2]
				if err := load.sendRequest(client, count/2, path); err != nil {
					t.Errorf("request %d under load: %v", load.successCount.Load(), err)
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	load.stop = func() { cancel(); running.Wait() }
	t.Cleanup(load.stop)
	return load
}

func (l *queryLoad) sendRequest(client *http.Client, index int, path string) error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	request, err := http.NewRequest(http.MethodGet, l.urls[index%len(l.urls)]+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+l.token)
	startTime := time.Now()
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	duration := time.Since(startTime)
	mayBeUnavailable := l.allowsUnavailable || duration >= minStoreTimeout
	switch {
	case response.StatusCode == http.StatusOK:
		l.successCount.Add(1)
	case response.StatusCode == http.StatusServiceUnavailable && mayBeUnavailable:
		l.unavailableCount.Add(1)
	default:
		return fmt.Errorf("%s: status %d after %v, %s", request.URL, response.StatusCode, duration, body)
	}
	return err
}

func (l *queryLoad) setTargets(token string, urls ...string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.token, l.urls = token, urls
}

func (l *queryLoad) allowUnavailable(isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.allowsUnavailable = isAllowed
}

// waitForRequests returns once the present state has been under load.
func (l *queryLoad) waitForRequests() {
	l.t.Helper()
	minCount := l.successCount.Load() + 40
	testutil.WaitUntil(l.t, "more requests", func() bool { return l.successCount.Load() >= minCount || l.t.Failed() })
	if l.t.Failed() {
		l.t.FailNow()
	}
}

// createCertificate returns a self-signed certificate for loopback with its key, and adds it to roots.
func createCertificate(t *testing.T, roots *x509.CertPool, expiryYear int) (certificatePEM, keyPEM string) {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Date(expiryYear, 1, 1, 0, 0, 0, 0, time.UTC), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	roots.AppendCertsFromPEM(certificate)
	return string(certificate), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

func TestTokensAndCertificateRotateUnderLoad(t *testing.T) {
	t.Parallel()
	const storeCount, oldToken, newToken = 2, secretPrefix + "old", secretPrefix + "new"
	source, directory, tlsConfig := generatortest.Generate(t, 255, 1), t.TempDir(), &tls.Config{RootCAs: x509.NewCertPool()}
	oldCertificate, oldKey := createCertificate(t, tlsConfig.RootCAs, 2998)
	newCertificate, newKey := createCertificate(t, tlsConfig.RootCAs, 2999)
	expiredCertificate, expiredKey := createCertificate(t, tlsConfig.RootCAs, 2001)
	// The files are behind a link that is replaced, as in a volume of Kubernetes.
	mount := filepath.Join(t.TempDir(), "current")
	replaceFiles := func(tokens, certificate, key string) {
		target := filepath.Dir(writeTestFile(t, "tokens", tokens))
		require.NoError(t, os.WriteFile(filepath.Join(target, "certificate"), []byte(certificate), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(target, "key"), []byte(key), 0o600))
		require.NoError(t, os.Symlink(target, mount+".new"))
		require.NoError(t, os.Rename(mount+".new", mount))
	}
	replaceFiles(oldToken, oldCertificate, oldKey)
	node := startSync(t, directory, source, "--stores", fmt.Sprint(storeCount),
		"--token-file", mount+"/tokens", "--tls-certificate", mount+"/certificate", "--tls-key", mount+"/key")
	url := node.waitForOutput(t, endpointMarker)
	getStatusCode := func(token string) int {
		code, _ := sendRequest(t, tlsConfig, http.MethodGet, url+"/v1/ledgers/255", "", "Authorization", "Bearer "+token)
		return code
	}
	testutil.WaitUntilWithin(t, testTimeout, "the last ledger", func() bool { return getStatusCode(oldToken) == http.StatusOK })
	load := startQueryLoad(t, tlsConfig, 255, oldToken, url)
	// waitForLines waits until each store and sync itself have logged text for the count-th time.
	waitForLines := func(count int, text string) {
		t.Helper()
		testutil.WaitUntil(t, text, func() bool {
			return countLogLines(t, directory, text) >= count*storeCount && strings.Count(node.output.String(), text) >= count
		})
		load.waitForRequests()
	}
	const reloaded, invalid = `msg="reloaded the file" setting=`, `its previous content still applies" setting=`

	overlap := formatToken("old", "query") + formatToken("new", "query")
	replaceFiles(overlap, newCertificate, oldKey)
	waitForLines(1, reloaded+"token_file")
	waitForLines(1, invalid+"tls_certificate")
	load.setTargets(newToken, url)

	replaceFiles(overlap+"scope = 1", expiredCertificate, expiredKey)
	waitForLines(1, invalid+"token_file")
	waitForLines(1, "the certificate expired at 2001")

	replaceFiles(formatToken("new", "query"), newCertificate, newKey)
	waitForLines(2, reloaded+"token_file")
	waitForLines(1, reloaded+"tls_certificate")
	if code := getStatusCode(oldToken); code != http.StatusUnauthorized {
		t.Errorf("the removed token: expected status 401, actual %d", code)
	}
	connection, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), tlsConfig)
	require.NoError(t, err)
	defer connection.Close()
	if year := connection.ConnectionState().PeerCertificates[0].NotAfter.Year(); year != 2999 {
		t.Errorf("expected the certificate that expires in 2999, actual %d", year)
	}

	// Only the signal reloads files that have not changed.
	require.NoError(t, node.Process.Signal(syscall.SIGHUP))
	waitForLines(3, reloaded+"token_file")
	waitForLines(2, reloaded+"tls_certificate")
	load.stop()
	if startCount := countLogLines(t, directory, queryMarker); startCount != storeCount {
		t.Errorf("expected no restart of the %d stores, actual %d starts", storeCount, startCount)
	}
	t.Logf("%d requests", load.successCount.Load())
}
