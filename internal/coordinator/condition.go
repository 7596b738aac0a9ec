package coordinator

import (
	"log/slog"
	"slices"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// invalidGrace replaces PublishGrace when every source serves wrong content for the file, or is a backup, which publishes nothing.
	invalidGrace = 3 * trust.RetryInterval
	// haltDelay is how long a halt above the watermark leaves the state at syncing.
	haltDelay = 4 * trust.RetryInterval
	// A synced node stays synced until it is this many ledgers behind the tip.
	// Without replay it must wait for the mirrors to publish each checkpoint.
	maxFollowerLag = 32
	maxArchiveLag  = 4 * chain.CheckpointLedgers
)

// conditionInput is what the state of the node depends on.
type conditionInput struct {
	settings *protocol.NodeSettings
	// reported is 0 until the watermark may be reported.
	reported, target, maxLag chain.Sequence
	// verifiedCheckpoint is the highest checkpoint that a mirror has published.
	verifiedCheckpoint chain.Sequence
	blocks             []scheduler.Block
	// isTipKnown is false while a network is configured and there is no recent evidence of its tip.
	isTipKnown, isRepairing, isScheduling bool
	// isUnproven is true while the reported ledgers are not known to have the configured content digest.
	isUnproven bool
	// hasOnlyBackups is true if no mirror will ever publish a missing file.
	hasOnlyBackups bool
	hasNetwork     bool
	// awaitsSource is true while a source that no lease has asked may end the scheduler's blocks. hasBlocks includes unconfirmed ones.
	awaitsSource, hasBlocks bool
}

// condition is the state of the node, as derived at the last step.
type condition struct {
	state protocol.NodeState
	// dueBlocks holds the blocked points that halt the sync. listedBlocks adds
	// the unconfirmed ones above them, and those that are not due although a mirror serves wrong content for them.
	dueBlocks, listedBlocks []scheduler.Block
	// isBlocked is true from when a block is due, even while a source is awaited, until none is left. With hasOnlyBackups, every block counts.
	isBlocked bool
	// caughtUpLedger is the last watermark that was at the tip, since caughtUpTime.
	caughtUpLedger chain.Sequence
	caughtUpTime   time.Time
	checkpoints    checkpointTarget
	// hasWork is true while more can be done than to follow the tip and to retry blocked ranges.
	hasWork  bool
	lastHalt savedHalt
}

// savedHalt is the summary's copy of the lowest halt, or zero. A new leader has yet to run a lease that finds it.
type savedHalt struct {
	Message  string
	Boundary chain.Sequence
}

// updateCondition derives the state, and measures the progress at intervals.
func (l *leader) updateCondition(now time.Time) {
	c, workers := &l.condition, l.workers
	input := conditionInput{
		settings: &l.nodeSettings, reported: l.reported.Ledger, target: l.getTarget(), maxLag: maxFollowerLag,
		verifiedCheckpoint: workers.verifiedCheckpoint, blocks: workers.scheduler.ListBlocks(),
		isTipKnown: l.network == nil || l.tip.describeDoubt(now) == "", isScheduling: workers.isScheduling,
		isRepairing: len(l.prefix.listUnavailableRanges(l.reported.Ledger, 1)) > 0, hasOnlyBackups: l.hasOnlyBackups(),
		hasNetwork: l.network != nil,
	}
	if !engine.ComputesState(l.identity.Engine) {
		input.maxLag = maxArchiveLag
		if input.isTipKnown {
			input.target = max(input.reported, c.checkpoints.getDueTarget(now, input.target))
		}
	}
	input.awaitsSource, input.hasBlocks = l.awaitsCloneSources(now), workers.scheduler.HasBlocks()
	input.blocks = append(l.prefix.digestCheck.listBlocks(l.prefix.floor.Ledger), input.blocks...)
	input.isUnproven = l.prefix.digestCheck.holdsBack(l.reported.Ledger)
	search := l.identityFailure
	if search.Block != nil {
		input.blocks, input.verifiedCheckpoint = []scheduler.Block{*search.Block}, search.Block.File.VerifiedCheckpoint
		input.awaitsSource = false
	}
	previous := c.state
	if c.update(now, &input); c.state != previous || l.progress.isDue(now) {
		c.hasWork = search.Block == nil && (!workers.isScheduling || workers.scheduler.HasWork(now))
		workers.releaseWorkers(!c.hasWork && (c.state == protocol.StateSynced || c.state == protocol.StateHalted))
		if l.updateAbsences(now); l.isReportable && l.isWorking {
			l.updateDerivedProblems(now, l.nodeSettings.Mirrors)
		}
		l.measureProgress(now, l.getTarget())
	}
	if l.isReportable {
		l.timeline.addSample(l.sampleProgress(now))
	}
}

