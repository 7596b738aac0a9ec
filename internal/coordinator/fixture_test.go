package coordinator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	testSegmentSize  = chain.SegmentSize(64)
	testSegmentCount = 8
	// testTimeout only bounds a test that has already failed.
	testTimeout = time.Minute
	// quietDuration is how long a test watches for something that must not happen.
	quietDuration = 500 * time.Millisecond
)

var testIdentity = protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: engine.NameReplay, Passphrase: "test", SegmentSize: testSegmentSize}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil)))
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newBoundary(ledger chain.Sequence) chain.Boundary {
	if ledger == 0 {
		return chain.Boundary{}
	}
	return chain.Boundary{HeaderHash: chain.Hash{1, byte(ledger), byte(ledger >> 8)}, StateHash: chain.Hash{2, byte(ledger), byte(ledger >> 8)}}
}

// newReceipt returns the receipt of ledgers within one checkpoint.
func newReceipt(first, last chain.Sequence) *chain.Receipt {
	return newForkedReceipt(first, last, 0)
}

// newRunningDigest returns the running digest of ledger if the ledgers from forkLedger on have other meta. 0 means no fork.
func newRunningDigest(ledger, forkLedger chain.Sequence) chain.Hash {
	if ledger < forkLedger {
		forkLedger = 0
	}
	return chain.Hash{3, byte(ledger), byte(ledger >> 8), byte(forkLedger), byte(forkLedger >> 8)}
}

func newForkedReceipt(first, last, forkLedger chain.Sequence) *chain.Receipt {
	receipt := &chain.Receipt{
		Range: chain.Range{First: first, Last: last}, Start: newBoundary(first - 1), End: newBoundary(last),
		CheckpointDigests: []chain.Hash{newRunningDigest(last, forkLedger)},
	}
	if first != first.CheckpointRange().First {
		receipt.PreviousDigest = newRunningDigest(first-1, forkLedger)
	}
	return receipt
}

// listReceipts returns the receipts of the full segments with the indexes first to last.
func listReceipts(first, last int) (receipts []*chain.Receipt) {
	for index := first; index <= last; index++ {
		receipts = append(receipts, newReceipt(testSegmentSize.Range(index).First, testSegmentSize.Range(index).Last))
	}
	return receipts
}

// startTask runs task until the returned function is called or the test ends. That function returns the error of task.
func startTask(t *testing.T, task func(context.Context) error) (stop func() error, done <-chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	var err error
	go func() {
		defer close(finished)
		err = task(ctx)
	}()
	stop = func() error {
		cancel()
		<-finished
		return err
	}
	t.Cleanup(func() { _ = stop() })
	return stop, finished
}

// testNode is one real coordinator, which fake stores and workers reach over TLS.
type testNode struct {
	*testing.T
	options Options
	// listener keeps the port across restarts.
	listener  *net.TCPListener
	client    *transport.LeaderClient
	addresses []string
	stop      func() error
	done      <-chan struct{}
	// replicas holds the coordinators of newReplicatedNode.
	replicas []*testNode
}

