package worker

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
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
