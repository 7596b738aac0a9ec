package store

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// reportInterval leaves a margin below the longest allowed silence.
const reportInterval = protocol.HeartbeatInterval * 4 / 5

// inventoryStep is a batch, an error, or with neither the end of the inventory.
type inventoryStep struct {
	batch *segmentstore.InventoryBatch
	err   error
}

func (s *session) sendReports(ctx context.Context, sendToLeader func(*protocol.StoreReport) error) error {
	defer s.end()
	send := func(report *protocol.StoreReport) error {
		s.addCondition(report)
		return sendToLeader(report)
	}
	if s.segments.GetStore() == nil {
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
			if err := s.sendInventoryPrefix(request, send); err != nil {
				return err
			}
			subscription = s.segments.GetStore().Subscribe(s.requestReport)
			requests = nil
			report = nil
			s.background.Go(func() { readInventory(ctx, subscription, request, steps) })
		case step := <-steps:
			if step.err != nil {
				s.problems.reportDiskError(step.err)
				return step.err
			}
			if step.batch != nil {
				report.Held = step.batch.Held
				report.Changes = step.batch.Changes
			} else {
				report.InventoryComplete = true
				isInventorySent = true
			}
		}
		if isInventorySent {
			report.Reads = s.reads.take()
			report.Copied = s.copies.takeResults()
			report.Changes = subscription.TakeChanges()
		}
	}
}

// readInventory runs beside the heartbeats, since the receipts of a large store take long to read.
func readInventory(
	ctx context.Context, subscription *segmentstore.Subscription, request protocol.InventoryRequest, steps chan<- inventoryStep,
) {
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

// sendInventoryPrefix reports what precedes the segments: the found ones, so that no replay of
// their ledgers starts, and the requested checkpoint digests, which a leader with old receipts lacks.
func (s *session) sendInventoryPrefix(request protocol.InventoryRequest, send func(*protocol.StoreReport) error) error {
	for batch := range slices.Chunk(s.found.getDirectory().ListReceipts(), protocol.MaxBatchItems/4) {
		if err := send(&protocol.StoreReport{Found: batch}); err != nil {
			return err
		}
	}
	digests := s.digests.ListDigests()
	for batch := range slices.Chunk(digests[min(request.DigestsFrom, len(digests)):], protocol.MaxBatchItems) {
		if err := send(&protocol.StoreReport{Digests: batch}); err != nil {
			return err
		}
	}
	return nil
}

// addCondition sets the fields of report that do not describe segments.
func (s *session) addCondition(report *protocol.StoreReport) {
	report.Prepared = chain.Sequence(s.prepared.Swap(0))
	report.DigestCount, report.DigestChecksum = s.digests.GetChecksum()
	report.MinContentGeneration = s.minContentGeneration.Load()
	report.Waits = s.metrics.waits.getWaits()
	report.Problems = s.problems.getRecent()
	report.Conflicts = s.problems.takeConflicts()
	report.Disk.HasRecordFailure = s.member.hasRecordFailure.Load()
	if since, isBlocked := s.watchdog.GetBlockedReadTime(); isBlocked {
		report.Disk.HasBlockedRead = true
		s.addDiskProblem(report, since, "the disk of "+s.options.Directory+" does not respond to a read")
	}
	peers, peerProblems := s.reader.DescribePeers()
	report.Problems = append(report.Problems, peerProblems...)
	if !reflect.DeepEqual(peers, s.sentPeers) {
		report.Peers = peers
		s.sentPeers = peers
	}
	if time.Since(s.sentMirrorsAt) >= reportInterval {
		if stats := s.buckets.GetMirrorStats(); !reflect.DeepEqual(stats, s.sentMirrors) {
			report.Mirrors = stats
			s.sentMirrors = stats
		}
		s.sentMirrorsAt = time.Now()
	}
	if segments := s.segments.GetStore(); segments != nil {
		report.UnindexedCount = segments.CountUnindexed()
		report.IsIndexCatchingUp = segments.IsIndexCatchingUp()
		s.addDiskCondition(report, segments)
	} else {
		s.addUnopenedDiskCondition(report)
	}
}

func (s *session) addUnopenedDiskCondition(report *protocol.StoreReport) {
	report.FreeBytes, _ = s.options.FS.GetFreeBytes(s.options.Directory) // zero if unknown
	report.StoredBytes = s.initialSegmentBytes
	if s.hasInitializationFailure.Load() {
		report.Disk.HasInitializationFailure = true
		report.Disk.HasWriteFailure = true
		report.Disk.HasRecordFailure = true
	}
}

func (s *session) addDiskCondition(report *protocol.StoreReport, segments *segmentstore.Store) {
	space := segments.Disk.GetSpace()
	_, storedBytes := segments.GetUsage()
	report.FreeBytes = space.FreeBytes
	report.StoredBytes = uint64(storedBytes)
	report.RequiredBytes = segments.Disk.ComputeRequiredBytes(0)
	report.CacheBytes = uint64(s.buckets.Cache.GetSizeBytes())
	report.Disk.HasWriteFailure = segments.Disk.HasWriteFailure()
	if space.FullError != nil {
		s.addDiskProblem(report, space.FullSince, space.FullError.Error())
	}
	if errors.Is(space.FullError, vfs.ErrBlocked) {
		report.Disk.HasBlockedWrite = true
		return // It is neither full nor merely slow.
	}
	report.Disk.IsFull = space.FullError != nil
	if lastTime, isSlow := s.watchdog.GetSlowCallTime(); isSlow {
		report.Disk.IsSlow = true
		s.addDiskProblem(report, lastTime, "the disk of "+s.options.Directory+" is slow, so uploads prefer other stores")
	}
}

// addDiskProblem adds a problem that is reported only for as long as it lasts.
func (s *session) addDiskProblem(report *protocol.StoreReport, since time.Time, message string) {
	problem := protocol.Problem{Party: protocol.PartyLocalDisk, Source: s.options.Name, Message: message, Time: since}
	report.Problems = append(report.Problems, problem)
}
