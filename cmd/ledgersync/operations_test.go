package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// hasUploaded reports whether the named worker is in a chunk of which it has uploaded a part.
func hasUploaded(status *protocol.Status, name string) bool {
	return slices.ContainsFunc(status.Workers, func(worker protocol.WorkerStatus) bool {
		return worker.Name == name && slices.ContainsFunc(worker.Leases, func(lease protocol.LeaseStatus) bool { return lease.Uploaded >= lease.Range.First })
	})
}

// requireSurplusWorkersExit waits until all but the two workers that a node keeps have exited successfully.
func requireSurplusWorkersExit(t *testing.T, cluster *testCluster, workers []*commandProcess) {
	t.Helper()
	var exited []*commandProcess
	testutil.WaitUntilWithin(t, testTimeout, "the exit of the surplus workers", func() bool {
		exited = slices.DeleteFunc(slices.Clone(workers), func(worker *commandProcess) bool { return !worker.hasExited() })
		return len(exited) >= len(workers)-2
	})
	for _, worker := range exited {
		worker.requireExit(t, exitSuccess)
	}
	cluster.waitForStatus("two remaining workers", func(status *protocol.Status) bool { return len(status.Workers) == 2 })
}

func startExitingWorkers(cluster *testCluster, count int) (workers []*commandProcess) {
	for index := range count {
		workers = append(workers, cluster.startWorker(fmt.Sprint("exiting-", index), "--exit-when-idle"))
	}
	return workers
}

func TestWorkersJoinHandBackTheirChunksAndExitWhenIdle(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 8191, 0.2)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--segment-ledgers", "64")
	cluster.startStore("store-0")
	var slowWorkers []*commandProcess
	for _, name := range []string{"first", "second"} {
		slowWorkers = append(slowWorkers, cluster.startSlowWorker(name))
		cluster.waitForStatus("an upload of worker "+name, func(status *protocol.Status) bool { return hasUploaded(status, name) })
	}
	for _, worker := range slowWorkers {
		worker.terminate(t)
	}
	status := cluster.waitForStatus("the return of every chunk", func(status *protocol.Status) bool {
		return len(status.Workers) == 0 && !slices.ContainsFunc(status.Ranges, func(run protocol.RangeStatus) bool { return run.State == protocol.RangeRunning })
	})
	if status.State != protocol.StateSyncing || status.Progress.LeasesLost != 0 {
		t.Errorf("expected an unfinished sync and no lost lease, actual %s and %+v", status.State, status.Progress)
	}
	workers := startExitingWorkers(cluster, 4)
	cluster.requireSynced(source)
	requireSurplusWorkersExit(t, cluster, workers)

	// The two that the node has kept are released once others stay.
	cluster.startWorker("permanent-0")
	cluster.startWorker("permanent-1")
	for _, worker := range workers {
		worker.requireExit(t, exitSuccess)
	}
}

type auditReport struct {
	protocol.Audit
	TrustedHashes []chain.Anchor               `json:"trusted_hashes"`
	Segments      []protocol.SegmentBoundaries `json:"segments"`
}

// parseAuditReport checks that the segments of a report lead from genesis to its watermark, through the trusted hashes of source.
func parseAuditReport(t *testing.T, source *generatortest.Chain, text string) (report auditReport) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &report))
	if strings.Contains(text, ": null") || !strings.Contains(text, `"lost_leases": [`) {
		t.Errorf("expected every list and no null, actual:\n%s", text)
	}
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	require.NoError(t, err)
	if !slices.Equal(report.TrustedHashes, anchors) || report.Engine != "replay" || report.Build.GoVersion == "" {
		t.Errorf("expected the trusted hashes, the engine and the build, actual:\n%s", text)
	}
	var last protocol.SegmentBoundaries
	for _, segment := range report.Segments {
		if segment.Range.First != last.Range.Last+1 || segment.Start != last.End || !slices.Contains(anchors, chain.Anchor{Ledger: segment.Range.Last, Hash: segment.End.HeaderHash}) {
			t.Errorf("expected an anchored segment that continues %+v, actual %+v", last, segment)
		}
		last = segment
	}
	if last.Range.Last != report.Watermark || last.ContentDigest != report.ContentDigest || last.End.StateHash != report.StateHash {
		t.Errorf("expected the last segment to end at watermark %d with digest %s, actual %+v", report.Watermark, report.ContentDigest, last)
	}
	return report
}

