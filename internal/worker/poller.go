package worker

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
)

const (
	tightPollInterval = 20 * time.Millisecond
	idlePollInterval  = 200 * time.Millisecond
	// assumedCloseInterval stands in until two closes have been seen.
	assumedCloseInterval = 5 * time.Second
	// pageBytes is the intended size of a page's transactions. Its meta is some eight times as large.
	pageBytes          = 512 << 10
	minPageLedgers     = 2
	initialPageLedgers = 8
	maxQueuedPages     = 1024
)

// pollSchedule polls tightly around the expected close time, and cheaply otherwise.
type pollSchedule struct {
	lastArrival time.Time
	gaps        []time.Duration // the most recent times between arrivals
}

// recordArrival notes that a ledger arrived that the previous poll did not find.
func (s *pollSchedule) recordArrival(now time.Time) {
	const gapCount = 8
	if !s.lastArrival.IsZero() {
		s.gaps = append(s.gaps[max(0, len(s.gaps)-gapCount+1):], now.Sub(s.lastArrival))
	}
	s.lastArrival = now
}

// getDelay returns the time until the next poll, for a poller that began at startTime.
func (s *pollSchedule) getDelay(now, startTime time.Time) time.Duration {
	earliest, latest, elapsed := time.Duration(0), assumedCloseInterval, now.Sub(startTime)
	if !s.lastArrival.IsZero() {
		elapsed = now.Sub(s.lastArrival)
	}
	if len(s.gaps) > 0 {
		earliest, latest = slices.Min(s.gaps)*9/10, slices.Max(s.gaps)
	}
	if elapsed > 2*latest+time.Second {
		return idlePollInterval // the network has stopped
	}
	return min(max(earliest-elapsed, tightPollInterval), idlePollInterval)
}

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
}

func (p *poller) getLatest() chain.Sequence { return chain.Sequence(p.latest.Load()) }

func (p *poller) raiseLatest(ledger chain.Sequence) {
	p.latest.Store(uint32(max(ledger, p.getLatest())))
}

// pollLedgers sends pages from next on, until ctx ends.
func (p *poller) pollLedgers(ctx context.Context, next chain.Sequence) {
	var schedule pollSchedule
	startTime, limit, hasWaited, margin := time.Now(), initialPageLedgers, false, chain.Sequence(0)
	for ctx.Err() == nil {
		network := p.lease.node.network.Load()
		ledgers, err := network.GetLedgers(ctx, next, limit)
		outside, isOutside := errors.AsType[*tip.OutOfWindowError](err)
		if isOutside {
			err = nil
		}
		switch {
		case !p.checkAnswer(ctx, err):
			continue
		case isOutside && next < outside.Window.First:
			// The margin grows while the window moves faster than the requests.
			next, margin = min(outside.Window.First+margin, outside.Window.Last), 2*margin+1
			continue
		case isOutside:
			hasWaited = true
			wait.Sleep(ctx, schedule.getDelay(time.Now(), startTime))
			continue
		case hasWaited:
			schedule.recordArrival(time.Now())
		}
		next, hasWaited, margin = ledgers[len(ledgers)-1].Sequence+1, false, 0
		if len(ledgers) == limit {
			if latest, err := network.GetLatestAnchor(ctx); err == nil {
				p.raiseLatest(latest.Ledger)
			}
		}
		p.raiseLatest(next - 1)
		sizeBytes := countBytes(ledgers)
		limit = max(min(int(pageBytes*int64(len(ledgers))/sizeBytes), 4*limit, tip.MaxPageLedgers), minPageLedgers)
		page := ledgerPage{ledgers: ledgers, reservedBytes: p.lease.worker.memory.followerInput.reserveBytes(ctx, sizeBytes)}
		select {
		case p.pages <- page:
		case <-ctx.Done():
			p.releasePage(page)
		}
	}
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
	wait.Sleep(ctx, min(max(time.Since(p.failingSince), tightPollInterval), time.Second))
	return false
}
