package coordinator

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

type storeSession struct {
	session
	leader *leader
	// member is nil if the store has been drained.
	member *member
	// pending collects the requests for the next command.
	pending protocol.StoreCommand

	// held and changes collect the inventory until it is complete.
	held    []chain.Range
	changes []protocol.SegmentChange

	digestCount, sentDigestCount int
	sentRecord                   protocol.Record
}

func (l *leader) runStoreSession(ctx context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil || report.Record == nil {
		return errNoHello
	}
	s := &storeSession{session: newSession(ctx), leader: l, sentDigestCount: report.DigestCount}
	defer s.end(nil)
	l.mutex.Lock()
	if err = l.checkHello(&report.Hello.Hello); err == nil {
		err = s.connect(time.Now(), report)
	}
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return serveSession(l, &s.session, stream, s)
}

func (s *storeSession) connect(now time.Time, report *protocol.StoreReport) error {
	l, hello := s.leader, report.Hello
	if slices.Contains(l.metadata.Drained, hello.Name) {
		if report.Record.Epoch > 0 {
			return nil
		}
		l.metadata.Drained = removeName(l.metadata.Drained, hello.Name) // an empty store reuses the name
	}
	if !l.hasEpoch && report.Record.Epoch >= l.metadata.Record.Epoch {
		// The catalog may be behind, also within its epoch, and so may its membership.
		for _, address := range report.Record.Members {
			if l.stores[address.Name] == nil && !slices.Contains(l.metadata.Drained, address.Name) {
				l.addMember(now, address)
			}
		}
	}
	if s.member = l.stores[hello.Name]; s.member == nil {
		s.member = l.addMember(now, protocol.Member{Name: hello.Name})
	}
	if previous := s.member.session; previous != nil {
		if s.member.Address != hello.Address {
			return fmt.Errorf("store name %s is in use at %s", hello.Name, s.member.Address)
		}
		previous.end(errReplaced)
		previous.disconnect(now, errReplaced)
	}
	s.member.session, s.member.Address = s, hello.Address
	s.pending.Inventory = &protocol.InventoryRequest{ReceiptsFrom: l.size.Range(len(l.stitcher.GetReceipts())).First}
	s.applyReport(now, report)
	l.updateSettings()
	return nil
}

func (s *storeSession) disconnect(now time.Time, cause error) {
	l, store := s.leader, s.member
	if store == nil || store.session != s {
		return
	}
	store.session, store.absentSince = nil, now
	if store.Condition == inventory.Connected {
		l.table.SetCondition(store.Store, inventory.Absent)
	}
	if l.ctx.Err() == nil {
		l.logger.Warn("store disconnected", "store", store.Name, "cause", cause)
	}
}

func (s *storeSession) applyReport(now time.Time, report *protocol.StoreReport) {
	l, store := s.leader, s.member
	if store == nil {
		return
	}
	s.problems, store.freeBytes, store.storedBytes = report.Problems, report.FreeBytes, report.StoredBytes
	l.table.SetUsage(store.Store, store.Draining, report.DiskFull)
	l.mirrorUse.applyReport("store "+store.Name, report.Hello != nil, report.Mirrors)
	if report.DigestCount < s.digestCount {
		s.sentDigestCount = report.DigestCount
	}
	s.digestCount = report.DigestCount
	if report.Record != nil {
		s.applyRecord(*report.Record)
	}
	s.held, s.changes = append(s.held, report.Held...), append(s.changes, report.Changes...)
	var previousCopies []chain.Range
	if report.InventoryComplete {
		previousCopies = l.table.ListCopies(store.Store)
		l.table.ClearStore(store.Store)
		l.table.SetCondition(store.Store, inventory.Connected)
	}
	if store.Condition == inventory.Connected {
		s.applySegments(now)
	}
	if lost := slices.DeleteFunc(previousCopies, func(ledgers chain.Range) bool { return l.table.HasCopy(store.Store, ledgers) }); len(lost) > 0 {
		l.addProblem(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Source: store.Name, Range: &lost[0],
			Message: fmt.Sprintf("store %s has returned without %d of its segments, starting with %s; they are copied or replayed again", store.Name, len(lost), lost[0]),
		})
	}
	for _, ledgers := range report.Conflicts {
		l.resolveConflict(now, store.Name, ledgers)
	}
	if report.Record != nil || report.InventoryComplete || len(report.Changes) > 0 {
		l.wakeStep.Notify()
	}
}

