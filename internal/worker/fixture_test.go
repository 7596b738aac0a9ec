package worker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

const (
	testTimeout     = time.Minute
	testSegmentSize = 128
)

func requireEqual[T any](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

// fakeStore keeps the segments that it receives. It supplies no snapshot files.
type fakeStore struct {
	indexBytes  atomic.Int64 // of all uploads
	objectCount atomic.Int32
	mutex       sync.Mutex
	segments    map[chain.Range][]byte
	receipts    map[chain.Range]chain.Receipt
	refusal     error
	// stitchedMeta is nil until stitchSegments.
	stitchedMeta atomic.Pointer[map[chain.Sequence][]byte]
}

func (s *fakeStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if strings.HasPrefix(request.URL.Path, storeclient.ObjectsPath) {
		s.receiveObject(writer, request)
		return
	}
	if s.serveStitchedMeta(writer, request) {
		return
	}
	if request.Method != http.MethodPut {
		storeclient.WriteError(writer, storeclient.ErrNotFound)
		return
	}
	var content bytes.Buffer
	run, file, err := segment.SplitUpload(request.Body)
	var info segment.Info
	if err == nil {
		info, _, err = segment.CopyValidated(&content, file)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = cmp.Or(err, s.refusal); err != nil {
		storeclient.WriteError(writer, err)
		return
	}
	s.segments[info.Receipt.Range], s.receipts[info.Receipt.Range] = content.Bytes(), info.Receipt
	s.indexBytes.Add(int64(len(run)))
	writer.WriteHeader(http.StatusNoContent)
}

// receiveObject counts the objects whose pages and trailer are intact.
func (s *fakeStore) receiveObject(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut {
		_, _ = io.WriteString(writer, "0") // the offset
		return
	}
	content, readError := io.ReadAll(request.Body)
	id, err := segment.ParseObjectID(path.Base(request.URL.Path))
	if err = cmp.Or(readError, err); err == nil {
		_, err = segment.OpenObject(id, bytes.NewReader(content), int64(len(content)))
	}
	if err != nil {
		storeclient.WriteError(writer, err)
		return
	}
	s.objectCount.Add(1)
	writer.WriteHeader(http.StatusNoContent)
}

func (s *fakeStore) setRefusal(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = err
}

// takeSegments returns the segments and forgets them.
func (s *fakeStore) takeSegments() map[chain.Range][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segments := s.segments
	s.segments, s.receipts = map[chain.Range][]byte{}, map[chain.Range]chain.Receipt{}
	return segments
}

func (s *fakeStore) listRanges() []chain.Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.segments), func(a, b chain.Range) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
	})
}

// fixture is a worker with a fake coordinator, fake stores and a generated chain.
type fixture struct {
	t        *testing.T
	chain    *generatortest.Chain
	anchors  []chain.Anchor
	options  Options
	memory   *memoryPlan
	fs       vfs.FS
	settings protocol.Settings
	stores   []*fakeStore
	infos    []protocol.StoreInfo
	commands chan *protocol.WorkerCommand // nil ends the session
	// stopWorker ends the worker's context, and workerDone receives what run returned.
	stopWorker context.CancelFunc
	workerDone chan error

	mutex    sync.Mutex
	reports  []*protocol.WorkerReport
	lastID   protocol.LeaseID
	requests []string // paths that the mirror was asked for
	// replaceFile, if it returns true, has answered a request to the mirror.
	replaceFile func(writer http.ResponseWriter, path string) bool
}

func newFixture(t *testing.T, ledgers chain.Sequence) *fixture {
	t.Parallel()
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	f := &fixture{
		t: t, chain: generatortest.Generate(t, ledgers, 2), memory: newMemoryPlan(MinMemoryBytes, 1), fs: vfs.OS{},
		options:  Options{Name: "worker-0", Directory: t.TempDir(), Credentials: credentials},
		commands: make(chan *protocol.WorkerCommand, 16),
	}
	f.anchors, err = archive.LoadAnchors(f.chain.TrustedHashesPath, nil)
	require.NoError(t, err)
	mirror := httptest.NewServer(http.HandlerFunc(f.serveArchive))
	t.Cleanup(mirror.Close)
	f.settings = protocol.Settings{
		Identity: protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: engine.NameReplay, Passphrase: f.chain.Manifest.Passphrase, SegmentSize: testSegmentSize},
		Replicas: 1, Mirrors: []protocol.MirrorConfig{{URL: mirror.URL}}, TransientTimeout: testTimeout,
	}
	f.addStore()
	mux := http.NewServeMux()
	transport.HandleAwaitLeadership(mux, func(context.Context) error { return nil })
	transport.HandleSession(mux, protocol.WorkerSessionProcedure, f.serveSession)
	f.options.Coordinators = []string{f.serve(mux)}
	return f
}

func (f *fixture) serve(handler http.Handler) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	f.t.Cleanup(cancel)
	credentials := f.options.Credentials
	go func() { _ = transport.Serve(ctx, listener, credentials, handler) }()
	return listener.Addr().String()
}

func (f *fixture) addStore() {
	store := &fakeStore{}
	store.takeSegments()
	member := protocol.Member{Name: fmt.Sprint("store-", len(f.stores)), Address: f.serve(store)}
	f.stores, f.infos = append(f.stores, store), append(f.infos, protocol.StoreInfo{Member: member, Connected: true, Writable: true})
}

func (f *fixture) serveArchive(writer http.ResponseWriter, request *http.Request) {
	path := request.URL.Path[1:]
	f.mutex.Lock()
	f.requests = append(f.requests, path)
	replaceFile := f.replaceFile
	f.mutex.Unlock()
	if replaceFile == nil || !replaceFile(writer, path) {
		http.ServeFile(writer, request, filepath.Join(f.chain.ArchiveDirectory, path))
	}
}