// moveFile moves an archive file of source into a new directory, which it returns.
func moveFile(t *testing.T, source *generatortest.Chain, path string) string {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o755))
	require.NoError(t, os.Rename(filepath.Join(source.ArchiveDirectory, path), filepath.Join(directory, path)))
	return directory
}

func TestWorkersExitInAHaltThatOneGoodFileEnds(t *testing.T) {
	t.Parallel()
	source, path := generatortest.Generate(t, 2047, 1), archive.GetCheckpointPath(archive.CategoryTransactions, 703)
	recovered := moveFile(t, source, path)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory)
	cluster.startStore("store-0")
	requireSurplusWorkersExit(t, cluster, startExitingWorkers(cluster, 4))
	startCommand(t, "audit", "--node", cluster.url, "--no-verify").requireExit(t, exitNoGoodCopy, "halted at ledger 639")
	output, _, _ := strings.Cut(startCommand(t, "audit", "--node", cluster.url).requireExit(t, exitNoGoodCopy, "halted at ledger 639"), "ledgersync audit:")
	output, _, hasWarning := strings.Cut(output, "\nwarning: ") // Standard error follows the report.
	require.True(t, hasWarning, "the audit of a halted node warns")
	report := parseAuditReport(t, source, output)
	if report.State != protocol.StateHalted || report.Watermark != 639 || report.Halt.File.Path != path || report.Mirrors[0].RejectedFiles[0].Path != path {
		t.Errorf("expected a halt at ledger 639 for the rejected file %s, actual %+v", path, report.Audit)
	}

	cluster.administer("mirror", "add", recovered)
	cluster.requireSynced(source)
	cluster.waitForStatus("the statistics of the added mirror", func(status *protocol.Status) bool { return status.Mirrors[1].FilesVerified > 0 })
	cluster.administer("mirror", "remove", recovered)
	report = parseAuditReport(t, source, startCommand(t, "audit", "--node", cluster.url).requireExit(t, exitSuccess))
	if report.Halt != nil || len(report.Mirrors) != 2 || report.MirrorBytesFetched != report.Mirrors[0].BytesFetched+report.Mirrors[1].BytesFetched {
		t.Errorf("expected no halt and the bytes of the removed mirror, actual %+v", report.Audit)
	}
}

func TestSyncWritesAnAuditReport(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 703, 1), filepath.Join(t.TempDir(), "node")
	path := filepath.Join(directory, "audit.json")
	startSync(t, directory, source, "--audit-report", "/absent/audit.json").requireExit(t, exitUsage, "--audit-report /absent/audit.json")
	startSync(t, directory, source, "--exit-when-synced", "--audit-report", path).requireExit(t, exitSuccess)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if report := parseAuditReport(t, source, string(content)); report.Watermark != 703 || report.MirrorBytesFetched == 0 {
		t.Errorf("expected watermark 703 and fetched bytes, actual %+v", report.Audit)
	}
}

