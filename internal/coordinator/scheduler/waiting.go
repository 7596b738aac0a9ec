package scheduler

import (
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// run is consecutive aligned ranges, by index, that one chunk can replay.
type run struct {
	first, last int
	// retryCheckpoint is set if the run is a blocked range that is due for a retry.
	retryCheckpoint chain.Sequence
}

// getLedgers returns the ledgers of the aligned ranges first to last that can be replayed.
func (s *Scheduler) getLedgers(first, last int) chain.Range {
	return chain.Range{First: s.size.Range(first).First, Last: s.getAnchored(last)}
}

// listWaitingRuns returns the needed ranges that no active lease will replay, ascending.
func (s *Scheduler) listWaitingRuns(now time.Time) []run {
	end := min(s.followStart, s.getStopIndex()+1, len(s.segments))
	if s.firstNeeded >= end {
		return nil
	}
	taken := make([]bool, end-s.firstNeeded)
	markTaken := func(first, last int) {
		for index := max(first, s.firstNeeded); index <= min(last, end-1); index++ {
			taken[index-s.firstNeeded] = true
		}
	}
	for _, h := range s.reservations {
		markTaken(h.first, h.last)
	}
	urgent := s.findUrgentRetry()
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		block := s.blocks[s.size.Index(l.Range.Last)]
		isRetryWithoutCopies := l.isRetry && block != nil && block != urgent
		if !l.isStalled(now) || isRetryWithoutCopies {
			markTaken(s.size.Index(l.settled+1), s.size.Index(l.Range.Last))
		}
	}
	for l := range s.iterateLeases(protocol.LeaseFollow) {
		if !l.isStalled(now) && !s.isNetworkBehind() { // one that is behind finishes its present range
			markTaken(s.size.Index(l.settled+1), s.size.Index(l.Replayed+1))
		}
	}
	// A range that is anchored in part waits for the walk that anchors the rest.
	// A short segment would cost a second snapshot load at the end of the sync.
	for l := range s.iterateLeases(protocol.LeaseWalk) {
		if !l.isStalled(now) {
			markTaken(s.size.Index(l.Range.First-1), s.size.Index(l.Range.First-1))
		}
	}
	var runs []run
	extendable := false
	for index := s.firstNeeded; index < end; index++ {
		if taken[index-s.firstNeeded] || !s.isNeeded(index) {
			extendable = false
			continue
		}
		if block := s.blocks[index]; block != nil {
			extendable = false
			if s.segments[index].covered < block.Boundary && now.Sub(block.Since) > reportGrace {
				delete(s.blocks, index) // the ledgers before it were lost; an ordinary lease uploads them again
			} else if !now.Before(block.retryTime) {
				runs = append(runs, run{first: index, last: index, retryCheckpoint: block.checkpoint})
			}
			continue
		}
		if extendable {
			runs[len(runs)-1].last = index
		} else {
			runs = append(runs, run{first: index, last: index})
		}
		extendable = s.getAnchored(index) == s.size.Range(index).Last
	}
	return runs
}
