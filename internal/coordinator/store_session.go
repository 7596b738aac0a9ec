package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

var errRejoining = errors.New("the store joins again and must repeat its inventory")

type storeSession struct {
	session
	stores     *storeSet
	address    protocol.Member
	startTime  time.Time
	reportTime time.Time
	// member is nil while the store is not a member.
	member *member
	// pending collects the requests for the next command.
	pending protocol.StoreRequests

	waits                protocol.StoreWaits  // as last reported
	peers                *protocol.PeerReport // likewise
	disk                 protocol.DiskHealth  // likewise
	isInventoryRequested bool
	isAskedForDigests    bool
	// recordedStart is the InventoryRequest.DigestsFrom of the session.
	recordedStart int
	// recorded, held and changes collect the inventory until it is complete.
	recorded []chain.Hash
	held     []protocol.HeldRun
	changes  []protocol.SegmentChange

	digests digestSender
	// sentPrepare is the last StoreRequests.Prepare, and prepared the last answer.
	sentPrepare, prepared chain.Sequence
	// digestedLedger is the settled ledger up to which the store has all digests, or has been sent them.
	digestedLedger chain.Sequence
	sentCondition  *protocol.WatermarkReply
}

func (s *storeSet) runSession(ctx context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	current := &storeSession{
		session: newSession(ctx, &report.Hello.Hello), stores: s, startTime: time.Now(),
		address: protocol.Member{Name: report.Hello.Name, Address: report.Hello.Address},
		digests: digestSender{stitchedChecksum: &s.digestChecksum},
	}
	current.fetcher.Name = sourceuse.StorePrefix + report.Hello.Name
	defer current.end(nil)
	if err := s.connect(current, report); err != nil {
		return err
	}
	return serveSession(s.hub, &current.session, stream, current)
}

func (s *storeSet) connect(current *storeSession, report *protocol.StoreReport) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, hello := current.startTime, report.Hello
	if err := cmp.Or(s.checkHello(&hello.Hello), s.checkNode(hello), s.checkNameIsFree(now, current.address)); err != nil {
		return err
	}
	if previous := s.sessions[hello.Name]; previous != nil {
		previous.end(errReplaced)
		previous.disconnect(now, errReplaced)
	}
	if hello.Identity != nil && s.record.IsMember(hello.Name) {
		s.identity = completeIdentity(s.identity, hello.Identity.Passphrase, hello.Identity.SegmentSize)
	}
	s.sessions[hello.Name] = current
	s.updateRoles(now)
	current.applyReport(now, report)
	s.wakeStep.Notify()
	return nil
}

// checkNode refuses a store of another node.
func (s *storeSet) checkNode(hello *protocol.StoreHello) error {
	if hello.NodeID != s.nodeID {
		return newRefusal("%s belongs to another node: its node_id is %q, expected %q", hello.Name, hello.NodeID, s.nodeID)
	}
	if hello.InstanceID != "" && hello.InstanceID != s.record.InstanceID {
		return newRefusal("%s has the directory of another node with the same node_id; start it on its own or an empty directory", hello.Name)
	}
	return nil
}

// checkNameIsFree returns an error if a store at another address has a session under the name of store. The record decides between them.
func (s *storeSet) checkNameIsFree(now time.Time, store protocol.Member) error {
	previous := s.sessions[store.Name]
	if previous == nil || previous.address == store {
		return nil
	}
	if recorded := s.record.FindStore(store.Name); recorded != nil && recorded.Member == store {
		return nil
	}
	err := fmt.Errorf("store name %s is in use at %s, so the store at %s is refused", store.Name, previous.address.Address, store.Address)
	// A store that has moved is refused too, until its earlier session times out.
	if now.Sub(previous.reportTime) < 2*protocol.HeartbeatInterval {
		s.problems.Add(now, protocol.Problem{Party: protocol.PartyCluster, Message: err.Error()}, problemlog.IsAlwaysResolved)
	}
	return err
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
			s.stores.prefix.table.SetZone(store.Store, s.zone)
		}
		s.wake.Notify()
	}
}

// canSendInventory reports whether the store is connected and can open its directory. A nil s is allowed.
func (s *storeSession) canSendInventory() bool { return s != nil && !s.disk.HasInitializationFailure }

