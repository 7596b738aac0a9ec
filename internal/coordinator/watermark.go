package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// How long a new leader waits for every store before a majority is enough. After
// a cold start the catalog may be old, and any one store may know more.
const (
	warmStoreWait = 300 * time.Millisecond
	coldStoreWait = 5 * time.Second
)

func getMajority(count int) int { return count/2 + 1 }

// chooseEpoch takes the highest watermark and epoch of the catalog and the
// stores, once enough stores have answered. It reports whether it did.
func (l *leader) chooseEpoch(now time.Time) bool {
	record := l.metadata.Record
	hasCatalog := record.Epoch > 0
	answerCount, recordCount := 0, 0
	for _, store := range l.stores {
		if store.session == nil {
			continue
		}
		answerCount++
		if store.record.Epoch > 0 {
			recordCount++
		}
		record.Epoch = max(record.Epoch, store.record.Epoch)
		if store.record.Watermark.Ledger > record.Watermark.Ledger {
			record.Watermark = store.record.Watermark
		}
	}
	memberCount := len(l.stores)
	if record.Epoch == 0 {
		memberCount = max(memberCount, l.options.Stores)
	}
	wait := warmStoreWait
	if l.term.IsColdStart() {
		wait = coldStoreWait
	}
	// Unless the catalog is known to be current, the records must intersect every majority that may have persisted a watermark.
	isCatalogTrusted := hasCatalog && (!l.term.IsColdStart() || now.Sub(l.startTime) > l.options.StoreTimeout)
	isInformed := isCatalogTrusted || record.Epoch == 0 || recordCount > memberCount-getMajority(memberCount)
	if answerCount < memberCount && (now.Sub(l.startTime) < wait || answerCount < getMajority(memberCount) || !isInformed) {
		l.warnAboutStores(now, answerCount, memberCount)
		return false
	}
	record.Epoch++
	record.Members = l.listMembers()
	l.metadata.Record, l.hasEpoch = record, true
	l.raiseFloor(record.Watermark)
	return true
}

func (l *leader) warnAboutStores(now time.Time, answerCount, memberCount int) {
	if now.Sub(l.startTime) > coldStoreWait {
		l.addProblem(now, protocol.Problem{
			Party: protocol.PartyCluster, Message: fmt.Sprintf("waiting for stores: %d of %d have connected", answerCount, memberCount),
		})
	}
}

// raiseFloor adopts a watermark that an earlier leadership may have reported.
// The ledgers below it are stitched again from the stores' receipts, or replayed.
func (l *leader) raiseFloor(watermark chain.Watermark) {
	if err := l.anchors.Check(chain.Anchor{Ledger: watermark.Ledger, Hash: watermark.Boundary.HeaderHash}); err != nil {
		l.end(newRefusal("the stores hold another chain: %v", err))
		return
	}
	l.metadata.Record.Watermark = watermark
	for index := range l.size.Index(watermark.Ledger) + 1 {
		l.updateAvailability(index)
	}
}

// updateAvailability records whether the stitched ledgers of an aligned range can be read.
func (l *leader) updateAvailability(index int) {
	stitched := max(l.metadata.Record.Watermark.Ledger, l.stitcher.GetWatermark().Ledger)
	if readable, _ := l.table.GetCoverage(index, inventory.Readable); readable < min(stitched, l.size.Range(index).Last) {
		l.unavailable.AddInt(index)
	} else {
		l.unavailable.Remove(uint32(index))
	}
}

// stitchSegments passes the table's changes on, and extends the stitched prefix.
func (l *leader) stitchSegments(now time.Time) {
	changed := l.table.TakeChanged()
	for _, index := range changed {
		covered, full := l.table.GetCoverage(int(index), inventory.Existing)
		l.scheduler.SetCoverage(int(index), covered, full)
		l.updateAvailability(int(index))
	}
	floor := l.metadata.Record.Watermark
	for index := -1; len(changed) > 0 && index < len(l.stitcher.GetReceipts()); {
		index = len(l.stitcher.GetReceipts())
		var path []*chain.Receipt
		for _, segment := range l.table.FindStitchableChain(index, floor.Ledger) {
			path = append(path, segment.Receipt)
		}
		if failure, failed := errors.AsType[*stitcher.BoundaryError](l.stitcher.Extend(path...)); failed {
			l.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Message: failure.Error() + "; it is replayed again", Range: &failure.Range})
			l.table.DeleteSegment(failure.Range)
		}
		if stitched := l.stitcher.GetWatermark(); stitched.Ledger == floor.Ledger && stitched != floor {
			l.end(newRefusal("the segments give content digest %s at ledger %d, but %s was reported", stitched.ContentDigest, floor.Ledger, floor.ContentDigest))
			return
		}
	}
	if stitched := l.stitcher.GetWatermark(); stitched.Ledger > floor.Ledger && l.unavailable.IsEmpty() {
		l.metadata.Record.Watermark = stitched
	}
}

// updateReported raises the reported watermark to the highest that a majority of
// stores has persisted in this epoch. The first one makes the leader ready.
func (l *leader) updateReported(now time.Time) {
	var persisted []chain.Watermark
	isAwaitingInventory := false
	for _, store := range l.stores {
		isAwaitingInventory = isAwaitingInventory || (store.session != nil && store.Condition != inventory.Connected)
		if store.record.Epoch == l.metadata.Record.Epoch && store.record.Watermark.Ledger <= l.saved.Record.Watermark.Ledger {
			persisted = append(persisted, store.record.Watermark)
		}
	}
	majority := getMajority(len(l.stores))
	if len(persisted) < majority || (!l.isReady() && isAwaitingInventory && (!l.unavailable.IsEmpty() || now.Sub(l.startTime) < coldStoreWait)) {
		return
	}
	slices.SortFunc(persisted, func(a, b chain.Watermark) int { return cmp.Compare(b.Ledger, a.Ledger) })
	if watermark := persisted[majority-1]; watermark.Ledger > l.reported.Ledger {
		l.reported = watermark
		l.wakeStores()
	}
	if !l.isReady() {
		close(l.ready)
		l.logger.Info("ready", "epoch", l.metadata.Record.Epoch, "watermark", l.reported.Ledger)
	}
}

// blameLostSegments reports stitched ledgers that no store has although all are connected. Their
// files were lost while no leader ran, so that no store's inventory could be compared with an earlier one.
func (l *leader) blameLostSegments(now time.Time) {
	if l.hasCheckedInventories || slices.ContainsFunc(l.table.ListStores(), func(store protocol.StoreInfo) bool { return !store.Connected }) {
		return
	}
	l.hasCheckedInventories = true
	if ranges := l.listUnavailableRanges(1); len(ranges) > 0 {
		l.addProblem(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Range: &ranges[0],
			Message: fmt.Sprintf("the stores' disks lack %d stitched segments, starting with ledgers %s; they are replayed again", l.unavailable.GetCardinality(), ranges[0]),
		})
	}
}

func (l *leader) getWatermark(ctx context.Context, _ *protocol.Empty) (*protocol.WatermarkReply, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &protocol.WatermarkReply{Watermark: l.reported, State: l.condition.state, Target: l.getTarget(), Following: len(l.options.NetworkURLs) > 0}, nil
}
