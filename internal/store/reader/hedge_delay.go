package reader

import (
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
)

// The delay after which a read also asks the next holder is within these bounds.
const (
	minHedgeDelay = protocol.HeartbeatInterval / 10
	maxHedgeDelay = firstAttemptTimeout / 2
)

// latencyEstimate follows the time that peers take to reply, as TCP does for its retransmissions (RFC 6298).
// With a fixed delay, every call of a loaded or distant cluster would be repeated. The zero value is ready for concurrent use.
type latencyEstimate struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
}

func (l *latencyEstimate) addSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	difference := min(latency, maxHedgeDelay) - l.mean
	l.mean += difference / 8
	l.deviation += (difference.Abs() - l.deviation) / 4
}

func (l *latencyEstimate) getHedgeDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(max(l.mean+4*l.deviation, minHedgeDelay), maxHedgeDelay)
}
