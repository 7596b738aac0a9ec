package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
)

// TestCredentialsInURLsStayPrivate runs a node whose mirrors and network fail in ways that produce errors.
func TestCredentialsInURLsStayPrivate(t *testing.T) {
	t.Parallel()
	const credential = "CREDENTIAL"
	addCredentials := func(url string) string {
		return strings.Replace(url, "://", "://"+credential+"1:"+credential+"2@", 1) + "/?key=" + credential + "3"
	}
	source, directory, configuration := generatortest.Generate(t, 1023, 2), t.TempDir(), t.TempDir()
	aborting := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "ledger") {
			writer.Header().Set("Location", "%"+request.URL.String()) // net/http quotes an invalid location in its error
			writer.WriteHeader(http.StatusFound)
			return
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(aborting.Close)
	live, isNetworkDown := openNetwork(t, source), new(atomic.Bool)
	network := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isNetworkDown.Load() {
			panic(http.ErrAbortHandler)
		}
		live.ServeHTTP(writer, request)
	}))
	t.Cleanup(network.Close)
	bad, good := startMirrors(t, source, archive.GetCheckpointPath(archive.CategoryTransactions, 447)), startMirrors(t, source)
	startCommand(t, "init", "--output", configuration, "--mirror", addCredentials(bad[1]), "--mirror", addCredentials(aborting.URL+"/"+credential+"4"),
		"--network", addCredentials(network.URL+"/"+credential), "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
	requirePrivateFiles(t, configuration, []byte(credential), 1)
	running := startCommand(t, "sync", "--config", filepath.Join(configuration, "ledgersync.toml"), "--data", directory, "--listen", "127.0.0.1:0", "--workers", "2",
		"--transient-timeout", "1s", "--log-level", "debug", "--audit-report", filepath.Join(directory, "audit.json"))
	nodeURL := running.waitForOutput(t, endpointMarker)
	running.waitForOutput(t, "halted at ledger 383")
	isNetworkDown.Store(true)
	testutil.WaitUntilWithin(t, testTimeout, "an error of the network", func() bool {
		status, _ := getNodeStatus(t.Context(), nodeURL)
		return status != nil && strings.Contains(fmt.Sprint(status.Errors), network.URL)
	})
	outputs := map[string]string{
		"status":     startCommand(t, "status", "--node", nodeURL).requireExit(t, exitSuccess, aborting.URL),
		"scan":       startCommand(t, "scan", addCredentials(bad[1]), "--json").requireExit(t, exitFailure),
		"bad scan":   startCommand(t, "scan", addCredentials("ftp://host")).requireExit(t, exitUsage),
		"mirror add": startCommand(t, "mirror", "add", "--data", directory, addCredentials(good[1])).requireExit(t, exitSuccess),
		"bad remove": startCommand(t, "mirror", "remove", "--data", directory, addCredentials(good[3])).requireExit(t, exitFailure, "not a mirror"),
	}
	testutil.WaitUntilWithin(t, testTimeout, "the watermark 1023", func() bool {
		status, _ := getNodeStatus(t.Context(), nodeURL)
		return status != nil && status.Watermark == 1023
	})
	urls := []string{nodeURL + "/", nodeURL + "/v1/status", nodeURL + "/v1/audit", nodeURL + "/metrics", nodeURL + "/readyz"}
	var endpoints cluster.Endpoints
	content, err := os.ReadFile(filepath.Join(directory, "endpoints.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &endpoints))
	for _, address := range endpoints.Admin {
		urls = append(urls, "http://"+address+"/metrics", "http://"+address+"/debug/pprof/cmdline")
	}
	for _, url := range urls {
		code, text := sendRequest(t, nil, http.MethodGet, url, "")
		if outputs[url] = text; code == 0 {
			t.Errorf("GET %s: %s", url, text)
		}
	}
	children := findChildren(directory)
	if runtime.GOOS == "linux" && len(children) != 4 {
		t.Errorf("expected 4 children, actual %v", children)
	}
	for name, pid := range children {
		arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		outputs["arguments of "+name] = string(arguments)
	}
	require.NoError(t, running.Process.Signal(os.Interrupt))
	running.waitForExit()
	outputs["sync"] = running.output.String()
	for name, output := range outputs {
		if index := strings.Index(output, credential); index >= 0 {
			t.Errorf("%s has a credential: %.300s", name, output[max(0, index-200):])
		}
	}
	if logs := listFilesContaining(t, filepath.Join(directory, cluster.LogDirectoryName), []byte(credential)); len(logs) > 0 {
		t.Errorf("expected no credential in the logs, actual %v", logs)
	}
	requirePrivateFiles(t, directory, []byte(credential), 1) // The record holds the added mirror.
}

func TestMirrorsThatDifferInAPathKeyAreUsedAndRemovedByName(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 127, 2), t.TempDir()
	server := httptest.NewServer(http.StripPrefix("/v1/CREDENTIAL2", http.FileServer(http.Dir(source.ArchiveDirectory))))
	t.Cleanup(server.Close)
	node := startNodeIn(t, directory, "", "--mirror", server.URL+"/v1/CREDENTIAL1", "--mirror", server.URL+"/v1/CREDENTIAL2", "--trusted-hashes", source.TrustedHashesPath)
	status := node.waitForLedger(t, 127)
	if len(status.Mirrors) != 2 || strings.Contains(fmt.Sprint(status, node.output.String()), "CREDENTIAL") {
		t.Fatalf("expected 2 mirrors and no credential, actual %+v", status)
	}
	startCommand(t, "mirror", "remove", "--data", directory, status.Mirrors[0].URL).requireExit(t, exitSuccess)
	startCommand(t, "mirror", "remove", "--data", directory, server.URL+"/v1/CREDENTIAL2").requireExit(t, exitFailure, "the only mirror")
}
