package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// probeCount is the number of workers that read a part at once, if there are as many.
	probeCount = 3
	// haltProbeCount replaces probeCount in a round that may start a halt, since the workers of a whole zone may lack one link.
	haltProbeCount = 3 * probeCount
	// probeTimeout is how long a probe may receive nothing before it counts as failed.
	probeTimeout = 2 * stallTimeout
	// faultyRoundCount is the number of consecutive rounds in which a worker must fail beside a success before it is named.
	faultyRoundCount = 3
	// testReadCount is the number of reads of each probe in the rounds after the first of those. Sources that fail
	// at random, at any rate, fail them all for one worker and none for another in at most one round of 4^testReadCount.
	testReadCount = 6
	// maxFaultBackoff bounds the time between those rounds, during which the worker gets no lease.
	maxFaultBackoff = 5 * stallTimeout
)

// round is the simultaneous probes of one part. The failure of a lease only starts a round, since its
// worker may be at fault. Halts, bad snapshots and blame follow from rounds. See journal/probe-rounds.md.
type round struct {
	part   protocol.Part
	probes []*probe
	// size is the number of probes that it should have. startedCount includes those that were lost with their session.
	size, startedCount int
	// isTest is true if the round only tests its suspect.
	isTest bool
	// Otherwise one of block and snapshot is set. Both are cleared once a probe has passed.
	block    *BlockedRange
	snapshot *failure
	// verifiedCheckpoint is the Scheduler's at startTime.
	verifiedCheckpoint chain.Sequence
	startTime          time.Time
}

// probe is a protocol.LeaseProbe. It takes no slot of its worker.
type probe struct {
	id           protocol.LeaseID
	worker       *worker
	isSuspect    bool // a failure of worker has caused the round
	activity     uint64
	activityTime time.Time
	result       *protocol.LeaseResult // nil while it runs
}

// fault is the consecutive rounds in which a worker has failed beside a success.
type fault struct {
	roundCount int
	since      time.Time
	// part and message are those of the latest round.
	part    protocol.Part
	message string
}

// hasPassed reports whether the sources are no obstacle to the worker. A lease then reports any other.
func (p *probe) hasPassed() bool {
	return p.result != nil && p.result.File == nil && p.result.Outcome != protocol.OutcomeLocalError
}

func (p *probe) hasAlwaysPassed() bool { return p.hasPassed() && !p.result.IsIntermittent }

func (p *probe) hasAnswers() bool { return p.result != nil && p.result.File != nil }

// selectFailure returns the result that names the obstacle, with definite answers if one has those, or nil if no probe has answers.
// isDefinite is true if at least half of the probes that have not failed at an earlier file have only definite answers.
func (r *round) selectFailure() (selected *protocol.LeaseResult, isDefinite bool) {
	lacksHeaders := func(p *probe) bool {
		return p.result != nil && p.result.Part != nil && p.result.Part.Kind == protocol.PartHeaders
	}
	probes := slices.DeleteFunc(slices.Clone(r.probes), lacksHeaders)
	if !slices.ContainsFunc(probes, (*probe).hasAnswers) {
		probes = r.probes // No worker has got past the header file.
	}
	definiteCount := 0
	for _, p := range probes {
		if !p.hasAnswers() {
			continue
		}
		if !p.result.File.HasAnswer(protocol.AnswerTransient) {
			selected = p.result
			definiteCount++
		}
		selected = cmp.Or(selected, p.result)
	}
	return selected, 2*definiteCount >= len(probes)
}

// startRound probes r.part on suspect, if that is not nil, and on other workers.
func (s *Scheduler) startRound(now time.Time, r *round, suspect *worker) {
	r.verifiedCheckpoint = s.verifiedCheckpoint
	r.startTime = now
	s.addProbes(now, r, suspect)
	s.rounds = append(s.rounds, r)
}