func (c *condition) update(now time.Time, input *conditionInput) {
	isAtTarget := input.isTipKnown && !input.isUnproven && input.reported >= input.target && input.reported > 0
	if isAtTarget && input.reported > c.caughtUpLedger {
		c.caughtUpLedger, c.caughtUpTime = input.reported, now
	}
	c.isBlocked = c.isBlocked && input.hasBlocks ||
		slices.ContainsFunc(input.blocks, func(block scheduler.Block) bool { return input.hasOnlyBackups || input.isDue(now, &block) })
	isDeferred := func(block scheduler.Block) bool {
		return input.awaitsSource && block.Cause != protocol.OutcomeOtherDigest || !input.isDue(now, &block)
	}
	c.listedBlocks = slices.DeleteFunc(input.blocks, func(block scheduler.Block) bool {
		return isDeferred(block) && (block.File == nil || !block.File.HasAnswer(protocol.AnswerInvalid))
	})
	c.dueBlocks = slices.DeleteFunc(slices.Clone(c.listedBlocks), func(block scheduler.Block) bool {
		return block.IsUnconfirmed || isDeferred(block)
	})

	state := protocol.StateSyncing
	switch {
	case input.isRepairing:
		state = protocol.StateRepairing
	case len(c.dueBlocks) > 0 && (input.reported >= c.dueBlocks[0].Boundary || now.Sub(c.dueBlocks[0].Since) > haltDelay):
		state = protocol.StateHalted
	case isAtTarget, c.state == protocol.StateSynced && input.isTipKnown && input.target-input.reported <= input.maxLag:
		state = protocol.StateSynced
	case !input.isScheduling:
		state = protocol.StateStarting
	}
	if state != c.state {
		slog.Info("state changed", "state", state, "watermark", input.reported, "target", input.target)
	}
	// A new leader has no block until a lease fails again, so it keeps the saved halt until the watermark passes it.
	if halt := c.getHalt(input.reported); halt != nil {
		c.lastHalt = savedHalt{halt.Message, halt.Boundary}
	} else if c.state == protocol.StateHalted || state == protocol.StateSynced || input.reported > c.lastHalt.Boundary {
		c.lastHalt = savedHalt{}
	}
	c.state = state
}

// getHalt returns the lowest point that the watermark cannot pass, or nil.
func (c *condition) getHalt(reported chain.Sequence) *protocol.Halt {
	if len(c.dueBlocks) == 0 {
		return nil
	}
	block := &c.dueBlocks[0]
	isRepairBlocked := c.state == protocol.StateRepairing && block.Boundary < reported
	return &protocol.Halt{
		Cause: block.Cause, Message: block.Message, File: block.File, Boundary: max(block.Boundary, reported),
		Settled: (c.state == protocol.StateHalted && reported >= block.Boundary || isRepairBlocked) && !c.hasWork,
	}
}

func (c *condition) listProblems() (problems []protocol.Problem) {
	for _, block := range c.listedBlocks[:min(len(c.listedBlocks), maxProblems)] {
		problem := protocol.Problem{Party: protocol.PartyReplay, Message: block.Message, Time: block.Since}
		if block.File != nil {
			problem.Party = protocol.PartyMirror
			if block.File.Range.First > 0 {
				problem.Range = &block.File.Range
			}
		}
		problems = append(problems, problem)
	}
	return problems
}

// isDue reports whether a blocked point is an error, and not a file that is yet to be published.
func (input *conditionInput) isDue(now time.Time, block *scheduler.Block) bool {
	if block.Cause != protocol.OutcomeNoGoodCopy || block.File == nil {
		return true
	}
	// A file may have been published between its last attempt and the verification of a later
	// checkpoint, so only the next attempt decides. Transient failures were retried until their timeout.
	verified := block.File.VerifiedCheckpoint
	if block.File.HasAnswer(protocol.AnswerTransient) {
		verified = input.verifiedCheckpoint
		if !block.File.HasAnswer(protocol.AnswerMissing) { // A leader that starts during an outage verifies no checkpoint.
			verified = max(verified, input.target.LastCheckpoint())
		}
	}
	if verified > max(block.File.Range.Last, (block.Boundary+1).Checkpoint()) {
		return true
	}
	grace, age := min(invalidGrace, input.settings.PublishGrace), now.Sub(block.Since)
	for _, answer := range block.File.Answers {
		if answer.Kind != protocol.AnswerInvalid && (input.hasNetwork || !input.hasOnlyBackups) {
			grace = input.settings.PublishGrace
		}
		if answer.Kind == protocol.AnswerTransient {
			age = now.Sub(block.Since) + input.settings.TransientTimeout
		}
	}
	return age >= grace
}