// applyRecord records an acknowledgement, and handles a store that arrives late with more than the leader knew.
func (s *storeSession) applyRecord(record protocol.Record) {
	l := s.leader
	s.member.record = record
	switch {
	case !l.hasEpoch:
	case record.Epoch > l.metadata.Record.Epoch:
		l.end(fmt.Errorf("store %s has epoch %d, above this leader's %d", s.member.Name, record.Epoch, l.metadata.Record.Epoch))
	case record.Watermark.Ledger > l.metadata.Record.Watermark.Ledger:
		l.raiseFloor(record.Watermark)
		l.updateCondition(time.Now()) // a status before the next step must agree with the unavailable ranges
	}
}

func (s *storeSession) applySegments(now time.Time) {
	l, store := s.leader, s.member.Store
	for _, run := range s.held {
		for index := l.size.Index(run.First); index <= l.size.Index(run.Last); index++ {
			l.table.AddCopy(now, store, l.size.Range(index), nil)
		}
	}
	stitched := l.stitcher.GetReceipts()
	for _, change := range s.changes {
		receipt := change.Receipt
		if receipt == nil {
			l.table.RemoveCopy(store, change.Removed)
			continue
		}
		index := l.size.Index(receipt.Range.First)
		isStitched := index < len(stitched) && l.size.IsFull(receipt.Range)
		if (isStitched && !stitched[index].Equal(receipt)) || !l.table.AddCopy(now, store, receipt.Range, receipt) {
			l.table.DeleteCopy(store, receipt.Range)
			l.resolveConflict(now, store.Name, receipt.Range)
		}
	}
	s.held, s.changes = nil, nil
}

// resolveConflict handles two different contents for one range. Stitched content
// stands. Otherwise neither is trusted, and the range is replayed again.
func (l *leader) resolveConflict(now time.Time, source string, ledgers chain.Range) {
	message := fmt.Sprintf("two different contents exist for segment %s; the stitched one is kept", ledgers)
	if ledgers.First > max(l.stitcher.GetWatermark().Ledger, l.metadata.Record.Watermark.Ledger) {
		message = fmt.Sprintf("two different contents exist for segment %s; both are deleted and the range is replayed again", ledgers)
		l.table.DeleteSegment(ledgers)
	}
	l.addProblem(now, protocol.Problem{Party: protocol.PartyReplay, Source: source, Message: message, Range: &ledgers})
}

func (s *storeSession) buildCommand() *protocol.StoreCommand {
	l := s.leader
	command := s.pending
	s.pending = protocol.StoreCommand{}
	command.Settings, command.Stores = s.takeUpdates(l)
	command.Reported = l.reported.Ledger
	if s.member == nil {
		command.Drained = true
		return &command
	}
	if !l.hasEpoch || l.saved.Record.Epoch != l.metadata.Record.Epoch {
		return &command
	}
	command.Epoch = l.saved.Record.Epoch
	digests := l.stitcher.GetDigests()
	if start := s.sentDigestCount; start < len(digests) {
		s.sentDigestCount = min(len(digests), start+protocol.MaxBatchItems)
		command.DigestStart, command.Digests = start, digests[start:s.sentDigestCount]
	}
	if s.sentDigestCount < len(digests) {
		s.wake.Notify() // a store acknowledges a watermark only after it has the digests below it
	} else if !reflect.DeepEqual(s.sentRecord, l.saved.Record) {
		s.sentRecord = l.saved.Record
		command.Publish = new(s.sentRecord)
	}
	return &command
}
