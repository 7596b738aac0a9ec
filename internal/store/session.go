package store

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// reportInterval leaves a margin below the longest allowed silence.
const reportInterval = protocol.HeartbeatInterval * 4 / 5

// session is one stream to a leader.
type session struct {
	*server
	inventoryRequests chan protocol.InventoryRequest
	prepared          atomic.Uint32                          // not yet reported
	runningDigest     atomic.Pointer[protocol.RunningDigest] // not yet reported
	rowChecks         rowCheckResults
	checks            segmentChecks

	hasInitializationFailure atomic.Bool

	endMutex sync.Mutex
	hasEnded bool

	// Used only by applyCommand.
	hasSettings bool
	isDrained   bool
	waiting     string

	// Used only by sendReports.
	sentMirrors   []protocol.MirrorStats
	sentMirrorsAt time.Time
	sentPeers     *protocol.PeerReport
	// initialSegmentBytes is reported until the segments are open, since the leader derives the store's timeout from it.
	initialSegmentBytes uint64
}

func (s *server) newSession() transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand] {
	s.replicatedLedger.Store(0)
	s.reader.SetMember(false) // until this leader admits the store
	current := &session{server: s, inventoryRequests: make(chan protocol.InventoryRequest, 1)}
	return transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand]{SendReports: current.sendReports, ApplyCommand: current.applyCommand}
}

// end withdraws what the leader has told the reader. applyCommand may still be waiting for the disk.
func (s *session) end() {
	s.endMutex.Lock()
	defer s.endMutex.Unlock()
	s.hasEnded = true
	s.reader.EndSession()
}

// applyView passes the leader's view of the node to the reader, unless the session has ended.
func (s *session) applyView(command *protocol.StoreCommand) {
	s.endMutex.Lock()
	defer s.endMutex.Unlock()
	if s.hasEnded {
		return
	}
	if command.Stores != nil {
		s.reader.SetLeaderStores(command.Stores)
		s.mirrors.stores.Store(&command.Stores)
	}
	if command.Condition != nil {
		s.reader.SetCondition(*command.Condition)
	}
}

func (s *session) applyCommand(ctx context.Context, command *protocol.StoreCommand) error {
	if command.Epoch == 0 {
		return nil // a heartbeat of a busy leader
	}
	if err := s.checkLeader(ctx, command); err != nil {
		return err
	}
	if s.hasInitializationFailure.Load() {
		return s.checkInitialization()
	}
	if command.Settings != nil {
		if err := s.acceptIdentity(command.Settings.Identity); err != nil {
			return s.deferInitialization(err)
		}
		s.replicaCount.Store(int32(command.Settings.Replicas))
		s.cloneSourceURLs.Store(&command.Settings.CloneSources)
		if err := s.mirrors.configure(command.Settings, &s.options); err != nil {
			s.logger.Warn("mirror settings are unusable here; workers fetch buckets themselves", "error", err)
		}
		s.hasSettings = true
	}
	s.applyView(command)
	if command.Inventory != nil && !s.hasSettings {
		return errors.New("the coordinator requested the inventory before it sent its settings")
	}
	if s.hasSettings {
		segments := s.segments.Load()
		if err := s.applyPrefix(segments, command); err != nil {
			return err
		}
		s.applyPlacement(ctx, segments, command)
		s.startReads(ctx, segments, command)
	}
	s.applyMembership(command)
	return nil
}

// applyPrefix applies what command says about the stitched ledgers, and starts the inventory.
func (s *session) applyPrefix(segments *segmentstore.Store, command *protocol.StoreCommand) error {
	if command.Inventory != nil {
		select {
		case s.inventoryRequests <- *command.Inventory:
			s.reader.SetMember(true)
		default:
			return errors.New("the coordinator requested the inventory twice")
		}
	}
	if len(command.Digests) > 0 {
		if err := s.digests.Append(command.DigestStart, command.Digests); err != nil {
			return err
		}
		s.reportDiskError(s.digests.Flush())
	}
	if len(command.Stitched) > 0 {
		segments.MarkStitched(command.Stitched)
		s.reportDiskError(segments.FlushMarks())
	}
	if command.Prepare != 0 {
		s.prepared.Store(uint32(command.Prepare))
		s.requestReport()
	}
	return nil
}

