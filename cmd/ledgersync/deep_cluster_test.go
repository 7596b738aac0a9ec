package main

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const (
	shallowMarker  = "remote_level=5"
	fallbackMarker = "from a whole snapshot"
)

// generateShallowChain returns a chain of the public mix on which a chunk can use level 5 from ledger 1,024 on.
func generateShallowChain(t *testing.T, transactionsPerLedger float64) *generatortest.Chain {
	parameters := generatortest.NewPublicParameters(8191, transactionsPerLedger)
	parameters.Upgrades = []scenario.Upgrade{{0, 12}, {0.2, 13}, {0.3, 15}, {0.4, 17}, {0.5, 18}, {0.6, 19}}
	return generatortest.GenerateFrom(t, parameters)
}

// sumMetric returns the sum, over processes, of the series with exactly the given name and labels.
func sumMetric(t *testing.T, series string, processes ...*commandProcess) (sum float64) {
	t.Helper()
	for _, process := range processes {
		_, body := fetchURL(t, process.waitForOutput(t, adminMarker)+"/metrics")
		if match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindStringSubmatch(body); match != nil {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

func (c *testCluster) startWorkers(count int) (workers []*commandProcess) {
	for index := range count {
		workers = append(workers, c.startWorker(fmt.Sprint("worker-", index)))
	}
	return workers
}

func requireWholeDigest(t *testing.T, source *generatortest.Chain, status *protocol.Status) {
	t.Helper()
	startSync(t, t.TempDir(), source, "--workers", "2", "--exit-when-synced").requireExit(t, exitSuccess, status.ContentDigest.String())
}

func TestShallowChunksOfThePublicMixNeverWaitForALookup(t *testing.T) {
	t.Parallel()
	source := generateShallowChain(t, 10)
	c := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--remote-level", "5", "--workers", "6")
	c.startStore("store-0")
	workers := c.startWorkers(6)
	requireWholeDigest(t, source, c.requireSynced(source))
	prefetchCount, missCount := sumMetric(t, `ledgersync_worker_lookup_seconds_count{kind="prefetch"}`, workers...), sumMetric(t, `ledgersync_worker_lookup_seconds_count{kind="miss"}`, workers...)
	if fallbackCount := sumMetric(t, "ledgersync_worker_whole_snapshot_fallbacks_total", workers...); prefetchCount == 0 || missCount > 0 || fallbackCount > 0 {
		t.Errorf("expected prefetches, no miss and no fallback, actual %v, %v and %v", prefetchCount, missCount, fallbackCount)
	}
}

func TestOneWorkerRunsSeveralShallowChunks(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	source := generateShallowChain(t, 5)
	c := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--remote-level", "5", "--workers", "1")
	c.startStore("store-0")
	t.Setenv("GOMAXPROCS", "8")
	worker := startCommand(t, c.addRoleArguments("sim", "worker", "--name", "worker", "--worker-memory-mb", "2048", "--delay-per-ledger", "500us")...)
	c.waitForStatus("four chunks on one worker", func(status *protocol.Status) bool {
		if status.State == protocol.StateSynced {
			t.Fatalf("the worker never held four chunks:\n%s", worker.output.String())
		}
		return len(status.Workers) == 1 && len(status.Workers[0].Leases) >= 4
	})
	requireWholeDigest(t, source, c.requireSynced(source))
	if output := worker.output.String(); strings.Count(output, shallowMarker) < 3 || strings.Contains(output, fallbackMarker) {
		t.Errorf("expected at least 3 shallow chunks and no fallback, actual\n%s", output)
	}
}

func TestChunksFallBackIfTheBucketCacheIsTooSmall(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	source := generateShallowChain(t, 5)
	c := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--remote-level", "5", "--workers", "4")
	t.Setenv("LEDGERSYNC_BUCKET_CACHE_MB", "1")
	store := c.startStore("store-0")
	workers := c.startWorkers(4)
	status := c.requireSynced(source)
	requireWholeDigest(t, source, status)
	if !slices.ContainsFunc(workers, func(worker *commandProcess) bool {
		return strings.Contains(worker.output.String(), "exceed its capacity of 1048576 bytes")
	}) {
		t.Errorf("no worker names the capacity of the cache; the store's output is\n%s", store.output.String())
	}
	if slices.ContainsFunc(status.Errors, func(problem protocol.Problem) bool { return problem.Party == protocol.PartyMirror }) || status.Mirrors[0].RejectedCount > 0 {
		t.Errorf("expected no blame on the mirror, actual %+v and %+v", status.Errors, status.Mirrors)
	}
}

// requireShallowChunks returns the number of fallbacks of the node in directory.
func requireShallowChunks(t *testing.T, directory string) (fallbackCount int) {
	t.Helper()
	if countLogLines(t, directory, shallowMarker) == 0 {
		t.Fatal("no chunk has left its deep levels to the stores")
	}
	fallbacks := findLogLines(t, directory, fallbackMarker)
	t.Logf("fallbacks:\n%s", strings.Join(fallbacks, ""))
	return len(fallbacks)
}

// Ledgers 700 to 2,700 create the accounts, which level 5 holds in one bucket from ledger 3,584 on.
func TestStoresMakeTheObjectsOfDeepBuckets(t *testing.T) {
	t.Parallel()
	source := generatortest.GenerateFrom(t, scenario.Chain{
		Seed: 1, Ledgers: 5119, Accounts: 400_000, Zipf: 1.1, Load: []scenario.LoadPoint{{0.14, 0.1}, {0.141, 72}, {0.52, 72}, {0.521, 1}},
	})
	syncStores := func(arguments ...string) (directory string, files map[string]chain.Hash) {
		directory = t.TempDir()
		arguments = append(arguments, "--trusted-hashes", source.TrustedHashesPath, "--stores", "2", "--exit-when-synced")
		startCommand(t, listSyncArguments(directory, arguments)...).requireExit(t, exitSuccess, source.Manifest.TipStateHash.String())
		files = hashFiles(t, directory, "")
		maps.DeleteFunc(files, func(path string, _ chain.Hash) bool {
			return !strings.Contains(path, "/objects/") && !strings.HasSuffix(path, segmentstore.FileSuffix)
		})
		return directory, files
	}
	_, expected := syncStores("--mirror", source.ArchiveDirectory, "--workers", "2")
	if !strings.Contains(fmt.Sprint(expected), "store-1/objects/") {
		t.Fatalf("expected an object, actual %v", expected)
	}
	handler, err := mirrorserver.New(mirrorserver.Options{
		Directories: []string{source.ArchiveDirectory}, Mirror: scenario.Mirror{Faults: map[scenario.FaultKind]float64{scenario.FaultRecompressed: 1}},
	})
	require.NoError(t, err)
	defer handler.Close()
	recompressing := httptest.NewServer(handler)
	defer recompressing.Close()
	for _, mirror := range []string{source.ArchiveDirectory, recompressing.URL} {
		directory, actual := syncStores("--mirror", mirror, "--workers", "4", "--remote-level", "5", "--log-level", "debug")
		if fallbackCount, objectCount := requireShallowChunks(t, directory), countLogLines(t, directory, "object produced"); fallbackCount > 0 || objectCount < 2 {
			t.Errorf("mirror %s: expected no fallback and an object from each store, actual %d and %d", mirror, fallbackCount, objectCount)
		}
		requireEqualFiles(t, "mirror "+mirror, expected, actual)
	}
}

// The chunk after restartLedger is shallow, and its segment stores the curr of level 5 at commitCheckpoint.
func TestStoreMergesADeepBucketThatNoMirrorHas(t *testing.T) {
	t.Parallel()
	const restartLedger, commitCheckpoint = 3327, 3647
	source, directory := generatortest.Generate(t, 4095, 2), t.TempDir()
	ledgers := laketest.ReplayArchive(t, source.ArchiveDirectory, source.Manifest.Passphrase).Ledgers
	anchor := formatAnchor(restartLedger, ledgers[restartLedger-2].Hash)
	statePath := archive.GetCheckpointPath(archive.CategoryHistory, commitCheckpoint)
	stateFile, err := os.ReadFile(filepath.Join(source.ArchiveDirectory, statePath))
	require.NoError(t, err)
	state, err := archive.ParseState(stateFile)
	require.NoError(t, err)
	bucketPath := archive.GetBucketPath(state.Levels[5].Curr)
	expected, err := os.ReadFile(filepath.Join(source.ArchiveDirectory, bucketPath))
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(source.ArchiveDirectory, bucketPath)))
	arguments := []string{"--workers", "1", "--remote-level", "5"}
	first := append([]string{"--mirror", source.ArchiveDirectory, "--trusted-hash", anchor, "--exit-when-synced"}, arguments...)
	startCommand(t, listSyncArguments(directory, first)...).requireExit(t, exitSuccess)
	url := startSync(t, directory, source, arguments...).waitForEndpoint(t, source.Manifest.Tip)
	if fallbackCount := requireShallowChunks(t, directory); fallbackCount > 0 {
		t.Errorf("expected no fallback, actual %d", fallbackCount)
	}
	if _, actual := fetchURL(t, url+"/archive/"+bucketPath); actual != string(expected) {
		t.Errorf("%s: expected the %d bytes of the reference, actual %d others", bucketPath, len(expected), len(actual))
	}
}

func TestShallowChunkCrossesIntoProtocol20(t *testing.T) {
	t.Parallel()
	const restartLedger, upgradeLedger, lastLedger = 2047, 3008, 4095
	generated := generatortest.Generate(t, upgradeLedger-1, 2)
	source := laketest.ReplayArchive(t, generated.ArchiveDirectory, generated.Manifest.Passphrase)
	source.AppendUpgrade(t, laketest.ReadChains(t, "meta-chains/standalone-protocol-22.xdr.zst")[0])
	archiveDirectory, directory := source.WriteArchive(t, lastLedger), t.TempDir()
	listArguments := func(target chain.Sequence, more ...string) []string {
		return append(more, "--mirror", archiveDirectory, "--trusted-hash", formatAnchor(target, source.Ledgers[target-2].Hash), "--workers", "3", "--remote-level", "5")
	}
	startCommand(t, listSyncArguments(t.TempDir(), listArguments(lastLedger, "--exit-when-synced"))...).requireExit(t, exitFailure, "--meta-source")

	// The chunk from genesis holds every level, and timing decides where it ends. Every chunk after restartLedger is shallow.
	lake := laketest.WriteLake(t, source.Passphrase, 64, source.RecordedMeta)
	startCommand(t, listSyncArguments(directory, listArguments(restartLedger, "--meta-source", lake, "--exit-when-synced"))...).requireExit(t, exitSuccess)
	url := startCommand(t, listSyncArguments(directory, listArguments(lastLedger, "--meta-source", lake))...).waitForEndpoint(t, lastLedger)
	if fallbackCount := requireShallowChunks(t, directory); fallbackCount > 0 {
		t.Errorf("expected no fallback, actual %d", fallbackCount)
	}
	requireMethods(t, url, fmt.Sprintf("executed 1..%d, proven_meta %d..%d", upgradeLedger-1, upgradeLedger, lastLedger))
	requireSameArchive(t, archiveDirectory, url)
	if problems := downloadStatus(t, url).Errors; len(problems) > 0 {
		t.Errorf("expected no error, actual %+v", problems)
	}
}

func TestShallowChunksCloseFailedLedgersFromMeta(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "scenario.json", `{
		"chain": {"seed": 3, "ledgers": 4095, "accounts": 2000, "failed_tx_fraction": 0.35, "mix": "public", "load": [[0, 2]]},
		"cluster": {"coordinators": 1, "stores": 1, "workers": 4, "remote_level": 5, "engine_failure_fraction": 0.005},
		"expected": {"outcome": "synced", "fallbacks": true}}`)
	startCommand(t, "sim", "run", "--scenario", path, "--clean-run").requireExit(t, exitSuccess, "content digest compared")
}