// newTestNode starts a node with two replicas, or one on a single store, and that many connected stores.
func newTestNode(t *testing.T, storeCount int) (*testNode, []*fakeStore) {
	t.Parallel()
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	requireNoError(t, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	n := &testNode{T: t, listener: listener, addresses: []string{listener.Addr().String()}, client: transport.NewLeaderClient(credentials, []string{listener.Addr().String()})}
	t.Cleanup(func() { n.client.Close(); _ = listener.Close() })
	n.options = Options{
		Name: "coordinator", Credentials: credentials, Engine: testIdentity.Engine, Passphrase: testIdentity.Passphrase,
		IsSupervised: true, SegmentSize: testSegmentSize, Stores: storeCount, Mirrors: []protocol.MirrorConfig{{URL: "file://" + t.TempDir()}},
		Catalog: catalog.Options{Name: "coordinator", Directory: filepath.Join(t.TempDir(), "catalog"), Credentials: credentials},
	}
	for _, receipt := range listReceipts(0, testSegmentCount-1) {
		n.options.TrustedHashes = append(n.options.TrustedHashes, chain.Anchor{Ledger: receipt.Range.Last, Hash: receipt.End.HeaderHash})
	}
	n.start()
	var stores []*fakeStore
	for index := range storeCount {
		stores = append(stores, n.startStore("store-"+string(rune('a'+index))))
	}
	n.waitForWatermark(0)
	return n, stores
}

func (n *testNode) start() {
	file, err := n.listener.File()
	requireNoError(n.T, err)
	defer file.Close()
	options := n.options
	options.Listener, err = net.FileListener(file)
	requireNoError(n.T, err)
	n.stop, n.done = startTask(n.T, func(ctx context.Context) error { return Run(ctx, options) })
}

// restart stops the coordinator and starts it from directory, or from its own if that is empty.
func (n *testNode) restart(directory string) {
	requireNoError(n.T, n.stop())
	if directory != "" {
		n.options.Catalog.Directory = directory
	}
	n.start()
}

// copyCatalog returns a copy of the directory of the idle catalog.
func (n *testNode) copyCatalog() string {
	time.Sleep(quietDuration) // etcd commits its database in batches
	copyFiles := func() (directory string, err error) {
		directory = filepath.Join(n.TempDir(), "copy")
		return directory, os.CopyFS(directory, os.DirFS(n.options.Catalog.Directory))
	}
	directory, err := copyFiles()
	if errors.Is(err, os.ErrNotExist) { // the catalog removes its count of unfinished starts once, soon after a start
		directory, err = copyFiles()
	}
	requireNoError(n.T, err)
	return directory
}

func (n *testNode) getStatus(timeout time.Duration) (*protocol.Status, error) {
	ctx, cancel := context.WithTimeout(n.Context(), timeout)
	defer cancel()
	return transport.CallLeader[protocol.Empty, protocol.Status](ctx, n.client, protocol.GetStatusProcedure, &protocol.Empty{})
}

func (n *testNode) waitForStatus(description string, condition func(*protocol.Status) bool) (status *protocol.Status) {
	n.Helper()
	testutil.WaitUntil(n.T, description, func() bool {
		var err error
		status, err = n.getStatus(testTimeout)
		if _, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting {
			return false
		}
		requireNoError(n.T, err)
		return condition(status)
	})
	return status
}

func (n *testNode) waitForWatermark(expected chain.Sequence) *protocol.Status {
	n.Helper()
	status := n.waitForStatus("the watermark advances", func(status *protocol.Status) bool { return status.Watermark >= expected })
	if status.Watermark != expected {
		n.Fatalf("watermark: expected %d, actual %d", expected, status.Watermark)
	}
	return status
}

// requireWatermark requires every status of the next quietDuration, and at least one, to show expected.
func (n *testNode) requireWatermark(expected chain.Sequence) (status *protocol.Status) {
	n.Helper()
	var start time.Time
	return n.waitForStatus("the quiet period ends", func(status *protocol.Status) bool {
		if status.Watermark != expected {
			n.Fatalf("watermark: expected %d, actual %d", expected, status.Watermark)
		}
		start = cmp.Or(start, time.Now())
		return time.Since(start) > quietDuration
	})
}

// requireUnavailable requires that status is withheld for duration and until its cause has text.
func (n *testNode) requireUnavailable(duration time.Duration, text string) {
	n.Helper()
	start := time.Now()
	testutil.WaitUntil(n.T, "status is withheld because of "+text, func() bool {
		status, err := n.getStatus(testTimeout)
		if err == nil {
			n.Fatalf("expected no status, actual one with watermark %d", status.Watermark)
		}
		return time.Since(start) > duration && strings.Contains(err.Error(), text)
	})
}

func (n *testNode) waitForProblem(party protocol.Party, text string) *protocol.Status {
	n.Helper()
	return n.waitForStatus("status has the error "+text, func(status *protocol.Status) bool {
		return slices.ContainsFunc(status.Errors, func(problem protocol.Problem) bool {
			return problem.Party == party && strings.Contains(problem.Message, text)
		})
	})
}

func requireRefusal(t *testing.T, done <-chan struct{}, stop func() error, text string) {
	t.Helper()
	testutil.WaitUntil(t, "the process ends", func() bool { return isClosed(done) })
	if refusal, ok := errors.AsType[*transport.RefusedError](stop()); !ok || !strings.Contains(refusal.Reason, text) {
		t.Fatalf("expected a refusal with %q, actual %v", text, stop())
	}
}

// fakeStore speaks the store's side of the protocol. Its disk is record and receipts.
type fakeStore struct {
	node    *testNode
	hello   protocol.Hello
	address string
	stop    func() error
	done    <-chan struct{}

	mutex    sync.Mutex
	record   protocol.Record
	receipts map[chain.Range]*chain.Receipt
	marks    map[chain.SegmentID]bool
	digests  []chain.Hash
	foreign  []chain.Range
	peers    *protocol.PeerReport
	// isRecordStuck makes the store acknowledge no record, as with a failing disk.
	isRecordStuck     bool
	hasAcceptedRecord bool // since the last start
	wasAdmitted       bool // likewise
	isDrained         bool
	ignoresCopies     bool
	copyFailure       string // if not empty, every copy fails with it
	unpublished       *protocol.Record
	pending           protocol.StoreReport

	isDiskFull, hasWriteFailure, isInventoryStuck bool
	hasInitializationFailure                      bool
}

func (n *testNode) newStore(name string) *fakeStore {
	return &fakeStore{node: n, address: name + ":1", hello: protocol.Hello{Version: protocol.Version, FormatVersion: protocol.FormatVersion, Name: name},
		marks: map[chain.SegmentID]bool{}, receipts: map[chain.Range]*chain.Receipt{}}
}

func (n *testNode) startStore(name string) *fakeStore {
	s := n.newStore(name)
	s.start()
	return s
}

func (s *fakeStore) start() {
	s.update(func() { s.hasAcceptedRecord, s.wasAdmitted = false, false })
	credentials, addresses := s.node.options.Credentials, s.node.addresses
	s.stop, s.done = startTask(s.node.T, func(ctx context.Context) error {
		client := transport.NewLeaderClient(credentials, addresses)
		client.ClientName = s.hello.Name
		defer client.Close()
		var confirmations sync.WaitGroup
		defer confirmations.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		confirmations.Go(func() { _ = transport.RunSessions(ctx, client, protocol.ConfirmSessionProcedure, s.newConfirmSession) })
		return transport.RunSessions(ctx, client, protocol.StoreSessionProcedure, func() transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand] {
			s.update(func() {
				s.pending = protocol.StoreReport{Hello: &protocol.StoreHello{Hello: s.hello, Address: s.address, HasAcceptedRecord: s.hasAcceptedRecord}, Record: new(s.record), DigestChecksum: chain.ComputeDigestChecksum(s.digests)}
				s.pending.Hello.Digests, s.pending.Hello.WasAdmitted = protocol.NewDigestSample(s.digests), s.wasAdmitted
				for ledgers := range s.receipts {
					s.pending.Hello.Ledgers = append(s.pending.Hello.Ledgers, ledgers)
				}
			})
			return transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand]{SendReports: s.sendReports, ApplyCommand: s.applyCommand}
		})
	})
}

