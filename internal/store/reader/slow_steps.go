package reader

import (
	"log/slog"
	"time"
)

// minSlowStepDuration is the duration from which a step of a read is in the debug log.
const minSlowStepDuration = 50 * time.Millisecond

// logSlowStep logs a step that began at startTime and has just ended, if it was slow.
// operationName and peerName, the store that the step has called, may be empty.
func (r *Reader) logSlowStep(step, operationName, peerName string, startTime time.Time, err error) {
	if duration := time.Since(startTime); duration >= minSlowStepDuration {
		slog.Debug("slow step of a read", "store", r.options.Name, "step", step, "operation", operationName, "peer", peerName,
			"duration_ms", duration.Milliseconds(), "error", err)
	}
}
