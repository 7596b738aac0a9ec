package worker

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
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

// lookupFixture is a bucket on two stores, each of which answers with its name. The second needs isLoaded.
type lookupFixture struct {
	t           *bubble.T
	lease       *lease
	bucket      *remoteBucket
	isLoading   atomic.Bool
	delay       atomic.Int64 // of each answer of the first store
	secondDelay atomic.Int64 // of each lookup at the second store
	silentCount atomic.Int32
	isLoaded    chan struct{}
	firstName   string
	failsMerges atomic.Bool
	// firstError and secondError, once set, are the replies of those stores.
	firstError, secondError atomic.Pointer[error]
	// secondParameters are those of the last request to the second store.
	secondParameters atomic.Pointer[url.Values]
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
	f.firstName = w.stores[f.lease.getHomeKey(0)%2].Name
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

func writeAnswer(response http.ResponseWriter, records string) {
	_ = segment.EncodeWrites(response, func(reply io.Writer) error {
		_, err := reply.Write(
			append(storeclient.AppendAnswerHeader(nil, chain.Hash{}, 1), records...),
		)
		return err
	})
}

func (f *lookupFixture) serveFirst(response http.ResponseWriter, request *http.Request) {
	if _, _ = io.Copy(io.Discard, request.Body); f.silentCount.Add(-1) >= 0 {
		<-request.Context().Done()
		return
	}
	if request.URL.Path == storeclient.MergedQueryPath && f.failsMerges.Load() {
		http.Error(response, "the store of a part did not answer", http.StatusServiceUnavailable)
		return
	}
	if err := f.firstError.Load(); err != nil {
		storeclient.WriteError(response, *err)
		return
	}
	delayLookup(response, request, &f.delay)
	writeAnswer(response, "first")
}

func delayLookup(response http.ResponseWriter, request *http.Request, delay *atomic.Int64) {
	end := time.Now().Add(time.Duration(delay.Load()))
	for request.ContentLength > 0 && time.Now().Before(end) && request.Context().Err() == nil {
		time.Sleep(transport.KeepAliveInterval / 5)
		response.WriteHeader(http.StatusProcessing)
	}
}

func (f *lookupFixture) serveSecond(response http.ResponseWriter, request *http.Request) {
	if err := f.secondError.Load(); err != nil {
		storeclient.WriteError(response, *err)
		return
	}
	f.secondParameters.Store(new(request.URL.Query()))
	f.isLoading.Store(true)
	for {
		select {
		case <-f.isLoaded:
			delayLookup(response, request, &f.secondDelay)
			writeAnswer(response, "second")
			return
		case <-request.Context().Done():
			return
		case <-time.After(transport.KeepAliveInterval / 4):
			response.WriteHeader(http.StatusProcessing)
		}
	}
}

func (f *lookupFixture) getAnswer() string {
	answer, err := f.bucket.query(f.t.Context(), f.lease, new(lookupRound), make([]byte, 8))
	require.NoError(f.t, err)
	return string(answer)
}

func (f *lookupFixture) requireAnswer(expected string) {
	f.t.Helper()
	requireEqual(f.t, "store that answered", expected, f.getAnswer())
}

func TestLookupsLeaveALateStoreOnceTheSecondHasTheBucket(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.delay.Store(int64(600 * time.Millisecond))
		f.requireAnswer("first")
		f.requireAnswer("first")
		requireEqual(t, "the second store loads before the lookups have been late for maxLateTime", false, f.isLoading.Load())
		f.requireAnswer("first")
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
		requireEqual(t, "avoided store", f.bucket.holder.getAddress(), f.secondParameters.Load().Get(storeclient.AvoidedParameter))
		f.requireAnswer("first")
		close(f.isLoaded)
		testutil.WaitUntil(t, "the second store answers", func() bool { return f.getAnswer() == "second" })
	})
}

func TestLookupsStayAtAStoreThatIsOnlySometimesLate(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		for index := range 20 {
			f.delay.Store(int64(index%2) * int64(time.Second))
			f.requireAnswer("first")
			time.Sleep(time.Millisecond)
		}
		requireEqual(t, "the second store loads", false, f.isLoading.Load())
	})
}

func TestLookupStaysWhileMostStoresAreLate(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f, round := newLookupFixture(t), new(lookupRound)
		f.delay.Store(int64(time.Minute))
		round.beginRequest("c")
		round.beginRequest("d")
		round.beginRequest("e")()
		answer, err := f.bucket.query(t.Context(), f.lease, round, make([]byte, 8))
		require.NoError(t, err)
		requireEqual(t, "store that answered", "first", string(answer))
		requireEqual(t, "the second store loads", false, f.isLoading.Load())
	})
}