func (s *fakeStore) newConfirmSession() transport.SessionHandler[protocol.ConfirmReport, protocol.ConfirmCommand] {
	var sequence uint64
	return transport.SessionHandler[protocol.ConfirmReport, protocol.ConfirmCommand]{
		SendReports: func(ctx context.Context, send func(*protocol.ConfirmReport) error) (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				report := &protocol.ConfirmReport{Name: s.hello.Name}
				s.update(func() { report.Sequence, report.Persisted = sequence, s.record.GetLeadership() })
				err = send(report)
			}
			return err
		},
		ApplyCommand: func(_ context.Context, command *protocol.ConfirmCommand) error {
			s.update(func() { sequence = command.Sequence })
			return nil
		},
	}
}

func (s *fakeStore) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeStore) sendReports(ctx context.Context, send func(*protocol.StoreReport) error) (err error) {
	for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		var report protocol.StoreReport
		s.update(func() {
			report, s.pending = s.pending, protocol.StoreReport{}
			report.DigestCount, report.DiskFull, report.HasWriteFailure = len(s.digests), s.isDiskFull, s.hasWriteFailure
			report.Peers, report.HasRecordFailure = s.peers, s.unpublished != nil
			report.InventoryComplete = report.InventoryComplete && !s.isInventoryStuck
			report.HasInitializationFailure = s.hasInitializationFailure
		})
		err = send(&report)
	}
	return err
}

func (s *fakeStore) applyCommand(_ context.Context, command *protocol.StoreCommand) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if command.Epoch != 0 && command.Epoch < s.record.Epoch {
		return errors.New("stale epoch")
	}
	s.wasAdmitted = s.wasAdmitted || command.Settings != nil
	if command.Inventory != nil {
		s.pending.Changes, s.pending.InventoryComplete = nil, true
		for _, receipt := range s.receipts {
			if id := receipt.GetSegmentID(); s.marks[id] && testSegmentSize.IsFull(id.Range) && id.Range.Last < command.Inventory.ReceiptsFrom {
				s.pending.Held = append(s.pending.Held, protocol.HeldRun{First: id.Range.First, Digests: []uint64{id.Digest}})
			} else {
				s.pending.Changes = append(s.pending.Changes, protocol.SegmentChange{Receipt: receipt, IsMarked: s.marks[id]})
			}
		}
		s.pending.Digests = s.digests[min(command.Inventory.DigestsFrom, len(s.digests)):]
	}
	s.applySegmentChecks(command)
	if s.unpublished = cmp.Or(command.Publish, s.unpublished); s.unpublished != nil && !s.isRecordStuck {
		if s.unpublished.Watermark.Ledger < s.record.Watermark.Ledger {
			s.unpublished.Watermark = s.record.Watermark
		}
		s.record, s.pending.Record, s.unpublished = *s.unpublished, s.unpublished, nil
		s.hasAcceptedRecord = true
	}
	for _, request := range command.Copy {
		if s.copyFailure != "" {
			s.pending.Copied = append(s.pending.Copied, protocol.CopyResult{Range: request.Range, Failure: s.copyFailure})
		} else if !s.ignoresCopies {
			s.addReceipts(newReceipt(request.Range.First, request.Range.Last))
		}
	}
	for _, ledgers := range slices.Concat(command.Delete, command.SetAside, command.Foreign) {
		delete(s.receipts, ledgers)
		s.pending.Changes = append(s.pending.Changes, protocol.SegmentChange{Removed: ledgers})
	}
	s.isDrained = command.Drained
	return nil
}

