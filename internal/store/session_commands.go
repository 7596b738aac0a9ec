package store

import (
	"context"
	"errors"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// applyCommand fixes the order in which the parts of command take effect. An error ends the session.
func (s *session) applyCommand(ctx context.Context, command *protocol.StoreCommand) error {
	if command.Epoch == 0 {
		return nil // a heartbeat of a busy leader
	}
	if err := s.member.checkLeader(ctx, command); err != nil {
		return err
	}
	if s.hasInitializationFailure.Load() {
		return s.checkInitialization()
	}
	state, requests := &command.State, &command.Requests
	if state.Settings != nil {
		if err := s.acceptIdentity(state.Settings.Identity); err != nil {
			return s.deferInitialization(err)
		}
		s.applySettings(state.Settings)
	}
	s.applyView(state)
	// The inventory precedes every write, so that a blocked disk does not hide the segments from the leader.
	if err := s.startInventory(requests.Inventory); err != nil {
		return err
	}
	if s.hasSettings {
		segments := s.segments.GetStore()
		// The content precedes the requests: Prepare acknowledges it, and a file that is set aside needs the current Replicated.
		if err := s.applyContent(segments, state); err != nil {
			return err
		}
		s.acknowledgePrepare(requests.Prepare)
		s.updateCopies(ctx, segments, requests.Copies)
		s.removeSegments(segments, requests.Removals)
		// The reads follow the removals, so that none verifies a copy that this command gives up.
		s.startReads(ctx, segments, requests.Reads)
	}
	s.applyMembership(state)
	return nil
}

func (s *session) applySettings(settings *protocol.Settings) {
	s.replicas.replicaCount.Store(int32(settings.Replicas))
	s.relay.sourceURLs.Store(&settings.CloneSources)
	if err := s.buckets.ApplySettings(settings); err != nil {
		s.logger.Warn("mirror settings are unusable here; workers fetch buckets themselves", "error", err)
	}
	s.hasSettings = true
}

// applyView passes the leader's view of the node to the reader, unless the session has ended.
func (s *session) applyView(state *protocol.StoreState) {
	s.endMutex.Lock()
	defer s.endMutex.Unlock()
	if s.hasEnded {
		return
	}
	if state.Stores != nil {
		s.reader.SetLeaderStores(state.Stores)
		s.buckets.SetStores(state.Stores)
	}
	if state.Condition != nil {
		s.reader.SetCondition(*state.Condition)
	}
}

// startInventory passes request, which may be nil, to sendReports.
func (s *session) startInventory(request *protocol.InventoryRequest) error {
	if request == nil {
		return nil
	}
	if !s.hasSettings {
		return errors.New("the coordinator requested the inventory before it sent its settings")
	}
	select {
	case s.inventoryRequests <- *request:
		s.reader.SetMember(true)
		return nil
	default:
		return errors.New("the coordinator requested the inventory twice")
	}
}

// applyContent writes what state says about the stitched ledgers.
func (s *session) applyContent(segments *segmentstore.Store, state *protocol.StoreState) error {
	if len(state.Digests) > 0 {
		if err := s.digests.Append(state.DigestStart, state.Digests); err != nil {
			return err
		}
		s.problems.reportDiskError(s.digests.Flush())
	}
	if len(state.Stitched) > 0 {
		segments.MarkStitched(state.Stitched)
		s.problems.reportDiskError(segments.FlushMarks())
	}
	s.replicas.replicatedLedger.Store(uint32(state.Replicated))
	return nil
}

func (s *session) acknowledgePrepare(ledger chain.Sequence) {
	if ledger == 0 {
		return
	}
	s.prepared.Store(uint32(ledger))
	s.requestReport()
}

// updateCopies cancels first, since one command may cancel the copy of a range and start another.
func (s *session) updateCopies(ctx context.Context, segments *segmentstore.Store, requests protocol.CopyRequests) {
	for _, ledgers := range requests.Cancel {
		s.copies.cancelTask(ledgers)
	}
	for _, request := range requests.Start {
		s.startCopy(ctx, segments, request)
	}
}

func (s *session) removeSegments(segments *segmentstore.Store, requests protocol.RemovalRequests) {
	for _, id := range requests.Delete {
		segments.Delete(id)
	}
	for _, id := range requests.SetAside {
		segments.SetAside(id)
		s.found.isStale.Store(true)
	}
	for _, id := range requests.Foreign {
		segments.RemoveForeign(id)
	}
	if len(requests.Foreign) > 0 {
		segments.Foreign.ReportFiles()
	}
}

func (s *session) applyMembership(state *protocol.StoreState) {
	if state.Drained && !s.isDrained {
		s.reader.SetMember(false)
		s.logger.Info("store is drained and may be stopped")
	}
	if state.Waiting != s.waiting && state.Waiting != "" {
		s.logger.Warn(state.Waiting)
	}
	s.isDrained = state.Drained
	s.waiting = state.Waiting
}
