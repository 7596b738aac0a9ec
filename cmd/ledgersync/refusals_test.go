package main

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/store/segmentstore"
)

func encodeUTF16(text string) (encoded string) {
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		encoded += string([]byte{byte(unit), byte(unit >> 8)})
	}
	return encoded
}

func TestUnusableValuesAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	wide := writeTestFile(t, "wide", encodeUTF16("[]"))
	for arguments, expected := range map[string]string{
		"sync --data s3://b/x":                                "--data has the URL scheme s3",
		"sync --data d --audit-report gs:/b/x":                "--audit-report has the URL scheme gs",
		"store --data file:///x":                              "--data has the URL scheme file",
		"init --output https://u:key@h/x":                     "--output has the URL scheme https",
		"demo --keep s3://b":                                  "--keep has the URL scheme s3",
		"sim generate --scenario s --output s3://b/x":         "--output has the URL scheme s3",
		"export --node http://127.0.0.1:0 --output ftp://b/x": "scheme ftp",
		"sync --data d --token-file=":                         "--token-file is empty",
		"scan d --trusted-hashes a --trusted-hashes b":        "takes one value",

		"sync --config " + writeTestFile(t, "c.toml", `data = "s3://b/x"`): "--data has the URL scheme s3",
		"sync --config " + wide:                                             "UTF-16",
		"sync --data d --token-file " + wide:                                "UTF-16",
		"scan d --trusted-hashes " + wide:                                   "UTF-16",
		"sim run --scenario " + wide:                                        "UTF-16",
		"worker --data d --coordinator-addresses a:1 --secret-file " + wide: "UTF-16",
	} {
		var stdout, stderr strings.Builder
		code := runCommandLine(t.Context(), strings.Fields(arguments), &stdout, &stderr)
		if actual := stderr.String(); code != exitUsage || !strings.Contains(actual, expected) || strings.Contains(actual, ":key") {
			t.Errorf("%s: expected exit code 2 and %q, actual %d and %q", arguments, expected, code, actual)
		}
	}
	if entries, _ := os.ReadDir("."); len(entries) > 0 {
		t.Errorf("expected no file, actual %v", entries)
	}
}

func TestRunningOutOfMemoryIsNotAUsageError(t *testing.T) {
	const variable = "ALLOCATE_TOO_MUCH"
	if os.Getenv(variable) != "" {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}))
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: 1 << 36, Max: 1 << 36}))
		configureCrashExit()
		runtime.KeepAlive(make([]byte, 1<<37))
	}
	t.Parallel()
	command := exec.Command(os.Args[0], "-test.run", t.Name())
	command.Env = append(os.Environ(), childVariable+"=", variable+"=1")
	output, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code == exitUsage || code == exitSuccess {
		t.Fatalf("expected an end that the systemd units restart, actual %v:\n%.500s", command.ProcessState, output)
	}
}

func TestSyncEnforcesTheTokenOfTheStoreSection(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 127, 1), t.TempDir()
	path := writeTestFile(t, "c.toml", fmt.Sprintf("secret_file = 'unused'\n[store]\ntoken_file = %q\n", writeTestFile(t, "token", "key\r\n")))
	node := startSync(t, directory, source, "--mirror", source.ArchiveDirectory, "--config", path)
	url := node.waitForOutput(t, "Query endpoint: ")
	node.waitForOutput(t, "Synced to ledger")
	node.waitForOutput(t, "sync does not use these keys")
	if code, _ := fetchURL(t, url+"/v1/ledgers/5"); code != http.StatusUnauthorized {
		t.Fatalf("status without a token: expected 401, actual %d", code)
	}
	file, err := os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0)
	require.NoError(t, err)
	fmt.Fprintf(file, "listen = %q\n", strings.TrimPrefix(url, "http://"))
	require.NoError(t, file.Close())
	startCommand(t, "status", "--config", path).requireExit(t, exitSuccess, "synced")

	output := t.TempDir()
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	require.NoError(t, err)
	startCommand(t, "export", "--config", path, "--output", output).requireExit(t, exitSuccess, "--trusted-hash 127:"+anchors[1].Hash.String())
	startCommand(t, "check", "--mirror", output, "--trusted-hashes", filepath.Join(output, "trusted-hashes.json")).requireExit(t, exitSuccess)
	startCommand(t, "verify", "--config", path, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess, "up to ledger 127")

	dead, empty := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(http.NotFoundHandler())
	dead.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
	t.Cleanup(dead.Close)
	t.Cleanup(empty.Close)
	other := generatortest.GenerateFrom(t, scenario.Chain{Seed: 2, Ledgers: 63, Accounts: 10, Zipf: 1.1, Load: []scenario.LoadPoint{{0, 1}}})
	for mirror, expected := range map[string]string{dead.URL: "502", empty.URL: "not a history archive", other.ArchiveDirectory: "another chain"} {
		startCommand(t, "mirror", "add", "--data", directory, mirror).requireExit(t, exitFailure, expected, "not added")
	}
	startCommand(t, "mirror", "add", "--data", directory, "--no-check=false", empty.URL).requireExit(t, exitFailure, "not added")
	startCommand(t, "mirror", "add", "--data", directory, output).requireExit(t, exitSuccess)

	startCommand(t, "audit", "--config", path).requireExit(t, exitSuccess)
	pauseWorkers(t, directory) // Otherwise a pass of the scrub can have the damage repaired before the audit.
	for _, path := range listSegmentFiles(t, directory) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/3]++
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	startCommand(t, "audit", "--config", path).requireExit(t, exitFailure, "ledgers 1..127")
}

// pauseWorkers stops the workers of the sync in directory until the test ends.
func pauseWorkers(t *testing.T, directory string) {
	for name, processID := range findChildren(directory) {
		if strings.HasPrefix(name, "worker-") {
			require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
			t.Cleanup(func() { _ = syscall.Kill(processID, syscall.SIGCONT) })
		}
	}
}

func TestStatusAsksTheCoordinatorsOfAConfiguration(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 0)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory)
	cluster.startStore("store-0")
	cluster.startWorker("worker")
	cluster.requireSynced(source)
	startCommand(t, "status", "--config", cluster.configPath).requireExit(t, exitSuccess, "synced")
}

func listSegmentFiles(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) == segmentstore.FileSuffix {
			paths = append(paths, path)
		}
		return nil
	}))
	if len(paths) == 0 {
		t.Fatalf("no segment file in %s", directory)
	}
	return paths
}
