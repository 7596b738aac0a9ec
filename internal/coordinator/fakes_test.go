package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/consensus"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

type (
	storeHandler  = transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand]
	workerHandler = transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand]
)

// reportInterval separates the reports of a fake process.
const reportInterval = 50 * time.Millisecond

// storeDisk is what a fakeStore keeps across its restarts.
type storeDisk struct {
	state    consensus.State
	receipts map[chain.Range]*chain.Receipt
	marks    map[chain.SegmentID]bool
	digests  []chain.Hash
	// files holds the replica.
	files *memfs.FS
}

// fakeStore speaks the store's side of the protocol, and has receipts in place of segments.
type fakeStore struct {
	testProcess
	node         *testNode
	hello        protocol.Hello
	host, nodeID string

	mutex sync.Mutex
	storeDisk
	foreign        []chain.Range
	unindexedCount int
	peers          *protocol.PeerReport
	// isCopy makes the store recognize state as restored. acceptsState, unless it is nil, selects the writes of the record that succeed.
	isCopy       bool
	acceptsState func(*consensus.State) bool
	// isRecordStuck makes each write of the record fail.
	isRecordStuck, hasRecordFailure bool
	isDrained                       bool
	ignoresCopies, ignoresPrepare   bool
	copyFailure                     string // if not empty, every copy fails with it
	pending                         protocol.StoreReport

	isDiskFull, hasWriteFailure, isInventoryStuck bool
	hasInitializationFailure                      bool
	segmentBytes                                  int64
	storedBytes, freeBytes                        uint64
}

func (n *testNode) newStore(name string) *fakeStore {
	return &fakeStore{node: n, host: name, nodeID: n.options.NodeID, hello: protocol.NewHello(name), storeDisk: newStoreDisk(n.T)}
}

func newStoreDisk(t *testing.T) storeDisk {
	disk := storeDisk{receipts: map[chain.Range]*chain.Receipt{}, marks: map[chain.SegmentID]bool{}, files: memfs.New()}
	require.NoError(t, disk.files.MkdirAll(testDirectory))
	return disk
}

func (n *testNode) startStore(name string) *fakeStore {
	s := n.newStore(name)
	s.start()
	return s
}

func startStores(stores ...*fakeStore) {
	for _, store := range stores {
		store.start()
	}
}

func stopStores(stores ...*fakeStore) {
	var group sync.WaitGroup
	for _, store := range stores {
		group.Go(func() { _ = store.stop() })
	}
	group.Wait()
}

func (s *fakeStore) start() {
	addresses := s.node.options.Coordinators
	s.testProcess = s.node.startProcess(s.host, func(ctx context.Context, listener net.Listener, credentials *transport.Credentials) error {
		options := consensus.Options{
			NodeID: s.nodeID, Role: consensus.RoleStore, Name: s.hello.Name, Address: getAddress(s.host), Coordinators: addresses,
			Save: s.saveState, Credentials: credentials, Logger: slog.Default(),
		}
		s.update(func() {
			options.State = s.state
			if s.state.Position != (consensus.Position{}) && !s.isCopy {
				options.Continuity = consensus.ContinuityMount
			}
		})
		member, mux, client := consensus.New(options), http.NewServeMux(), transport.NewLeaderClient(credentials, addresses)
		member.RegisterHandler(mux)
		getRecord := func() *protocol.Record {
			status, _ := member.GetStatus()
			return status.Record
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return transport.Serve(ctx, listener, credentials, mux) })
		group.Go(func() error { return member.Run(ctx) })
		group.Go(func() error { s.openReplica(false).Follow(ctx, client, getRecord); return nil })
		group.Go(func() error { return transport.RunSessions(ctx, client, protocol.StoreSessionProcedure, s.newSession) })
		return group.Wait()
	})
}

func (s *fakeStore) openReplica(keepsContents bool) *replication.Replica {
	return replication.Open(replication.Options{
		FS: s.files, Directory: testDirectory, NodeID: s.nodeID, Name: s.hello.Name, Zone: s.hello.Zone, IsCoordinator: keepsContents,
	})
}

func (s *fakeStore) saveState(state consensus.State) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRecordFailure = s.isRecordStuck
	if s.isRecordStuck {
		return errors.New("input/output error")
	}
	if s.acceptsState != nil && !s.acceptsState(&state) {
		return errors.New("no space left on device")
	}
	s.state = state
	s.isCopy = false
	return nil
}

func (s *fakeStore) newSession() storeHandler {
	s.update(func() {
		hello := &protocol.StoreHello{Hello: s.hello, Address: getAddress(s.host), NodeID: s.nodeID, InstanceID: s.state.Record.InstanceID}
		s.pending = protocol.StoreReport{Hello: hello}
	})
	return storeHandler{SendReports: s.sendReports, ApplyCommand: s.applyCommand}
}

