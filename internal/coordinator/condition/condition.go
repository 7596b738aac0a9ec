// Package condition derives the state of the node, and its halts, from the watermark, the target and the blocked ranges.
package condition

import (
	"log/slog"
	"slices"
	"time"

	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/scheduler"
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
	MaxArchiveLag  = 4 * chain.CheckpointLedgers
)

// Input is what the state of the node depends on.
type Input struct {
	Settings *protocol.NodeSettings
	// Reported is 0 until the watermark may be reported.
	Reported, Target chain.Sequence
	// HasWholeCheckpoints is true if the engine can sync only whole checkpoints.
	HasWholeCheckpoints bool
	// VerifiedCheckpoint is the highest checkpoint that a mirror has published.
	VerifiedCheckpoint chain.Sequence
	Blocks             []scheduler.BlockedRange
	// IsTipKnown is false while a network is configured and there is no recent evidence of its tip.
	IsTipKnown, IsRepairing, IsScheduling bool
	// IsUnproven is true while the reported ledgers are not known to have the configured content digest.
	IsUnproven bool
	// MayLackIndex is true while searches may fail only because stores have just started. The node does not become synced then.
	MayLackIndex bool
	// HasOnlyBackups is true if no mirror will ever publish a missing file.
	HasOnlyBackups bool
	HasNetwork     bool
	// AwaitsSource is true while a source that no lease has asked may end the scheduler's blocks. HasBlocks includes unconfirmed ones.
	AwaitsSource, HasBlocks bool
}

// Tracker is the state of the node, as derived at the last step.
type Tracker struct {
	State protocol.NodeState
	// DueBlocks holds the blocked points that halt the sync. listedBlocks adds
	// the unconfirmed ones above them, and those that are not due although a mirror serves wrong content for them.
	DueBlocks, listedBlocks []scheduler.BlockedRange
	// IsBlocked is true from when a block is due, even while a source is awaited, until none is left. With HasOnlyBackups, every block counts.
	IsBlocked bool
	// CaughtUpLedger is the last watermark that was at the tip, since CaughtUpTime.
	CaughtUpLedger chain.Sequence
	CaughtUpTime   time.Time
	checkpoints    checkpointTarget
	// HasWork is true while more can be done than to follow the tip and to retry blocked ranges.
	HasWork  bool
	LastHalt SavedHalt
}

// SavedHalt is the summary's copy of the lowest halt, or zero. A new leader has yet to run a lease that finds it.
type SavedHalt struct {
	Message  string
	Boundary chain.Sequence
}

// Update derives the state. It modifies input.
func (c *Tracker) Update(now time.Time, input *Input) {
	if input.HasWholeCheckpoints && input.IsTipKnown {
		input.Target = max(input.Reported, c.checkpoints.getDueTarget(now, input.Target))
	}
	if input.isAtTarget() && input.Reported > c.CaughtUpLedger {
		c.CaughtUpLedger = input.Reported
		c.CaughtUpTime = now
	}
	c.updateBlocks(now, input)
	state := c.deriveState(now, input)
	if state != c.State {
		slog.Info("state changed", "state", state, "watermark", input.Reported, "target", input.Target)
	}
	// A new leader has no block until a lease fails again, so it keeps the saved halt until the watermark passes it.
	hasRecovered := c.State == protocol.StateHalted || state == protocol.StateSynced
	if halt := c.GetHalt(input.Reported); halt != nil {
		c.LastHalt = SavedHalt{Message: halt.Message, Boundary: halt.Boundary}
	} else if hasRecovered || input.Reported > c.LastHalt.Boundary {
		c.LastHalt = SavedHalt{}
	}
	c.State = state
}

func (input *Input) isAtTarget() bool {
	if !input.IsTipKnown || input.IsUnproven {
		return false
	}
	return input.Reported >= max(input.Target, 1)
}

// isNearTip reports whether a synced node stays synced.
func (input *Input) isNearTip() bool {
	maxLag := chain.Sequence(maxFollowerLag)
	if input.HasWholeCheckpoints {
		maxLag = MaxArchiveLag
	}
	return input.IsTipKnown && input.Target-input.Reported <= maxLag
}

