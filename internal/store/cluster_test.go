package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

const segmentSize chain.SegmentSize = 64

var (
	testIdentity = protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: segmentSize}

	requireNoError = segmenttest.RequireNoError
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func newChain(t testing.TB, segmentCount int) *segmenttest.Chain {
	return segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: segmentCount*int(segmentSize) - 1, MaxTransactions: 2, BucketBytes: 2000})
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error: expected %v, actual %v", expected, actual)
	}
}

const testTimeout = 30 * time.Second

// sessionView is what the fake coordinator has learned in one session.
type sessionView struct {
	hello          protocol.StoreHello
	firstReport    protocol.StoreReport
	lastReport     protocol.StoreReport
	record         protocol.Record
	held           []chain.Range
	receipts       map[chain.Range]*chain.Receipt
	conflicts      []chain.Range
	copied         []protocol.CopyResult
	verified       []protocol.Verification
	ledgers        []protocol.LedgerHashes
	unknownOrigins []chain.Range
	// unsentMarks holds the ID of each reported segment, unless testCluster.withholdsMarks is set.
	unsentMarks []chain.SegmentID
	hasMarks    wait.Signal
	mirrors     []protocol.MirrorStats
	isComplete  bool
	isEnded     bool
	commands    chan *protocol.StoreCommand
}

