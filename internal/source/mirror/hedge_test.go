package mirror_test

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
)

func TestNeedlessHedgeEndsBeforeTheFile(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 900<<10)
		var requestCount atomic.Int32
		var wasCancelled atomic.Bool
		hedged := make(chan struct{})
		noteHedge := sync.OnceFunc(func() { close(hedged) })
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			bucket.sendPart(writer, 0)
			if requestCount.Add(1) > 1 {
				noteHedge()
				<-request.Context().Done()
				wasCancelled.Store(true)
				return
			}
			<-hedged
			for chunk := range slices.Chunk(bucket.file, 512) {
				if !wasCancelled.Load() {
					time.Sleep(10 * time.Millisecond)
				}
				_, _ = writer.Write(chunk)
				writer.(http.Flusher).Flush()
			}
			if !wasCancelled.Load() {
				t.Error("expected the hedge to be cancelled before the end of the file")
			}
		})))
		requireNoError(t, bucket.fetch(t, pool))
	})
}

// No request ends or is cancelled while they are counted, so the count is that of the requests in flight.
func TestHedgesStayWithinTheConcurrencyCap(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		const maxConcurrency, holdDuration = 2, 2 * time.Second // ten times the hedge delay
		bucket, released := newTestBucket(t, 100), make(chan struct{})
		var requestCount atomic.Int32
		config := newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			<-released
			bucket.serve(writer, request)
		}))
		config.Mirrors[0].MaxConcurrency = maxConcurrency
		pool := newPool(t, config)
		var group sync.WaitGroup
		for range 2 * maxConcurrency {
			group.Go(func() {
				if err := bucket.fetch(t, pool); err != nil {
					t.Error(err)
				}
			})
		}
		testutil.WaitUntil(t, "every slot is in use", func() bool { return requestCount.Load() >= maxConcurrency })
		time.Sleep(holdDuration)
		if actual := requestCount.Load(); actual != maxConcurrency {
			t.Errorf("requests in flight: expected %d, actual %d", maxConcurrency, actual)
		}
		close(released)
		group.Wait()
	})
}
