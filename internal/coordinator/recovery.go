package coordinator

import (
	"context"
	"fmt"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// errColdStart ends a leadership whose view of the sources of trust may predate the watermarks that a cold start has missed.
var errColdStart = fmt.Errorf("%w: a cold start needs a target that is read after it", errRestart)

// recoveryState is a leadership's progress in ending protocol.Record.RecoveryGeneration.
type recoveryState struct {
	// generation is that of the record at the start of the leadership, which has read nothing earlier.
	generation uint64
	// target is the first one that the leadership has read from every source of trust. It is valid if hasTarget is true.
	target    chain.Sequence
	hasTarget bool
}

// updateRecovery reads the target of the record's recovery.
func (l *leader) updateRecovery(now time.Time) error {
	r := &l.recovery
	switch l.record.RecoveryGeneration {
	case 0:
		return nil
	case r.generation:
	default:
		return errColdStart
	}
	if r.hasTarget {
		r.target = min(r.target, l.getRecoveryTarget()) // A tip of another chain is withdrawn.
		return nil
	}
	if l.network == nil || l.tip.DescribeDoubt(now) == "" {
		r.target = l.getRecoveryTarget()
		r.hasTarget = true
	}
	return nil
}

// getRecoveryTarget prefers the configured hashes to the saved anchors, so that a lower hash ends the recovery of a halted sync.
func (l *leader) getRecoveryTarget() chain.Sequence {
	hashes := l.options.TrustedHashes
	if len(hashes) == 0 {
		return l.getTarget()
	}
	return l.findLastSyncable(max(hashes[len(hashes)-1].Ledger, l.tip.Latest.Ledger))
}

// findEndedRecovery returns the record's RecoveryGeneration if the watermark has reached its target, and otherwise 0.
func (l *leader) findEndedRecovery() uint64 {
	if r := &l.recovery; r.hasTarget && l.record.Watermark.Ledger >= r.target {
		return l.record.RecoveryGeneration
	}
	return 0
}

// awaitRecovery gives a short recovery the time to end, so that a request after a restart is not refused needlessly.
func (l *leader) awaitRecovery(ctx context.Context) {
	status, changed := l.member.GetStatus()
	if !status.Record.IsWatermarkWithheld() {
		return
	}
	for timeout := time.After(reportableWait); status.Record.IsWatermarkWithheld(); status, changed = l.member.GetStatus() {
		select {
		case <-changed:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// checkRecovery returns a refusal if the record of a linearizable read withholds its watermark.
// The adopted record must not decide: it may have ended the recovery before a step has raised the reported watermark.
func (l *leader) checkRecovery(record *protocol.Record) error {
	if !record.IsWatermarkWithheld() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return newRefusal("%s", l.appendProgress(l.describeRecovery(time.Now())))
}

// describeRecovery returns why the watermark is withheld, and what delays its progress.
func (l *leader) describeRecovery(now time.Time) string {
	cause := protocol.WithheldCause
	if l.record.RecoveryGeneration != 0 && !l.recovery.hasTarget {
		cause += ". Also, " + l.tip.DescribeDoubt(now)
	}
	if l.record.MinWatermark > l.getTarget() {
		cause += fmt.Sprintf(". Also, a member has the watermark %d, which needs a source of trust that reaches it", l.record.MinWatermark)
	}
	if halt := l.condition.GetHalt(l.reported.Ledger); halt != nil {
		return cause + ". Also, the sync is halted: " + halt.Message
	}
	if problems, _ := l.listProblems(now, l.nodeSettings.Mirrors); len(problems) > 0 {
		cause += ". Also, " + problems[0].Message
	}
	return cause
}
