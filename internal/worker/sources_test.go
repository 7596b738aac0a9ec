package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

var (
	errTestTransient = errors.New("connection refused")
	errTestMissing   = &mirror.NoGoodCopyError{Failure: protocol.FileFailure{
		Answers: []protocol.MirrorAnswer{{URL: "mirror", Kind: protocol.AnswerMissing}},
	}}
)

// newTestSource returns a source that answers err after delay, or its name if err is nil.
func newTestSource(name string, role sourceRole, delay time.Duration, err error) partSource[string] {
	return partSource[string]{name: name, role: role, read: func(ctx context.Context) (string, error) {
		if !wait.Sleep(ctx, delay) {
			return "", context.Cause(ctx)
		}
		return name, err
	}}
}

func newSourceTestLease(t *testing.T) *lease {
	pool, err := mirror.NewPool(mirror.Config{TransientTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return newLease(t.Context(), &worker{node: &node{source: &source{pool: pool}}}, protocol.Lease{Kind: protocol.LeaseReplay})
}

// timeSources returns the name of the source that has answered, or the URLs of the answers in the failure, and the time taken.
func timeSources(ctx context.Context, sources ...partSource[string]) (string, time.Duration) {
	startTime := time.Now()
	name, err := readSources(ctx, sources...)
	if err == nil {
		return name, time.Since(startTime)
	}
	failure := getFileFailure(err)
	if failure == nil {
		return err.Error(), time.Since(startTime)
	}
	name = "failed:"
	for _, answer := range failure.Answers {
		name += " " + answer.URL
	}
	return name, time.Since(startTime)
}

func TestSourcesAreAskedInOrderUntilOneHasACopy(t *testing.T) {
	const never = time.Hour
	good, hung := newTestSource("mirror", roleMirrors, time.Second, nil), newTestSource("mirror", roleMirrors, never, nil)
	missing := newTestSource("mirror", roleMirrors, 0, errTestMissing)
	network, clone := newTestSource("network", roleOptional, 0, nil), newTestSource("clone", roleRequired, 10*time.Second, nil)
	exclusive := clone
	exclusive.isExclusive = true
	downClone := newTestSource("clone", roleRequired, 0, errTestTransient)
	slow := partSource[string]{role: roleMirrors, read: func(ctx context.Context) (string, error) {
		for range 60 {
			time.Sleep(time.Second)
			activity.Note(ctx)
		}
		return "mirror", nil
	}}
	hungDisk := partSource[string]{role: roleRequired, read: func(context.Context) (string, error) {
		time.Sleep(time.Minute)
		return "", errTestTransient
	}}
	type sources = []partSource[string]
	for name, test := range map[string]struct {
		sources  sources
		isProbe  bool
		expected string
		duration time.Duration
	}{
		"good mirror":       {sources{good, network}, false, "mirror", time.Second},
		"slow mirror":       {sources{slow, network}, false, "mirror", time.Minute},
		"missing file":      {sources{missing, network}, false, "network", 0},
		"hung mirror":       {sources{hung, network}, false, "network", hedgeInterval},
		"hung clone":        {sources{clone, good}, false, "mirror", hedgeInterval + time.Second},
		"hung disk":         {sources{hungDisk, good}, false, "mirror", hedgeInterval + time.Second},
		"exclusive clone":   {sources{exclusive, good}, false, "clone", 10 * time.Second},
		"local error":       {sources{newTestSource("", roleMirrors, 0, errCancelled), network}, false, errCancelled.Error(), 0},
		"failing network":   {sources{missing, newTestSource("", roleOptional, 0, errTestTransient)}, false, "failed: mirror", 0},
		"slow network":      {sources{missing, newTestSource("network", roleOptional, 30*time.Second, nil)}, false, "network", 30 * time.Second},
		"hung network":      {sources{missing, newTestSource("", roleOptional, never, nil)}, false, "failed: mirror", time.Minute},
		"probe of hung one": {sources{missing, newTestSource("", roleOptional, never, nil)}, true, "failed: mirror", 6 * time.Second},
		"definite answers":  {sources{missing, newTestSource("clone", roleRequired, 0, fs.ErrNotExist)}, false, "failed: mirror clone", 0},
		"outage of a clone": {sources{missing, downClone}, false, "failed: mirror clone", time.Minute},
		"probe in outage":   {sources{missing, downClone}, true, "failed: mirror clone", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx := newSourceTestLease(t).ctx
				if test.isProbe {
					ctx = mirror.WithProbe(ctx)
				}
				actual, duration := timeSources(ctx, test.sources...)
				requireEqual(t, "result", test.expected, actual)
				requireEqual(t, "duration", test.duration, duration)
				time.Sleep(time.Minute) // until the read of hungDisk has ended
			})
		})
	}
}

