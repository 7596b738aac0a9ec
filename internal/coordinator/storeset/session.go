package storeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

var errRejoining = errors.New("the store joins again and must repeat its inventory")

// Session is the connection of one store.
type Session struct {
	session.Session
	stores     *Set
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

// NewSession returns a session that connect can add. It reads no state of s.
func (s *Set) NewSession(ctx context.Context, now time.Time, hello *protocol.StoreHello) *Session {
	current := &Session{
		Session: session.New(ctx, &hello.Hello), stores: s, startTime: now,
		address: protocol.Member{Name: hello.Name, Address: hello.Address},
		digests: digestSender{stitchedChecksum: &s.digestChecksum},
	}
	current.Fetcher.Name = sourceuse.StorePrefix + hello.Name
	return current
}

// Connect replaces the session of the same name by current, and applies its first report.
func (s *Set) Connect(current *Session, report *protocol.StoreReport) {
	now, name := current.startTime, current.address.Name
	if previous := s.sessions[name]; previous != nil {
		previous.End(session.ErrReplaced)
		previous.Disconnect(now, session.ErrReplaced)
	}
	s.sessions[name] = current
	s.updateRoles(now)
	current.ApplyReport(now, report)
}

// CheckNameIsFree returns an error if a store at another address has a session under the name of current. The record decides between them.
func (s *Set) CheckNameIsFree(current *Session) error {
	now, store := current.startTime, current.address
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
		s.outputs.Problems.Add(now, protocol.Problem{Party: protocol.PartyCluster, Message: err.Error()}, problemlog.IsAlwaysResolved)
	}
	return err
}

// setMember attaches the session to store, which may be nil.
func (s *Session) setMember(store *member) {
	switch {
	case s.member == store:
	case store != nil && s.isInventoryRequested:
		s.End(errRejoining)
	default:
		s.member = store
		if store != nil {
			store.build = s.Build
			s.stores.prefix.Table.SetZone(store.Store, s.Zone)
		}
		s.Wake.Notify()
	}
}

// canSendInventory reports whether the store is connected and can open its directory. A nil s is allowed.
func (s *Session) canSendInventory() bool { return s != nil && !s.disk.HasInitializationFailure }

// Disconnect removes the session from its set, unless another has replaced it. The cause is nil if the leadership has ended.
func (s *Session) Disconnect(now time.Time, cause error) {
	set, name := s.stores, s.address.Name
	if set.sessions[name] != s {
		return
	}
	delete(set.sessions, name)
	set.prefix.Clones.DisconnectStore(name)
	// A session that ends before its inventory is complete does not restart the store's timeout.
	if store := s.member; store != nil && store.Condition == inventory.Connected {
		store.absentSince = now
		set.prefix.Table.SetCondition(store.Store, inventory.Absent)
		set.prefix.Revocations.RemoveStore(store.Store)
	}
	if cause != nil {
		set.outputs.Logger.Warn("store disconnected", "store", name, "cause", cause)
	}
}

