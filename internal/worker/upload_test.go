package worker

import (
	"context"
	"net/http"
	"slices"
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
	stores := []protocol.Member{{Name: "slow"}, {Name: "fast"}}
	var requests creditRequests
	takeStore := func(ctx context.Context) (string, func()) {
		store, endRequest, _ := requests.takeStore(ctx, new(slices.Clone(stores)), true)
		return store.Name, endRequest
	}
	name, endSlowRequest := takeStore(t.Context())
	requireEqual(t, "first store", "slow", name)
	for range 3 {
		name, endRequest := takeStore(t.Context())
		requireEqual(t, "store while the first grants no credit", "fast", name)
		endRequest()
	}
	takeStore(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	name, _ = takeStore(ctx)
	requireEqual(t, "store while none grants credit", "", name)
	time.AfterFunc(time.Millisecond, endSlowRequest)
	name, _ = takeStore(t.Context())
	requireEqual(t, "store after its grant", "slow", name)
}
