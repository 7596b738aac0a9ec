package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/recovery"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

var errRejoining = errors.New("the store joins again and must repeat its inventory")

// nameInUseError refuses a store that has the name of a connected one.
type nameInUseError struct{ connected, refused protocol.Member }

func (e *nameInUseError) Error() string {
	return fmt.Sprintf("store name %s is in use at %s, so the store at %s is refused", e.refused.Name, e.connected.Address, e.refused.Address)
}

type storeSession struct {
	session
	stores     *storeSet
	address    protocol.Member
	startTime  time.Time
	reportTime time.Time
	// member is nil while the store is waiting or drained.
	member *member
	// pending collects the requests for the next command.
	pending protocol.StoreCommand

	waits                            protocol.StoreWaits  // as last reported
	peers                            *protocol.PeerReport // likewise
	hasBlockedRead, hasRecordFailure bool                 // likewise
	hasInitializationFailure         bool                 // likewise
	isInventoryRequested             bool
	// recordedStart is the InventoryRequest.DigestsFrom of the session.
	recordedStart int
	// recorded, held and changes collect the inventory until it is complete.
	recorded []chain.Hash
	held     []protocol.HeldRun
	changes  []protocol.SegmentChange

	digests    digestSender
	sentRecord *protocol.Record
	// disk and initialLedgers describe the store's directory when the session began.
	disk           recovery.Disk
	initialLedgers []chain.Range
}

func (s *storeSet) runSession(ctx context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil || report.Record == nil {
		return errNoHello
	}
	current := &storeSession{
		session: newSession(ctx, &report.Hello.Hello), stores: s, startTime: time.Now(),
		address: protocol.Member{Name: report.Hello.Name, Address: report.Hello.Address}, initialLedgers: report.Hello.Ledgers,
		disk: recovery.Disk{Record: *report.Record, IsCurrent: report.Hello.HasAcceptedRecord, WasAdmitted: report.Hello.WasAdmitted, Digests: report.Hello.Digests},
	}
	if identity := report.Hello.Identity; identity != nil {
		current.disk.Passphrase = identity.Passphrase
	}
	defer current.end(nil)
	s.mutex.Lock()
	err = s.connect(current, report)
	record, settings := s.machine.GetPublishedRecord(), s.settings
	s.mutex.Unlock()
	if _, isNameInUse := errors.AsType[*nameInUseError](err); isNameInUse && report.Record.Epoch == 0 && record != nil {
		// Without a record, this store could pass for a new node after the loss of the catalog.
		record.IsDuplicate = true
		_ = stream.Send(&protocol.StoreCommand{NodeID: record.NodeID, Settings: settings, Publish: record}) // sent again at its next attempt
	}
	if err != nil {
		return err
	}
	return serveSession(s.hub, &current.session, stream, current)
}

func (s *storeSet) connect(current *storeSession, report *protocol.StoreReport) error {
	now, name := current.startTime, current.address.Name
	if err := s.checkHello(&report.Hello.Hello); err != nil {
		return err
	}
	current.disk.ContradictsPrefix = current.disk.Digests.ContradictsDigests(s.prefix.stitcher.GetProvenDigests(s.machine.GetState().Record.Watermark.Ledger))
	if previous := s.sessions[name]; previous != nil {
		// A duplicate that connected first yields to the member, unless it has stored more by now.
		isOriginal := previous.disk.Record.IsDuplicate && report.Record.Epoch > 0 && !report.Record.IsDuplicate &&
			(previous.member == nil || report.StoredBytes >= previous.member.StoredBytes)
		takesPrecedence := !s.machine.IsForeign(current.disk) && (isOriginal || s.machine.IsForeign(previous.disk))
		if previous.address != current.address && !takesPrecedence {
			err := &nameInUseError{previous.address, current.address}
			// A store that has moved is refused too, until its earlier session times out.
			if now.Sub(previous.reportTime) < 2*protocol.HeartbeatInterval {
				s.problems.add(now, protocol.Problem{Party: protocol.PartyCluster, Message: err.Error()}, isAlwaysResolved)
			}
			return err
		}
		previous.end(errReplaced)
		previous.disconnect(now, errReplaced)
	}
	if s.identities[name] = report.Hello.Identity; s.machine.IsRecovered() && !s.machine.IsForeign(current.disk) {
		if err := s.adoptIdentity(name); err != nil {
			return err
		}
	}
	s.sessions[name] = current
	s.machine.Connect(current.address, current.disk)
	s.updateRoles(now)
	current.applyReport(now, report)
	return nil
}