// ApplyReport records the next report of the process.
func (s *Session) ApplyReport(now time.Time, report *protocol.StoreReport) {
	set, store := s.stores, s.member
	if report.Hello == nil {
		set.outputs.Waits.AddStoreWaits(s.waits, report.Waits)
	}
	s.reportTime = now
	s.waits = report.Waits
	s.disk = report.Disk
	s.peers = cmp.Or(report.Peers, s.peers)
	s.prepared = max(s.prepared, report.Prepared)
	if report.Prepared > 0 || report.InventoryComplete || len(report.Changes)+len(report.Reads.Ledgers)+len(report.Reads.Verified) > 0 {
		set.outputs.WakeStep.Notify()
	}
	s.digests.applyReport(report)
	set.outputs.SourceUse.ApplyReport(sourceuse.StorePrefix+s.address.Name, report.Hello != nil, report.Mirrors)
	set.applyFound(now, s.address.Name, report)
	if report.InventoryComplete { // The store may have lost segments, and the next step counts again.
		set.prefix.ReplicatedLedger = 0
	}
	set.applyReads(now, s.address.Name, report)
	if store == nil {
		s.Problems = report.Problems
		return
	}
	s.Problems = report.Problems
	store.FreeBytes = report.FreeBytes
	store.StoredBytes = report.StoredBytes
	store.RequiredBytes = report.RequiredBytes
	store.CacheBytes = report.CacheBytes
	store.disk = report.Disk
	store.unindexedCount = report.UnindexedCount
	store.isIndexCatchingUp = report.IsIndexCatchingUp
	store.HasSlowDisk = report.Disk.IsSlow
	store.HasFailingDisk = report.Disk.IsFailing()
	set.prefix.Table.SetUsage(store.Store, store.Draining, report.Disk.RefusesUploads())
	s.applySegments(now, report)
	if report.MinContentGeneration > set.record.ContentGeneration {
		set.prefix.Revocations.RequireGeneration(report.MinContentGeneration)
		set.outputs.WakeStep.Notify()
	}
	set.prefix.ApplyLedgerHashes(report.Reads.Ledgers)
	for _, result := range report.Reads.Verified {
		set.prefix.Table.EndVerification(now, store.Store, result.Segment, result.IsIntact)
	}
	for _, result := range report.Copied {
		wasPending := set.prefix.Table.EndCopy(now, store.Store, result.Range)
		if wasPending && result.Failure != "" {
			set.outputs.Logger.Info("segment copy failed", "store", store.Name, "range", result.Range, "error", result.Failure)
			startTime := now
			if previous := store.copyFailure; previous != nil && set.prefix.Table.AwaitsCopy(store.Store, *previous.Range) {
				startTime = previous.Time
			}
			store.copyFailure = &protocol.Problem{
				Party: protocol.PartyCluster, Source: store.Name, Range: &result.Range, Time: startTime,
				Message: fmt.Sprintf("store %s cannot copy segment %s, and tries again: %s", store.Name, result.Range, result.Failure),
			}
		}
	}
}

func (s *Session) applySegments(now time.Time, report *protocol.StoreReport) {
	p, store := s.stores.prefix, s.member.Store
	s.held = append(s.held, report.Held...)
	s.changes = append(s.changes, report.Changes...)
	s.recorded = append(s.recorded, report.Digests...)
	var previousCopies []chain.Range
	if report.InventoryComplete {
		p.Stitcher.AddRecordedDigests(s.recordedStart, s.recorded)
		s.recorded = nil
		previousCopies = p.Table.ListCopies(store)
		p.Table.ClearStore(store)
		p.Table.SetCondition(store, inventory.Connected)
		s.stores.InventoryCount++
		s.member.hasInventory = true
	}
	if store.Condition == inventory.Connected {
		if foreign := p.ApplyChanges(now, store, s.held, s.changes); len(foreign) > 0 {
			s.pending.Removals.Foreign = append(s.pending.Removals.Foreign, foreign...)
			s.Wake.Notify()
		}
		s.held = nil
		s.changes = nil
	}
	if lost := slices.DeleteFunc(previousCopies, func(ledgers chain.Range) bool { return p.Table.HasCopy(store, ledgers) }); len(lost) > 0 {
		p.AddProblem(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Source: store.Name,
			Message: fmt.Sprintf("store %s has returned without %d of its segments, starting with %s; they are copied or replayed again",
				store.Name, len(lost), lost[0]),
		}, lost[0])
	}
	for _, ledgers := range report.Conflicts {
		p.ResolveConflict(now, store.Name, ledgers)
	}
}