// removeFile makes the mirror answer 404 for a file.
func (f *fixture) removeFile(category archive.Category, checkpoint chain.Sequence) (path string) {
	path = archive.GetCheckpointPath(category, checkpoint)
	require.NoError(f.t, os.Remove(filepath.Join(f.chain.ArchiveDirectory, path)))
	return path
}

// holdFile delays the mirror's answer for a file until release is called.
func (f *fixture) holdFile(category archive.Category, checkpoint chain.Sequence) (release func()) {
	released := make(chan struct{})
	f.replaceFile = func(_ http.ResponseWriter, path string) bool {
		if path == archive.GetCheckpointPath(category, checkpoint) {
			<-released
		}
		return false
	}
	release = sync.OnceFunc(func() { close(released) })
	f.t.Cleanup(release)
	return release
}

func (f *fixture) countRequests(prefix string) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(f.requests), func(path string) bool { return !strings.HasPrefix(path, prefix) }))
}

func (f *fixture) serveSession(ctx context.Context, stream transport.Stream[protocol.WorkerCommand, protocol.WorkerReport]) error {
	ctx, endSession := context.WithCancel(ctx)
	defer endSession()
	go func() {
		for {
			report, err := stream.Receive()
			if err != nil {
				return
			}
			f.mutex.Lock()
			f.reports = append(f.reports, report)
			f.mutex.Unlock()
			if report.Leaving {
				endSession()
			}
		}
	}()
	for command := (&protocol.WorkerCommand{Settings: &f.settings, Stores: f.infos}); command != nil; {
		if err := stream.Send(command); err != nil {
			return err
		}
		select {
		case command = <-f.commands:
		case <-time.After(protocol.HeartbeatInterval):
			command = &protocol.WorkerCommand{}
		case <-ctx.Done():
			return nil
		}
	}
	return io.EOF
}

func (f *fixture) startWorker() {
	w, err := newWorker(f.options, f.memory, f.fs)
	require.NoError(f.t, err)
	var ctx context.Context
	ctx, f.stopWorker = context.WithCancel(context.Background())
	f.workerDone = make(chan error, 1)
	go func() {
		defer close(f.workerDone)
		f.workerDone <- w.run(ctx)
	}()
	f.t.Cleanup(func() {
		f.stopWorker()
		require.NoError(f.t, <-f.workerDone)
		for name, budget := range map[string]*byteBudget{
			"input": f.memory.input, "batches": f.memory.batches, "spool": f.memory.spool, "workingSets": f.memory.workingSets,
			"followerInput": f.memory.followerInput, "followerBatches": f.memory.followerBatches, "preparedInput": f.memory.preparedInput,
		} {
			if !budget.tryReserveBytes(budget.capacityBytes) {
				f.t.Errorf("the %s budget was not released", name)
			}
		}
	})
}

// assignLease sends a lease. A replay lease without anchors gets all trusted hashes.
func (f *fixture) assignLease(assignment protocol.Lease) protocol.LeaseID {
	f.lastID++
	assignment.ID = f.lastID
	if assignment.Kind == protocol.LeaseReplay && assignment.Anchors == nil {
		assignment.Anchors = f.anchors
	}
	f.commands <- &protocol.WorkerCommand{Leases: []protocol.Lease{assignment}}
	return assignment.ID
}

func (f *fixture) assignReplay(first, last chain.Sequence) protocol.LeaseID {
	return f.assignLease(protocol.Lease{Kind: protocol.LeaseReplay, Range: chain.Range{First: first, Last: last}})
}

// waitForReport returns the first report that matches.
func (f *fixture) waitForReport(description string, matches func(*protocol.WorkerReport) bool) (report *protocol.WorkerReport) {
	f.t.Helper()
	testutil.WaitUntil(f.t, description, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if index := slices.IndexFunc(f.reports, matches); index >= 0 {
			report = f.reports[index]
		}
		return report != nil
	})
	return report
}

// waitForProgress waits for a report of the running lease that matches. The lease must not end.
func (f *fixture) waitForProgress(id protocol.LeaseID, matches func(protocol.LeaseProgress) bool) {
	f.t.Helper()
	f.waitForReport(fmt.Sprint("lease ", id, " has the expected progress"), func(report *protocol.WorkerReport) bool {
		for _, result := range report.Results {
			if result.ID == id {
				f.t.Fatalf("lease %d ended: %+v", id, result)
			}
		}
		return slices.ContainsFunc(report.Leases, func(progress protocol.LeaseProgress) bool { return progress.ID == id && matches(progress) })
	})
}

func (f *fixture) waitForResult(id protocol.LeaseID, outcome protocol.Outcome) (result protocol.LeaseResult) {
	f.t.Helper()
	f.waitForReport(fmt.Sprint("lease ", id, " ends"), func(report *protocol.WorkerReport) bool {
		index := slices.IndexFunc(report.Results, func(result protocol.LeaseResult) bool { return result.ID == id })
		if index >= 0 {
			result = report.Results[index]
		}
		return index >= 0
	})
	requireEqual(f.t, "outcome with message "+result.Message, outcome, result.Outcome)
	return result
}

func (f *fixture) waitForProblem(party protocol.Party) {
	f.t.Helper()
	f.waitForReport("a problem of "+string(party)+" is reported", func(report *protocol.WorkerReport) bool {
		return slices.ContainsFunc(report.Problems, func(problem protocol.Problem) bool { return problem.Party == party })
	})
}

// makeRanges pairs up bounds.
func makeRanges(bounds ...chain.Sequence) (ranges []chain.Range) {
	for pair := range slices.Chunk(bounds, 2) {
		ranges = append(ranges, chain.Range{First: pair[0], Last: pair[1]})
	}
	return ranges
}
