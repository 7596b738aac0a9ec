package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/prometheus/client_golang/prometheus"

	"ledgersync/internal/coordinator/chaintest"
	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/memnet"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	testSegmentSize  = chaintest.SegmentSize
	testSegmentCount = 8
	// testTimeout only bounds a test that has already failed.
	testTimeout = time.Minute
	// quietDuration is how long a test watches for something that must not happen.
	quietDuration = 500 * time.Millisecond
	// lateDuration outlasts every grace period of a leader.
	lateDuration = timers.AbsenceDelay + time.Second

	testPort      = 1
	testDirectory = "/data"
)

var (
	testIdentity     = chaintest.Identity
	newBoundary      = chaintest.NewBoundary
	newReceipt       = chaintest.NewReceipt
	newRunningDigest = chaintest.NewRunningDigest
	newForkedReceipt = chaintest.NewForkedReceipt
	listReceipts     = chaintest.ListReceipts
	newTrueAnchor    = chaintest.NewTrueAnchor
	newFalseAnchor   = chaintest.NewFalseAnchor
	newTipHandler    = chaintest.NewTipHandler
)

func TestMain(m *testing.M) {
	if os.Getenv("LEDGERSYNC_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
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

// runInBubble runs body in virtual time, so that a busy machine makes no timer expire.
func runInBubble(t *testing.T, body func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // Goroutines that still sleep must end before the test does.
		body(t)
	})
}

// runSubtestInBubble is t.Run and runInBubble.
func runSubtestInBubble(t *testing.T, name string, body func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runInBubble(t, body) })
}

// testProcess is one start of a program on the in-memory network.
type testProcess struct {
	process *memnet.Process
	// stop kills the process, and returns its error.
	stop func() error
	done <-chan struct{}
}

// startProcess runs task on host until it is stopped or the test ends.
func (n *testNode) startProcess(host string, task func(context.Context, net.Listener, *transport.Credentials) error) testProcess {
	process := n.network.StartProcess(host)
	listener, err := process.Listen(testPort)
	require.NoError(n.T, err)
	credentials := n.credentials.WithDialer(process.Dial)
	stop, done := startTask(n.T, func(ctx context.Context) error {
		defer process.Kill()
		defer context.AfterFunc(ctx, process.Kill)()
		err := task(dial.WithFunc(ctx, process.Dial), listener, credentials)
		if ctx.Err() != nil && errors.Is(err, net.ErrClosed) {
			return nil // The kill has closed the listener before the task saw its context end.
		}
		return err
	})
	return testProcess{process: process, stop: stop, done: done}
}

func getAddress(host string) string { return fmt.Sprintf("%s:%d", host, testPort) }

// testNode is real coordinators, and fake stores and workers with real members of the consensus. It needs a bubble.
type testNode struct {
	*testing.T
	network     *memnet.Network
	credentials *transport.Credentials
	// options is for the next start of any coordinator.
	options Options
	client  *transport.LeaderClient
	// The first of coordinators is embedded.
	*testCoordinator
	coordinators []*testCoordinator
	serverCount  int
}

type testCoordinator struct {
	testProcess
	node     *testNode
	name     string
	disk     *memfs.FS
	registry *prometheus.Registry
}

// newTestNode starts a node with one coordinator and storeCount stores. It has two replicas, or one on a single store.
func newTestNode(t *testing.T, storeCount int) (*testNode, []*fakeStore) {
	return startTestNode(t, 1, storeCount)
}

func startTestNode(t *testing.T, coordinatorCount, storeCount int) (n *testNode, stores []*fakeStore) {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	n = &testNode{T: t, network: memnet.New(), credentials: credentials, options: Options{
		NodeID: "node", Directory: testDirectory, Engine: testIdentity.Engine, Passphrase: testIdentity.Passphrase,
		SegmentSize: testSegmentSize, Mirrors: []protocol.MirrorConfig{{URL: "file://" + t.TempDir()}},
	}}
	for _, receipt := range listReceipts(0, testSegmentCount-1) {
		n.options.TrustedHashes = append(n.options.TrustedHashes, newTrueAnchor(receipt.Range.Last))
	}
	for index := range coordinatorCount {
		c := &testCoordinator{node: n, name: fmt.Sprint("coordinator-", index), disk: memfs.New()}
		n.coordinators = append(n.coordinators, c)
		n.options.Coordinators = append(n.options.Coordinators, getAddress(c.name))
	}
	for index := range storeCount {
		stores = append(stores, n.newStore("store-"+string(rune('a'+index))))
		n.options.StoreNames = append(n.options.StoreNames, stores[index].hello.Name)
	}
	n.connectClient()
	n.testCoordinator = n.coordinators[0]
	for _, c := range n.coordinators {
		c.start()
	}
	startStores(stores...)
	n.waitForStatus("every store is connected", func(status *protocol.Status) bool {
		return !slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return !store.Connected })
	})
	return n, stores
}