func TestSlowStoreDelaysALookupLessThanASilentOne(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f, startTime := newLookupFixture(t), time.Now()
		f.delay.Store(int64(time.Hour))
		close(f.isLoaded)
		f.requireAnswer("second")
		require.Less(t, time.Since(startTime), storeclient.DefaultStallTimeout)
	})
}

func TestBucketIsAbsentOnlyIfEveryStoreSaysSo(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		close(f.isLoaded)
		f.bucket = &remoteBucket{}
		f.firstError.Store(&storeclient.ErrNotFound)
		f.requireAnswer("second")
		f.secondError.Store(&storeclient.ErrNotFound)
		_, err := f.bucket.query(t.Context(), f.lease, new(lookupRound), nil)
		require.ErrorIs(t, err, storeclient.ErrNotFound)
	})
}

func TestNewChunkAsksTheSameStoreAfterTheGroupsChange(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		close(f.isLoaded)
		stores := slices.Clone(f.lease.worker.stores)
		other := slices.IndexFunc(stores, func(store protocol.StoreInfo) bool { return store.Name != f.firstName })
		stores[other].Groups = []protocol.GroupMembership{{Weight: 1}}
		f.lease.worker.mutex.Lock()
		f.lease.worker.stores = stores
		f.lease.worker.mutex.Unlock()
		f.bucket = &remoteBucket{}
		f.requireAnswer("first")
	})
}

func TestEachBucketIsAskedIfAMergedQueryFails(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		for failsMerges, expected := range map[bool]string{false: "first", true: "first first"} {
			f.failsMerges.Store(failsMerges)
			answers, err := stagedParts{{bucket: f.bucket}, {bucket: f.bucket}}.queryMerged(f.lease, make([]byte, 8))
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
		requireEqual(t, "the load is urgent", true, !f.secondParameters.Load().Has(storeclient.BackgroundParameter))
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
			answer, _ := f.bucket.query(t.Context(), f.lease, new(lookupRound), nil)
			answers <- string(answer)
		}()
		testutil.WaitUntil(t, "the second store loads", f.isLoading.Load)
		f.setFirstListed(true)
		requireEqual(t, "store that answered", "first", <-answers)
	})
}

func TestLookupEndsIfEveryStoreIsLate(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		close(f.isLoaded)
		f.delay.Store(int64(2 * maxLateTime))
		f.secondDelay.Store(int64(2 * maxLateTime))
		startTime := time.Now()
		f.requireAnswer("second")
		require.Less(t, time.Since(startTime), 4*maxLateTime)
	})
}

func TestNewBucketAvoidsAStoreThatWasLate(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		close(f.isLoaded)
		f.delay.Store(int64(time.Hour))
		f.requireAnswer("second")
		f.delay.Store(0)
		f.bucket = &remoteBucket{}
		f.requireAnswer("second")
		time.Sleep(lateStoreTimeout)
		f.bucket = &remoteBucket{}
		f.requireAnswer("first")
	})
}

func TestRefusalBesideASilentStoreIsFinal(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.bucket = &remoteBucket{}
		f.silentCount.Store(1 << 30)
		f.secondError.Store(&storeclient.ErrDiskFull)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.bucket.query(ctx, f.lease, new(lookupRound), nil)
		require.ErrorIs(t, err, storeclient.ErrDiskFull)
	})
}

func TestRefusalBesideABlockedStoreIsFinal(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		f := newLookupFixture(t)
		f.bucket = &remoteBucket{}
		f.firstError.Store(&storeclient.ErrDiskBlocked)
		f.secondError.Store(&storeclient.ErrDiskFull)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.bucket.query(ctx, f.lease, new(lookupRound), nil)
		require.ErrorIs(t, err, storeclient.ErrDiskFull)
	})
}

func TestLoadIsBackgroundOnlyIfInputsAnswerMeanwhile(t *testing.T) {
	for _, hasInputs := range []bool{false, true} {
		bubble.Run(t, func(t *bubble.T) {
			f := newLookupFixture(t)
			f.bucket = &remoteBucket{hasInputs: hasInputs}
			f.firstError.Store(&storeclient.ErrDiskFull)
			close(f.isLoaded)
			f.requireAnswer("second")
			requireEqual(t, "the load is in the background", hasInputs, f.secondParameters.Load().Has(storeclient.BackgroundParameter))
		})
	}
}
