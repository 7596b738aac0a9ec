package coordinator

import (
	"math"
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestInventoriesDoNotCountAsProgress(t *testing.T) {
	var meter progressMeter
	start := time.Now()
	for tick := range 5000 {
		// 100 ledgers a second. A store that connects after 0.6 s adds a million earlier ones.
		inventoryCount := min(tick/3, 1)
		ledgers := float64(20*tick + 1e6*inventoryCount)
		meter.addSample(progressSample{time: start.Add(time.Duration(tick) * progressInterval), ledgers: ledgers, work: 2 * ledgers}, inventoryCount, 1)
		rate, secondsLeft := meter.getLedgerRate(), meter.estimateSeconds(20000)
		switch {
		case tick < 5 && rate+secondsLeft != 0:
			t.Fatalf("tick %d: expected an unknown rate and time, actual %v and %v", tick, rate, secondsLeft)
		case tick >= 5 && (rate < 75 || rate > 101 || math.Abs(secondsLeft-100) > 26):
			t.Fatalf("tick %d: expected about 100 ledgers a second and 100 s, actual %v and %v", tick, rate, secondsLeft)
		}
	}
	if len(meter.samples) > maxProgressSamples {
		t.Errorf("samples: expected at most %d, actual %d", maxProgressSamples, len(meter.samples))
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
		{protocol.MirrorStats{Requests: 30, TransientErrors: 4, BytesFetched: 1000}, false}, // long downloads, of which a few were resumed
		{protocol.MirrorStats{Requests: 900, TransientErrors: 4, BytesFetched: 2000, FilesVerified: 890}, false},
		{protocol.MirrorStats{Requests: 910, TransientErrors: 14, BytesFetched: 3000, FilesVerified: 890}, true},
		{protocol.MirrorStats{Requests: 911, TransientErrors: 14, BytesFetched: 4000, FilesVerified: 890}, true},
		{protocol.MirrorStats{Requests: 911, TransientErrors: 14, BytesFetched: 5000, FilesVerified: 891}, false},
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
	log.addEnded([]protocol.Problem{{Message: "disk full", Time: now}}, nil)
	for _, expectedCount := range []int{1, 0} {
		if present, resolved := log.list(now.Add(minProblemDuration)); len(present) != expectedCount || len(resolved) != 2-expectedCount {
			t.Fatalf("repaired %t: expected %d present errors of 2, actual %+v and %+v", isRepaired, expectedCount, present, resolved)
		}
		isRepaired = true
	}
}

func TestDefaultStoreTimeoutIsTheTimeOfACopy(t *testing.T) {
	stores := newStoreSet(newHub(testIdentity), nil, newPrefix(testSegmentSize, nil))
	store := &member{Store: stores.prefix.table.AddStore(protocol.Member{Name: "a"})}
	for storedBytes, expected := range map[uint64]time.Duration{1e9: time.Minute, 60e9: 10 * time.Minute, 4e12: time.Hour} {
		store.StoredBytes = storedBytes
		if actual := stores.getDefaultTimeout(store); actual != expected {
			t.Errorf("%d bytes: expected %v, actual %v", storedBytes, expected, actual)
		}
	}
}