func (c *Tracker) updateBlocks(now time.Time, input *Input) {
	if !input.HasBlocks {
		c.IsBlocked = false
	}
	if slices.ContainsFunc(input.Blocks, func(block scheduler.BlockedRange) bool { return input.HasOnlyBackups || input.isDue(now, &block) }) {
		c.IsBlocked = true
	}
	isDeferred := func(block scheduler.BlockedRange) bool {
		if input.AwaitsSource && block.Cause != protocol.OutcomeOtherDigest {
			return true
		}
		return !input.isDue(now, &block)
	}
	c.listedBlocks = slices.DeleteFunc(input.Blocks, func(block scheduler.BlockedRange) bool {
		hasWrongContent := block.File != nil && block.File.HasAnswer(protocol.AnswerInvalid)
		return isDeferred(block) && !hasWrongContent
	})
	c.DueBlocks = slices.DeleteFunc(slices.Clone(c.listedBlocks), func(block scheduler.BlockedRange) bool {
		return block.IsUnconfirmed || isDeferred(block)
	})
}

func (c *Tracker) deriveState(now time.Time, input *Input) protocol.NodeState {
	switch {
	case input.IsRepairing:
		return protocol.StateRepairing
	case c.isHalted(now, input.Reported):
		return protocol.StateHalted
	case input.isAtTarget() && !input.MayLackIndex, c.State == protocol.StateSynced && input.isNearTip():
		return protocol.StateSynced
	case !input.IsScheduling:
		return protocol.StateStarting
	}
	return protocol.StateSyncing
}

// isHalted reports whether the watermark has reached the lowest due block, or that has lasted for haltDelay.
func (c *Tracker) isHalted(now time.Time, reported chain.Sequence) bool {
	if len(c.DueBlocks) == 0 {
		return false
	}
	return reported >= c.DueBlocks[0].Boundary || now.Sub(c.DueBlocks[0].Since) > haltDelay
}

// GetHalt returns the lowest point that the watermark cannot pass, or nil.
func (c *Tracker) GetHalt(reported chain.Sequence) *protocol.Halt {
	if len(c.DueBlocks) == 0 {
		return nil
	}
	block := &c.DueBlocks[0]
	isReached := c.State == protocol.StateHalted && reported >= block.Boundary
	isRepairBlocked := c.State == protocol.StateRepairing && block.Boundary < reported
	return &protocol.Halt{
		Cause: block.Cause, Message: block.Message, File: block.File, Boundary: max(block.Boundary, reported),
		Settled: (isReached || isRepairBlocked) && !c.HasWork,
	}
}

// ListProblems returns an error for each of the first listed blocks.
func (c *Tracker) ListProblems() (problems []protocol.Problem) {
	for _, block := range c.listedBlocks[:min(len(c.listedBlocks), problemlog.MaxEntries)] {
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
func (input *Input) isDue(now time.Time, block *scheduler.BlockedRange) bool {
	if block.Cause != protocol.OutcomeNoGoodCopy || block.File == nil {
		return true
	}
	// A file may have been published between its last attempt and the verification of a later
	// checkpoint, so only the next attempt decides. Transient failures were retried until their timeout.
	verified := block.File.VerifiedCheckpoint
	if block.File.HasAnswer(protocol.AnswerTransient) {
		verified = input.VerifiedCheckpoint
		if !block.File.HasAnswer(protocol.AnswerMissing) { // A leader that starts during an outage verifies no checkpoint.
			verified = max(verified, input.Target.LastCheckpoint())
		}
	}
	if verified > max(block.File.Range.Last, (block.Boundary+1).Checkpoint()) {
		return true
	}
	grace, age := min(invalidGrace, input.Settings.PublishGrace), now.Sub(block.Since)
	for _, answer := range block.File.Answers {
		if answer.Kind != protocol.AnswerInvalid && (input.HasNetwork || !input.HasOnlyBackups) {
			grace = input.Settings.PublishGrace
		}
		if answer.Kind == protocol.AnswerTransient {
			age = now.Sub(block.Since) + input.Settings.TransientTimeout
		}
	}
	return age >= grace
}
