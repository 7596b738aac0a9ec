package worker

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func (f *fixture) startNetwork(retentionLedgers int) *network.Network {
	live, err := network.Open(f.t.Context(), network.Options{Directory: f.chain.Directory, RetentionLedgers: retentionLedgers})
	require.NoError(f.t, err)
	f.t.Cleanup(live.Close)
	server := httptest.NewServer(live)
	f.t.Cleanup(server.Close)
	f.settings.NetworkURLs = []string{server.URL}
	return live
}

func (f *fixture) assignFollow(first chain.Sequence) protocol.LeaseID {
	return f.assignLease(protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: first}})
}

func (f *fixture) waitForUploaded(id protocol.LeaseID, ledger chain.Sequence) {
	f.t.Helper()
	f.waitForProgress(id, func(progress protocol.LeaseProgress) bool { return progress.Uploaded == ledger })
}

func TestFollowerUploadsShortSegmentsAndThenTheFullOne(t *testing.T) {
	f := newFixture(t, 381)
	live := f.startNetwork(0)
	f.startWorker()
	id := f.assignFollow(256)
	f.waitForUploaded(id, 381)
	for ledger := chain.Sequence(382); ledger <= 385; ledger++ {
		require.NoError(t, live.CloseLedger(t.Context()))
		f.waitForUploaded(id, ledger)
	}
	requireEqual(t, "segments", makeRanges(256, 381, 256, 383, 382, 382, 383, 383, 384, 384, 385, 385), f.stores[0].listRanges())

	full, short := chain.Range{First: 256, Last: 383}, chain.Range{First: 383, Last: 383}
	requireEqual(t, "digest of the last checkpoint", f.stores[0].receipts[full].CheckpointDigests[1:], f.stores[0].receipts[short].CheckpointDigests)
	followed := f.stores[0].takeSegments()[full]
	anchors := append(slices.Clone(f.anchors), chain.Anchor{Ledger: 383})
	closed, _ := live.GetClose(383)
	anchors[len(anchors)-1].Hash = closed.Hash
	f.waitForResult(f.assignLease(protocol.Lease{Kind: protocol.LeaseReplay, Range: full, Anchors: anchors}), protocol.OutcomeDone)
	requireEqual(t, "the full segment equals a chunk's", true, bytes.Equal(followed, f.stores[0].takeSegments()[full]))
}

func TestShortSegmentOfAFollowerWaitsForNoCredit(t *testing.T) {
	const tip = 2000
	f := newFixture(t, tip)
	f.settings.Identity.SegmentSize = 2048
	var largeCount, waitingCount atomic.Int32
	f.infos[0].Address = f.serve(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.ContentLength >= storeclient.LargeUploadBytes {
			largeCount.Add(1)
		}
		if request.Header.Get("Expect") != "" {
			waitingCount.Add(1)
		}
		f.stores[0].ServeHTTP(response, request)
	}))
	f.startNetwork(0)
	f.startWorker()
	f.waitForUploaded(f.assignFollow(1), tip)
	requireEqual(t, "has a large upload", true, largeCount.Load() > 0)
	requireEqual(t, "uploads that waited for credit", 0, waitingCount.Load())
}

func TestLedgersThatCloseTogetherAreSeparateShortSegments(t *testing.T) {
	f := newFixture(t, 300)
	live := f.startNetwork(0)
	var pause sync.RWMutex
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		pause.RLock()
		defer pause.RUnlock()
		live.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	f.settings.NetworkURLs = []string{server.URL}
	f.startWorker()
	id := f.assignFollow(256)
	f.waitForUploaded(id, 300)
	pause.Lock()
	err := errors.Join(live.CloseLedger(t.Context()), live.CloseLedger(t.Context()), live.CloseLedger(t.Context()))
	pause.Unlock()
	require.NoError(t, err)
	f.waitForUploaded(id, 303)
	requireEqual(t, "segments", makeRanges(256, 300, 301, 301, 302, 302, 303, 303), f.stores[0].listRanges())
}

