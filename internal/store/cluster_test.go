package store_test

import (
	"bytes"
	"cmp"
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
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/memnet"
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

const (
	segmentSize chain.SegmentSize = 64
	testNodeID                    = "node"
)

var (
	testIdentity = protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: segmentSize}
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
	prepared       chain.Sequence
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

// testCluster is a fake coordinator, a fake consensus and real stores.
type testCluster struct {
	t           testing.TB
	startHost   func(name string) host
	credentials *transport.Credentials
	// local is the host of the coordinator and of the test's clients.
	local  host
	client *storeclient.Client
	// beforeWatermarkReply, if set, runs after a GetWatermark call has read the watermark.
	beforeWatermarkReply atomic.Pointer[func()]
	watermarkCallCount   atomic.Int64
	withholdsMarks       atomic.Bool
	// condition, if not nil, is the reply to a GetWatermark call.
	condition atomic.Pointer[protocol.WatermarkReply]
	// hasNoQuorum stops the consensus and the coordinator.
	hasNoQuorum      atomic.Bool
	cutsOffNewStores atomic.Bool
	// watermark is what a linearizable read returns.
	watermark    atomic.Uint32
	record       atomic.Pointer[protocol.Record]
	prepareCount atomic.Uint32

	mutex        sync.Mutex
	settings     protocol.Settings
	receiptsFrom chain.Sequence
	sessions     map[string]*sessionView
	members      []*testMember
}

// host is the network interface of one process.
type host struct {
	listener net.Listener
	dial     dial.Func // nil for that of the operating system
	// setPaused stops all traffic of listener, as SIGSTOP would.
	setPaused func(isPaused bool)
	// addDelay delays what the host sends to other, if both are in memory.
	addDelay func(other host, delay time.Duration) (remove func())
	// limitRate limits what the host sends to other on each connection, if both are in memory.
	limitRate func(other host, bytesPerSecond int) (remove func())
}

// runInBubble runs test on virtual time, beside other tests.
func runInBubble(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(testTimeout) }) // The clock stops when the test ends, and abandoned calls have timeouts.
		test(t)
	})
}

func runSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runInBubble(t, test) })
}

// newMemoryHosts returns a function that starts a process in a network in memory: at a given address, or for any other name on a new host.
func newMemoryHosts(t testing.TB) func(name string) host {
	network := memnet.New()
	var hostCount atomic.Int32
	return func(name string) host {
		name, _, isAddress := strings.Cut(name, ":")
		if !isAddress {
			name = fmt.Sprint(name, ".", hostCount.Add(1), ".invalid")
		}
		server, client := network.StartProcess(name), network.StartProcess(name)
		t.Cleanup(server.Kill)
		t.Cleanup(client.Kill)
		listener, err := server.Listen(7000)
		require.NoError(t, err)
		addDelay := func(other host, delay time.Duration) func() {
			otherName, _, _ := strings.Cut(other.listener.Addr().String(), ":")
			return network.AddDelay([]string{name}, []string{otherName}, delay)
		}
		limitRate := func(other host, bytesPerSecond int) func() {
			otherName, _, _ := strings.Cut(other.listener.Addr().String(), ":")
			return network.LimitRate([]string{name}, []string{otherName}, bytesPerSecond)
		}
		return host{listener: listener, dial: client.Dial, addDelay: addDelay, limitRate: limitRate, setPaused: func(isPaused bool) {
			if isPaused {
				server.Freeze()
			} else {
				server.Thaw()
			}
		}}
	}
}

func newCluster(t testing.TB) *testCluster { return startCluster(t, newMemoryHosts(t)) }

// startMirror returns the URL of an HTTP server.
func (c *testCluster) startMirror(handle http.HandlerFunc) string {
	listener, server := c.startHost("mirror").listener, &http.Server{Handler: handle}
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { _ = server.Close() })
	return "http://" + listener.Addr().String()
}

