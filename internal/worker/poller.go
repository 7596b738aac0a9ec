package worker

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// pageBytes is the intended size of a page, most of which is meta.
	pageBytes          = 4 << 20
	limitedPageBytes   = 32 << 20 // while the endpoint limits the request rate
	minPageLedgers     = 2
	initialPageLedgers = 8
	maxQueuedPages     = 1024

	belowWindowRetryTimeout = 3 * httpclient.StallTimeout
)

// ledgerPage is consecutive ledgers from the network.
type ledgerPage struct {
	ledgers       []chain.Ledger
	reservedBytes int64
}

// poller buffers the network's ledgers, also while the follower loads a
// snapshot or waits for a mirror. It skips ledgers that have left the network's window.
type poller struct {
	lease *lease
	pages chan ledgerPage
	// latest is the newest ledger known to have closed.
	latest       atomic.Uint32
	failingSince time.Time
	// endErr reports an unreadable ledger. It is set before pages is closed.
	endErr error
}

func (p *poller) getLatest() chain.Sequence { return chain.Sequence(p.latest.Load()) }

// pollLedgers sends pages from next on, until ctx ends or this build cannot read a ledger.
func (p *poller) pollLedgers(ctx context.Context, next chain.Sequence) {
	var schedule pollSchedule
	var windowStart chain.Sequence // of the last skip
	limit, hasWaited, margin := initialPageLedgers, false, chain.Sequence(0)
	for ctx.Err() == nil {
		network := p.lease.node.network.Load()
		if network == nil {
			wait.Sleep(ctx, maxPollInterval) // The coordinator cancels the lease, unless it gets another network first.
			continue
		}
		ledgers, err := network.GetLedgers(ctx, next, limit)
		if unreadable := archive.FindUnreadableLedger(err); unreadable != nil {
			p.endErr = unreadable
			return
		}
		outside, isOutside := errors.AsType[*tip.OutOfWindowError](err)
		isOutside = isOutside && p.isDefinite(outside, margin > 0)
		if isOutside {
			err = nil
		}
		switch {
		case !p.checkAnswer(ctx, err):
			continue
		case isOutside && next < outside.Window.First:
			// The margin grows while the window moves faster than the requests.
			next, margin = min(outside.Window.First+margin, outside.Window.Last), 2*margin+1
			windowStart = outside.Window.First
			continue
		case isOutside && max(outside.Window.Last, network.GetLatestSeen()) < windowStart:
			cause := fmt.Errorf("network %s now ends at ledger %d, below its earlier oldest ledger %d; it may have led to another chain",
				network, outside.Window.Last, windowStart)
			p.lease.abort(partyError{cause, protocol.PartyTrust})
			return
		case isOutside:
			hasWaited = true
			wait.Sleep(ctx, max(schedule.getDelay(time.Now()), network.GetMinPollInterval()))
			continue
		}
		next, margin = ledgers[len(ledgers)-1].Sequence+1, 0
		p.latest.Store(uint32(max(next-1, network.GetLatestSeen())))
		isAtTip := next > p.getLatest()
		if isAtTip && hasWaited {
			schedule.recordArrival(time.Now(), len(ledgers))
		}
		sizeBytes := countBytes(ledgers)
		targetBytes := int64(pageBytes)
		if network.GetMinPollInterval() > 0 {
			targetBytes = limitedPageBytes
		}
		limit = max(min(int(targetBytes*int64(len(ledgers))/sizeBytes), 4*limit, tip.MaxPageLedgers), minPageLedgers)
		page := ledgerPage{ledgers: ledgers, reservedBytes: p.lease.worker.memory.followerInput.reserveBytes(ctx, sizeBytes)}
		select {
		case p.pages <- page:
		case <-ctx.Done():
			p.releasePage(page)
		}
		if hasWaited = hasWaited || isAtTip; isAtTip {
			wait.Sleep(ctx, max(schedule.getDelay(time.Now()), network.GetMinPollInterval()))
		}
	}
}

// isDefinite reports whether the endpoint lacks the ledger of outside.
// A failure below the window is retried before the ledgers are skipped, since the endpoint may have them.
// A window of one ledger only shows that the endpoint refuses the newest too.
func (p *poller) isDefinite(outside *tip.OutOfWindowError, hasSkipped bool) bool {
	isOverdue := hasSkipped || !p.failingSince.IsZero() && time.Since(p.failingSince) > belowWindowRetryTimeout
	return outside.Cause == nil || isOverdue && outside.Window.Count() > 1
}

func (p *poller) releasePage(page ledgerPage) {
	p.lease.worker.memory.followerInput.releaseBytes(page.reservedBytes)
}

// checkAnswer reports whether err is nil. Otherwise it waits, and raises a problem if the failure has lasted.
func (p *poller) checkAnswer(ctx context.Context, err error) bool {
	problems := &p.lease.worker.problems
	switch {
	case err == nil:
		p.failingSince = time.Time{}
		problems.clearProblem(problemNetwork)
		return true
	case p.failingSince.IsZero():
		p.failingSince = time.Now()
	case time.Since(p.failingSince) > problemDelay && ctx.Err() == nil:
		problems.raiseProblem(problemNetwork, err)
	}
	wait.Sleep(ctx, min(max(time.Since(p.failingSince), minPollInterval), maxPollInterval))
	return false
}
