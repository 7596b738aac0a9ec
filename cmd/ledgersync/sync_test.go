package main

import (
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

const endpointMarker = "Query endpoint: "

func startSync(t *testing.T, directory string, source *generatortest.Chain, arguments ...string) *commandProcess {
	t.Helper()
	defaults := []string{"--mirror", source.ArchiveDirectory}
	if !slices.Contains(arguments, "--trusted-hashes") {
		defaults = append(defaults, "--trusted-hashes", source.TrustedHashesPath)
	}
	return startCommand(t, listSyncArguments(directory, append(defaults, arguments...))...)
}

// describeTree lists every entry under directory with its size and modification time.
func describeTree(t *testing.T, directory string) string {
	t.Helper()
	var description strings.Builder
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			fmt.Fprintln(&description, path, info.Size(), info.ModTime())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return description.String()
}

func parseGrantedCount(t *testing.T, output string) int {
	t.Helper()
	match := regexp.MustCompile(` (\d+) granted`).FindStringSubmatch(output)
	require.NotNil(t, match, "granted leases in the output:\n%s", output)
	count, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	return count
}

func TestSyncResumesAndRefusesAnotherNode(t *testing.T) {
	t.Parallel()
	source, other := generatortest.Generate(t, 1023, 2), generatortest.Generate(t, 1023, 1)
	directory := filepath.Join(t.TempDir(), "node")
	first := startSync(t, directory, source, "--exit-when-synced", "--stores", "2", "--log-level", "debug").
		requireExit(t, exitSuccess, "Synced to ledger 1023", source.Manifest.TipStateHash.String())
	const leaseMarker = "msg=lease "
	leaseCount := countLogLines(t, directory, leaseMarker)
	require.Positive(t, leaseCount, "leases in the log of the first run")

	before := describeTree(t, directory)
	startSync(t, directory, other).requireExit(t, exitFailure, "another chain")
	startSync(t, directory, other, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitFailure, "another chain")
	startSync(t, directory, source, "--network-passphrase", "other").requireExit(t, exitFailure, "another chain")
	startSync(t, directory, source, "--engine", "none").requireExit(t, exitFailure, `engine is "replay"`)
	startSync(t, directory, source, "--segment-ledgers", "64").requireExit(t, exitFailure, "segment size is 256")
	startSync(t, directory, source, "--stores", "1", "--replicas", "1").requireExit(t, exitFailure, "store-1 holds part of the node")
	if after := describeTree(t, directory); after != before {
		t.Fatalf("a refused sync modified the directory: expected\n%s\nactual\n%s", before, after)
	}

	mirror, requestCount := startHistoryMirror(t, source)
	resumed := startCommand(t, listSyncArguments(directory, []string{
		"--mirror", mirror, "--trusted-hashes", source.TrustedHashesPath, "--coordinators", "3", "--log-level", "debug",
	})...)
	resumed.waitForOutput(t, "Synced to ledger 1023")
	startSync(t, directory, source).requireExit(t, exitFailure, "in use")
	startCommand(t, "status", "--node", resumed.waitForOutput(t, endpointMarker)).requireExit(t, exitSuccess, "synced", "store-1", source.Manifest.TipHash.String())
	if err := resumed.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	second := resumed.requireExit(t, exitSuccess, " granted")
	require.Equal(t, leaseCount, countLogLines(t, directory, leaseMarker), "leases in the logs after the resumed run")
	// A restart can lose the last seconds of the counter, so any earlier value is valid.
	require.LessOrEqual(t, parseGrantedCount(t, second), parseGrantedCount(t, first), "granted leases after the restart")
	if actual := requestCount.Load(); actual > 0 {
		t.Errorf("requests for history after the restart: expected 0, actual %d", actual)
	}

	if err := os.WriteFile(filepath.Join(directory, "layout.json"), []byte(`{"format_version": 99}`), 0o644); err != nil {
		t.Fatal(err)
	}
	startSync(t, directory, source).requireExit(t, exitFailure, "format version is 99")
}

func TestSyncTreatsAnAbsentDirectoryOfAStoredSourceAsAnOutage(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 1023, 2), t.TempDir()
	mirror, lake := filepath.Join(t.TempDir(), "archive"), laketest.WriteLake(t, source.Manifest.Passphrase, 64, nil)
	if err := os.Symlink(source.ArchiveDirectory, mirror); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"--mirror", mirror, "--meta-source", lake, "--exit-when-synced"}
	startSync(t, directory, source, arguments...).requireExit(t, exitSuccess)

	if err := os.Remove(mirror); err != nil {
		t.Fatal(err)
	}
	startSync(t, directory, source, arguments...).requireExit(t, exitSuccess, "Synced to ledger 1023")
	startSync(t, directory, source, "--mirror", mirror+"-mistyped").requireExit(t, exitUsage, "--mirror "+mirror+"-mistyped")

	if err := os.RemoveAll(lake); err != nil {
		t.Fatal(err)
	}
	startSync(t, directory, source, arguments...).requireExit(t, exitFailure, "--meta-source "+lake)
	startSync(t, directory, source, "--meta-source", lake+"-mistyped").requireExit(t, exitUsage, "--meta-source "+lake+"-mistyped")
}