// applySegmentChecks requires the mutex.
func (s *fakeStore) applySegmentChecks(command *protocol.StoreCommand) {
	if len(command.Digests) > 0 {
		s.digests = slices.Concat(s.digests[:command.DigestStart], command.Digests)
	}
	for _, id := range command.Stitched {
		s.marks[id] = true
	}
	s.foreign = append(s.foreign, command.Foreign...)
	for _, query := range command.ReadLedgers {
		if receipt := s.receipts[query.Segment.Range]; receipt != nil && receipt.GetSegmentID() == query.Segment {
			last := receipt.GetRunningDigest()
			s.pending.Ledgers = append(s.pending.Ledgers, protocol.LedgerHashes{
				Query: query, HeaderHash: newBoundary(query.Ledger).HeaderHash, RunningDigest: newRunningDigest(query.Ledger, chain.Sequence(last[3])|chain.Sequence(last[4])<<8),
			})
		}
	}
	for _, ledgers := range command.Verify {
		s.pending.Verified = append(s.pending.Verified, protocol.Verification{Range: ledgers, IsIntact: s.receipts[ledgers] != nil})
	}
}

// addReceipts requires the mutex.
func (s *fakeStore) addReceipts(receipts ...*chain.Receipt) {
	for _, receipt := range receipts {
		s.receipts[receipt.Range] = receipt
		s.pending.Changes = append(s.pending.Changes, protocol.SegmentChange{Receipt: receipt})
	}
}

func upload(receipts []*chain.Receipt, stores ...*fakeStore) {
	for _, s := range stores {
		s.update(func() { s.addReceipts(receipts...) })
	}
}

func (s *fakeStore) getRecord() (record protocol.Record) {
	s.update(func() { record = s.record })
	return record
}

func (s *fakeStore) countSegments() (count int) {
	s.update(func() { count = len(s.receipts) })
	return count
}

func (s *fakeStore) wipeDisk() {
	_ = s.stop()
	s.record, s.unpublished, s.receipts = protocol.Record{}, nil, map[chain.Range]*chain.Receipt{}
	s.marks, s.digests = map[chain.SegmentID]bool{}, nil
}

// fakeWorker accepts leases and makes no progress, but shows activity.
type fakeWorker struct {
	stop func() error
	done <-chan struct{}

	mutex   sync.Mutex
	leases  []protocol.LeaseProgress
	mirrors []protocol.MirrorStats
	results []protocol.LeaseResult // for the next report
}

func (n *testNode) startWorker(name string, identity *protocol.Identity) *fakeWorker {
	w := &fakeWorker{}
	handler := transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand]{
		SendReports: func(ctx context.Context, send func(*protocol.WorkerReport) error) (err error) {
			hello := &protocol.Hello{Version: protocol.Version, FormatVersion: protocol.FormatVersion, Name: name, Identity: identity}
			for activity := uint64(0); err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				leases := w.listLeases()
				for index := range leases {
					activity++
					leases[index].Activity = activity
				}
				w.mutex.Lock()
				report := &protocol.WorkerReport{Hello: hello, Leases: leases, Mirrors: w.mirrors, Results: w.results}
				w.results = nil
				w.mutex.Unlock()
				err, hello = send(report), nil
			}
			return err
		},
		ApplyCommand: func(_ context.Context, command *protocol.WorkerCommand) error {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.leases = slices.DeleteFunc(w.leases, func(held protocol.LeaseProgress) bool {
				return slices.Contains(command.Cancel, held.ID) || slices.ContainsFunc(command.Leases, func(lease protocol.Lease) bool { return lease.ID == held.ID })
			})
			for _, lease := range command.Leases {
				w.leases = append(w.leases, protocol.LeaseProgress{ID: lease.ID, Kind: lease.Kind, Range: lease.Range, Replayed: lease.Range.First - 1, Uploaded: lease.Range.First - 1})
			}
			return nil
		},
	}
	w.stop, w.done = startTask(n.T, func(ctx context.Context) error {
		return transport.RunSessions(ctx, n.client, protocol.WorkerSessionProcedure, func() transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand] { return handler })
	})
	return w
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
