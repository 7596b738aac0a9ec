package mirror_test

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestNeedlessHedgeEndsBeforeTheFile(t *testing.T) {
	t.Parallel()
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
}
