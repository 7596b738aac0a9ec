package coordinator

import (
	"math"
	"testing"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func newBacklog(chunkWorks ...float64) (remaining backlog) {
	for _, work := range chunkWorks {
		remaining.Work, remaining.Chunks = remaining.Work+work, append(remaining.Chunks, scheduler.ChunkBacklog{Work: work})
	}
	return remaining
}

// steadySync feeds a meter with one chunk that replays 100 ledgers a second, and always has 100 s left.
type steadySync struct {
	progressMeter
	current measurement
}

func (s *steadySync) advance(elapsed time.Duration, ledgers float64) (rate, secondsLeft float64) {
	c := &s.current
	c.time, c.ledgers, c.work, c.hasWork = c.time.Add(elapsed), c.ledgers+ledgers, c.work+2*ledgers, true
	c.remaining = newBacklog(20000)
	s.addMeasurement(new(*c))
	return s.history.getLedgerRate(), s.history.forecastSeconds(c.remaining)
}

// requireTruth runs the sync for tickCount measurements. The rate must be right from firstRateTick, and
// the forecast in the last. Either must stay right once it is known.
func (s *steadySync) requireTruth(t *testing.T, tickCount, firstRateTick int) {
	t.Helper()
	var needsRate, needsForecast bool
	for tick := range tickCount {
		rate, secondsLeft := s.advance(progressInterval, 20)
		needsRate = needsRate || rate != 0 || tick >= firstRateTick
		needsForecast = needsForecast || secondsLeft != 0 || tick == tickCount-1
		if needsRate && (rate < 75 || rate > 101) || needsForecast && math.Abs(secondsLeft-100) > 25 {
			t.Fatalf("tick %d: expected about 100 ledgers a second and 100 s, actual %v and %v", tick, rate, secondsLeft)
		}
	}
}

func TestInventoriesDoNotCountAsProgress(t *testing.T) {
	var sync steadySync
	for range 3 {
		if rate, secondsLeft := sync.advance(progressInterval, 20); rate+secondsLeft != 0 {
			t.Fatalf("expected an unknown rate and time at the start, actual %v and %v", rate, secondsLeft)
		}
	}
	sync.current.inventoryCount++ // a store connects, and adds a million earlier ledgers
	sync.advance(progressInterval, 1e6)
	sync.requireTruth(t, 5000, 5)
	if count := len(sync.history.samples); count > maxProgressSamples {
		t.Errorf("samples: expected at most %d, actual %d", maxProgressSamples, count)
	}
}

func TestPauseLeavesTheRealRateOrAnUnknownOne(t *testing.T) {
	for name, pause := range map[string]func(*steadySync){
		"of the node": func(s *steadySync) { s.advance(time.Minute, 4) },
		"of the leader": func(s *steadySync) {
			s.advance(time.Minute, 0)
			s.advance(progressInterval, 6000)
		},
		"of the workers": func(s *steadySync) {
			for range time.Minute / progressInterval {
				s.advance(progressInterval, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var sync steadySync
			sync.requireTruth(t, 100, 5)
			pause(&sync)
			if rate, secondsLeft := sync.advance(progressInterval, 0); rate+secondsLeft != 0 {
				t.Errorf("expected an unknown rate and time, actual %v and %v", rate, secondsLeft)
			}
			sync.requireTruth(t, 50, 49)
		})
	}
}

func TestPlanSharesWorkOnlyWhereALoadPays(t *testing.T) {
	uneven := newBacklog(90, 10)
	for _, test := range []struct {
		backlog
		loadSeconds, expected float64
	}{
		{uneven, 0, 50}, {uneven, 20, 60}, {uneven, 200, 90},
		{backlog{Backlog: scheduler.Backlog{Work: 100, Chunks: []scheduler.ChunkBacklog{{Work: 40, IsLoading: true}}, IdleSlotCount: 1}}, 10, 62.5},
	} {
		if actual, _ := test.planSeconds(1, test.loadSeconds); math.Abs(actual-test.expected) > 0.01 {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}

func TestForecastGivesTheBandwidthOfLoadsToSharedMirrors(t *testing.T) {
	var history progressHistory
	for range 100 { // three quarters of the bytes are snapshots
		history.addStep(progressSum{seconds: 1, work: 10, mirrorBytes: 40 * bytesPerWork, replaySeconds: 1}, true)
	}
	remaining := newBacklog(1000, 1000, 1000, 1000)
	remaining.sharedBytes = 4000 * bytesPerWork
	if actual := history.forecastSeconds(remaining); math.Abs(actual-100) > 1 {
		t.Errorf("expected 100 s, actual %v", actual)
	}
}

func TestForecastAddsATailUpToTheEndOfTheLongestChunk(t *testing.T) {
	var history progressHistory
	for range 100 {
		history.addStep(progressSum{seconds: 1, work: 30, replaySeconds: 3}, true)
	}
	computing := protocol.WorkerWaits{Replay: time.Minute, Snapshots: time.Hour}
	for _, test := range []struct {
		backlog
		waits    protocol.WorkerWaits
		expected float64
	}{
		{newBacklog(100, 200, 300), computing, 24},
		{newBacklog(100, 200, 300), protocol.WorkerWaits{Replay: time.Minute, Mirrors: 2 * time.Minute, Uploads: time.Minute}, 21},
		{newBacklog(100, 200, 300), protocol.WorkerWaits{}, 20},
		{newBacklog(180, 200, 220), computing, 22},
	} {
		var meter limitMeter
		meter.addWorkerWaits(protocol.WorkerWaits{}, test.waits)
		test.Chunks[0].SegmentWork, test.Chunks[1].SegmentWork, test.computeShare = 30, 80, meter.getComputeShare()
		if actual := history.forecastSeconds(test.backlog); math.Abs(actual-test.expected) > 0.01 {
			t.Errorf("%+v: actual %v s", test, actual)
		}
	}
}

func TestInputEstimateFollowsTheSizesOfFiles(t *testing.T) {
	estimate := newInputEstimate([]inputSize{{640, 1e6}, {1280, 1e6}, {1920, 5e6}})
	if actual := estimate.GetWork(chain.Range{First: 1281, Last: 1920}) / estimate.GetWorkThrough(640); math.Abs(actual-3) > 0.05 {
		t.Errorf("expected 3 times the work where files have 3 times the mean size, actual %v", actual)
	}
}

func TestLimitIsTheLongestRecentWait(t *testing.T) {
	const long = time.Minute
	for _, test := range []struct {
		worker           protocol.WorkerWaits
		store            protocol.StoreWaits
		isSnapshotStored bool
		expected         protocol.Limit
	}{
		{},
		{worker: protocol.WorkerWaits{Mirrors: long, Replay: time.Second}, expected: protocol.LimitMirrors},
		{worker: protocol.WorkerWaits{Snapshots: long, Replay: time.Second}, expected: protocol.LimitMirrors},
		{worker: protocol.WorkerWaits{Snapshots: long}, store: protocol.StoreWaits{Disk: long}, isSnapshotStored: true, expected: protocol.LimitStoreNetwork},
		{worker: protocol.WorkerWaits{Replay: long, Uploads: time.Second}, expected: protocol.LimitWorkers},
		{worker: protocol.WorkerWaits{Uploads: long}, store: protocol.StoreWaits{Network: long}, expected: protocol.LimitStoreNetwork},
		{worker: protocol.WorkerWaits{Uploads: long}, store: protocol.StoreWaits{Disk: long}, expected: protocol.LimitStoreDisk},
	} {
		meter := limitMeter{input: 3600}
		meter.decay(20 * limitWindow)
		meter.addWorkerWaits(protocol.WorkerWaits{}, test.worker)
		meter.addStoreWaits(protocol.StoreWaits{}, test.store)
		if actual := meter.findLimit(test.isSnapshotStored); actual != test.expected {
			t.Errorf("%+v: actual %q", test, actual)
		}
	}
}

func TestOutageNeedsEveryMirrorAndEndsWithTheNextByte(t *testing.T) {
	mirrors := []protocol.MirrorConfig{{URL: "https://a.example"}, {URL: "https://b.example"}}
	var use mirrorUse
	for _, step := range []struct {
		stats    protocol.MirrorStats
		expected bool
	}{
		{protocol.MirrorStats{URL: getMirrorName(mirrors[0].URL), TransientErrors: 1}, false},
		{protocol.MirrorStats{URL: getMirrorName(mirrors[1].URL), TransientErrors: 1}, true},
		{protocol.MirrorStats{URL: getMirrorName(mirrors[0].URL), TransientErrors: 2, BytesFetched: 1}, false},
	} {
		use.applyStats("worker", []protocol.MirrorStats{step.stats})
		if actual := use.findOutage(time.Now().Add(outageDelay), mirrors); (actual != nil) != step.expected {
			t.Fatalf("after %+v: expected an outage %t, actual %+v", step.stats, step.expected, actual)
		}
	}
}

func TestMirrorThatBreaksOffEveryReplyIsFailing(t *testing.T) {
	mirrors := []protocol.MirrorConfig{{URL: "https://a.example"}}
	var use mirrorUse
	for _, step := range []struct {
		stats    protocol.MirrorStats
		expected bool
	}{
		{protocol.MirrorStats{Requests: 30, TransientErrors: 2, BytesFetched: 1000}, false}, // long downloads
		{protocol.MirrorStats{Requests: 900, TransientErrors: 4, BytesFetched: 2000, FilesVerified: 890}, false},
		{protocol.MirrorStats{Requests: 1000, TransientErrors: 14, BytesFetched: 3000, FilesVerified: 890}, true}, // each error follows many resumptions
		{protocol.MirrorStats{Requests: 1001, TransientErrors: 14, BytesFetched: 4000, FilesVerified: 890}, true},
		{protocol.MirrorStats{Requests: 1001, TransientErrors: 14, BytesFetched: 5000, FilesVerified: 890, PiecesFetched: 1}, false},
	} {
		step.stats.URL = getMirrorName(mirrors[0].URL)
		use.applyStats("worker", []protocol.MirrorStats{step.stats})
		if actual := use.listStatus(mirrors)[0].FailingSince; actual.IsZero() == step.expected {
			t.Fatalf("after %+v: expected failing %t, actual since %v", step.stats, step.expected, actual)
		}
	}
}

func TestErrorIsResolvedOnceItsCauseIsGone(t *testing.T) {
	var log problemLog
	now, isRepaired := time.Now(), false
	log.add(now, protocol.Problem{Message: "lost"}, func() bool { return isRepaired })
	log.setDerived(now, []protocol.Problem{{Message: "disk full", Time: now}})
	log.setDerived(now, nil)
	for _, expectedCount := range []int{1, 0} {
		if present, resolved := log.list(now.Add(minProblemDuration)); len(present) != expectedCount || len(resolved) != 2-expectedCount {
			t.Fatalf("repaired %t: expected %d present errors of 2, actual %+v and %+v", isRepaired, expectedCount, present, resolved)
		}
		isRepaired = true
	}
}

func TestDefaultStoreTimeoutIsTheTimeOfACopy(t *testing.T) {
	stores := newStoreSet(newHub(testIdentity, new(protocol.Record)), "", newPrefix(testSegmentSize, nil))
	store := &member{Store: stores.prefix.table.AddStore(protocol.Member{Name: "a"})}
	for storedBytes, expected := range map[uint64]time.Duration{1e9: time.Minute, 60e9: 10 * time.Minute, 4e12: time.Hour} {
		store.StoredBytes = storedBytes
		if actual := stores.getDefaultTimeout(store); actual != expected {
			t.Errorf("%d bytes: expected %v, actual %v", storedBytes, expected, actual)
		}
	}
}