func (s *storeSession) disconnect(now time.Time, cause error) {
	set, name := s.stores, s.address.Name
	if set.sessions[name] != s {
		return
	}
	delete(set.sessions, name)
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
		set.waits.AddStoreWaits(s.waits, report.Waits)
	}
	s.reportTime, s.waits, s.disk = now, report.Waits, report.Disk
	s.peers = cmp.Or(report.Peers, s.peers)
	s.prepared = max(s.prepared, report.Prepared)
	if report.Prepared > 0 || report.InventoryComplete || len(report.Changes)+len(report.Reads.Ledgers)+len(report.Reads.Verified) > 0 {
		set.wakeStep.Notify()
	}
	s.digests.applyReport(report)
	set.sourceUse.ApplyReport(sourceuse.StorePrefix+s.address.Name, report.Hello != nil, report.Mirrors)
	set.applyCloneFields(s.address.Name, report)
	if store == nil {
		s.problems = report.Problems
		return
	}
	s.problems, store.FreeBytes, store.StoredBytes = report.Problems, report.FreeBytes, report.StoredBytes
	store.disk = report.Disk
	store.HasSlowDisk = report.Disk.IsSlow
	store.HasFailingDisk = report.Disk.IsFailing()
	set.prefix.table.SetUsage(store.Store, store.Draining, report.Disk.RefusesUploads())
	s.applySegments(now, report)
	set.prefix.ledgerReads.applyAnswers(report.Reads.Ledgers)
	for _, result := range report.Reads.Verified {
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
			s.pending.Removals.Foreign = append(s.pending.Removals.Foreign, foreign...)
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
	set, name := s.stores, s.address.Name
	if s.member == nil {
		return set.buildNonMemberCommand(name)
	}
	command := protocol.StoreCommand{Epoch: set.record.Epoch, Requests: s.pending}
	s.pending = protocol.StoreRequests{}
	command.State.Settings, command.State.Stores = s.takeUpdates(set.hub)
	if s.sentCondition != set.condition {
		s.sentCondition = set.condition
		command.State.Condition = set.condition
	}
	if s.sentSettings == nil {
		return &command
	}
	if stitched := set.prefix.stitcher; !s.isInventoryRequested {
		s.isInventoryRequested = true
		s.recordedStart = s.selectDigestStart()
		receiptsFrom := set.prefix.size.Range(len(stitched.GetProvenReceipts())).First
		command.Requests.Inventory = &protocol.InventoryRequest{ReceiptsFrom: receiptsFrom, DigestsFrom: s.recordedStart}
	}
	s.addSettledContent(&command)
	return &command
}

// selectDigestStart returns protocol.InventoryRequest.DigestsFrom. The stores' lists are equal but for their
// lengths, so it is the end of this store's once receiverStoreCount others with as many digests were asked.
func (s *storeSession) selectDigestStart() int {
	start, askedCount := max(len(s.stores.prefix.stitcher.GetDigests())-1, 0), 0
	for _, other := range s.stores.sessions {
		if other.isAskedForDigests && other.digests.initialCount >= s.digests.initialCount {
			askedCount++
		}
	}
	if askedCount >= receiverStoreCount {
		return max(start, s.digests.initialCount)
	}
	s.isAskedForDigests = true
	return start
}

// addSettledContent adds the next digests and marks to command, and Prepare after the last. A later
// leader may stitch other content above the ledger that the record has settled, so it sends none of that.
func (s *storeSession) addSettledContent(command *protocol.StoreCommand) {
	settled, stitched := s.stores.getSettled().Ledger, s.stores.prefix.stitcher
	isComplete := stitched.GetWatermark().Ledger >= settled
	digests := stitched.GetProvenDigests(settled)
	hasMore := s.digests.fillCommand(command, digests, isComplete)
	if isComplete && s.digests.sentCount >= len(digests) {
		s.digestedLedger = settled
	}
	isConnected := s.member.Condition == inventory.Connected
	if isConnected {
		command.State.Replicated = s.stores.prefix.replicatedLedger
		command.State.Stitched = s.member.TakeMarks(settled)
		hasMore = hasMore || s.member.HasMarks(settled)
	}
	if hasMore {
		s.wake.Notify()
		return
	}
	// A leader has a condition once it has compared the first inventories, and so has queued their marks.
	hasAllMarks := isConnected && isComplete && s.sentCondition != nil
	if hasAllMarks && settled > s.sentPrepare {
		s.sentPrepare = settled
		command.Requests.Prepare = settled
	}
}

// buildNonMemberCommand tells a removed store that it may be stopped only while the members have every reported ledger.
func (s *storeSet) buildNonMemberCommand(name string) *protocol.StoreCommand {
	command := &protocol.StoreCommand{Epoch: s.record.Epoch}
	switch recorded := s.record.FindStore(name); {
	case recorded == nil:
		command.State.Waiting = describeNonMember(name)
	case s.mayHoldLastCopies(name):
		command.State.Waiting = describeNeededStore(name)
	case s.condition != nil: // The leader has compared the first inventories.
		command.State.Drained = recorded.State == protocol.MemberRemoved && !slices.Contains(s.removedVoters, name)
	}
	return command
}

// mayHoldLastCopies reports whether the store name was removed, and no connected member has some of the reported ledgers.
// The other copies may have been lost during the commit of its removal, which cannot be withdrawn.
func (s *storeSet) mayHoldLastCopies(name string) bool {
	recorded := s.record.FindStore(name)
	if s.condition == nil || recorded == nil || recorded.State != protocol.MemberRemoved {
		return false
	}
	return len(s.prefix.listUnavailableRanges(s.record.Watermark.Ledger, 1)) > 0
}

func describeNeededStore(name string) string {
	return fmt.Sprintf("store %s was drained, but may hold ledgers that no connected member has; "+
		"keep its directory, or run 'ledgersync store add %[1]s' to use them", name)
}

func describeNonMember(name string) string {
	return fmt.Sprintf("store %s is not a member; run 'ledgersync store add %[1]s', or stop it", name)
}