// applyPlacement copies and removes segments.
func (s *session) applyPlacement(ctx context.Context, segments *segmentstore.Store, command *protocol.StoreCommand) {
	for _, ledgers := range command.CancelCopy {
		s.copies.cancelTask(ledgers)
	}
	for _, request := range command.Copy {
		s.startCopy(ctx, segments, request)
	}
	for _, ledgers := range command.Delete {
		segments.Delete(ledgers)
	}
	s.replicatedLedger.Store(uint32(command.Replicated))
	for _, ledgers := range command.SetAside {
		segments.SetAside(ledgers)
		s.hasSetAside.Store(true)
	}
	for _, ledgers := range command.Foreign {
		segments.RemoveForeign(ledgers)
	}
	if len(command.Foreign) > 0 {
		segments.ReportForeign()
		s.reader.ClearCache()
	}
}

// startReads starts the reads of segments that later reports answer.
func (s *session) startReads(ctx context.Context, segments *segmentstore.Store, command *protocol.StoreCommand) {
	s.startSegmentChecks(ctx, segments, command)
	if command.ReadDigest != 0 {
		s.background.Go(func() { s.readRunningDigest(segments, command.ReadDigest) })
	}
	if len(command.CheckRows) > 0 {
		s.background.Go(func() { s.checkRows(segments, command.CheckRows) })
	}
}

func (s *session) applyMembership(command *protocol.StoreCommand) {
	if command.Drained && !s.isDrained {
		s.reader.SetMember(false)
		s.logger.Info("store is drained and may be stopped")
	}
	if command.Waiting != s.waiting && command.Waiting != "" {
		s.logger.Warn(command.Waiting)
	}
	s.isDrained = command.Drained
	s.waiting = command.Waiting
}

// inventoryStep is a batch, an error, or with neither the end of the inventory.
type inventoryStep struct {
	batch *segmentstore.InventoryBatch
	err   error
}

func (s *session) sendReports(ctx context.Context, send func(*protocol.StoreReport) error) error {
	defer s.end()
	if s.segments.Load() == nil {
		s.initialSegmentBytes = s.countSegmentBytes()
	}
	hello := &protocol.StoreHello{
		Hello: protocol.NewHello(s.options.Name), Address: s.options.Address, NodeID: s.options.NodeID, InstanceID: s.reader.GetInstanceID(),
	}
	hello.Zone = s.options.Zone
	hello.Identity = s.directory.GetSnapshot().Chain
	report := &protocol.StoreReport{Hello: hello}

	var subscription *segmentstore.Subscription
	defer func() {
		if subscription != nil {
			subscription.Close()
		}
	}()
	var isInventorySent bool
	requests, steps := s.inventoryRequests, make(chan inventoryStep)
	heartbeat := time.NewTicker(reportInterval)
	defer heartbeat.Stop()
	for {
		if report != nil {
			s.addCondition(report)
			if err := send(report); err != nil {
				return err
			}
		}
		report = &protocol.StoreReport{}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeat.C:
		case <-s.wakeSession:
		case request := <-requests:
			if err := s.sendFound(send); err != nil {
				return err
			}
			if err := s.sendDigests(request.DigestsFrom, send); err != nil {
				return err
			}
			subscription, requests, report = s.segments.Load().Subscribe(s.requestReport), nil, nil
			s.background.Go(func() { readInventory(ctx, subscription, request, steps) })
		case step := <-steps:
			if step.err != nil {
				s.reportDiskError(step.err)
				return step.err
			}
			if step.batch != nil {
				report.Held, report.Changes = step.batch.Held, step.batch.Changes
			} else {
				report.InventoryComplete, isInventorySent = true, true
			}
		}
		if isInventorySent {
			report.Ledgers, report.Verified = s.checks.takeResults()
			report.Copied, report.Changes = s.copies.takeResults(), subscription.TakeChanges()
			report.RunningDigest, report.CheckedRows = s.runningDigest.Swap(nil), s.rowChecks.take()
		}
	}
}

