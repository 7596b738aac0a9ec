package coordinator

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestMirrorRateStaysTrueAfterAPause(t *testing.T) {
	const bytesPerSecond, url = 125_000, "https://mirror.example"
	for _, isNewLeader := range []bool{false, true} {
		l, start := &leader{hub: new(hub), workers: new(workerSet)}, time.Now()
		var rate float64
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += progressInterval {
			if elapsed == 10*time.Second {
				if elapsed += 26 * time.Second; isNewLeader {
					l.progress = progressMeter{}
					l.mirrorUse.restoreStats(l.mirrorUse.copyStats())
				}
			}
			l.measureRates(start.Add(elapsed))
			l.mirrorUse.applyStats("worker a", []protocol.MirrorStats{{URL: url, BytesFetched: uint64(bytesPerSecond * elapsed.Seconds())}})
			if rate = l.mirrorUse.totals[url].BytesPerSecond; rate > 1.01*bytesPerSecond {
				t.Fatalf("isNewLeader=%v, after %v: expected at most %d bytes a second, actual %.0f", isNewLeader, elapsed, bytesPerSecond, rate)
			}
		}
		if rate < 0.99*bytesPerSecond {
			t.Errorf("isNewLeader=%v: expected %d bytes a second, actual %.0f", isNewLeader, bytesPerSecond, rate)
		}
	}
}

func TestWorkDoneIncludesTheWatermarkBeforeAnyInventory(t *testing.T) {
	l := &leader{hub: new(hub), workers: new(workerSet), prefix: newPrefix(64, nil)}
	l.reported.Ledger = 500
	if actual := l.getCommittedFraction(1000); actual != 0.5 {
		t.Errorf("expected 0.5, actual %v", actual)
	}
}

func TestMirrorRateIsSteadyBetweenReports(t *testing.T) {
	const bytesPerSecond, url = 125_000, "https://mirror.example"
	l, start := &leader{hub: new(hub), workers: new(workerSet)}, time.Now()
	for elapsed := time.Duration(0); elapsed < 70*time.Second; elapsed += progressInterval {
		if elapsed%time.Second == 0 && elapsed <= time.Minute {
			l.mirrorUse.applyStats("worker a", []protocol.MirrorStats{{URL: url, BytesFetched: uint64(bytesPerSecond * elapsed.Seconds())}})
		}
		l.measureRates(start.Add(elapsed))
		rate := l.mirrorUse.totals[url].BytesPerSecond
		if rate > 1.01*bytesPerSecond || elapsed > 20*time.Second && elapsed <= time.Minute && rate < 0.99*bytesPerSecond {
			t.Fatalf("after %v: expected %d bytes a second, actual %.0f", elapsed, bytesPerSecond, rate)
		}
	}
	if rate := l.mirrorUse.totals[url].BytesPerSecond; rate != 0 {
		t.Errorf("expected no rate of a process that has ended, actual %.0f", rate)
	}
}
