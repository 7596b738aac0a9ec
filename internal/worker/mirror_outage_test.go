package worker

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// outageFixture is a bucket on two stores that get no answer from the mirror until canFetch is set, by rank.
type outageFixture struct {
	lease        *lease
	canFetch     [2]atomic.Bool
	isMirrorUp   atomic.Bool
	failureCount atomic.Int32 // of both stores
}

func newOutageFixture(t *testing.T, transientTimeout time.Duration) *outageFixture {
	base, f := newFixture(t, chain.CheckpointLedgers-1), &outageFixture{}
	base.settings.TransientTimeout = transientTimeout
	base.replaceFile = func(response http.ResponseWriter, path string) bool {
		if f.isMirrorUp.Load() && path == archive.GetBucketPath(chain.Hash{}) {
			_, _ = response.Write([]byte("content"))
		} else {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		return true
	}
	w, err := newWorker(base.options, base.memory, base.fs)
	require.NoError(t, err)
	n, err := newNode(w, &base.settings)
	require.NoError(t, err)
	t.Cleanup(n.close)
	f.lease = &lease{worker: w, node: n, ctx: t.Context()}
	for _, name := range []string{"a", "b"} {
		w.stores = append(w.stores, protocol.StoreInfo{Member: protocol.Member{Name: name}, Connected: true, Writable: true})
	}
	for rank := range uint64(2) {
		store := &w.stores[(f.lease.getHomeKey(0)+rank)%2]
		store.Address = base.serve(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if f.canFetch[rank].Load() {
				writeAnswer(response, "")
				return
			}
			f.failureCount.Add(1)
			storeclient.WriteError(response, storeclient.ErrMirrorsUnavailable)
		}))
	}
	return f
}

func (f *outageFixture) loadBucket() error {
	_, err := (&remoteBucket{}).query(f.lease.ctx, f.lease, new(lookupRound), nil)
	return err
}

func TestSecondStoreAnswersIfTheFirstCannotReachTheMirrors(t *testing.T) {
	f := newOutageFixture(t, time.Hour)
	f.canFetch[1].Store(true)
	require.NoError(t, f.loadBucket())
	requireEqual(t, "failures", 1, f.failureCount.Load())
}

func TestLookupOutlastsAnOutageOfTheMirrors(t *testing.T) {
	f, result := newOutageFixture(t, time.Hour), make(chan error, 1)
	go func() { result <- f.loadBucket() }()
	testutil.WaitUntil(t, "three attempts at each store", func() bool { return f.failureCount.Load() >= 6 || len(result) > 0 })
	if problems := f.lease.worker.problems.listProblems(); len(problems) != 1 || problems[0].Party != protocol.PartyMirror {
		t.Errorf("expected one problem of the mirrors, actual %+v", problems)
	}
	f.canFetch[0].Store(true)
	f.isMirrorUp.Store(true)
	require.NoError(t, <-result)
	requireEqual(t, "problems after the outage", 0, len(f.lease.worker.problems.listProblems()))
}

func TestLookupFailsIfOnlyTheWorkerReachesTheMirrors(t *testing.T) {
	f := newOutageFixture(t, time.Hour)
	f.isMirrorUp.Store(true)
	requireEqual(t, "the mirrors are unavailable", true, errors.Is(f.loadBucket(), storeclient.ErrMirrorsUnavailable))
	requireEqual(t, "failures", 4, f.failureCount.Load())
}

func TestLookupFailsAfterTheTransientTimeout(t *testing.T) {
	f := newOutageFixture(t, time.Millisecond)
	requireEqual(t, "the mirrors are unavailable", true, errors.Is(f.loadBucket(), storeclient.ErrMirrorsUnavailable))
}

func TestLongAttemptIsNotALongFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &worker{}
		retries := w.startRetries(problemLookup)
		time.Sleep(10 * problemDelay)
		retries.waitAfter(context.Background(), nil, errRouteChanged)
		requireEqual(t, "problems after one failure", 0, len(w.problems.listProblems()))
		time.Sleep(problemDelay)
		retries.waitAfter(context.Background(), nil, errNoConnectedStore)
		requireEqual(t, "problems after problemDelay", 1, len(w.problems.listProblems()))
	})
}
