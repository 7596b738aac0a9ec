package worker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

func TestSlowUploadDoesNotStopTheLaterOnes(t *testing.T) {
	const segmentCount = 40 // more than the budget admits at once
	f := newFixture(t, segmentCount*chain.CheckpointLedgers-1)
	f.settings.Identity.SegmentSize = chain.CheckpointLedgers
	var hasHeld atomic.Bool
	released := make(chan struct{})
	f.infos[0].Address = f.serve(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && hasHeld.CompareAndSwap(false, true) {
			for isReleased := false; !isReleased; {
				select {
				case <-released:
					isReleased = true
				case <-time.After(storeclient.KeepAliveInterval):
					response.WriteHeader(http.StatusProcessing)
				}
			}
		}
		f.stores[0].ServeHTTP(response, request)
	}))
	f.startWorker()
	id := f.assignReplay(1, segmentCount*chain.CheckpointLedgers-1)
	testutil.WaitUntil(t, "the other segments are stored", func() bool { return len(f.stores[0].listRanges()) >= segmentCount-1 })
	close(released)
	f.waitForResult(id, protocol.OutcomeDone)
}

func TestStoreWithoutCreditDelaysOnlyOneSegment(t *testing.T) {
	slow, partner, fast := protocol.Member{Name: "slow"}, protocol.Member{Name: "partner"}, protocol.Member{Name: "fast"}
	groups := [][]protocol.Member{{slow, partner}, {fast, partner}}
	var requests creditRequests
	takeGroup := func(ctx context.Context) string {
		group := requests.takeGroup(groups, ctx.Done(), nil)
		if group == nil {
			return ""
		}
		requests.endRequest(partner)
		return group[0].Name
	}
	requireEqual(t, "first group", "slow", takeGroup(t.Context()))
	for range 3 {
		requireEqual(t, "group while the first grants no credit", "fast", takeGroup(t.Context()))
		requests.endRequest(fast)
	}
	takeGroup(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireEqual(t, "group while none grants credit", "", takeGroup(ctx))
	time.AfterFunc(time.Millisecond, func() { requests.endRequest(slow) })
	requireEqual(t, "group after its grant", "slow", takeGroup(t.Context()))
}

func TestUploadAvoidsAGroupWithABacklog(t *testing.T) {
	const unreachable, frozen = -1, -2
	for name, test := range map[string]struct {
		// backlogs has the two stores of each group, in order of preference.
		backlogs             []time.Duration
		expectedGroupIndex   int
		expectedRequestCount int32
	}{
		"short backlog":         {[]time.Duration{0, maxBacklog, 0, 0}, 0, 2},
		"slow partner":          {[]time.Duration{0, time.Minute, 0, 0, 0, 0}, 1, 4},
		"unreachable partner":   {[]time.Duration{0, unreachable, time.Minute, 0}, 1, 4},
		"backlog at each group": {[]time.Duration{3 * time.Second, 0, 0, time.Second, 2 * time.Second, 0, 0, 0}, 1, 6},
		"frozen zone":           {[]time.Duration{0, frozen, frozen, 0, 0, frozen}, 0, 6},
		"only group":            {[]time.Duration{time.Minute, 0}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
				require.NoError(t, err)
				w := &worker{storeClient: storeclient.New(credentials.WithDialer(t.Dial))}
				defer w.storeClient.Close()
				var requestCount atomic.Int32
				var stores []protocol.Member
				for index, backlog := range test.backlogs {
					listener := t.Listen()
					handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
						if requestCount.Add(1); backlog == unreachable {
							response.WriteHeader(http.StatusServiceUnavailable)
						} else if backlog == frozen {
							<-request.Context().Done()
						}
						_, _ = fmt.Fprint(response, int64(backlog))
					})
					go func() { _ = transport.Serve(t.Context(), listener, credentials, handler) }()
					stores = append(stores, protocol.Member{Name: fmt.Sprint(index), Address: listener.Addr().String()})
				}
				groups := slices.Collect(slices.Chunk(stores, 2))
				startTime := time.Now()
				chosen := w.avoidBacklog(t.Context(), w.creditRequests.tryTakeGroup(groups), groups)
				if elapsed := time.Since(startTime); elapsed > storeclient.DefaultStallTimeout {
					t.Errorf("time to choose a group: expected at most %v, actual %v", storeclient.DefaultStallTimeout, elapsed)
				}
				requireEqual(t, "first store of the group", groups[test.expectedGroupIndex][0], chosen[0])
				requireEqual(t, "requests", test.expectedRequestCount, requestCount.Load())
				requireEqual(t, "stores with a pending request", 2, len(w.creditRequests.isPending))
			})
		})
	}
}

func TestSubstituteIsInAZoneWithoutACopy(t *testing.T) {
	var stores []protocol.StoreInfo
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2"} {
		stores = append(stores, protocol.StoreInfo{Member: protocol.Member{Name: name}, Writable: true, Zone: name[:1]})
	}
	u := &replicaUpload{holders: []protocol.Member{stores[0].Member}, failed: []protocol.Member{stores[3].Member}}
	requireEqual(t, "substitutes", "[[{b2 }]]", fmt.Sprint(u.listSubstitutes(stores, 2)))
	u.failed = append(u.failed, stores[4].Member)
	requireEqual(t, "substitutes without another zone", 2, len(u.listSubstitutes(stores, 2)))
}
