package worker

import (
	"time"

	"ledgersync/internal/wire/protocol"
)

// stage is what a lease is doing. Each report samples it.
type stage int32

const (
	stageSnapshot stage = iota
	stageInput
	// stageMemory is the wait for the memory of another lease, whose progress then counts as its own.
	stageMemory
	stageEngine
	stageOutput
)

// stageNames are the values of the label of the metric stage_seconds_total.
var stageNames = [...]string{
	stageSnapshot: "snapshot", stageInput: "input", stageMemory: "memory", stageEngine: "engine", stageOutput: "output",
}

func (l *lease) setStage(current stage) { l.stage.Store(int32(current)) }
func (l *lease) getStage() stage        { return stage(l.stage.Load()) }

// sampleWaits adds the time since its last call to the stage of each chunk. It requires w.mutex.
func (w *worker) sampleWaits() protocol.WorkerWaits {
	elapsed := min(time.Since(w.waitsTime), protocol.HeartbeatInterval)
	w.waitsTime = time.Now()
	totals := [...]*time.Duration{
		stageSnapshot: &w.waits.Snapshots, stageInput: &w.waits.Mirrors, stageMemory: &w.waits.Replay,
		stageEngine: &w.waits.Replay, stageOutput: &w.waits.Uploads,
	}
	for _, l := range w.leases {
		if l.Kind == protocol.LeaseReplay {
			current := l.getStage()
			*totals[current] += elapsed
			w.metrics.stageSeconds.WithLabelValues(stageNames[current]).Add(elapsed.Seconds())
		}
	}
	return w.waits
}
