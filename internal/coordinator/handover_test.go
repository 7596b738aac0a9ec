package coordinator

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestWorkerHandoversBackOffUntilAWorkerConnects(t *testing.T) {
	l := &leader{
		server: &server{workerHandovers: newWorkerHandoverTimer()}, hub: newHub(testIdentity),
		workers: &workerSet{sessions: map[string]*workerSession{"worker": nil}},
	}
	timer := &l.workerHandovers
	requireDelay := func(expected time.Duration) {
		t.Helper()
		timer.addHeartbeat(true)
		timer.addHeartbeat(false) // This restarts the delay, and keeps its length.
		var actual time.Duration
		for actual <= expected && !timer.addHeartbeat(true) {
			actual += protocol.HeartbeatInterval
		}
		if actual != expected {
			t.Fatalf("delay at attemptCount %d: expected %s, actual %s", timer.attemptCount, expected, actual)
		}
	}
	for _, seconds := range []int{2, 8, 32, 128, 512} {
		requireDelay(time.Duration(seconds) * time.Second)
	}
	for range 64 { // enough to overflow an unbounded shift
		requireDelay(10 * time.Minute)
	}
	if successor := l.selectSuccessorForWorkers(); successor != "" {
		t.Fatalf("expected no successor of a leader with a worker, actual %q", successor)
	}
	requireDelay(2 * time.Second)
}
