package coordinator

import (
	"context"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// confirmLeadership reports whether no other catalog had reported a watermark when the call started. A majority
// of the stores shows that. Exactly half does not, since a leader with the other half may have drained it, so every
// coordinator must then have stayed in this catalog. It requires the mutex, and releases it while it waits.
func (l *leader) confirmLeadership(ctx context.Context) bool {
	if len(l.options.Catalog.Peers) <= 1 {
		return l.options.IsSupervised || l.awaitMajority(ctx)
	}
	startTime, hasMajority := time.Now(), false
	hasHalf := l.fence.awaitAnswers(ctx, func(answers map[string]protocol.Leadership) bool {
		hasMajority = l.machine.IsConfirmedByMajority(answers)
		expectsMore := l.machine.HasConnectedMajority() && time.Since(startTime) < protocol.HeartbeatInterval
		return hasMajority || !expectsMore && l.machine.IsConfirmed(answers)
	})
	return hasMajority || hasHalf && (l.confirmCoordinators(ctx) || l.awaitMajority(ctx))
}

func (l *leader) awaitMajority(ctx context.Context) bool {
	return l.fence.awaitAnswers(ctx, l.machine.IsConfirmedByMajority)
}

func (l *leader) confirmCoordinators(ctx context.Context) bool {
	memberIDs := l.fence.confirmedMemberIDs
	l.mutex.Unlock()
	defer l.mutex.Lock()
	return l.term.ConfirmMembers(ctx, memberIDs)
}

// runMemberConfirmations has a majority of the stores confirm the leadership after each
// change of the catalog's members, since a coordinator that joins may have led another catalog.
func (l *leader) runMemberConfirmations() {
	for ok := len(l.options.Catalog.Peers) > 1; ok; ok = wait.Sleep(l.ctx, tickInterval) {
		memberIDs := l.term.ListMemberIDs()
		l.mutex.Lock()
		if !slices.Equal(memberIDs, l.fence.confirmedMemberIDs) && l.awaitMajority(l.ctx) {
			l.fence.confirmedMemberIDs = memberIDs
		}
		l.mutex.Unlock()
	}
}
