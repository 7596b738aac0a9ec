package workerset

import (
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// cloneInput summarizes what addCloneFields adds to a lease.
type cloneInput struct {
	end        chain.Sequence // the last ledger that a source is known to have, or 0
	hasDigests bool
}

func (s *Set) getCloneInput() cloneInput {
	if !s.options.HasMeta {
		return cloneInput{}
	}
	return cloneInput{end: s.prefix.Clones.GetInputEnd(), hasDigests: !s.prefix.Clones.NeedsDigests()}
}

// extends reports whether a lease with c may pass the ledger next where one with previous could not. A lease may need the aligned
// range from first, and the whole checkpoint of next. Other growth is ignored, so that a halt beside a following source settles.
func (c cloneInput) extends(previous cloneInput, first, next chain.Sequence) bool {
	isNew := func(ledger chain.Sequence) bool { return previous.end < ledger && ledger <= c.end }
	if slices.ContainsFunc([]chain.Sequence{first, next, next.Checkpoint()}, isNew) {
		return true
	}
	hasNewDigests := c.hasDigests && !previous.hasDigests
	return c.end >= first && hasNewDigests
}

// addCloneFields completes a lease of the scheduler with what a clone adds to it.
func (s *Set) addCloneFields(lease *protocol.Lease) {
	if s.options.HasMeta {
		lease.CloneSources = s.prefix.Clones.ListInputSources(lease.Range)
	}
	if lease.Kind == protocol.LeaseWalk {
		return
	}
	lease.UnprovenStates = s.prefix.ListUnprovenStates(lease.Range)
	if len(lease.CloneSources) > 0 || s.options.HasMeta && s.AwaitsDigests {
		lease.CloneDigests = s.prefix.Clones.SelectInputDigests(lease.Range)
		lease.CloneDigests.IsPending = s.AwaitsDigests
	}
}

// applyCloneReport records what a report has for the clone.
func (w *Session) applyCloneReport(now time.Time, report *protocol.WorkerReport) {
	s, planner := w.workers, w.workers.prefix.Clones
	if report.Hello != nil || report.Leaving {
		planner.DisconnectWorker(w.name) // What the worker still runs is adopted.
	} else {
		s.ClonedBytes += report.Clone.FetchedBytes - w.clonedBytes
	}
	w.clonedBytes = report.Clone.FetchedBytes
	if !report.Leaving {
		planner.ApplyReport(now, w.name, &report.Clone)
	}
	if len(report.Clone.Results) > 0 {
		s.cloneResults = append(s.cloneResults, report.Clone.Results...)
		s.outputs.WakeStep.Notify()
	}
}

// TakeCloneResults returns the results that have arrived since the last call.
func (s *Set) TakeCloneResults() []protocol.CloneResult {
	results := s.cloneResults
	s.cloneResults = nil
	return results
}

// AssignClone queues a request of the planner, which has only connected workers.
func (s *Set) AssignClone(name string, request protocol.CloneRequest) {
	request.StitchedLedger = s.prefix.GetStitchedLedger()
	request.UnprovenMeta = s.prefix.Stitcher.ListUnprovenMeta(request.Range)
	w := s.sessions[name]
	w.pending.Clone = append(w.pending.Clone, request)
	w.noWorkLeft = false
	w.Wake.Notify()
}
