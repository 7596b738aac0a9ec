package worker

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// lookupFixture is a bucket that takes a second to load, on two stores, each of which answers with its name. The second needs isLoaded.
type lookupFixture struct {
	t           *bubble.T
	lease       *lease
	bucket      *remoteBucket
	isLoading   atomic.Bool
	queueTime   atomic.Int64
	silentCount atomic.Int32
	isLoaded    chan struct{}
	firstName   string
	failsMerges atomic.Bool
	loadedBytes atomic.Int64 // at the first store
	// partialBytes is the progress of the second store's load.
	partialBytes atomic.Int64
	// isUrgent is whether the last request to the second store was not in the background.
	isUrgent atomic.Bool
}

func newLookupFixture(t *bubble.T) *lookupFixture {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	options := Options{
		Name:         "worker-0",
		Directory:    t.TempDir(),
		Credentials:  credentials.WithDialer(t.Dial),
		Coordinators: []string{"unused:1"},
	}
	w, err := newWorker(options, newMemoryPlan(MinMemoryBytes, 1), vfs.OS{})
	require.NoError(t, err)
	t.Cleanup(w.leaseGroup.Wait)
	f := &lookupFixture{t: t, bucket: &remoteBucket{}, isLoaded: make(chan struct{})}
	f.lease = &lease{worker: w, node: &node{identity: protocol.Identity{SegmentSize: testSegmentSize}}, ctx: t.Context()}
	for _, name := range []string{"a", "b"} {
		w.stores = append(w.stores, protocol.StoreInfo{Member: protocol.Member{Name: name}, Connected: true, Writable: true})
	}
	f.firstName = protocol.RankStores(w.stores, 0)[0].Name
	for index := range w.stores {
		handler := f.serveSecond
		if w.stores[index].Name == f.firstName {
			handler = f.serveFirst
		}
		listener := t.Listen()
		go func() { _ = transport.Serve(t.Context(), listener, credentials, http.HandlerFunc(handler)) }()
		w.stores[index].Address = listener.Addr().String()
	}
	f.requireAnswer("first")
	return f
}

func writeAnswer(response http.ResponseWriter, records string, queueTime time.Duration) {
	_ = segment.EncodeWrites(response, func(reply io.Writer) error {
		_, err := reply.Write(
			append(storeclient.AppendAnswerHeader(nil, chain.Hash{}, int64(time.Second/loadTimePerByte), queueTime), records...),
		)
		return err
	})
}

func (f *lookupFixture) serveFirst(response http.ResponseWriter, request *http.Request) {
	switch storeclient.BucketScope(request.URL.Query().Get(storeclient.ScopeParameter)) {
	case storeclient.ScopeProgress:
		_, _ = fmt.Fprint(response, f.loadedBytes.Load())
		return
	case storeclient.ScopeStatus:
		_, _ = fmt.Fprint(response, storeclient.BucketComplete)
		return
	default:
	}
	if _, _ = io.Copy(io.Discard, request.Body); f.silentCount.Add(-1) >= 0 {
		<-request.Context().Done()
		return
	}
	if request.URL.Path == storeclient.MergedQueryPath && f.failsMerges.Load() {
		http.Error(response, "the store of a part did not answer", http.StatusServiceUnavailable)
		return
	}
	writeAnswer(response, "first", time.Duration(f.queueTime.Load()))
}

func (f *lookupFixture) serveSecond(response http.ResponseWriter, request *http.Request) {
	switch storeclient.BucketScope(request.URL.Query().Get(storeclient.ScopeParameter)) {
	case storeclient.ScopeProgress:
		_, _ = fmt.Fprint(response, f.partialBytes.Load())
		return
	case storeclient.ScopeStatus:
		_, _ = fmt.Fprint(response, storeclient.BucketLoading)
		return
	default:
	}
	f.isUrgent.Store(!request.URL.Query().Has(storeclient.BackgroundParameter))
	f.isLoading.Store(true)
	for {
		select {
		case <-f.isLoaded:
			writeAnswer(response, "second", 0)
			return
		case <-request.Context().Done():
			return
		case <-time.After(transport.KeepAliveInterval / 4):
			response.WriteHeader(http.StatusProcessing)
		}
	}
}

func (f *lookupFixture) getAnswer() string {
	answer, err := f.bucket.query(f.lease, make([]byte, 8))
	require.NoError(f.t, err)
	return string(answer)
}

func (f *lookupFixture) requireAnswer(expected string) {
	f.t.Helper()
	requireEqual(f.t, "store that answered", expected, f.getAnswer())
}

