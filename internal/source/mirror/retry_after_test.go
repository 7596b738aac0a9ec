package mirror_test

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/testutil/bubble"
)

// The first download is interrupted after 1 s. Either its resumption is refused before
// a second download starts, or the second download is refused before the interruption.
func TestResumptionAndOtherRequestsShareRetryAfter(t *testing.T) {
	secondStarts := map[string]time.Duration{"refused resumption": 2 * time.Second, "refused download": 900 * time.Millisecond}
	for name, secondStart := range secondStarts {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				bucket := newTestBucket(t, 8<<20)
				var requestCount atomic.Int32
				var retryTime atomic.Pointer[time.Time]
				pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					switch requestCount.Add(1) {
					case 1:
						writer.Header().Set("Content-Length", strconv.Itoa(len(bucket.file)))
						_, _ = writer.Write(bucket.file[:2<<20])
						for index := range 20 {
							time.Sleep(50 * time.Millisecond)
							_, _ = writer.Write(bucket.file[2<<20+index<<16:][:1<<16])
						}
					case 2:
						retryTime.Store(new(time.Now().Add(4 * time.Second)))
						writer.Header().Set("Retry-After", "4")
						writer.WriteHeader(http.StatusTooManyRequests)
					default:
						if remaining := time.Until(*retryTime.Load()); remaining > 0 {
							t.Errorf("expected no request before Retry-After, actual one with Range %q %s earlier", request.Header.Get("Range"), remaining)
						}
						bucket.serve(writer, request)
					}
				})))
				var downloads sync.WaitGroup
				for _, delay := range []time.Duration{0, secondStart} {
					downloads.Go(func() {
						time.Sleep(delay)
						if err := bucket.fetch(t, pool); err != nil {
							t.Error(err)
						}
					})
				}
				downloads.Wait()
				if expected, actual := 2*uint64(len(bucket.file)), pool.GetStats()[0].BytesFetched; actual != expected {
					t.Errorf("fetched bytes: expected %d, actual %d", expected, actual)
				}
			})
		})
	}
}