// sendDigests reports the checkpoint digests from the index first on, which a leader with old receipts lacks.
func (s *session) sendDigests(first int, send func(*protocol.StoreReport) error) error {
	digests := s.digests.ListDigests()
	for batch := range slices.Chunk(digests[min(first, len(digests)):], protocol.MaxBatchItems) {
		report := &protocol.StoreReport{Digests: batch}
		s.addCondition(report)
		if err := send(report); err != nil {
			return err
		}
	}
	return nil
}

// readInventory runs beside the heartbeats, since the receipts of a large store take long to read.
func readInventory(ctx context.Context, subscription *segmentstore.Subscription, request protocol.InventoryRequest, steps chan<- inventoryStep) {
	deliver := func(step inventoryStep) bool {
		select {
		case steps <- step:
			return step.err == nil
		case <-ctx.Done():
			return false
		}
	}
	for batch, err := range subscription.ReadInventory(request.ReceiptsFrom) {
		if !deliver(inventoryStep{&batch, err}) {
			return
		}
	}
	deliver(inventoryStep{})
}

// addCondition sets the fields of report that do not describe segments.
func (s *session) addCondition(report *protocol.StoreReport) {
	report.Prepared = chain.Sequence(s.prepared.Swap(0))
	report.DigestCount, report.DigestChecksum = s.digests.GetChecksum()
	report.Waits = s.metrics.waits.getWaits()
	report.Problems, report.HasBlockedRead = s.listProblems()
	report.Conflicts, report.HasRecordFailure = s.problems.takeConflicts(), s.hasRecordFailure.Load()
	peers, peerProblems := s.reader.DescribePeers()
	if report.Problems = append(report.Problems, peerProblems...); !reflect.DeepEqual(peers, s.sentPeers) {
		report.Peers, s.sentPeers = peers, peers
	}
	if time.Since(s.sentMirrorsAt) >= reportInterval {
		if stats := s.mirrors.getStats(); !reflect.DeepEqual(stats, s.sentMirrors) {
			report.Mirrors, s.sentMirrors = stats, stats
		}
		s.sentMirrorsAt = time.Now()
	}
	segments := s.segments.Load()
	if segments == nil {
		report.FreeBytes, _ = s.options.FS.GetFreeBytes(s.options.Directory) // zero if unknown
		report.StoredBytes = s.initialSegmentBytes
		if s.hasInitializationFailure.Load() {
			report.HasInitializationFailure, report.HasWriteFailure, report.HasRecordFailure = true, true, true
		}
		return
	}
	space := segments.GetSpace()
	_, storedBytes := segments.GetUsage()
	report.FreeBytes, report.StoredBytes, report.DiskFull = space.FreeBytes, uint64(storedBytes), space.FullError != nil
	report.HasWriteFailure = segments.HasWriteFailure()
	if report.DiskBlocked = errors.Is(space.FullError, vfs.ErrBlocked); report.DiskFull {
		report.Problems = append(report.Problems, protocol.Problem{
			Party: protocol.PartyLocalDisk, Source: s.options.Name, Message: space.FullError.Error(), Time: space.FullSince,
		})
	}
	if watchdog, isWatched := s.options.FS.(*vfs.Watchdog); isWatched && !report.DiskBlocked {
		if lastTime, isSlow := watchdog.GetSlowCallTime(); isSlow {
			message := "the disk of " + s.options.Directory + " is slow, so uploads prefer other stores"
			report.HasSlowDisk = true
			report.Problems = append(report.Problems, protocol.Problem{Party: protocol.PartyLocalDisk, Source: s.options.Name, Message: message, Time: lastTime})
		}
	}
}