func (n *testNode) connectClient() {
	process := n.network.StartProcess("client")
	n.client = transport.NewLeaderClient(n.credentials.WithDialer(process.Dial), n.options.Coordinators)
	n.Cleanup(process.Kill)
}

func (c *testCoordinator) start() {
	c.registry = prometheus.NewRegistry()
	options := c.node.options
	options.Name = c.name
	options.Address = getAddress(c.name)
	options.FS = c.disk
	options.Registerer = c.registry
	c.testProcess = c.node.startProcess(c.name, func(ctx context.Context, listener net.Listener, credentials *transport.Credentials) error {
		options.Listener = listener
		options.Credentials = credentials
		return Run(ctx, options)
	})
}

func (c *testCoordinator) restart() { c.restartOn(c.disk) }

func (c *testCoordinator) restartEmpty() { c.restartOn(memfs.New()) }

func (c *testCoordinator) restartOn(disk *memfs.FS) {
	require.NoError(c.node.T, c.stop())
	c.disk = disk
	c.start()
}

// copyDisk returns a copy of the directory of an idle process.
func copyDisk(t *testing.T, disk *memfs.FS) *memfs.FS {
	time.Sleep(quietDuration)
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	duplicate := memfs.New()
	require.NoError(t, duplicate.MkdirAll(testDirectory))
	for _, name := range names {
		content, err := vfs.ReadFile(disk, filepath.Join(testDirectory, name))
		require.NoError(t, errors.Join(err, vfs.WriteFile(duplicate, filepath.Join(testDirectory, name), content)))
	}
	return duplicate
}

// replaceWithNewNode restarts every process on an empty disk.
func (n *testNode) replaceWithNewNode(stores ...*fakeStore) {
	for _, store := range stores {
		store.wipeDisk()
	}
	n.restartEmpty()
	startStores(stores...)
}

// startServer serves handler on the in-memory network, and returns its URL. No proxy applies to its host, and no real socket has its port.
func (n *testNode) startServer(handler http.HandlerFunc) string {
	process := n.network.StartProcess("127.0.0.1")
	n.serverCount++
	listener, err := process.Listen(100_000 + n.serverCount)
	require.NoError(n.T, err)
	n.Cleanup(process.Kill)
	go func() { _ = http.Serve(listener, handler) }()
	return "http://" + listener.Addr().String()
}

func (n *testNode) administer(request protocol.AdminRequest) error {
	ctx, cancel := context.WithTimeout(n.Context(), testTimeout)
	defer cancel()
	_, err := transport.CallLeader[protocol.AdminRequest, protocol.AdminReply](ctx, n.client, protocol.AdministerProcedure, &request)
	return err
}

func (n *testNode) changeSettings(change protocol.SettingsChange) {
	n.Helper()
	require.NoError(n.T, n.administer(protocol.AdminRequest{ChangeSettings: &change}))
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("expected an error with %q, actual %v", expected, err)
	}
}

func (n *testNode) getStatus(timeout time.Duration) (*protocol.Status, error) {
	ctx, cancel := context.WithTimeout(n.Context(), timeout)
	defer cancel()
	return transport.CallLeader[protocol.Empty, protocol.Status](ctx, n.client, protocol.GetStatusProcedure, &protocol.Empty{})
}

func (n *testNode) waitForStatus(description string, condition func(*protocol.Status) bool) (status *protocol.Status) {
	n.Helper()
	var err error
	defer func() {
		if n.Failed() {
			n.Logf("last status %+v, error %v", status, err)
		}
	}()
	testutil.WaitUntil(n.T, description, func() bool {
		status, err = n.getStatus(testTimeout)
		if _, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting {
			return false
		}
		require.NoError(n.T, err)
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

func newTestPrefix(t *testing.T, size chain.SegmentSize) *prefix.Prefix {
	t.Helper()
	p, err := prefix.New(prefix.Options{Size: size, HasMeta: true, Problems: new(problemlog.Log)})
	if err != nil {
		t.Fatal(err)
	}
	return p
}
