package worker

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestFailedForwardingFallsBackToDirectUploads(t *testing.T) {
	for name, test := range map[string]struct {
		isFirstFull, isForwarded bool
		// expected lists the ranks of the stores that the worker uploads to, in ascending order.
		expected []int
	}{
		"forwarded":         {isForwarded: true, expected: []int{0}},
		"not forwarded":     {expected: []int{0, 2}},
		"first store fails": {isFirstFull: true, expected: []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1023)
			f.settings.Replicas, f.settings.Identity.SegmentSize = 2, 1024
			f.infos = nil
			var mutex sync.Mutex
			var actual []int
			for _, storeName := range []string{"a", "b", "c"} {
				address := f.serve(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					_, _ = io.Copy(io.Discard, request.Body)
					mutex.Lock()
					defer mutex.Unlock()
					ranked := protocol.RankStores(f.infos, 0)
					rank := slices.IndexFunc(ranked, func(store protocol.Member) bool { return store.Name == storeName })
					actual = append(actual, rank)
					if rank == 0 && test.isFirstFull {
						storeclient.WriteError(response, storeclient.ErrDiskFull)
					} else if test.isForwarded && request.URL.Query().Get(storeclient.ForwardParameter) == ranked[1].Name {
						response.Header().Set(storeclient.ForwardedHeader, "true")
					}
				}))
				mutex.Lock()
				f.infos = append(f.infos, protocol.StoreInfo{Member: protocol.Member{Name: storeName, Address: address}, Connected: true, Writable: true})
				mutex.Unlock()
			}
			f.startWorker()
			f.waitForResult(f.assignReplay(1, 1023), protocol.OutcomeDone)
			mutex.Lock()
			defer mutex.Unlock()
			requireEqual(t, "ranks", test.expected, slices.Sorted(slices.Values(actual)))
		})
	}
}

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
	waitUntil(t, "the other segments are stored", func() bool { return len(f.stores[0].listRanges()) >= segmentCount-1 })
	close(released)
	f.waitForResult(id, protocol.OutcomeDone)
}
