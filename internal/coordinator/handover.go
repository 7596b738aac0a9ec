package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

const (
	// handoverDelay is how long a store must be silent, and then how long another coordinator must be the better leader.
	handoverDelay = time.Second
	// pollGap outlasts the time between two polls of a store that looks for a leader.
	pollGap = 300 * time.Millisecond
)

// pollingStores counts, by store name, the requests that wait for this coordinator to lead. It is safe for concurrent use.
type pollingStores struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (p *pollingStores) addRequests(name string, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts[name] += delta; p.counts[name] == 0 {
		delete(p.counts, name)
	}
}

func (p *pollingStores) listNames() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Sorted(maps.Keys(p.counts))
}

// runHandovers transfers the leadership when stores that this leader needs reach only another
// coordinator. Stores that are down reach none, so their absence causes no election.
func (l *leader) runHandovers() {
	var elapsed time.Duration
	for wait.Sleep(l.ctx, protocol.HeartbeatInterval) {
		successor := l.selectSuccessor(time.Now())
		if elapsed += protocol.HeartbeatInterval; successor == "" {
			elapsed = 0
		} else if elapsed > handoverDelay {
			elapsed = 0
			l.logger.Warn("transferring the leadership to a coordinator that the missing stores reach", "successor", successor)
			if err := l.term.Transfer(l.ctx, successor); err != nil && l.ctx.Err() == nil {
				l.logger.Warn("the transfer of the leadership failed", "error", err)
			}
		}
	}
}

// selectSuccessor returns the coordinator that the most silent stores poll, if they would let a leader work, or "".
func (l *leader) selectSuccessor(now time.Time) (successor string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var responsive []string
	for name, session := range l.stores.sessions {
		if now.Sub(session.reportTime) < handoverDelay {
			responsive = append(responsive, name)
		}
	}
	bestCount := 0
	for _, peer := range l.term.ListPeers() {
		silent := slices.DeleteFunc(slices.Clone(peer.Clients), func(name string) bool { return slices.Contains(responsive, name) })
		if len(silent) > bestCount && l.machine.NeedsStores(responsive, silent) {
			successor, bestCount = peer.Name, len(silent)
		}
	}
	return successor
}