func (s *fakeStore) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeStore) sendReports(ctx context.Context, send func(*protocol.StoreReport) error) (err error) {
	for ; err == nil && ctx.Err() == nil; wait.Sleep(ctx, reportInterval) {
		var report protocol.StoreReport
		s.update(func() {
			report, s.pending = s.pending, protocol.StoreReport{}
			report.DigestCount, report.Disk.IsFull, report.Disk.HasWriteFailure = len(s.digests), s.isDiskFull, s.hasWriteFailure
			report.DigestChecksum = chain.ComputeDigestChecksum(s.digests)
			report.Peers, report.Disk.HasRecordFailure = s.peers, s.hasRecordFailure
			report.InventoryComplete = report.InventoryComplete && !s.isInventoryStuck
			if s.hasRecordFailure {
				report.Problems = []protocol.Problem{{Party: protocol.PartyLocalDisk, Message: s.hello.Name + " cannot write its record"}}
			}
			report.StoredBytes, report.FreeBytes = s.storedBytes, s.freeBytes
			report.UnindexedCount = s.unindexedCount
			report.IsIndexCatchingUp = s.unindexedCount > 0
			report.Disk.HasInitializationFailure = s.hasInitializationFailure
		})
		err = send(&report)
	}
	return err
}

func (s *fakeStore) applyCommand(_ context.Context, command *protocol.StoreCommand) error {
	if command.Epoch == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if command.Requests.Inventory != nil {
		s.pending.Changes, s.pending.InventoryComplete = nil, true
		for _, receipt := range s.receipts {
			id := receipt.GetSegmentID()
			if s.marks[id] && testSegmentSize.IsFull(id.Range) && id.Range.Last < command.Requests.Inventory.ReceiptsFrom {
				s.pending.Held = append(s.pending.Held, protocol.HeldRun{First: id.Range.First, Digests: []uint64{id.Digest}})
			} else {
				s.pending.Changes = append(s.pending.Changes, protocol.SegmentChange{Receipt: receipt, IsMarked: s.marks[id]})
			}
		}
		s.pending.Digests = s.digests[min(command.Requests.Inventory.DigestsFrom, len(s.digests)):]
	}
	s.applySegmentChecks(command)
	if command.Requests.Prepare > 0 && !s.ignoresPrepare {
		s.pending.Prepared = command.Requests.Prepare
	}
	for _, request := range command.Requests.Copies.Start {
		if s.copyFailure != "" {
			s.pending.Copied = append(s.pending.Copied, protocol.CopyResult{Range: request.Range, Failure: s.copyFailure})
		} else if !s.ignoresCopies {
			s.addReceipts(newReceipt(request.Range.First, request.Range.Last))
		}
	}
	removals := command.Requests.Removals
	for _, id := range slices.Concat(removals.Delete, removals.SetAside, removals.Foreign) {
		if s.holdsSegment(id) {
			delete(s.receipts, id.Range)
			s.pending.Changes = append(s.pending.Changes, protocol.SegmentChange{Removed: id.Range})
		}
	}
	s.isDrained = command.State.Drained
	return nil
}

// holdsSegment requires the mutex.
func (s *fakeStore) holdsSegment(id chain.SegmentID) bool {
	receipt := s.receipts[id.Range]
	return receipt != nil && receipt.GetSegmentID() == id
}

// applySegmentChecks requires the mutex.
func (s *fakeStore) applySegmentChecks(command *protocol.StoreCommand) {
	if len(command.State.Digests) > 0 {
		s.digests = slices.Concat(s.digests[:command.State.DigestStart], command.State.Digests)
	}
	for _, id := range command.State.Stitched {
		s.marks[id] = true
	}
	for _, id := range command.Requests.Removals.Foreign {
		s.foreign = append(s.foreign, id.Range)
	}
	for _, query := range command.Requests.Reads.Ledgers {
		if receipt := s.receipts[query.Segment.Range]; receipt != nil && receipt.GetSegmentID() == query.Segment {
			last := receipt.GetRunningDigest()
			forkLedger := chain.Sequence(last[3]) | chain.Sequence(last[4])<<8
			s.pending.Reads.Ledgers = append(s.pending.Reads.Ledgers, protocol.LedgerHashes{
				Query: query, HeaderHash: newBoundary(query.Ledger).HeaderHash, RunningDigest: newRunningDigest(query.Ledger, forkLedger),
			})
		}
	}
	for _, id := range command.Requests.Reads.Verify {
		s.pending.Reads.Verified = append(s.pending.Reads.Verified, protocol.Verification{Segment: id, IsIntact: s.holdsSegment(id)})
	}
}