func TestSourceIsAskedAgainWhileTheMirrorsAreAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploadTime := time.Now().Add(time.Minute)
		stores := partSource[string]{role: roleOptional, read: func(context.Context) (string, error) {
			if time.Now().Before(uploadTime) {
				return "", fs.ErrNotExist
			}
			return "stores", nil
		}}
		actual, duration := timeSources(newSourceTestLease(t).ctx, stores, newTestSource("mirror", roleMirrors, time.Hour, nil))
		if actual != "stores" || duration > time.Minute+maxSourceBackoff {
			t.Fatalf("expected the stores' copy soon after a minute, actual %q after %v", actual, duration)
		}
	})
}

func TestSilentMirrorsDelayOnlyTheFirstReadAndAreUsedAgainLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, network := newSourceTestLease(t).ctx, newTestSource("network", roleOptional, 0, nil)
		for _, expected := range []time.Duration{hedgeInterval, 0} {
			_, duration := timeSources(ctx, newTestSource("mirror", roleMirrors, time.Hour, nil), network)
			requireEqual(t, "duration", expected, duration)
		}
		time.Sleep(outrunDuration)
		actual, _ := timeSources(ctx, newTestSource("mirror", roleMirrors, time.Second, nil), network)
		requireEqual(t, "source", "mirror", actual)
	})
}

func TestSilentSourcesAfterTheMirrorsDelayOnlyTheFirstRead(t *testing.T) {
	hungMirror, missing := newTestSource("", roleMirrors, time.Hour, nil), newTestSource("", roleMirrors, 0, errTestMissing)
	for firstDuration, mirrors := range map[time.Duration]partSource[string]{3 * hedgeInterval: hungMirror, 2 * hedgeInterval: missing} {
		synctest.Test(t, func(t *testing.T) {
			ctx := newSourceTestLease(t).ctx
			node, backup := newTestSource("node", roleRequired, time.Hour, nil), newTestSource("backup", roleRequired, time.Hour, nil)
			for _, expected := range []time.Duration{firstDuration, 0} {
				_, duration := timeSources(ctx, mirrors, node, backup, newTestSource("network", roleOptional, 0, nil))
				requireEqual(t, "duration", expected, duration)
			}
			time.Sleep(outrunDuration)
			actual, _ := timeSources(ctx, mirrors, newTestSource("node", roleRequired, 0, nil), newTestSource("network", roleOptional, 0, nil))
			requireEqual(t, "source after outrunDuration", "node", actual)
		})
	}
}

// addLake adds a meta source with the ledgers of source, in directory.
func (f *fixture) addLake(source *generatortest.Chain, directory string) {
	const ledgersPerBatch = 10
	require.NoError(f.t, lake.Generate(f.t.Context(), source.Manifest, directory, ledgersPerBatch, func(chain.Sequence) {}))
	// Without its passphrase, only the hashes can refute the lake of another chain.
	require.NoError(f.t, lake.WriteConfig(directory, lake.NewConfig("", ledgersPerBatch)))
	f.settings.MetaSources = append(f.settings.MetaSources, protocol.MirrorConfig{URL: directory})
}

func TestLeasesReadHeadersAndTransactionsFromALakeOfTheirChain(t *testing.T) {
	t.Parallel()
	for _, hasGoodLake := range []bool{true, false} {
		t.Run(fmt.Sprint("hasGoodLake=", hasGoodLake), func(t *testing.T) {
			f, directory := newFixture(t, 255), t.TempDir()
			f.addLake(generatortest.Generate(t, 255, 1), filepath.Join(directory, "a"))
			if hasGoodLake {
				f.addLake(f.chain, filepath.Join(directory, "b"))
			}
			f.startWorker()
			f.waitForResult(f.assignReplay(1, 255), protocol.OutcomeDone)
			expected := f.stores[0].takeSegments()
			f.refuseLedgerFiles(http.StatusNotFound)
			walk := protocol.Lease{Kind: protocol.LeaseWalk, Range: chain.Range{First: 1, Last: 255}, Anchors: f.anchors[len(f.anchors)-1:]}
			if !hasGoodLake {
				f.waitForResult(f.assignLease(walk), protocol.OutcomeNoGoodCopy)
				f.waitForResult(f.assignReplay(1, 255), protocol.OutcomeNoGoodCopy)
				return
			}
			requireEqual(t, "walked anchors", f.anchors, f.waitForResult(f.assignLease(walk), protocol.OutcomeDone).Walk.Hashes)
			f.waitForResult(f.assignReplay(1, 255), protocol.OutcomeDone)
			requireEqual(t, "the segments equal those from the mirror", true, maps.EqualFunc(expected, f.stores[0].takeSegments(), bytes.Equal))
		})
	}
}

// refuseLedgerFiles makes the mirror answer statusCode for header and transactions files.
func (f *fixture) refuseLedgerFiles(statusCode int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceFile = func(writer http.ResponseWriter, path string) bool {
		isRefused := strings.HasPrefix(path, "ledger/") || strings.HasPrefix(path, "transactions/")
		if isRefused {
			writer.WriteHeader(statusCode)
		}
		return isRefused
	}
}