// adoptIdentity completes the node's identity from that of a store of this node.
func (s *storeSet) adoptIdentity(name string) error {
	identity := s.identities[name]
	if identity == nil {
		return nil
	}
	s.identity.Passphrase = cmp.Or(s.identity.Passphrase, identity.Passphrase)
	return s.confirmSegmentSize(identity.SegmentSize)
}

// setMember attaches the session to store, which may be nil.
func (s *storeSession) setMember(store *member) {
	switch {
	case s.member == store:
	case store != nil && s.isInventoryRequested:
		s.end(errRejoining)
	default:
		if s.member = store; store != nil {
			store.build = s.build
		}
		s.wake.Notify()
	}
}

// canSendInventory reports whether the store is connected and can open its directory. A nil s is allowed.
func (s *storeSession) canSendInventory() bool { return s != nil && !s.hasInitializationFailure }

// listDiskProblems returns the problems of the last report that concern the store's disk.
func (s *storeSession) listDiskProblems() []protocol.Problem {
	return slices.DeleteFunc(slices.Clone(s.problems), func(problem protocol.Problem) bool { return problem.Party != protocol.PartyLocalDisk })
}

func (s *storeSession) disconnect(now time.Time, cause error) {
	set, name := s.stores, s.address.Name
	if set.sessions[name] != s {
		return
	}
	delete(set.sessions, name)
	set.machine.Disconnect(name)
	set.prefix.clones.DisconnectStore(name)
	// A session that ends before its inventory is complete does not restart the store's timeout.
	if store := s.member; store != nil && store.Condition == inventory.Connected {
		store.absentSince = now
		set.prefix.table.SetCondition(store.Store, inventory.Absent)
	}
	if set.ctx.Err() == nil {
		set.logger.Warn("store disconnected", "store", name, "cause", cause)
	}
}

func (s *storeSession) applyReport(now time.Time, report *protocol.StoreReport) {
	set, store := s.stores, s.member
	if report.Hello == nil {
		set.limit.addStoreWaits(s.waits, report.Waits)
	}
	s.reportTime, s.waits, s.hasInitializationFailure = now, report.Waits, report.HasInitializationFailure
	s.peers, s.hasBlockedRead, s.hasRecordFailure = cmp.Or(report.Peers, s.peers), report.HasBlockedRead, report.HasRecordFailure
	if report.Record != nil {
		set.machine.Acknowledge(s.address.Name, *report.Record)
	}
	if report.Record != nil || report.InventoryComplete || len(report.Changes)+len(report.Ledgers)+len(report.Verified) > 0 {
		set.wakeStep.Notify()
	}
	s.digests.applyReport(report)
	set.mirrorUse.applyReport(storePrefix+s.address.Name, report.Hello != nil, report.Mirrors)
	set.applyCloneFields(s.address.Name, report)
	if store == nil {
		s.problems = report.Problems
		return
	}
	s.problems, store.FreeBytes, store.StoredBytes = report.Problems, report.FreeBytes, report.StoredBytes
	store.isDiskBlocked, store.hasWriteFailure = report.DiskBlocked, report.HasWriteFailure
	store.HasSlowDisk = report.HasSlowDisk
	store.HasFailingDisk = report.DiskBlocked || report.HasWriteFailure || report.HasRecordFailure
	set.prefix.table.SetUsage(store.Store, store.Draining, report.DiskFull)
	s.applySegments(now, report)
	set.prefix.ledgerReads.applyAnswers(report.Ledgers)
	for _, result := range report.Verified {
		set.prefix.table.EndVerification(now, store.Store, result.Range, result.IsIntact)
	}
	for _, result := range report.Copied {
		if set.prefix.table.EndCopy(now, store.Store, result.Range) && result.Failure != "" {
			set.logger.Info("segment copy failed", "store", store.Name, "range", result.Range, "error", result.Failure)
			startTime := now
			if previous := store.copyFailure; previous != nil && set.prefix.table.AwaitsCopy(store.Store, *previous.Range) {
				startTime = previous.Time
			}
			store.copyFailure = &protocol.Problem{
				Party: protocol.PartyCluster, Source: store.Name, Range: &result.Range, Time: startTime,
				Message: fmt.Sprintf("store %s cannot copy segment %s, and tries again: %s", store.Name, result.Range, result.Failure),
			}
		}
	}
}

