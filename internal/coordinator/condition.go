package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// invalidGrace replaces Options.PublishGrace when every mirror serves wrong content for the file.
	invalidGrace = 15 * time.Second
	// haltDelay is how long a halt above the watermark leaves the state at syncing.
	haltDelay = 20 * time.Second
	// A synced node stays synced until it is this many ledgers behind the tip.
	// Without replay it must wait for the mirrors to publish each checkpoint.
	maxFollowerLag = 32
	maxArchiveLag  = 4 * chain.CheckpointLedgers
	// progressInterval is how often the progress is measured.
	progressInterval = 200 * time.Millisecond
	// rateWindow is the time constant of the smoothed rates.
	rateWindow = 3 * time.Second
)

// condition is the state of the node, as derived at the last step.
type condition struct {
	state protocol.NodeState
	halt  *protocol.Halt
	// dueBlocks holds the blocked points that halt the sync. listedBlocks adds
	// those that are not due although a mirror serves wrong content for them.
	dueBlocks, listedBlocks []scheduler.Block
	// verifiedCheckpoint is the highest checkpoint that a mirror has published.
	verifiedCheckpoint chain.Sequence
	// caughtUpLedger is the last watermark that was at the tip, since caughtUpTime.
	caughtUpLedger chain.Sequence
	caughtUpTime   time.Time
	checkpoints    checkpointTarget

	measureTime       time.Time
	hasWork           bool
	progress          protocol.Progress
	fractionPerSecond float64
}

func (l *leader) updateCondition(now time.Time) {
	c := &l.condition
	target := l.getTarget()
	isTargetKnown := len(l.options.NetworkURLs) == 0 || l.network.tip > 0
	dueTarget := target
	if isTargetKnown && l.options.Engine == engine.NameNone {
		dueTarget = c.checkpoints.getDueTarget(now, target)
	}
	if l.isReady() && isTargetKnown && l.reported.Ledger >= dueTarget && l.reported.Ledger > c.caughtUpLedger {
		c.caughtUpLedger, c.caughtUpTime = l.reported.Ledger, now
	}
	maxLag := chain.Sequence(maxFollowerLag)
	if l.options.Engine == engine.NameNone {
		maxLag = maxArchiveLag
	}
	c.listedBlocks = slices.DeleteFunc(l.scheduler.ListBlocks(), func(block scheduler.Block) bool {
		return !l.isDue(now, &block) && !block.File.HasAnswer(protocol.AnswerInvalid)
	})
	c.dueBlocks = slices.DeleteFunc(slices.Clone(c.listedBlocks), func(block scheduler.Block) bool { return !l.isDue(now, &block) })

	state := protocol.StateSyncing
	switch {
	case len(l.listUnavailableRanges(1)) > 0:
		state = protocol.StateRepairing
	case len(c.dueBlocks) > 0 && (l.reported.Ledger >= c.dueBlocks[0].Boundary || now.Sub(c.dueBlocks[0].Since) > haltDelay):
		state = protocol.StateHalted
	case l.reported.Ledger >= dueTarget && l.reported.Ledger == c.caughtUpLedger && c.caughtUpLedger > 0,
		c.state == protocol.StateSynced && target-l.reported.Ledger <= maxLag:
		state = protocol.StateSynced
	case !l.isScheduling:
		state = protocol.StateStarting
	}
	if state != c.state || now.Sub(c.measureTime) >= progressInterval {
		if state != c.state {
			l.logger.Info("state changed", "state", state, "watermark", l.reported.Ledger, "target", target)
		}
		c.state = state
		l.measureProgress(now, target)
	}
	c.halt = nil
	if len(c.dueBlocks) > 0 {
		block := &c.dueBlocks[0]
		c.halt = &protocol.Halt{
			Cause: block.Cause, Message: block.Message, File: block.File, Boundary: max(block.Boundary, l.reported.Ledger),
			Settled: state == protocol.StateHalted && l.reported.Ledger >= block.Boundary && !c.hasWork,
		}
	}
}

// isDue reports whether a blocked point is an error, and not a file that is yet to be published.
func (l *leader) isDue(now time.Time, block *scheduler.Block) bool {
	if block.Cause != protocol.OutcomeNoGoodCopy || block.File == nil {
		return true
	}
	// A file may have been published between its last attempt and the verification of a later
	// checkpoint, so only the next attempt decides. Transient failures were retried until their timeout.
	verified := block.File.VerifiedCheckpoint
	if block.File.HasAnswer(protocol.AnswerTransient) {
		verified = l.condition.verifiedCheckpoint
	}
	if verified > max(block.File.Range.Last, (block.Boundary+1).Checkpoint()) {
		return true
	}
	grace, age := min(invalidGrace, l.options.PublishGrace), now.Sub(block.Since)
	for _, answer := range block.File.Answers {
		if answer.Kind != protocol.AnswerInvalid {
			grace = l.options.PublishGrace
		}
		if answer.Kind == protocol.AnswerTransient {
			age = now.Sub(block.Since) + l.options.TransientTimeout
		}
	}
	return age >= grace
}

func (l *leader) measureProgress(now time.Time, target chain.Sequence) {
	c := &l.condition
	c.hasWork = !l.isScheduling || l.scheduler.HasWork(now)
	l.releaseWorkers(!c.hasWork && (c.state == protocol.StateSynced || c.state == protocol.StateHalted))

	previous, elapsed := c.progress, now.Sub(c.measureTime).Seconds()
	c.progress.LedgersCommitted, c.progress.Fraction = l.scheduler.MeasureCommitted(target)
	c.measureTime = now
	if !l.isScheduling || elapsed <= 0 {
		return
	}
	// The window grows with the age of the sync, so that long estimates are steady.
	age := now.Sub(l.startTime)
	weight := min(1, elapsed/max(min(rateWindow, age), min(age/10, 5*time.Minute)).Seconds())
	smooth := func(rate *float64, increase float64) { *rate += (max(0, increase)/elapsed - *rate) * weight }
	smooth(&c.progress.LedgersPerSecond, float64(c.progress.LedgersCommitted)-float64(previous.LedgersCommitted))
	smooth(&c.fractionPerSecond, c.progress.Fraction-previous.Fraction)
	for _, total := range l.mirrorUse.totals {
		smooth(&total.BytesPerSecond, float64(total.BytesFetched-total.measuredBytes))
		total.measuredBytes = total.BytesFetched
	}
	c.progress.SecondsLeft = 0
	if c.hasWork && c.fractionPerSecond > 1e-9 {
		c.progress.SecondsLeft = (1 - c.progress.Fraction) / c.fractionPerSecond
	}
}

// listUnavailableRanges returns the first limit runs of reported ledgers that no connected store has.
func (l *leader) listUnavailableRanges(limit int) []chain.Range {
	ranges := []chain.Range{}
	for iterator := l.unavailable.Iterator(); iterator.HasNext(); {
		ledgers := l.size.Range(int(iterator.Next()))
		ledgers.Last = min(ledgers.Last, l.reported.Ledger)
		switch count := len(ranges); {
		case ledgers.Count() == 0:
			return ranges
		case count > 0 && ranges[count-1].Last+1 == ledgers.First:
			ranges[count-1].Last = ledgers.Last
		case count == limit:
			return ranges
		default:
			ranges = append(ranges, ledgers)
		}
	}
	return ranges
}