func TestSyncExitsWithTheUsageCodeForFlagsThatItsCoordinatorRefuses(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 2)
	mirror, _ := startHistoryMirror(t, source)
	for expected, arguments := range map[string][]string{
		"--content-digest is at ledger 2047": {"--content-digest", formatLedgerHash(2047, chain.Hash{1})},
		"configure fewer or shorter URLs":    {"--mirror", mirror + "?padding=" + strings.Repeat("a", 32<<10)},
	} {
		startSync(t, t.TempDir(), source, append(arguments, "--exit-when-synced")...).requireExit(t, exitUsage, expected)
	}
}

func TestSyncHaltsWithoutAGoodCopyAndResumesWithAnAddedMirror(t *testing.T) {
	t.Parallel()
	source, directory, recovered := generatortest.Generate(t, 1023, 2), t.TempDir(), t.TempDir()
	path := archive.GetCheckpointPath(archive.CategoryTransactions, 447)
	if err := os.MkdirAll(filepath.Dir(filepath.Join(recovered, path)), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(filepath.Join(source.ArchiveDirectory, path), filepath.Join(recovered, path)); err != nil {
		t.Fatal(err)
	}
	startSync(t, directory, source, "--exit-when-synced").requireExit(t, exitNoGoodCopy, "Halted at ledger 383", path, source.ArchiveDirectory)

	running := startSync(t, directory, source)
	running.waitForOutput(t, "halted at ledger 383")
	startCommand(t, "mirror", "add", "--data", directory, recovered).requireExit(t, exitSuccess)
	running.waitForOutput(t, "Synced to ledger 1023")
	startCommand(t, "mirror", "remove", "--data", directory, recovered).requireExit(t, exitSuccess)
	startCommand(t, "mirror", "remove", "--data", directory, source.ArchiveDirectory).requireExit(t, exitFailure, "only mirror")
}

func TestSyncNamesAMirrorThatIsNotAnArchive(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 0)
	source.ArchiveDirectory = t.TempDir()
	startSync(t, t.TempDir(), source).requireExit(t, exitFailure, source.ArchiveDirectory, "not a history archive")
}

// findChildren returns the process ID of each child that runs in directory, by name.
func findChildren(directory string) map[string]int {
	children := map[string]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		arguments := strings.Split(string(content), "\x00")
		if index := slices.Index(arguments, "--data"); index > 1 && filepath.Dir(arguments[index+1]) == directory {
			children[filepath.Base(arguments[index+1])], _ = strconv.Atoi(filepath.Base(filepath.Dir(path)))
		}
	}
	return children
}

func TestSyncSupervisesItsChildren(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test finds the children through /proc")
	}
	t.Parallel()
	source := generatortest.Generate(t, 255, 1)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		directory := t.TempDir()
		running := startSync(t, directory, source, "--workers", "4")
		running.waitForOutput(t, "Synced to ledger 255")
		testutil.WaitUntilWithin(t, testTimeout, "the release of two of four workers", func() bool { return len(findChildren(directory)) == 4 })
		killed := findChildren(directory)["store-0"]
		if killed == 0 {
			t.Fatalf("expected store-0 among the children %v", findChildren(directory))
		}
		if err := syscall.Kill(killed, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		running.waitForOutput(t, "store-0 ended")
		startCommand(t, "verify", "--node", running.waitForOutput(t, endpointMarker)).requireExit(t, exitSuccess)
		if err := running.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		testutil.WaitUntilWithin(t, testTimeout, "the end of every child after "+signal.String(), func() bool { return len(findChildren(directory)) == 0 })
	}
}

func TestRolesRunFromTheFilesThatInitWrites(t *testing.T) {
	t.Parallel()
	// The coordinator inherits its listener, so that no other test can take the port.
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	source, directory := generatortest.Generate(t, 1023, 2), t.TempDir()
	startCommand(t, "init", "--output", directory, "--coordinator-addresses", listener.Addr().String(),
		"--store-names", "drained,kept", "--replicas", "1",
		"--mirror", source.ArchiveDirectory+"/", "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
	shared := []string{"--config", filepath.Join(directory, "ledgersync.toml"), "--admin-listen", "127.0.0.1:0"}
	startCommandWithFile(t, socket, append([]string{"coordinator", "--data", t.TempDir(), "--internal-listen", "fd://3"}, shared...)...)
	token := writeTestFile(t, "token", "token value\r\n")
	var url string
	for _, name := range []string{"drained", "kept"} {
		url = startCommand(t, append([]string{"store", "--data", t.TempDir(), "--name", name, "--internal-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0",
			"--token-file", token}, shared...)...).waitForOutput(t, `msg="serving queries" url=`)
	}
	startCommand(t, "worker", "--coordinator-addresses", listener.Addr().String(), "--secret-file", filepath.Join(directory, "secret"), "--admin-listen", "127.0.0.1:0")
	readStatus := func() string {
		status := startCommand(t, "status", "--json", "--node", url, "--token-file", token)
		status.waitForExit()
		return status.output.String()
	}
	testutil.WaitUntilWithin(t, testTimeout, "the state synced", func() bool { return strings.Contains(readStatus(), `"state": "synced"`) })
	startCommand(t, "status", "--node", url).requireExit(t, exitFailure)
	startCommand(t, "store", "drain", shared[0], shared[1], "drained").requireExit(t, exitSuccess)
	testutil.WaitUntilWithin(t, testTimeout, "the end of the drain", func() bool {
		status := readStatus()
		return strings.Contains(status, `"kept"`) && !strings.Contains(status, `"drained"`)
	})
	startCommand(t, "verify", "--node", url, "--token-file", token).requireExit(t, exitSuccess)
}