// addReceipts requires the mutex.
func (s *fakeStore) addReceipts(receipts ...*chain.Receipt) {
	for _, receipt := range receipts {
		s.receipts[receipt.Range] = receipt
		s.pending.Changes = append(s.pending.Changes, protocol.SegmentChange{Receipt: receipt, SizeBytes: s.segmentBytes})
	}
}

func upload(receipts []*chain.Receipt, stores ...*fakeStore) {
	for _, s := range stores {
		s.update(func() { s.addReceipts(receipts...) })
	}
}

// getRecord returns the record on the disk.
func (s *fakeStore) getRecord() (record protocol.Record) {
	s.update(func() { record = s.state.Record })
	return record
}

func (s *fakeStore) countSegments() (count int) {
	s.update(func() { count = len(s.receipts) })
	return count
}

func (s *fakeStore) wipeDisk() {
	_ = s.stop()
	s.storeDisk = newStoreDisk(s.node.T)
}

// wipeReplica requires a stopped store.
func (s *fakeStore) wipeReplica() { s.files = newStoreDisk(s.node.T).files }

func (s *fakeStore) copyDisk() (disk storeDisk) {
	files := copyDisk(s.node.T, s.files)
	s.update(func() { disk = storeDisk{s.state, maps.Clone(s.receipts), maps.Clone(s.marks), s.digests, files} })
	return disk
}

func (s *fakeStore) waitForWatermark(expected chain.Sequence) {
	s.node.Helper()
	testutil.WaitUntil(s.node.T, s.hello.Name+" has the watermark", func() bool { return s.getRecord().Watermark.Ledger == expected })
}

// fakeWorker accepts leases and makes no progress, but shows activity.
type fakeWorker struct {
	testProcess

	mutex    sync.Mutex
	leases   []protocol.LeaseProgress
	received []protocol.Lease
	mirrors  []protocol.MirrorStats
	results  []protocol.LeaseResult // for the next report
}

func (n *testNode) startWorker(name string, identity *protocol.Identity) *fakeWorker {
	w := &fakeWorker{}
	hello := protocol.NewHello(name)
	hello.Identity = identity
	sendReports := func(ctx context.Context, send func(*protocol.WorkerReport) error) error {
		return w.sendReports(ctx, &hello, send)
	}
	w.testProcess = n.startWorkerSessions(name, workerHandler{SendReports: sendReports, ApplyCommand: w.applyCommand})
	return w
}

func (n *testNode) startWorkerSessions(host string, handler workerHandler) testProcess {
	addresses := n.options.Coordinators
	return n.startProcess(host, func(ctx context.Context, _ net.Listener, credentials *transport.Credentials) error {
		client := transport.NewLeaderClient(credentials, addresses)
		return transport.RunSessions(ctx, client, protocol.WorkerSessionProcedure, func() workerHandler { return handler })
	})
}

func (w *fakeWorker) sendReports(ctx context.Context, hello *protocol.Hello, send func(*protocol.WorkerReport) error) (err error) {
	for activity := uint64(0); err == nil && ctx.Err() == nil; wait.Sleep(ctx, reportInterval) {
		leases := w.listLeases()
		for index := range leases {
			activity++
			leases[index].Activity = activity
		}
		w.mutex.Lock()
		report := &protocol.WorkerReport{Hello: hello, Leases: leases, Mirrors: w.mirrors, Results: w.results}
		w.results = nil
		w.mutex.Unlock()
		err = send(report)
		hello = nil
	}
	return err
}

func (w *fakeWorker) applyCommand(_ context.Context, command *protocol.WorkerCommand) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.leases = slices.DeleteFunc(w.leases, func(held protocol.LeaseProgress) bool {
		isReplaced := slices.ContainsFunc(command.Leases, func(lease protocol.Lease) bool { return lease.ID == held.ID })
		return isReplaced || slices.Contains(command.Cancel, held.ID)
	})
	for _, lease := range command.Leases {
		before := lease.Range.First - 1
		w.leases = append(
			w.leases,
			protocol.LeaseProgress{ID: lease.ID, Kind: lease.Kind, Range: lease.Range, Replayed: before, Uploaded: before},
		)
		w.received = append(w.received, lease)
	}
	return nil
}

func (w *fakeWorker) listLeases() []protocol.LeaseProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.leases)
}

func (w *fakeWorker) waitForLease(t *testing.T, expected chain.Range) {
	t.Helper()
	testutil.WaitUntil(t, "a worker has the lease of "+expected.String(), func() bool {
		return slices.ContainsFunc(w.listLeases(), func(lease protocol.LeaseProgress) bool { return lease.Range == expected })
	})
}