func TestChunkReadsLedgersFromTheNetworkIfTheMirrorFails(t *testing.T) {
	t.Parallel()
	for _, statusCode := range []int{http.StatusNotFound, http.StatusServiceUnavailable} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) {
			f := newFixture(t, 383)
			f.startNetwork(1000)
			f.settings.TransientTimeout = time.Hour
			f.startWorker()
			f.waitForResult(f.assignReplay(128, 383), protocol.OutcomeDone)
			expected := f.stores[0].takeSegments()
			f.refuseLedgerFiles(statusCode)
			f.waitForResult(f.assignReplay(128, 383), protocol.OutcomeDone)
			requireEqual(t, "the segments equal those from the mirror", true, maps.EqualFunc(expected, f.stores[0].takeSegments(), bytes.Equal))
		})
	}
}

func TestHeadersFromTheNetworkDoNotCountAsPublished(t *testing.T) {
	f := newFixture(t, 383)
	f.startNetwork(1000)
	f.refuseLedgerFiles(http.StatusNotFound)
	f.startWorker()
	id := f.assignReplay(128, 383)
	f.waitForResult(id, protocol.OutcomeDone)
	report := f.waitForReport("the result", func(report *protocol.WorkerReport) bool { return len(report.Results) > 0 })
	requireEqual(t, "VerifiedCheckpoint", 0, report.VerifiedCheckpoint)
}

// The network retains the ledgers from 300, and the stores have those up to 305, so neither has the whole checkpoint.
func TestLeasesReadStitchedLedgersFromTheStores(t *testing.T) {
	t.Parallel()
	for _, kind := range []protocol.LeaseKind{protocol.LeaseReplay, protocol.LeaseFollow} {
		t.Run(string(kind), func(t *testing.T) {
			const stitched, tip = 305, 383
			f := newFixture(t, tip)
			f.startNetwork(tip - 299)
			f.startWorker()
			f.waitForResult(f.assignReplay(128, tip), protocol.OutcomeDone)
			f.stores[0].stitchSegments(t, stitched)
			f.commands <- &protocol.WorkerCommand{StitchedLedger: stitched}
			f.refuseLedgerFiles(http.StatusNotFound)
			if kind == protocol.LeaseFollow {
				f.waitForUploaded(f.assignFollow(256), tip)
			} else {
				f.waitForResult(f.assignReplay(256, tip), protocol.OutcomeDone)
			}
		})
	}
}

func TestChunkDoesNotWaitForALakeForStitchedMeta(t *testing.T) {
	f := newFixture(t, 383)
	f.settings.Identity.Engine, f.settings.TransientTimeout = engine.NameMeta, time.Hour
	lakeDirectory := t.TempDir()
	f.addLake(f.chain, lakeDirectory)
	var isDown atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		http.ServeFile(writer, request, filepath.Join(lakeDirectory, request.URL.Path))
	}))
	t.Cleanup(server.Close)
	f.settings.MetaSources[0].URL = server.URL
	f.startWorker()
	f.waitForResult(f.assignReplay(128, 383), protocol.OutcomeDone)
	f.stores[0].stitchSegments(t, 383)
	f.commands <- &protocol.WorkerCommand{StitchedLedger: 383}
	isDown.Store(true)
	f.waitForResult(f.assignReplay(128, 383), protocol.OutcomeDone)
}

// stitchSegments makes s serve the meta of its segments up to last, and forgets the segments.
func (s *fakeStore) stitchSegments(t *testing.T, last chain.Sequence) {
	records := map[chain.Sequence][]byte{}
	for ledgers, content := range s.takeSegments() {
		reader, err := segment.Open(bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		for sequence := ledgers.First; sequence <= min(ledgers.Last, last); sequence++ {
			ledger, err := reader.ReadLedger(sequence)
			require.NoError(t, err)
			records[sequence] = ledger.Meta
		}
	}
	s.stitchedMeta.Store(&records)
}

// serveStitchedMeta reports whether it has answered request.
func (s *fakeStore) serveStitchedMeta(writer http.ResponseWriter, request *http.Request) bool {
	var first, last chain.Sequence
	records := s.stitchedMeta.Load()
	if _, err := fmt.Sscanf(request.URL.Path, storeclient.MetaPath+"/%d/%d", &first, &last); err != nil || records == nil {
		return false
	}
	for sequence := first; sequence <= last && (*records)[sequence] != nil; sequence++ {
		_, _ = writer.Write(archive.AppendRecord(nil, (*records)[sequence]))
	}
	return true
}

func TestFollowerReplaysTheAnchoredLedgersBelowAMissingHeaderFile(t *testing.T) {
	f := newFixture(t, 500)
	f.startNetwork(64)
	path := f.removeFile(archive.CategoryLedger, 319)
	f.startWorker()
	id := f.assignLease(protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: 128}, Anchors: f.anchors})
	result := f.waitForResult(id, protocol.OutcomeNoGoodCopy)
	requireEqual(t, "path", path, result.File.Path)
	requireEqual(t, "uploaded", 255, result.Uploaded)
}
