package progress

import (
	"testing"
	"time"

	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/wire/protocol"
)

func TestMirrorRateStaysTrueAfterAPause(t *testing.T) {
	const bytesPerSecond, url = 125_000, "https://mirror.example"
	for _, isNewLeader := range []bool{false, true} {
		meter, sources, start := new(Meter), new(sourceuse.Meter), time.Now()
		var rate float64
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += progressInterval {
			if elapsed == 10*time.Second {
				if elapsed += 26 * time.Second; isNewLeader {
					*meter = Meter{}
					sources.RestoreStats(sources.CopyStats())
				}
			}
			meter.MeasureRates(start.Add(elapsed), sources, new(WaitMeter), 0)
			sources.ApplyStats("worker a", []protocol.MirrorStats{{URL: url, BytesFetched: uint64(bytesPerSecond * elapsed.Seconds())}})
			if rate = sources.ListStatus([]protocol.MirrorConfig{{URL: url}})[0].BytesPerSecond; rate > 1.01*bytesPerSecond {
				t.Fatalf("isNewLeader=%v, after %v: expected at most %d bytes a second, actual %.0f", isNewLeader, elapsed, bytesPerSecond, rate)
			}
		}
		if rate < 0.99*bytesPerSecond {
			t.Errorf("isNewLeader=%v: expected %d bytes a second, actual %.0f", isNewLeader, bytesPerSecond, rate)
		}
	}
}

func TestMirrorRateIsSteadyBetweenReports(t *testing.T) {
	const bytesPerSecond, url = 125_000, "https://mirror.example"
	meter, sources, start := new(Meter), new(sourceuse.Meter), time.Now()
	for elapsed := time.Duration(0); elapsed < 70*time.Second; elapsed += progressInterval {
		if elapsed%time.Second == 0 && elapsed <= time.Minute {
			sources.ApplyStats("worker a", []protocol.MirrorStats{{URL: url, BytesFetched: uint64(bytesPerSecond * elapsed.Seconds())}})
		}
		meter.MeasureRates(start.Add(elapsed), sources, new(WaitMeter), 0)
		rate := sources.ListStatus([]protocol.MirrorConfig{{URL: url}})[0].BytesPerSecond
		if rate > 1.01*bytesPerSecond || elapsed > 20*time.Second && elapsed <= time.Minute && rate < 0.99*bytesPerSecond {
			t.Fatalf("after %v: expected %d bytes a second, actual %.0f", elapsed, bytesPerSecond, rate)
		}
	}
	if rate := sources.ListStatus([]protocol.MirrorConfig{{URL: url}})[0].BytesPerSecond; rate != 0 {
		t.Errorf("expected no rate of a process that has ended, actual %.0f", rate)
	}
}
