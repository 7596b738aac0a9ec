package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	// handoverDelay is how long a store must be silent, and then how long another coordinator must be the better leader.
	handoverDelay = time.Second
	// A handover for workers may go to a coordinator that the stores cannot reach, which returns the leadership.
	// That interrupts queries, so the delay before each further one is four times as long.
	minWorkerHandoverDelay = 2 * time.Second
	maxWorkerHandoverDelay = 10 * time.Minute
	// pollGap outlasts the time between two polls of a store that looks for a leader.
	pollGap = 300 * time.Millisecond
)

// pollingStores counts, by transport.LeaderClient.ClientName, the requests that wait for this coordinator to lead. It is safe for concurrent use.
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

// runHandovers transfers the leadership when stores or workers that this leader needs reach only
// another coordinator. Those that are down reach none, so their absence causes no election.
func (l *leader) runHandovers() {
	storeTimer := handoverTimer{minDelay: handoverDelay, maxDelay: handoverDelay}
	l.workerHandovers.elapsed = 0
	for wait.Sleep(l.ctx, protocol.HeartbeatInterval) {
		l.transferAfterDelay(l.selectSuccessor(time.Now()), "stores", &storeTimer)
		l.transferAfterDelay(l.selectSuccessorForWorkers(), "workers", &l.workerHandovers)
	}
}

// handoverTimer delays the first attempt by minDelay, and each further one four times as long, up to maxDelay.
type handoverTimer struct {
	minDelay, maxDelay, elapsed time.Duration
	attemptCount                int
}

func newWorkerHandoverTimer() handoverTimer {
	return handoverTimer{minDelay: minWorkerHandoverDelay, maxDelay: maxWorkerHandoverDelay}
}

// addHeartbeat reports whether there has been a successor for more than the present delay, and then counts an attempt.
func (t *handoverTimer) addHeartbeat(hasSuccessor bool) (isDue bool) {
	if t.elapsed += protocol.HeartbeatInterval; !hasSuccessor {
		t.elapsed = 0
	}
	if t.elapsed <= min(t.minDelay<<min(2*t.attemptCount, 16), t.maxDelay) {
		return false
	}
	t.elapsed, t.attemptCount = 0, t.attemptCount+1
	return true
}

// transferAfterDelay adds one heartbeat to timer, and attempts the transfer to successor once it is due.
func (l *leader) transferAfterDelay(successor, role string, timer *handoverTimer) {
	if !timer.addHeartbeat(successor != "" && l.ctx.Err() == nil) {
		return
	}
	l.logger.Warn("transferring the leadership to a coordinator that the missing "+role+" reach", "successor", successor)
	if err := l.term.Transfer(l.ctx, successor); err != nil && l.ctx.Err() == nil {
		l.logger.Warn("the transfer of the leadership failed", "error", err)
	}
}

// selectSuccessorForWorkers returns a coordinator that workers poll while this leader has none, or "". Handovers try each in turn.
func (l *leader) selectSuccessorForWorkers() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.workers.sessions) > 0 {
		l.workerHandovers.attemptCount = 0
		return ""
	}
	var names []string
	for _, peer := range l.term.ListPeers() {
		if peer.HasAnswered && slices.Contains(peer.Clients, transport.WorkerClientName) {
			names = append(names, peer.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return names[l.workerHandovers.attemptCount%len(names)]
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
		silent := slices.DeleteFunc(slices.Clone(peer.Clients), func(name string) bool {
			return name == transport.WorkerClientName || slices.Contains(responsive, name)
		})
		if len(silent) > bestCount && l.machine.NeedsStores(responsive, silent) {
			successor, bestCount = peer.Name, len(silent)
		}
	}
	return successor
}
