package mirror_test

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// The mirror that has the bucket breaks off at its middle, and asks for a pause twice.
// A second one, without the file, makes it send pieces.
func TestLongRetryAfterDoesNotRestartABucket(t *testing.T) {
	const pause = time.Minute
	bucket := newTestBucket(t, 8<<20)
	for name, hasSecondMirror := range map[string]bool{"whole": false, "pieces": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				var pauseEnd atomic.Pointer[time.Time]
				urls := []string{startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					var offset int
					_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
					if request.Header.Get("Range") == "" && pauseEnd.Load() == nil {
						writer.Header().Set("Content-Length", strconv.Itoa(len(bucket.file)))
						_, _ = writer.Write(bucket.file[:4<<20])
						return
					}
					if offset >= 4<<20 {
						pauseEnd.CompareAndSwap(nil, new(time.Now().Add(2*pause)))
					}
					if end := pauseEnd.Load(); end != nil && time.Now().Before(*end) {
						writer.Header().Set("Retry-After", strconv.Itoa(int(pause.Seconds())))
						writer.WriteHeader(http.StatusTooManyRequests)
						return
					}
					bucket.serve(writer, request)
				})}
				if hasSecondMirror {
					urls = append(urls, startServer(t, http.NotFound))
				}
				pool := newPool(t, newConfig(urls...))
				require.NoError(t, bucket.fetch(t, pool))
				if expected, actual := uint64(len(bucket.file)), pool.GetStats()[0].BytesFetched; actual != expected || pauseEnd.Load() == nil {
					t.Errorf("fetched bytes: expected %d and a pause, actual %d", expected, actual)
				}
			})
		})
	}
}

func TestAnotherMirrorRelievesOneThatAsksForAPause(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket, startTime := newTestBucket(t, 8<<20), time.Now()
		recompressed := append(compressBytes(t, bucket.content[:100]), compressBytes(t, bucket.content[100:])...)
		var hasPaused atomic.Bool
		pausing := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if hasPaused.Swap(true) {
				writer.Header().Set("Retry-After", "240")
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			writer.Header().Set("Content-Length", strconv.Itoa(len(bucket.file)))
			_, _ = writer.Write(bucket.file[:4<<20])
		})
		late := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			if time.Since(startTime) < time.Second {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			_, _ = writer.Write(recompressed)
		})
		require.NoError(t, bucket.fetch(t, newPool(t, newConfig(pausing, late))))
		if elapsed := time.Since(startTime); elapsed > 15*time.Second {
			t.Errorf("expected the other mirror's copy within 15s, actual %v", elapsed)
		}
	})
}
