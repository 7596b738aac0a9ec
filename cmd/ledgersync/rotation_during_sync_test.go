package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// startPacedMirror serves the transactions of source only up to the returned ledger. Later requests wait.
func startPacedMirror(t *testing.T, source *generatortest.Chain) (url string, lastLedger *atomic.Uint32) {
	url, _ = startHistoryMirror(t, source)
	lastLedger = new(atomic.Uint32)
	return startInterceptingProxy(t, url, func(_ http.ResponseWriter, request *http.Request) bool {
		for strings.HasPrefix(request.URL.Path, "/transactions/") &&
			request.URL.Path[1:] > archive.GetCheckpointPath(archive.CategoryTransactions, chain.Sequence(lastLedger.Load())) {
			if !wait.Sleep(request.Context(), 5*time.Millisecond) {
				return true
			}
		}
		return false
	}), lastLedger
}

// syncRotation is a cluster under load whose sync advances by two segments during each restart.
type syncRotation struct {
	*restartableCluster
	load         *queryLoad
	tlsConfig    *tls.Config
	token        string
	mirrorLedger *atomic.Uint32
}

// waitForMirrorLedger returns once every store is connected, and the node has what the mirror serves.
func (r *syncRotation) waitForMirrorLedger() {
	r.t.Helper()
	testutil.WaitUntilWithin(r.t, testTimeout, fmt.Sprint("ledger ", r.mirrorLedger.Load()), func() bool {
		var status protocol.Status
		_, body := sendRequest(r.t, r.tlsConfig, http.MethodGet, r.stores[0].queryURL+"/v1/status", "", "Authorization", "Bearer "+r.token)
		return json.Unmarshal([]byte(body), &status) == nil && status.Watermark >= chain.Sequence(r.mirrorLedger.Load()) &&
			status.Progress.SegmentsUnderReplicated == 0 &&
			!slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return !store.Connected })
	})
}

// restart stops process while segments are in flight. Only a kill may cause status 503 without a timeout.
func (r *syncRotation) restart(process *restartableProcess, isKilled bool) {
	r.load.setTargets(r.token, r.listQueryURLs(process)...)
	r.load.allowUnavailable(isKilled)
	if r.mirrorLedger.Add(128); isKilled {
		require.NoError(r.t, process.Process.Kill())
		process.waitForExit()
	} else {
		process.terminate(r.t)
	}
	r.load.waitForRequests()
	if r.startProcess(process); process.socket != nil {
		process.waitForOutput(r.t, "msg=quorum")
	}
	r.waitForMirrorLedger()
	r.load.allowUnavailable(false)
	r.load.setTargets(r.token, r.listQueryURLs(nil)...)
	r.load.waitForRequests()
}

func TestEverySecretRotatesDuringASyncWithKills(t *testing.T) {
	t.Parallel()
	const restartCount, oldToken, newToken = 14, secretPrefix + "old", secretPrefix + "new"
	const lastLedger = 63 + 128*(restartCount+1)
	source, directory := generatortest.Generate(t, lastLedger, 1), t.TempDir()
	r := &syncRotation{tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()}, token: oldToken}
	replaceFile := func(name, content string) {
		require.NoError(t, os.Rename(writeTestFile(t, name, content), filepath.Join(directory, name)))
	}
	oldCertificate, oldKey := createCertificate(t, r.tlsConfig.RootCAs, 2998)
	newCertificate, newKey := createCertificate(t, r.tlsConfig.RootCAs, 2999)
	replaceFile("tokens", oldToken)
	replaceFile("certificate", oldCertificate+oldKey)
	mirror, mirrorLedger := startPacedMirror(t, source)
	r.mirrorLedger = mirrorLedger
	mirrorLedger.Store(63)
	r.restartableCluster = launchRestartableCluster(t, source, mirror,
		"--token-file", directory+"/tokens", "--tls-certificate", directory+"/certificate", "--tls-key", directory+"/certificate")
	r.waitForMirrorLedger()
	r.load = startQueryLoad(t, r.tlsConfig, 63, oldToken, r.listQueryURLs(nil)...)
	waitForStatusCode := func(token string, expected int) {
		for _, url := range r.listQueryURLs(nil) {
			testutil.WaitUntil(t, fmt.Sprint("status ", expected), func() bool {
				actual, _ := sendRequest(t, r.tlsConfig, http.MethodGet, url+"/v1/ledgers/2", "", "Authorization", "Bearer "+token)
				return actual == expected
			})
		}
	}

	startCommand(t, "secret", "add", "--config", r.configPath).requireExit(t, exitSuccess)
	replaceFile("tokens", formatToken("old", "query")+formatToken("new", "query"))
	replaceFile("certificate", newCertificate+newKey)
	for index, process := range slices.Concat(r.stores, r.workers, r.coordinators) {
		r.restart(process, index%2 == 0)
	}
	waitForStatusCode(newToken, http.StatusOK)
	r.token = newToken
	r.load.setTargets(newToken, r.listQueryURLs(nil)...)
	replaceFile("tokens", formatToken("new", "query")+formatToken("default", "audit"))
	waitForStatusCode(oldToken, http.StatusUnauthorized)
	startCommand(t, "secret", "retire", "--config", r.configPath).requireExit(t, exitSuccess)
	for index, process := range slices.Concat(r.stores, r.coordinators) {
		r.restart(process, index%2 == 1)
	}

	mirrorLedger.Store(lastLedger)
	r.waitForMirrorLedger()
	r.load.stop()
	startProgram(t, nil, nil, "env", "SSL_CERT_FILE="+writeTestFile(t, "authority", newCertificate), os.Args[0], "verify",
		"--node", r.stores[0].queryURL, "--token-file", directory+"/tokens", "--trusted-hashes", source.TrustedHashesPath,
	).requireExit(t, exitSuccess, fmt.Sprint("proven by the trusted hash up to ledger ", lastLedger))
	t.Logf("%d requests, and %d with status 503", r.load.successCount.Load(), r.load.unavailableCount.Load())
}