func TestLookupsLeaveAnOverloadedStoreOnceTheSecondHasTheBucket(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.queueTime.Store(int64(400 * time.Millisecond))
		f.requireAnswer("first")
		f.requireAnswer("first")
		requireEqual(t, "the second store loads before the queries have waited as long", false, f.bucket.isMoving.Load() || f.isLoading.Load())
		f.requireAnswer("first")
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
		requireEqual(t, "the load is urgent", false, f.isUrgent.Load())
		f.requireAnswer("first")
		close(f.isLoaded)
		testutil.WaitUntil(t, "the second store answers", func() bool { return f.getAnswer() == "second" })
	})
}

func TestLookupsStayWhileTheSecondStoreIsOverloadedToo(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.queueTime.Store(int64(400 * time.Millisecond))
		routes, _ := f.bucket.listRoutes(f.lease, nil)
		for range 10 {
			f.lease.worker.storeQueues.recordQueueTime(routes[1].Address, 300*time.Millisecond)
			f.requireAnswer("first")
		}
		requireEqual(t, "the second store loads", false, f.bucket.isMoving.Load())
		time.Sleep(queueSampleTimeout)
		f.requireAnswer("first")
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
	})
}

func TestNewChunkAsksTheStoreThatHasTheBucketAfterTheRankingChanges(t *testing.T) {
	for loadedBytes, expected := range map[int64]string{0: "second", 1 << 30: "first"} {
		bubble.Run(t, func(t *bubble.T) {
			f := newLookupFixture(t)
			f.loadedBytes.Store(loadedBytes)
			close(f.isLoaded)
			stores := slices.Clone(f.lease.worker.stores)
			other := slices.IndexFunc(stores, func(store protocol.StoreInfo) bool { return store.Name != f.firstName })
			stores[other].Groups = []protocol.GroupMembership{{Weight: 1}}
			f.lease.worker.mutex.Lock()
			f.lease.worker.stores = stores
			f.lease.worker.mutex.Unlock()
			f.bucket = &remoteBucket{}
			f.requireAnswer(expected)
		})
	}
}

func TestEachBucketIsAskedIfAMergedQueryFails(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.bucket.replayer = new(replayer)
		f.bucket.replayer.lease.Store(f.lease)
		for failsMerges, expected := range map[bool]string{false: "first", true: "first first"} {
			f.failsMerges.Store(failsMerges)
			answers, err := remoteParts{f.bucket, f.bucket}.queryMerged(f.lease, make([]byte, 8))
			require.NoError(t, err)
			requireEqual(t, "answers", expected, string(bytes.Join(answers, []byte(" "))))
		}
	})
}

func TestLookupDoesNotWaitForALoadAfterOneStall(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.silentCount.Store(1)
		f.requireAnswer("first")
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
		requireEqual(t, "the load is urgent", true, f.isUrgent.Load())
	})
}

func TestLookupLeavesASilentStore(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.silentCount.Store(1 << 30)
		close(f.isLoaded)
		f.requireAnswer("second")
	})
}

// setFirstListed makes the worker's list of stores show the first store as connected or not.
func (f *lookupFixture) setFirstListed(isListed bool) {
	w := f.lease.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stores = slices.Clone(w.stores)
	first := &w.stores[slices.IndexFunc(w.stores, func(store protocol.StoreInfo) bool { return store.Name == f.firstName })]
	first.Connected, first.Writable = isListed, isListed
	close(w.storesChanged)
	w.storesChanged = make(chan struct{})
}

func TestLookupsStayWithAStoreThatANewLeaderHasNotListedYet(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		close(f.isLoaded)
		f.setFirstListed(false)
		f.requireAnswer("first")
	})
}

func TestFirstLookupStopsWaitingForALoadOnceTheFirstStoreIsListed(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.bucket = &remoteBucket{}
		f.setFirstListed(false)
		answers := make(chan string, 1)
		go func() {
			answer, _ := f.bucket.query(f.lease, nil)
			answers <- string(answer)
		}()
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
		f.setFirstListed(true)
		requireEqual(t, "store that answered", "first", <-answers)
	})
}

// A store whose disk blocks during a load keeps its progress, and sends keep-alives for as long as that lasts.
func TestFirstLookupDoesNotReturnToAnUnfinishedLoadAfterTheRankingChanges(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.bucket = &remoteBucket{}
		f.setFirstListed(false)
		answers := make(chan string, 1)
		go func() {
			answer, _ := f.bucket.query(f.lease, nil)
			answers <- string(answer)
		}()
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
		f.partialBytes.Store(1 << 20)
		f.setFirstListed(true)
		testutil.WaitUntil(t, "a store answers", func() bool { return len(answers) > 0 })
		requireEqual(t, "store that answered", "first", <-answers)
	})
}
