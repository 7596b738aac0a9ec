package coordinator

import (
	"context"
	"slices"
	"time"

	"ledgersync/internal/coordinator/proposal"
	"ledgersync/internal/coordinator/replicaset"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
)

// writeOwnReplica is the session of the leader's own replica. It executes one more command after stop is closed.
func (l *leader) writeOwnReplica(stop <-chan struct{}) {
	l.mutex.Lock()
	peer := l.replicas.Source.NewPeer(l.replica.GetReport(), true)
	l.mutex.Unlock()
	for isLast := false; !isLast; {
		// The backoff after a failed write ends with the leadership, so a repetition would spin.
		if l.ctx.Err() != nil {
			<-stop
		}
		isLast = isClosed(stop)
		l.mutex.Lock()
		command := peer.BuildCommand(time.Now())
		l.mutex.Unlock()
		if command.Sequence == 0 {
			select {
			case <-stop:
			case <-l.replicas.WakeOwn:
			}
			continue
		}
		report := l.replica.ApplyCommand(l.ctx, command)
		l.mutex.Lock()
		peer.ApplyReport(report)
		l.replicas.UpdateFailure(l.options.Name, peer.GetFailure())
		l.mutex.Unlock()
	}
}

// updateReplicas passes the settled receipts and the new anchors to the members.
func (l *leader) updateReplicas() {
	receipts := l.prefix.Stitcher.GetProvenReceipts()
	if l.replicas.Source.SetReceipts(receipts[:min(len(receipts), l.countSettledRanges())]) {
		l.replicas.WakeSessions()
	}
	l.unsavedAnchors = append(l.unsavedAnchors, slices.Concat(l.workers.Scheduler.GetWalker().TakeProven()...)...)
	// Until then, a corrected configuration may name another chain.
	if l.hasIdentity() {
		l.replicas.AddAnchors(l.unsavedAnchors)
		l.unsavedAnchors = nil
	}
}

// adoptFingerprints completes the receipts of an earlier release from the stores' inventories, while their segments are intact.
// The members then receive every receipt again, so a leadership does it only once.
func (l *leader) adoptFingerprints() {
	hasReplaced := l.prefix.Stitcher.AdoptFingerprints(func(ledgers chain.Range) *chain.Receipt {
		if segment := l.prefix.Table.GetSegment(ledgers); segment != nil {
			return segment.Receipt
		}
		return nil
	})
	if hasReplaced {
		l.replicas.Source.ClearReceipts()
		l.updateReplicas()
	}
}

// countSettledRanges returns the number of aligned ranges whose content the record has settled.
func (l *leader) countSettledRanges() int { return l.prefix.Size.Index(l.getSettled().Ledger + 1) }

// LacksReceipts implements replication.Restorer.
func (l *leader) LacksReceipts() bool {
	return len(l.prefix.Stitcher.GetProvenReceipts()) < l.countSettledRanges()
}

// RestoreReceipts implements replication.Restorer.
func (l *leader) RestoreReceipts(receipts []*chain.Receipt) {
	// Otherwise a mistyped trusted hash would have the node discard the segments that it contradicts.
	if err := l.prefix.CheckReceiptsAreTrusted(receipts); err != nil {
		l.end(newMismatchError(err))
		return
	}
	if err := l.extendReceipts(receipts); err != nil {
		l.logger.Warn("a member's receipts contradict the node's, and are replaced", "error", err)
	}
	l.updateReplicas()
	l.wakeStep.Notify()
}

// extendReceipts stitches those of receipts, which is in ascending order, that the record has settled and the prefix lacks.
func (l *leader) extendReceipts(receipts []*chain.Receipt) error {
	defer proposal.RestoreTail(l.prefix.Stitcher, &l.record.Tail)
	return l.prefix.ExtendReceipts(receipts, l.countSettledRanges())
}

// RestoreAnchors implements replication.Restorer.
func (l *leader) RestoreAnchors(anchors []chain.Anchor) bool {
	return l.prefix.Anchors.Add(anchors...) == nil
}

// startOwnReplica keeps this coordinator's replica current. stop saves the last summary there.
func (l *leader) startOwnReplica() (stop func()) {
	stopping, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		l.writeOwnReplica(stopping)
	}()
	return func() {
		l.mutex.Lock()
		l.saveSummary()
		l.mutex.Unlock()
		close(stopping)
		select {
		case <-done:
		case <-time.After(timers.ReplyTimeout):
		}
	}
}

// restoreContents loads the anchors, the receipts and the summary of this coordinator's replica.
func (l *leader) restoreContents(ctx context.Context) error {
	contents := l.replica.GetContents()
	anchors, err := l.selectValidAnchors(ctx, contents.Anchors)
	if err != nil {
		return err
	}
	l.replicas = replicaset.New(replication.NewSource(l.term.Epoch, l.record.Anchors.Revision, contents.Summary, l))
	l.replicas.CoordinatorNames[l.options.Address] = l.options.Name
	for _, batch := range anchors {
		if err := l.prefix.Anchors.Add(batch...); err != nil {
			return newMismatchError(err)
		}
		l.replicas.Source.AddAnchors(batch)
	}
	if err := l.updateRecord(); err != nil {
		return err
	}
	if err := l.extendReceipts(contents.Receipts); err != nil {
		return newMismatchError(err)
	}
	l.RestoreSummary(contents.Summary)
	return nil
}
