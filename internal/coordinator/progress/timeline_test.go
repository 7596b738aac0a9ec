package progress

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestTimelineKeepsItsSpanInBoundedMemory(t *testing.T) {
	var recorded Timeline
	start := time.Unix(0, 0)
	for elapsed := time.Duration(0); elapsed < 48*time.Hour; elapsed += time.Second {
		recorded.AddSample(protocol.TimelineSample{Time: start.Add(elapsed)})
		count := len(recorded.samples)
		span := recorded.samples[count-1].Time.Sub(recorded.samples[0].Time)
		if expected := min(elapsed, 12*time.Hour) - recorded.interval; count > maxTimelineSamples || span < expected {
			t.Fatalf("after %v: expected at most %d samples over at least %v, actual %d over %v", elapsed, maxTimelineSamples, expected, count, span)
		}
	}
}
