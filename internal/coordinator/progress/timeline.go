package progress

import (
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

// With these limits the timeline spans the whole leadership, or its last 12 hours.
const (
	maxTimelineSamples  = 360
	maxTimelineInterval = 2 * time.Minute
)

// Timeline holds evenly spaced samples of the progress. The zero value is empty.
type Timeline struct {
	samples  []protocol.TimelineSample
	interval time.Duration
}

// AddSample appends sample unless it follows the last one too closely. When
// the timeline is full it doubles the interval, or drops the oldest sample.
func (t *Timeline) AddSample(sample protocol.TimelineSample) {
	t.interval = max(t.interval, protocol.HeartbeatInterval)
	switch count := len(t.samples); {
	case count > 0 && sample.Time.Sub(t.samples[count-1].Time) < t.interval:
		return
	case count < maxTimelineSamples:
	case t.interval >= maxTimelineInterval:
		t.samples = slices.Delete(t.samples, 0, 1)
	default:
		for index := range count / 2 {
			t.samples[index] = t.samples[2*index]
		}
		t.samples = t.samples[:count/2]
		t.interval = 2 * t.interval
	}
	t.samples = append(t.samples, sample)
}

// ListSamples returns the samples, and then latest.
func (t *Timeline) ListSamples(latest protocol.TimelineSample) []protocol.TimelineSample {
	return append(slices.Clone(t.samples), latest)
}