func startCluster(t testing.TB, startHost func(name string) host) *testCluster {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	local := startHost("coordinator")
	credentials = credentials.WithDialer(local.dial)
	c := &testCluster{
		t: t, startHost: startHost, credentials: credentials, local: local, client: storeclient.New(credentials),
		settings: protocol.Settings{Identity: testIdentity, Replicas: 2}, receiptsFrom: 1, sessions: map[string]*sessionView{},
	}
	c.record.Store(&protocol.Record{InstanceID: "instance", Identity: testIdentity, Epoch: 1})
	t.Cleanup(c.client.Close)
	checkQuorum := func(context.Context) error {
		if c.hasNoQuorum.Load() {
			return errNoQuorum
		}
		return nil
	}
	mux := http.NewServeMux()
	transport.HandleAwaitLeadership(mux, checkQuorum)
	transport.HandleSession(mux, protocol.StoreSessionProcedure, c.runSession)
	transport.HandleCall(mux, protocol.GetWatermarkProcedure, func(ctx context.Context, _ *protocol.Empty) (*protocol.WatermarkReply, error) {
		c.watermarkCallCount.Add(1)
		reply := &protocol.WatermarkReply{Watermark: chain.Watermark{Ledger: chain.Sequence(c.watermark.Load())}}
		reply = cmp.Or(c.condition.Load(), reply)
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
	go func() { _ = transport.Serve(ctx, local.listener, credentials, mux) }()
	return c
}

func (c *testCluster) runSession(_ context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	view := &sessionView{
		hello: *report.Hello, firstReport: *report,
		receipts: map[chain.Range]*chain.Receipt{}, commands: make(chan *protocol.StoreCommand, 64), hasMarks: wait.NewSignal(),
	}
	c.mutex.Lock()
	c.sessions[view.hello.Name] = view
	command := &protocol.StoreCommand{
		State:    protocol.StoreState{Settings: new(c.settings)},
		Requests: protocol.StoreRequests{Inventory: &protocol.InventoryRequest{ReceiptsFrom: c.receiptsFrom}},
	}
	c.mutex.Unlock()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for c.receiveReport(view, stream) {
		}
	}()
	for {
		command.Epoch = cmp.Or(command.Epoch, c.record.Load().Epoch)
		if stream.Send(command) != nil {
			return nil
		}
		select {
		case command = <-view.commands:
		case <-time.After(protocol.HeartbeatInterval):
			command = &protocol.StoreCommand{}
		case <-view.hasMarks:
			command = &protocol.StoreCommand{}
			c.mutex.Lock()
			command.State.Stitched, view.unsentMarks = view.unsentMarks, nil
			c.mutex.Unlock()
		case <-ended:
			return nil
		}
	}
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
	view.conflicts, view.verified = append(view.conflicts, report.Conflicts...), append(view.verified, report.Reads.Verified...)
	view.ledgers = append(view.ledgers, report.Reads.Ledgers...)
	view.copied = append(view.copied, report.Copied...)
	view.prepared = cmp.Or(report.Prepared, view.prepared)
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

type testStore struct {
	protocol.Member
	cluster *testCluster
	options store.Options
	host    host
	member  *testMember
	reader  *reader.Reader // nil if Run failed to open the directory
	cancel  context.CancelFunc
	done    chan struct{}
	err     error // of Run, once done is closed
}

// launchStore returns when the store serves or has failed.
func (c *testCluster) launchStore(options store.Options) *testStore {
	member := &testMember{cluster: c, wakeSave: wait.NewSignal(), changed: make(chan struct{})}
	member.isCutOff.Store(c.cutsOffNewStores.Load())
	options.NewMember = func(memberOptions consensus.Options) store.GroupMember {
		member.options = memberOptions
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.members = append(c.members, member)
		return member
	}
	s := c.runStore(options, c.local.listener.Addr().String())
	s.member = member
	return s
}

// runStore is launchStore with the consensus that options selects.
func (c *testCluster) runStore(options store.Options, coordinatorAddress string) *testStore {
	s := &testStore{cluster: c, options: options, host: c.startHost(cmp.Or(options.Address, options.Name)), done: make(chan struct{})}
	s.Member = protocol.Member{Name: options.Name, Address: s.host.listener.Addr().String()}
	ctx, cancel := context.WithCancel(context.Background())
	if s.host.dial != nil {
		ctx = dial.WithFunc(ctx, s.host.dial)
	}
	s.cancel = cancel
	readers := make(chan *reader.Reader, 1)
	options.NodeID = cmp.Or(options.NodeID, testNodeID)
	options.Listener = s.host.listener
	options.Coordinators = []string{coordinatorAddress}
	options.Credentials = c.credentials.WithDialer(s.host.dial)
	options.ServeQueries = func(_ context.Context, _ net.Listener, r *reader.Reader, _ http.Handler) error {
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
func (c *testCluster) startStores(count int) []*testStore {
	return c.startStoresWith(count, newMemoryOptions)
}

// startStoresWith is startStores with the options that newOptions returns for each name.
func (c *testCluster) startStoresWith(count int, newOptions func(name string) store.Options) (stores []*testStore) {
	for i := range count {
		stores = append(stores, c.startStore(newOptions(fmt.Sprint("store-", i))))
	}
	c.commit(func(record *protocol.Record) {
		for _, s := range stores {
			record.Stores = append(record.Stores, protocol.StoreMember{Member: s.Member, State: protocol.MemberActive})
		}
	})
	for _, s := range stores {
		s.applyState(protocol.StoreState{Stores: listStores(stores...)})
		s.waitForRecord()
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
	s.host.setPaused(false)
	s.cancel()
	<-s.done
}

func (s *testStore) hasEnded() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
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

func (s *testStore) sendState(state protocol.StoreState) {
	s.send(&protocol.StoreCommand{State: state})
}

func (s *testStore) requestCopies(requests ...protocol.CopyRequest) {
	s.send(&protocol.StoreCommand{Requests: protocol.StoreRequests{Copies: protocol.CopyRequests{Start: requests}}})
}

func listSegmentIDs(t testing.TB, source *segmenttest.Chain, ranges ...chain.Range) (ids []chain.SegmentID) {
	for _, ledgers := range ranges {
		ids = append(ids, source.OpenSegment(t, ledgers).Info().Receipt.GetSegmentID())
	}
	return ids
}

func newDeleteCommand(t testing.TB, source *segmenttest.Chain, ranges ...chain.Range) *protocol.StoreCommand {
	removals := protocol.RemovalRequests{Delete: listSegmentIDs(t, source, ranges...)}
	return &protocol.StoreCommand{Requests: protocol.StoreRequests{Removals: removals}}
}

func (s *testStore) applyState(state protocol.StoreState) {
	s.cluster.t.Helper()
	s.apply(&protocol.StoreCommand{State: state})
}

// apply sends command, and waits until the store has applied its settings, stores, digests and marks.
func (s *testStore) apply(command *protocol.StoreCommand) {
	s.cluster.t.Helper()
	command.Requests.Prepare = chain.Sequence(s.cluster.prepareCount.Add(1))
	s.send(command)
	s.waitForView("the command is acknowledged", func(view *sessionView) bool { return view.prepared == command.Requests.Prepare })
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
		require.NoError(s.cluster.t, s.upload(source.WriteSegment(s.cluster.t, ledgers)))
	}
}

// listFiles returns the sorted paths in a subdirectory of the store.
func (s *testStore) listFiles(subdirectory string) []string {
	directory := filepath.Join(s.options.Directory, subdirectory)
	paths, err := s.options.FS.List(directory)
	require.NoError(s.cluster.t, err)
	for i := range paths {
		paths[i] = filepath.Join(directory, paths[i])
	}
	slices.Sort(paths)
	return paths
}

func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	file, err := fileSystem.OpenReadWrite(path)
	require.NoError(t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(t, err)
	value[0] ^= 4
	_, err = file.WriteAt(value[:], offset)
	require.NoError(t, err)
}

func computeDigests(source *segmenttest.Chain) (digests []chain.Hash) {
	for checkpoint := chain.Sequence(63); checkpoint <= source.GetRange().Last; checkpoint += chain.CheckpointLedgers {
		digests = append(digests, source.ComputeContentDigest(checkpoint))
	}
	return digests
}

// startReplicatedCluster gives segment i to stores i%3 and (i+1)%3, and commits the whole chain.
func startReplicatedCluster(t testing.TB, source *segmenttest.Chain) (*testCluster, []*testStore) {
	c := newCluster(t)
	return c, c.startReplicatedStores(source)
}

func (c *testCluster) startReplicatedStores(source *segmenttest.Chain) []*testStore {
	t := c.t
	stores := c.startStores(3)
	last := source.GetRange().Last
	for i := 0; i <= segmentSize.Index(last); i++ {
		content := source.WriteSegment(t, segmentSize.Range(i))
		require.NoError(t, errors.Join(stores[i%3].upload(content), stores[(i+1)%3].upload(content)))
	}
	for _, s := range stores {
		s.applyState(protocol.StoreState{Digests: computeDigests(source)})
	}
	c.commitWatermark(newWatermark(source, last))
	for _, s := range stores {
		s.waitForRecord()
	}
	return stores
}

func newWatermark(source *segmenttest.Chain, ledger chain.Sequence) chain.Watermark {
	return chain.Watermark{Ledger: ledger, ContentDigest: source.ComputeContentDigest(ledger)}
}
