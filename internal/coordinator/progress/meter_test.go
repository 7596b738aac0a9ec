package progress

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func newBacklog(chunkWorks ...float64) (remaining Backlog) {
	for _, work := range chunkWorks {
		remaining.Work, remaining.Chunks = remaining.Work+work, append(remaining.Chunks, scheduler.ChunkBacklog{Work: work})
	}
	return remaining
}

// steadySync feeds a meter with one chunk that replays 100 ledgers a second, and always has 100 s left.
type steadySync struct {
	Meter
	current Measurement
}

func (s *steadySync) advance(elapsed time.Duration, ledgers float64) (rate, secondsLeft float64) {
	c := &s.current
	c.Time, c.Ledgers, c.Work, c.HasWork = c.Time.Add(elapsed), c.Ledgers+ledgers, c.Work+2*ledgers, true
	c.Remaining = newBacklog(20000)
	s.addMeasurement(new(*c))
	return s.history.getLedgerRate(), s.history.forecastSeconds(c.Remaining)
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
	sync.current.InventoryCount++ // a store connects, and adds a million earlier ledgers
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

func TestRateSpansSeveralCommitsOfASlowSync(t *testing.T) {
	const ticksPerSecond, commitSeconds = int(time.Second / progressInterval), 11
	var meter Meter
	current := Measurement{HasWork: true, Remaining: newBacklog(20000, 20000)}
	// Two chunks commit a segment each at once, and the follower commits two ledgers a second: 48.5 a second in all.
	addTick := func(tick int) {
		current.Time, current.Work = current.Time.Add(progressInterval), current.Work+1
		current.Ledgers += 2 * progressInterval.Seconds()
		if current.HasWork && tick%(commitSeconds*ticksPerSecond) == 0 {
			current.Ledgers += 2 * float64(chain.DefaultSegmentSize)
		}
		meter.Update(new(current))
	}
	for tick := 1; tick <= 300*ticksPerSecond; tick++ {
		addTick(tick)
		if tick < commitSeconds*ticksPerSecond {
			require.Zero(t, meter.LedgersPerSecond, "tick %d is before the first commit", tick)
		} else {
			require.InDelta(t, 0, math.Log2(meter.LedgersPerSecond/48.5), 1, "tick %d has the rate %v", tick, meter.LedgersPerSecond)
		}
	}
	current.HasWork, current.Remaining = false, Backlog{}
	for tick := range 60 * ticksPerSecond {
		addTick(tick)
	}
	require.InDelta(t, 2, meter.LedgersPerSecond, 0.01, "the rate at the tip")
}

func TestPlanSharesWorkOnlyWhereALoadPays(t *testing.T) {
	uneven := newBacklog(90, 10)
	for _, test := range []struct {
		Backlog
		loadSeconds, expected float64
	}{
		{uneven, 0, 50}, {uneven, 20, 60}, {uneven, 200, 90},
		{
			Backlog{
				Backlog: scheduler.Backlog{Work: 100, Chunks: []scheduler.ChunkBacklog{{Work: 40, IsLoading: true}}, IdleSlotCount: 1},
			}, 10, 62.5,
		},
	} {
		if actual, _ := test.planSeconds(1, test.loadSeconds); math.Abs(actual-test.expected) > 0.01 {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}

func TestForecastGivesTheBandwidthOfLoadsToSharedMirrors(t *testing.T) {
	var history progressHistory
	for range 100 { // three quarters of the bytes are snapshots
		history.addStep(progressSum{seconds: 1, work: 10, mirrorBytes: 40 * survey.BytesPerWork, replaySeconds: 1}, true)
	}
	remaining := newBacklog(1000, 1000, 1000, 1000)
	remaining.sharedBytes = 4000 * survey.BytesPerWork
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
		Backlog
		waits    protocol.WorkerWaits
		expected float64
	}{
		{newBacklog(100, 200, 300), computing, 24},
		{newBacklog(100, 200, 300), protocol.WorkerWaits{Replay: time.Minute, Mirrors: 2 * time.Minute, Uploads: time.Minute}, 21},
		{newBacklog(100, 200, 300), protocol.WorkerWaits{}, 20},
		{newBacklog(180, 200, 220), computing, 22},
	} {
		var meter WaitMeter
		meter.AddWorkerWaits(protocol.WorkerWaits{}, test.waits)
		test.Chunks[0].SegmentWork, test.Chunks[1].SegmentWork, test.ComputeShare = 30, 80, meter.GetComputeShare()
		if actual := history.forecastSeconds(test.Backlog); math.Abs(actual-test.expected) > 0.01 {
			t.Errorf("%+v: actual %v s", test, actual)
		}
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
		meter := WaitMeter{input: 3600}
		meter.decay(20 * limitWindow)
		meter.AddWorkerWaits(protocol.WorkerWaits{}, test.worker)
		meter.AddStoreWaits(protocol.StoreWaits{}, test.store)
		if actual := meter.FindLimit(test.isSnapshotStored); actual != test.expected {
			t.Errorf("%+v: actual %q", test, actual)
		}
	}
}