func (s *storeSession) applySegments(now time.Time, report *protocol.StoreReport) {
	p, store := s.stores.prefix, s.member.Store
	s.held, s.changes = append(s.held, report.Held...), append(s.changes, report.Changes...)
	s.recorded = append(s.recorded, report.Digests...)
	var previousCopies []chain.Range
	if report.InventoryComplete {
		p.stitcher.AddRecordedDigests(s.recordedStart, s.recorded)
		s.recorded = nil
		previousCopies = p.table.ListCopies(store)
		p.table.ClearStore(store)
		p.table.SetCondition(store, inventory.Connected)
		s.stores.inventoryCount++
		s.member.hasInventory = true
	}
	if store.Condition == inventory.Connected {
		if foreign := p.applyChanges(now, store, s.held, s.changes); len(foreign) > 0 {
			s.pending.Foreign = append(s.pending.Foreign, foreign...)
			s.wake.Notify()
		}
		s.held, s.changes = nil, nil
	}
	if lost := slices.DeleteFunc(previousCopies, func(ledgers chain.Range) bool { return p.table.HasCopy(store, ledgers) }); len(lost) > 0 {
		p.addProblem(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Source: store.Name,
			Message: fmt.Sprintf("store %s has returned without %d of its segments, starting with %s; they are copied or replayed again", store.Name, len(lost), lost[0]),
		}, lost[0])
	}
	for _, ledgers := range report.Conflicts {
		p.resolveConflict(now, store.Name, ledgers)
	}
}

func (s *storeSession) buildCommand() *protocol.StoreCommand {
	set, command := s.stores, s.pending
	s.pending = protocol.StoreCommand{}
	if s.member == nil && set.machine.GetRole(s.address.Name) == recovery.Foreign {
		if set.machine.HasConflict() {
			return &protocol.StoreCommand{IsDisputed: true, Waiting: set.describeWait()}
		}
		return &protocol.StoreCommand{IsOtherNode: true, Waiting: set.describeForeign(s.address.Name)}
	}
	command.Drained = s.member == nil && set.machine.GetRole(s.address.Name) == recovery.Drained
	if s.member == nil && !command.Drained {
		if command.Settings = s.takeSettings(set.hub); !set.isAboutToJoin(s.address) {
			command.Waiting = set.describeWaiting(s.address.Name)
		}
	} else {
		command.Settings, command.Stores = s.takeUpdates(set.hub)
		command.Reported = set.reported
	}
	if command.Settings != nil {
		command.NodeID = set.machine.GetState().Record.NodeID
	}
	if s.member != nil && s.sentSettings != nil && !s.isInventoryRequested {
		s.isInventoryRequested, s.recordedStart = true, max(len(set.prefix.stitcher.GetDigests())-1, 0)
		command.Inventory = &protocol.InventoryRequest{ReceiptsFrom: set.prefix.size.Range(len(set.prefix.stitcher.GetProvenReceipts())).First, DigestsFrom: s.recordedStart}
	}
	if s.member != nil && s.member.Condition == inventory.Connected {
		command.Replicated = set.prefix.replicatedLedger
	}
	record := set.machine.GetRecordFor(s.address.Name)
	if record == nil {
		return &command
	}
	command.Epoch = record.Epoch
	// A later leader may stitch other content above the watermark that the catalog has.
	saved, stitched := record.Watermark.Ledger, set.prefix.stitcher
	hasMore := s.digests.fillCommand(&command, stitched.GetProvenDigests(saved), stitched.GetWatermark().Ledger >= saved)
	if s.member != nil && s.member.Condition == inventory.Connected {
		command.Stitched = s.member.TakeMarks(saved)
		hasMore = hasMore || s.member.HasMarks(saved)
	}
	if hasMore {
		s.wake.Notify() // a store acknowledges a watermark only after it has the digests and marks below it
	} else if !reflect.DeepEqual(s.sentRecord, record) {
		s.sentRecord, command.Publish = record, record
	}
	return &command
}