// startContinuousReads reads every ledger in turn without retries, and fails the test on any error, until stop is called.
func startContinuousReads(t *testing.T, cluster *testCluster, last chain.Sequence) (stop func()) {
	client := *cluster.client
	client.RetryTimeout = 0
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for count := chain.Sequence(0); ctx.Err() == nil; count++ {
			if _, err := client.GetHeader(ctx, count*67%last+1); err != nil && ctx.Err() == nil {
				t.Errorf("read %d: %v", count, err)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestStoresAreAddedDrainedAndReplacedWithoutDowntime(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 2047, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--segment-ledgers", "64",
		"--store-names", "kept,drained,replaced")
	cluster.startStore("kept")
	removeStore := func(name string, process *commandProcess) {
		cluster.administer("store", "drain", name)
		cluster.waitForStatus("the end of the drain", func(status *protocol.Status) bool {
			_, isMember := findStore(status, name)
			return !isMember
		})
		process.terminate(t)
	}
	drained, replaced, worker := cluster.startStore("drained"), cluster.startStore("replaced"), cluster.startWorker("worker")
	before := cluster.requireSynced(source)
	worker.terminate(t) // so that segments can only be copied
	stopReads := startContinuousReads(t, cluster, before.Watermark)

	added := cluster.startStore("added")
	cluster.administer("store", "add", "added")
	cluster.waitForStatus("the added store has its share", func(status *protocol.Status) bool {
		store, _ := findStore(status, "added")
		return store.Segments >= 2*32/4
	})
	removeStore("drained", drained)

	require.NoError(t, replaced.Process.Kill())
	cluster.waitForStatus("the loss of a store", func(status *protocol.Status) bool {
		store, _ := findStore(status, "replaced")
		return !store.Connected
	})
	cluster.startStore("replaced")
	after := cluster.waitForStatus("the refill of the replacement", func(status *protocol.Status) bool {
		store, _ := findStore(status, "replaced")
		return store.Connected && store.Segments > 0 && status.Progress.SegmentsUnderReplicated == 0
	})
	if store, _ := findStore(after, "added"); store.Segments == 0 || after.State != protocol.StateSynced || after.ContentDigest != before.ContentDigest {
		t.Errorf("expected segments on the added store and an unchanged node, actual %+v", after)
	}

	require.NoError(t, added.Process.Kill())
	cluster.administer("store", "drain", "added")
	cluster.waitForStatus("the drain of a dead store", func(status *protocol.Status) bool {
		return len(status.Stores) == 2 && status.Progress.SegmentsUnderReplicated == 0
	})
	stopReads()
	startCommand(t, "verify", "--node", cluster.url).requireExit(t, exitSuccess)
}

// countingMirror serves an archive under a path prefix, with a latency.
type countingMirror struct {
	url                     string
	requestCount, sentBytes atomic.Int64
	mutex                   sync.Mutex
	// delays holds the start and end of the latency of each request that its client did not cancel. A canceled request
	// may overlap the one that has taken its slot, and the server may learn of that at any later time.
	delays [][2]time.Time
}

// lastDelayKey is the context key of a *[2]time.Time, the latency of the last request of a connection.
type lastDelayKey struct{}

// recordDelay adds the previous request of the connection to delays. A cancellation closes
// the connection, so only a further request on it proves that the previous one was not canceled.
func (m *countingMirror) recordDelay(request *http.Request, startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastDelay := request.Context().Value(lastDelayKey{}).(*[2]time.Time)
	if !lastDelay[0].IsZero() {
		m.delays = append(m.delays, *lastDelay)
	}
	*lastDelay = [2]time.Time{startTime, time.Now()}
}

func (m *countingMirror) getMaxConcurrency() (maxCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, started := range m.delays {
		count := 0
		for _, other := range m.delays {
			if !other[0].After(started[0]) && other[1].After(started[0]) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

func startCountingMirror(t *testing.T, source *generatortest.Chain, latency time.Duration) *countingMirror {
	m := new(countingMirror)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		m.requestCount.Add(1)
		startTime := time.Now()
		select {
		case <-time.After(latency):
		case <-request.Context().Done():
		}
		m.recordDelay(request, startTime)
		content, err := os.ReadFile(filepath.Join(source.ArchiveDirectory, strings.TrimPrefix(request.URL.Path, "/prefix/")))
		if err != nil {
			http.NotFound(writer, request)
			return
		}
		m.sentBytes.Add(int64(len(content)))
		_, _ = writer.Write(content)
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, lastDelayKey{}, new([2]time.Time))
	}
	server.Start()
	t.Cleanup(server.Close)
	m.url = server.URL + "/prefix/"
	return m
}

func TestMirrorIsReplacedDuringASyncAndItsConcurrencyIsCapped(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 4095, 0.5)
	removed, added := startCountingMirror(t, source, 0), startCountingMirror(t, source, 10*time.Millisecond)
	cluster := startCluster(t, source, "--mirror", removed.url, "--segment-ledgers", "64", "--workers", "1")
	cluster.startStore("store-0")
	slow := cluster.startSlowWorker("slow")
	cluster.waitForStatus("an upload", func(status *protocol.Status) bool { return hasUploaded(status, "slow") })
	slow.terminate(t)
	cluster.administer("mirror", "add", added.url+"#max_concurrency=2")
	cluster.administer("mirror", "remove", strings.TrimSuffix(removed.url, "/"))
	expectedCount := removed.requestCount.Load()
	cluster.startWorker("fast")
	if status := cluster.requireSynced(source); len(status.Mirrors) != 1 || removed.requestCount.Load() != expectedCount {
		t.Errorf("expected one mirror and no request to the removed one, actual %+v and %d", status.Mirrors, removed.requestCount.Load()-expectedCount)
	}
	if count := added.getMaxConcurrency(); count != 2 {
		t.Errorf("concurrent requests: expected 2, actual %d", count)
	}
}

// A loaded machine can only lower the measured rate.
func TestMirrorBandwidthIsCappedOverAllWorkers(t *testing.T) {
	t.Parallel()
	const maxMbitPerSecond = 8
	source := generatortest.Generate(t, 2047, 16)
	capped := startCountingMirror(t, source, 0)
	start := time.Now()
	startCommand(t, "sync", "--data", t.TempDir(), "--mirror", fmt.Sprintf("%s#max_mbit_s=%d", capped.url, maxMbitPerSecond), "--trusted-hashes", source.TrustedHashesPath,
		"--listen", "127.0.0.1:0", "--workers", "4", "--exit-when-synced").requireExit(t, exitSuccess)
	actual := 8e-6 * float64(capped.sentBytes.Load()) / time.Since(start).Seconds()
	t.Logf("%d bytes at %.1f Mbit/s", capped.sentBytes.Load(), actual)
	if actual > 1.25*maxMbitPerSecond {
		t.Errorf("expected at most %d Mbit/s and an initial burst, actual %.1f", maxMbitPerSecond, actual)
	}
}

func TestSettingsApplyReplacesAMirrorOfTheConfiguration(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 4095, 0.5)
	removed, added := startCountingMirror(t, source, 0), startCountingMirror(t, source, 0)
	cluster := startCluster(t, source, "--mirror", removed.url, "--segment-ledgers", "64", "--workers", "1")
	cluster.startStore("store-0")
	cluster.waitForStatus("the passphrase", func(status *protocol.Status) bool { return status.Identity.Passphrase != "" })
	content, err := os.ReadFile(cluster.configPath)
	require.NoError(t, err)
	edited := strings.ReplaceAll(string(content), strings.TrimSuffix(removed.url, "/"), strings.TrimSuffix(added.url, "/"))
	require.NoError(t, os.WriteFile(cluster.configPath, []byte(edited), 0o600))
	cluster.administer("settings", "apply")
	cluster.startWorker("fast")
	cluster.requireSynced(source)
	// The store may report the last segment before the worker reports its statistics.
	status := cluster.waitForStatus("the statistics of a mirror", func(status *protocol.Status) bool {
		return slices.ContainsFunc(status.Mirrors, func(listed protocol.MirrorStatus) bool { return listed.FilesVerified > 0 })
	})
	expectedName, err := mirror.NormalizeURL(added.url)
	require.NoError(t, err)
	if len(status.Mirrors) != 1 || status.Mirrors[0].URL != expectedName || status.Mirrors[0].FilesVerified == 0 {
		t.Errorf("expected only the mirror %s, actual %+v", added.url, status.Mirrors)
	}
	if len(status.SettingsDifferences) != 2 { // The coordinator has not read the edited file.
		t.Errorf("expected a difference for each mirror, actual %q", status.SettingsDifferences)
	}
}