// addProbes fills r with suspect and the workers that are least likely to fail, so that those which have left do not leave the decision
// to the suspect. Each failed probe moves its worker to the end of that order, so the rounds of a halt rotate through all workers.
func (s *Scheduler) addProbes(now time.Time, r *round, suspect *worker) {
	count := min(r.size-len(r.probes), 2*r.size-r.startedCount) // A session may end at every probe.
	if count == 0 {
		return
	}
	workers := slices.DeleteFunc(s.listActiveWorkers(), func(w *worker) bool {
		return slices.ContainsFunc(r.probes, func(p *probe) bool { return p.worker == w })
	})
	probeCounts := map[*worker]int{} // The probes of one worker share one connection to each mirror.
	for _, other := range s.rounds {
		for _, p := range other.probes {
			probeCounts[p.worker]++
		}
	}
	slices.SortStableFunc(workers, func(a, b *worker) int {
		return cmp.Or(
			compareBools(a != suspect, b != suspect), a.fault.roundCount-b.fault.roundCount, probeCounts[a]-probeCounts[b],
			a.failureTime.Compare(b.failureTime), cmp.Compare(a.nameHash, b.nameHash),
		)
	})
	last := max(r.part.Anchor.Ledger, 1)
	ledgers := chain.Range{First: last.CheckpointRange().First, Last: last}
	for _, w := range workers[:min(len(workers), count)] {
		message := protocol.Lease{ID: s.newLeaseID(), Kind: protocol.LeaseProbe, Range: ledgers, Probe: &r.part}
		if r.isTest {
			message.ProbeRepeats = testReadCount - 1
		}
		w.isSuspected = w.isSuspected || w == suspect
		r.probes = append(r.probes, &probe{id: message.ID, worker: w, isSuspect: w == suspect, activityTime: now})
		r.startedCount++
		s.actions = append(s.actions, Action{Worker: w.name, Lease: message})
	}
}

// probeBlocks starts the rounds that are due. A block above the lowest has one round, which can only end it.
func (s *Scheduler) probeBlocks(now time.Time) {
	for _, block := range s.listLowestBlocks() {
		if block.part != nil && !block.isProbed && !now.Before(block.probeTime) {
			block.probeTime = now.Add(probeInterval)
			if block.isConfirmed {
				s.probeBlock(now, block, probeCount)
			} else {
				s.probeBlock(now, block, haltProbeCount)
			}
		}
	}
	for _, block := range s.blocks {
		if block.part != nil && block.reporter != nil {
			s.probeBlock(now, block, probeCount)
		}
	}
}

func (s *Scheduler) probeBlock(now time.Time, block *BlockedRange, size int) {
	s.startRound(now, &round{part: *block.part, size: size, block: block}, block.reporter)
	block.reporter = nil
	block.isProbed = true
}

// probeFaultyWorkers repeats the last failed round of each worker whose backoff has ended. Call it after
// leases are assigned, so that a worker which lacks only one file can still clear its fault by an upload.
func (s *Scheduler) probeFaultyWorkers(now time.Time) {
	for _, w := range s.workers {
		if w.fault.roundCount > 0 && w.isAvailable(now) {
			s.startRound(now, &round{part: w.fault.part, size: probeCount, isTest: true}, w)
		}
	}
}

// applyProbeReport records the progress of a probe, and its result unless that is nil.
func (s *Scheduler) applyProbeReport(now time.Time, progress *protocol.LeaseProgress, result *protocol.LeaseResult) {
	for _, r := range s.rounds {
		for _, p := range r.probes {
			if p.id != progress.ID {
				continue
			}
			if progress.Activity != p.activity {
				p.activity = progress.Activity
				p.activityTime = now
			}
			p.result = cmp.Or(p.result, result)
		}
	}
}

// dropProbes removes the running probes of w, whose session has ended, since their results may be lost.
func (s *Scheduler) dropProbes(w *worker) {
	w.isSuspected = false
	for _, r := range s.rounds {
		r.probes = slices.DeleteFunc(r.probes, func(p *probe) bool { return p.worker == w && p.result == nil })
	}
}

