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
	prepared          atomic.Uint32 // not yet reported
	reads             readResults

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
			report.Reads = s.reads.take()
			report.Copied = s.copies.takeResults()
			report.Changes = subscription.TakeChanges()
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
	report.Problems, report.Disk.HasBlockedRead = s.listProblems()
	report.Conflicts, report.Disk.HasRecordFailure = s.problems.takeConflicts(), s.hasRecordFailure.Load()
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
			report.Disk.HasInitializationFailure, report.Disk.HasWriteFailure, report.Disk.HasRecordFailure = true, true, true
		}
		return
	}
	space := segments.Disk.GetSpace()
	_, storedBytes := segments.GetUsage()
	report.FreeBytes, report.StoredBytes = space.FreeBytes, uint64(storedBytes)
	report.Disk.HasWriteFailure = segments.Disk.HasWriteFailure()
	if space.FullError != nil {
		report.Disk.HasBlockedWrite = errors.Is(space.FullError, vfs.ErrBlocked)
		report.Disk.IsFull = !report.Disk.HasBlockedWrite
		report.Problems = append(report.Problems, protocol.Problem{
			Party: protocol.PartyLocalDisk, Source: s.options.Name, Message: space.FullError.Error(), Time: space.FullSince,
		})
	}
	if watchdog, isWatched := s.options.FS.(*vfs.Watchdog); isWatched && !report.Disk.HasBlockedWrite {
		if lastTime, isSlow := watchdog.GetSlowCallTime(); isSlow {
			message := "the disk of " + s.options.Directory + " is slow, so uploads prefer other stores"
			report.Disk.IsSlow = true
			report.Problems = append(report.Problems, protocol.Problem{
				Party: protocol.PartyLocalDisk, Source: s.options.Name, Message: message, Time: lastTime,
			})
		}
	}
}
