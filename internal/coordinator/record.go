package coordinator

import (
	"context"
	"fmt"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/condition"
	"ledgersync/internal/coordinator/proposal"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// settlingDelayPerStore limits the stores to 100 writes of the record a second, until maxSettlingDelay applies.
	settlingDelayPerStore = 20 * time.Millisecond
	maxSettlingDelay      = 4 * protocol.HeartbeatInterval
)

// buildProposal returns nil if the record is up to date.
func (l *leader) buildProposal() *proposal.Proposal {
	p := &proposal.Proposal{Watermark: l.findNextWatermark(), EndedRecovery: l.findEndedRecovery()}
	p.HasFollowedNetwork = !l.record.HasFollowedNetwork && l.network != nil && l.condition.State == protocol.StateSynced
	if !l.areSettingsCommitted() && !l.prefix.Table.HasUnknownStore() {
		p.ReplicaCount = l.estimateReplicas()
	}
	p.DrainedStores, p.ResumedStores = l.stores.PlanRemovals()
	if l.isWorking && l.isIdentityFound() && !l.hasIdentity() {
		p.Identity = new(l.identity)
	}
	if floor := l.prefix.Floor; floor.Ledger > l.getSettled().Ledger && l.isSettlingDue(time.Now(), l.stores.CountMembers()) {
		l.settlingTime = time.Now()
		p.Stitched = &floor
		p.Tail = proposal.BuildTail(l.prefix.Stitcher, floor.Ledger)
	}
	p.ContentGeneration = l.prefix.Revocations.PlanGeneration(l.record.ContentGeneration)
	p.Groups = l.stores.PlanGroupChange(time.Now())
	p.Absences = l.stores.PlanAbsences(time.Now())
	if l.isWorking && l.areSettingsCommitted() {
		p.ReplacedStores = l.stores.PlanReplacements()
	}
	if p.IsEmpty() {
		return nil
	}
	return p
}

// findNextWatermark returns the prepared watermark, or nil until a store has saved that its ledgers are stitched.
// A cold start from that store alone then reports no lower one, even if only coordinators have saved the watermark itself.
func (l *leader) findNextWatermark() *chain.Watermark {
	status, _ := l.member.GetStatus()
	return l.stores.FindPreparedWatermark(status.SavedLedger)
}

// isSettlingDue reports whether the next ledgers may be settled. Every member decodes and syncs each commit, so
// history is settled in larger steps as the stores grow. Ledgers near the target never wait, nor does a full message of digests.
func (l *leader) isSettlingDue(now time.Time, storeCount int) bool {
	interval := min(time.Duration(storeCount)*settlingDelayPerStore, maxSettlingDelay)
	floor := l.prefix.Floor.Ledger
	isLarge := floor-l.getSettled().Ledger >= protocol.MaxBatchItems*chain.CheckpointLedgers
	return isLarge || floor+condition.MaxArchiveLag >= l.getTarget() || now.Sub(l.settlingTime) >= interval
}

// runCommits commits each proposal until the leadership ends. A commit that has begun
// lasts until termContext ends, so that the next leadership of the term knows its outcome.
func (l *leader) runCommits(termContext context.Context) error {
	for {
		select {
		case <-l.ctx.Done():
			return nil
		case <-l.wakeCommits:
		}
		l.mutex.Lock()
		err := l.updateRecord()
		due := l.buildProposal()
		l.mutex.Unlock()
		// A leadership that has ended may hold a state that it has refused.
		if err != nil || l.ctx.Err() != nil {
			return err
		}
		if due == nil {
			continue
		}
		if _, err := l.term.Update(termContext, due.ApplyTo); err != nil {
			return fmt.Errorf("commit the record: %w", err)
		}
		l.wakeStep.Notify()
	}
}

// updateRecord adopts the last committed record.
func (l *leader) updateRecord() error {
	record := l.getRecord()
	if record.Epoch != l.term.Epoch {
		return consensus.ErrSuperseded
	}
	l.record = record
	status, _ := l.member.GetStatus() // It is at least as new as record.
	l.stores.SetRecord(record, status.RemovedVoters)
	// A cold start can raise the watermark within a term.
	if err := l.prefix.RaiseFloor(l.getSettled()); err != nil {
		return newRefusal("%v", err)
	}
	l.stores.AddSettled(l.getSettled())
	return nil
}

// getSettled returns the end of the ledgers whose content the record has settled.
func (l *leader) getSettled() chain.Watermark { return proposal.GetSettled(l.record) }

func newMismatchError(cause error) error {
	return newRefusal("the stored node does not match the configuration: %v", cause)
}