// BuildCommand returns the next command, with everything that is queued.
func (s *Session) BuildCommand() *protocol.StoreCommand {
	set, name := s.stores, s.address.Name
	if s.member == nil {
		return set.buildNonMemberCommand(name)
	}
	command := protocol.StoreCommand{Epoch: set.record.Epoch, Requests: s.pending}
	s.pending = protocol.StoreRequests{}
	command.State.Settings, command.State.Stores = s.TakeUpdates(set.distribution)
	if s.sentCondition != set.condition {
		s.sentCondition = set.condition
		command.State.Condition = set.condition
	}
	if !s.HasSentSettings() {
		return &command
	}
	if stitched := set.prefix.Stitcher; !s.isInventoryRequested {
		s.isInventoryRequested = true
		s.recordedStart = s.selectDigestStart()
		receiptsFrom := set.prefix.Size.Range(stitched.CountCompleteReceipts()).First
		command.Requests.Inventory = &protocol.InventoryRequest{ReceiptsFrom: receiptsFrom, DigestsFrom: s.recordedStart}
	}
	s.addSettledContent(&command)
	return &command
}

// selectDigestStart returns protocol.InventoryRequest.DigestsFrom. The stores' lists are equal but for their
// lengths, so it is the end of this store's once session.ReceiverStoreCount others with as many digests were asked.
func (s *Session) selectDigestStart() int {
	start, askedCount := max(len(s.stores.prefix.Stitcher.GetDigests())-1, 0), 0
	for _, other := range s.stores.sessions {
		if other.isAskedForDigests && other.digests.initialCount >= s.digests.initialCount {
			askedCount++
		}
	}
	if askedCount >= session.ReceiverStoreCount {
		return max(start, s.digests.initialCount)
	}
	s.isAskedForDigests = true
	return start
}

// addSettledContent adds the next digests and marks to command, and Prepare after the last. A later
// leader may stitch other content above the ledger that the record has settled, so it sends none of that.
func (s *Session) addSettledContent(command *protocol.StoreCommand) {
	settled, stitched := s.stores.getSettled().Ledger, s.stores.prefix.Stitcher
	isComplete := stitched.GetWatermark().Ledger >= settled
	digests := stitched.GetProvenDigests(settled)
	hasMore := s.digests.fillCommand(command, digests, isComplete)
	if isComplete && s.digests.sentCount >= len(digests) {
		s.digestedLedger = settled
	}
	isConnected := s.member.Condition == inventory.Connected
	if isConnected {
		command.State.Replicated = s.stores.prefix.ReplicatedLedger
		command.State.Stitched = s.member.TakeMarks(settled)
		hasMore = hasMore || s.member.HasMarks(settled)
	}
	if hasMore {
		s.Wake.Notify()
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
func (s *Set) buildNonMemberCommand(name string) *protocol.StoreCommand {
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
func (s *Set) mayHoldLastCopies(name string) bool {
	recorded := s.record.FindStore(name)
	if s.condition == nil || recorded == nil || recorded.State != protocol.MemberRemoved {
		return false
	}
	return len(s.prefix.ListUnavailableRanges(s.record.Watermark.Ledger, 1)) > 0
}

func describeNeededStore(name string) string {
	return fmt.Sprintf("store %s was drained, but may hold ledgers that no connected member has; "+
		"keep its directory, or run 'ledgersync store add %[1]s' to use them", name)
}

func describeNonMember(name string) string {
	return fmt.Sprintf("store %s is not a member; run 'ledgersync store add %[1]s', or stop it", name)
}

// isInaccessible reports whether a read of the connected store's disk is blocked, or other stores are connected and none reaches it.
func (s *Session) isInaccessible() bool {
	if s.disk.HasBlockedRead {
		return true
	}
	hasPeer := false
	for _, other := range s.stores.sessions {
		if other == s || other.member == nil {
			continue
		}
		if other.member.Condition != inventory.Connected || other.peers == nil {
			continue
		}
		hasPeer = true
		if slices.Contains(other.peers.Reached, s.address) {
			return false
		}
	}
	return hasPeer
}