func TestFollowerStartsAnywhere(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		first, tip       chain.Sequence
		retentionLedgers int
		expected         []chain.Range
	}{
		"at genesis":                   {1, 100, 256, makeRanges(1, 100)},
		"at genesis behind the window": {1, 200, 64, makeRanges(1, 127, 128, 200)},
		"behind the window":            {128, 500, 64, makeRanges(128, 255, 256, 383, 384, 500)},
		"at the start of the window":   {128, 200, 73, makeRanges(128, 200)},
		"with the tip at a boundary":   {128, 255, 256, makeRanges(128, 255)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.tip)
			f.startNetwork(test.retentionLedgers)
			f.startWorker()
			f.waitForUploaded(f.assignFollow(test.first), test.tip)
			requireEqual(t, "segments", test.expected, f.stores[0].listRanges())
		})
	}
}

func TestFollowerReportsMissingInputBehindTheWindow(t *testing.T) {
	f := newFixture(t, 500)
	f.startNetwork(64)
	path := f.removeFile(archive.CategoryTransactions, 255)
	f.startWorker()
	result := f.waitForResult(f.assignFollow(128), protocol.OutcomeNoGoodCopy)
	requireEqual(t, "path", path, result.File.Path)
	requireEqual(t, "segments", makeRanges(128, 191), f.stores[0].listRanges())
}

func TestPollScheduleSpendsFewRequestsNearEachClose(t *testing.T) {
	for name, test := range map[string]struct{ interval, jitter, maxMeanLatency time.Duration }{
		"steady":   {5 * time.Second, 1, 100 * time.Millisecond},
		"uneven":   {4500 * time.Millisecond, 2 * time.Second, 300 * time.Millisecond},
		"frequent": {100 * time.Millisecond, 1, 2 * minPollInterval},
	} {
		const closeCount = 200
		var schedule pollSchedule
		var latency time.Duration
		random, pollCount := rand.New(rand.NewPCG(1, 2)), 0
		now := time.Unix(1, 0)
		closeTime := now
		for range closeCount {
			for closeTime = closeTime.Add(test.interval + time.Duration(random.Int64N(int64(test.jitter)))); now.Before(closeTime); pollCount++ {
				now = now.Add(schedule.getDelay(now))
			}
			schedule.recordArrival(now, 1)
			latency += now.Sub(closeTime)
		}
		if pollCount > 7*closeCount || latency/closeCount > test.maxMeanLatency {
			t.Errorf("%s: expected at most 7 polls a close and a mean latency of %v, actual %d polls for %d closes and %v",
				name, test.maxMeanLatency, pollCount, closeCount, latency/closeCount)
		}
		requireEqual(t, "delay after the network has stopped", maxPollInterval, schedule.getDelay(now.Add(time.Minute)))
	}
}

func TestPollScheduleFindsTheFirstClosesPromptly(t *testing.T) {
	const interval = 5 * time.Second
	for phase := time.Duration(1); phase < interval; phase += 70 * time.Millisecond {
		var schedule pollSchedule
		now := time.Unix(1, 0)
		for index, closeTime := 0, now.Add(phase); index < 10; index, closeTime = index+1, closeTime.Add(interval) {
			for now.Before(closeTime) {
				now = now.Add(schedule.getDelay(now))
			}
			if schedule.recordArrival(now, 1); now.Sub(closeTime) > initialPollInterval {
				t.Fatalf("close %d, the first after %v: expected a latency of at most %v, actual %v", index, phase, initialPollInterval, now.Sub(closeTime))
			}
		}
	}
	var stopped pollSchedule
	stopped.getDelay(time.Unix(1, 0))
	requireEqual(t, "delay if no ledger has closed for a minute", maxPollInterval, stopped.getDelay(time.Unix(61, 0)))
}

func TestFollowerWhoseUploadsFailShowsNoProgress(t *testing.T) {
	f := newFixture(t, 300)
	live := f.startNetwork(0)
	f.stores[0].setRefusal(storeclient.ErrDiskFull)
	f.startWorker()
	id := f.assignFollow(256)
	f.waitForProblem(protocol.PartyCluster)
	var counts []uint64
	for ledger := chain.Sequence(301); ledger <= 302; ledger++ {
		require.NoError(t, live.CloseLedger(t.Context()))
		f.waitForProgress(id, func(progress protocol.LeaseProgress) bool {
			if progress.Replayed == ledger {
				counts = append(counts, progress.Activity)
			}
			return progress.Replayed == ledger
		})
	}
	requireEqual(t, "progress counter", counts[0], counts[1])
}