// endRounds acts on the first probe of a round that passes, and ends each round that has no running probe.
func (s *Scheduler) endRounds(now time.Time) {
	for _, r := range slices.Clone(s.rounds) {
		index := slices.IndexFunc(r.probes, (*probe).hasPassed)
		if index >= 0 {
			s.resumeWork(now, r, r.probes[index].worker)
		} else {
			s.addProbes(now, r, nil)
		}
		if slices.ContainsFunc(r.probes, func(p *probe) bool { return p.result == nil && now.Sub(p.activityTime) <= probeTimeout }) {
			continue
		}
		s.rounds = slices.DeleteFunc(s.rounds, func(other *round) bool { return other == r })
		for _, p := range r.probes {
			s.endProbe(now, r, p, slices.ContainsFunc(r.probes, (*probe).hasAlwaysPassed))
		}
		if r.block != nil {
			r.block.isProbed = false
		}
		switch {
		case len(r.probes) == 0:
		case r.snapshot != nil:
			s.confirmBadSnapshot(now, r)
		case r.block != nil && !r.block.probeTime.IsZero():
			r.block.applyFailedRound(now, r, s.transientTimeout)
		}
	}
}

// endProbe updates the fault of the worker of p. hasGoodCopy is true if some probe of r has passed each of its reads.
func (s *Scheduler) endProbe(now time.Time, r *round, p *probe, hasGoodCopy bool) {
	w, message := p.worker, fmt.Sprintf("it has received nothing for %v", probeTimeout)
	if p.result == nil {
		s.actions = append(s.actions, Action{Worker: w.name, Lease: protocol.Lease{ID: p.id}, Cancel: true})
	} else {
		message = p.result.Message
	}
	s.updateSuspicion(w)
	isOwnTest := r.isTest && p.isSuspect
	isAlreadyCounted := w.fault.roundCount > 0 && !isOwnTest
	switch {
	case p.hasPassed():
		w.fault = fault{}
		w.passedParts[r.part] = true
	case hasGoodCopy && isAlreadyCounted:
		// Only the worker's own tests count again. They follow its backoff, so one short outage cannot fail several.
	case hasGoodCopy:
		w.fault = fault{roundCount: w.fault.roundCount + 1, since: cmp.Or(w.fault.since, now), part: r.part, message: message}
		w.retryTime = now.Add(wait.ComputeBackoff(minBackoff, maxFaultBackoff, w.fault.roundCount))
		w.failureTime = now
	case r.part == w.fault.part:
		w.fault = fault{}
		w.failureTime = now
	default:
		w.failureTime = now
	}
}

// updateSuspicion keeps w without leases until each round that it has caused is decided. Otherwise the end of
// one round would let it fail several more leases, whose rounds delay each other and count as one.
func (s *Scheduler) updateSuspicion(w *worker) {
	w.isSuspected = slices.ContainsFunc(s.rounds, func(r *round) bool {
		return slices.ContainsFunc(r.probes, func(p *probe) bool { return p.worker == w && p.isSuspect && !p.hasPassed() })
	})
}

// resumeWork leases the work that r has held up to w, whose probe has passed, even if w is busy.
func (s *Scheduler) resumeWork(now time.Time, r *round, w *worker) {
	block, snapshot := r.block, r.snapshot
	r.block = nil
	r.snapshot = nil
	w.passedParts[r.part] = true
	s.updateSuspicion(w)
	switch {
	case snapshot != nil:
		s.startChunkAt(now, w, s.size.Index(snapshot.Uploaded+1))
	case block == nil:
	case block == s.walkBlock:
		s.walkBlock = nil
		if walk := s.walker.ResumeWalk(block.walk); w.isAvailable(now) {
			s.startWalk(now, w, walk)
		}
	case block == s.blocks[block.index]:
		s.removeBlock(block)
		for _, l := range s.listRetries(block.index) {
			if l.Loading { // Its worker may be unable to fetch the part.
				s.cancelLease(l)
			}
		}
		s.startChunkAt(now, w, block.index)
	}
}

// ListProblems names the workers that fail where others succeed.
func (s *Scheduler) ListProblems() (problems []protocol.Problem) {
	for _, w := range s.workers {
		if w.fault.roundCount >= faultyRoundCount {
			problems = append(problems, protocol.Problem{
				Party: protocol.PartyCluster, Source: w.name, Time: w.fault.since,
				Message: fmt.Sprintf("worker %s fails at files that other workers fetch, %d times in a row; "+
					"check its proxy and its link to the sources: %s", w.name, w.fault.roundCount, w.fault.message),
			})
		}
	}
	return problems
}
