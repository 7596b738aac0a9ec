package mirror_test

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		require.NoError(t, bucket.fetch(t, pool))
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

func TestTransfersThatShareASlowLinkAreNotRepeated(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		const fileCount, packetBytes, packetTime = 8, 2 << 10, 36 * time.Millisecond
		bucket, link := newTestBucket(t, 320<<10), make(chan struct{}, 1)
		var sentBytes atomic.Int64
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			bucket.sendPart(writer, 0)
			for packet := range slices.Chunk(bucket.file, packetBytes) {
				if request.Context().Err() != nil {
					return
				}
				link <- struct{}{}
				time.Sleep(packetTime)
				<-link
				sentBytes.Add(int64(len(packet)))
				_, _ = writer.Write(packet)
				writer.(http.Flusher).Flush()
			}
		})))
		var group sync.WaitGroup
		for range fileCount {
			group.Go(func() {
				if err := bucket.fetch(t, pool); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if ratio := float64(sentBytes.Load()) / float64(fileCount*len(bucket.file)); ratio > 1.03 {
			t.Errorf("bytes sent over bytes needed: expected at most 1.03, actual %.2f", ratio)
		}
	})
}