// testCluster is a fake coordinator and real stores, on real sockets.
type testCluster struct {
	// diskTimeout is the DiskTimeout of the stores. A write of many MiB to a memfs.FS takes seconds of CPU time under the race detector.
	diskTimeout time.Duration
	// locateTimeout is their LocateTimeout.
	locateTimeout time.Duration

	t           testing.TB
	credentials *transport.Credentials
	address     string
	client      *storeclient.Client
	// beforeWatermarkReply, if set, runs after a GetWatermark call has read the watermark.
	beforeWatermarkReply atomic.Pointer[func()]
	watermarkCallCount   atomic.Int64
	withholdsMarks       atomic.Bool
	// refusesAsDuplicate ends the next session as for a name that is in use.
	refusesAsDuplicate atomic.Bool
	hasNoQuorum        atomic.Bool
	watermark          atomic.Uint32

	mutex        sync.Mutex
	nodeID       string
	settings     protocol.Settings
	receiptsFrom chain.Sequence
	sessions     map[string]*sessionView
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

func newCluster(t testing.TB) *testCluster {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	requireNoError(t, err)
	listener := listen(t)
	c := &testCluster{
		t: t, credentials: credentials, address: listener.Addr().String(), client: storeclient.New(credentials),
		settings: protocol.Settings{Identity: testIdentity, Replicas: 2}, receiptsFrom: 1, sessions: map[string]*sessionView{},
	}
	c.client.StallTimeout = 30 * time.Second
	t.Cleanup(c.client.Close)
	checkQuorum := func(context.Context) error {
		if c.hasNoQuorum.Load() {
			return errors.New("no quorum")
		}
		return nil
	}
	mux := http.NewServeMux()
	transport.HandleAwaitLeadership(mux, func(ctx context.Context, _ string) error { return checkQuorum(ctx) })
	transport.HandleSession(mux, protocol.StoreSessionProcedure, c.runSession)
	transport.HandleCall(mux, protocol.GetWatermarkProcedure, func(ctx context.Context, _ *protocol.Empty) (*protocol.WatermarkReply, error) {
		c.watermarkCallCount.Add(1)
		reply := &protocol.WatermarkReply{Watermark: chain.Watermark{Ledger: chain.Sequence(c.watermark.Load())}}
		if hook := c.beforeWatermarkReply.Swap(nil); hook != nil {
			(*hook)()
		}
		return reply, checkQuorum(ctx)
	})
	transport.HandleCall(mux, protocol.GetStatusProcedure, func(ctx context.Context, _ *protocol.Empty) (*protocol.Status, error) {
		return &protocol.Status{Watermark: chain.Sequence(c.watermark.Load())}, checkQuorum(ctx)
	})
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	go func() { _ = transport.Serve(ctx, listener, credentials, mux) }()
	return c
}

func (c *testCluster) runSession(_ context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	view := &sessionView{
		hello: *report.Hello, firstReport: *report, record: *report.Record,
		receipts: map[chain.Range]*chain.Receipt{}, commands: make(chan *protocol.StoreCommand, 64), hasMarks: wait.NewSignal(),
	}
	c.mutex.Lock()
	c.sessions[view.hello.Name] = view
	command := &protocol.StoreCommand{NodeID: c.nodeID, Settings: new(c.settings), Inventory: &protocol.InventoryRequest{ReceiptsFrom: c.receiptsFrom}}
	c.mutex.Unlock()
	if c.refusesAsDuplicate.CompareAndSwap(true, false) {
		return stream.Send(&protocol.StoreCommand{NodeID: command.NodeID, Settings: command.Settings, Publish: &protocol.Record{Epoch: 1, IsDuplicate: true}})
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for c.receiveReport(view, stream) {
		}
	}()
	for stream.Send(command) == nil {
		select {
		case command = <-view.commands:
		case <-time.After(protocol.HeartbeatInterval):
			command = &protocol.StoreCommand{}
		case <-view.hasMarks:
			command = &protocol.StoreCommand{}
			c.mutex.Lock()
			command.Stitched, view.unsentMarks = view.unsentMarks, nil
			c.mutex.Unlock()
		case <-ended:
			return nil
		}
	}
	return nil
}

func (c *testCluster) receiveReport(view *sessionView, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) bool {
	report, err := stream.Receive()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.isEnded = err != nil; view.isEnded {
		return false
	}
	view.lastReport, view.isComplete = *report, view.isComplete || report.InventoryComplete
	for _, run := range report.Held {
		view.held = append(view.held, chain.Range{First: run.First, Last: segmentSize.Range(segmentSize.Index(run.First) + len(run.Digests) - 1).Last})
	}
	view.conflicts, view.verified = append(view.conflicts, report.Conflicts...), append(view.verified, report.Verified...)
	view.ledgers = append(view.ledgers, report.Ledgers...)
	view.copied = append(view.copied, report.Copied...)
	if report.Record != nil {
		view.record = *report.Record
	}
	if report.Mirrors != nil {
		view.mirrors = report.Mirrors
	}
	for _, change := range report.Changes {
		if change.Receipt != nil {
			view.receipts[change.Receipt.Range] = change.Receipt
			if change.HasUnknownOrigin {
				view.unknownOrigins = append(view.unknownOrigins, change.Receipt.Range)
			}
			if !c.withholdsMarks.Load() {
				view.unsentMarks = append(view.unsentMarks, change.Receipt.GetSegmentID())
				view.hasMarks.Notify()
			}
		} else {
			delete(view.receipts, change.Removed)
		}
	}
	return true
}

// pausableListener stops all traffic on its connections while it is paused, as SIGSTOP would.
type pausableListener struct {
	net.Listener
	isPaused atomic.Bool
}

type pausableConnection struct {
	net.Conn
	listener *pausableListener
	isClosed atomic.Bool
}

func (l *pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &pausableConnection{Conn: connection, listener: l}, err
}

func (c *pausableConnection) waitUntilResumed() {
	for c.listener.isPaused.Load() && !c.isClosed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *pausableConnection) Read(buffer []byte) (int, error) {
	defer c.waitUntilResumed()
	return c.Conn.Read(buffer)
}

func (c *pausableConnection) Write(data []byte) (int, error) {
	c.waitUntilResumed()
	return c.Conn.Write(data)
}

func (c *pausableConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

type testStore struct {
	protocol.Member
	cluster  *testCluster
	options  store.Options
	listener *pausableListener
	reader   *reader.Reader // nil if Run failed to open the directory
	cancel   context.CancelFunc
	done     chan struct{}
	err      error // of Run, once done is closed
}

// launchStore returns when the store serves or has failed.
func (c *testCluster) launchStore(options store.Options) *testStore {
	ctx, cancel := context.WithCancel(context.Background())
	s := &testStore{cluster: c, options: options, listener: &pausableListener{Listener: listen(c.t)}, cancel: cancel, done: make(chan struct{})}
	s.Member = protocol.Member{Name: options.Name, Address: s.listener.Addr().String()}
	readers := make(chan *reader.Reader, 1)
	options.Listener, options.Coordinators, options.Credentials = s.listener, []string{c.address}, c.credentials
	options.DiskTimeout, options.LocateTimeout = c.diskTimeout, c.locateTimeout
	options.ServeQueries = func(_ context.Context, r *reader.Reader, _ http.Handler) error {
		readers <- r
		return nil
	}
	go func() {
		defer close(s.done)
		s.err = store.Run(ctx, options)
	}()
	c.t.Cleanup(s.stop)
	select {
	case s.reader = <-readers:
	case <-s.done:
	}
	return s
}

func newMemoryOptions(name string) store.Options {
	return store.Options{Name: name, Directory: "/store", FS: memfs.New()}
}

// startStore returns when the store has sent its inventory.
func (c *testCluster) startStore(options store.Options) *testStore {
	c.t.Helper()
	s := c.launchStore(options)
	if s.reader == nil {
		c.t.Fatalf("store %s failed: %v", s.Name, s.err)
	}
	s.waitForView("the inventory is complete", func(view *sessionView) bool { return view.isComplete })
	return s
}

// startStores starts stores that know each other.
func (c *testCluster) startStores(count int) (stores []*testStore) {
	for i := range count {
		stores = append(stores, c.startStore(newMemoryOptions(fmt.Sprint("store-", i))))
	}
	record := protocol.Record{Epoch: 1}
	for _, s := range stores {
		record.Members = append(record.Members, s.Member)
	}
	for _, s := range stores {
		s.publish(&protocol.StoreCommand{Stores: listStores(stores...), Publish: &record})
	}
	return stores
}

func listStores(stores ...*testStore) (infos []protocol.StoreInfo) {
	for _, s := range stores {
		infos = append(infos, protocol.StoreInfo{Member: s.Member, Connected: true, Writable: true})
	}
	return infos
}

func (s *testStore) stop() {
	s.listener.isPaused.Store(false)
	s.cancel()
	<-s.done
}

// checkView evaluates condition on the latest session of this process.
func (s *testStore) checkView(condition func(*sessionView) bool) bool {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	view := s.cluster.sessions[s.Name]
	return view != nil && view.hello.Address == s.Address && !view.isEnded && condition(view)
}

func (s *testStore) waitForView(description string, condition func(*sessionView) bool) (result sessionView) {
	s.cluster.t.Helper()
	testutil.WaitUntilWithin(s.cluster.t, testTimeout, s.Name+": "+description, func() bool {
		return s.checkView(func(view *sessionView) bool {
			result = *view
			result.receipts = maps.Clone(view.receipts)
			return condition(view)
		})
	})
	return result
}

func (s *testStore) getView() sessionView {
	return s.waitForView("it has a session", func(*sessionView) bool { return true })
}

func (s *testStore) send(command *protocol.StoreCommand) { s.getView().commands <- command }

// publish waits for the acknowledgement of the record of command. Like a leader, it sends the command in each
// session, since a store ends its session if this process stands still for two seconds.
func (s *testStore) publish(command *protocol.StoreCommand) {
	s.cluster.t.Helper()
	var sentTo chan *protocol.StoreCommand
	s.waitForView("the record is acknowledged", func(view *sessionView) bool {
		if sentTo != view.commands {
			select {
			case view.commands <- command:
				sentTo = view.commands
			default:
				return false
			}
		}
		return view.record.Epoch == command.Publish.Epoch && view.record.Watermark.Ledger >= command.Publish.Watermark.Ledger
	})
}

func (s *testStore) waitForSegments(expected ...chain.Range) {
	s.cluster.t.Helper()
	s.waitForView(fmt.Sprint("it reports the segments ", expected), func(view *sessionView) bool {
		return len(view.receipts) == len(expected) && !slices.ContainsFunc(expected, func(r chain.Range) bool { return view.receipts[r] == nil })
	})
}

func (s *testStore) waitForDiskProblem(substring string) {
	s.cluster.t.Helper()
	s.waitForView("it blames the local disk for "+substring, func(view *sessionView) bool {
		return slices.ContainsFunc(view.lastReport.Problems, func(problem protocol.Problem) bool {
			return problem.Party == protocol.PartyLocalDisk && problem.Source == s.Name && strings.Contains(problem.Message, substring)
		})
	})
}

func (s *testStore) upload(content []byte) error {
	return s.cluster.client.UploadSegment(context.Background(), s.Address, bytes.NewReader(content), int64(len(content)), nil)
}

func (s *testStore) uploadRanges(source *segmenttest.Chain, ranges ...chain.Range) {
	s.cluster.t.Helper()
	for _, ledgers := range ranges {
		requireNoError(s.cluster.t, s.upload(source.WriteSegment(s.cluster.t, ledgers)))
	}
}

// listFiles returns the sorted paths in a subdirectory of the store.
func (s *testStore) listFiles(subdirectory string) []string {
	directory := filepath.Join(s.options.Directory, subdirectory)
	paths, err := s.options.FS.List(directory)
	requireNoError(s.cluster.t, err)
	for i := range paths {
		paths[i] = filepath.Join(directory, paths[i])
	}
	slices.Sort(paths)
	return paths
}

func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	file, err := fileSystem.OpenReadWrite(path)
	requireNoError(t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	requireNoError(t, err)
	value[0] ^= 4
	_, err = file.WriteAt(value[:], offset)
	requireNoError(t, err)
}

func computeDigests(source *segmenttest.Chain) (digests []chain.Hash) {
	for checkpoint := chain.Sequence(63); checkpoint <= source.GetRange().Last; checkpoint += chain.CheckpointLedgers {
		digests = append(digests, source.ComputeContentDigest(checkpoint))
	}
	return digests
}

// startReplicatedCluster gives segment i to stores i%3 and (i+1)%3, and reports the whole chain.
func startReplicatedCluster(t testing.TB, source *segmenttest.Chain) (*testCluster, []*testStore) {
	c := newCluster(t)
	stores := c.startStores(3)
	last := source.GetRange().Last
	for i := 0; i <= segmentSize.Index(last); i++ {
		content := source.WriteSegment(t, segmentSize.Range(i))
		requireNoError(t, errors.Join(stores[i%3].upload(content), stores[(i+1)%3].upload(content)))
	}
	c.watermark.Store(uint32(last))
	for _, s := range stores {
		s.send(&protocol.StoreCommand{Digests: computeDigests(source), Reported: last})
		testutil.WaitUntilWithin(t, testTimeout, "the watermark is reported", func() bool { return s.reader.GetReportedLedger() == last })
	}
	return c, stores
}
