package mirror_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/testutil/bubble"
)

// slowWriter sends about 250 kB a second once sentBytes has reached fastBytes.
type slowWriter struct {
	http.ResponseWriter
	sentBytes *atomic.Int64
	fastBytes int64
}

func (w slowWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 4<<10) {
		if w.sentBytes.Add(int64(len(chunk))) > w.fastBytes {
			time.Sleep(16 * time.Millisecond)
		}
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestSlowMirrorLosesAFileToOneThatHasRecovered(t *testing.T) {
	t.Parallel()
	bucket := newTestBucket(t, 8<<20)
	recompressed := append(compressBytes(t, bucket.content[:100]), compressBytes(t, bucket.content[100:])...)
	for name, serveSlowCopy := range map[string]http.HandlerFunc{
		"without a length":          func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(bucket.file) },
		"in pieces of another copy": serveFile(recompressed),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				var sentBytes atomic.Int64
				pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					serveSlowCopy(slowWriter{writer, &sentBytes, 1 << 20}, request)
				}), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					if sentBytes.Load() < 5<<18 {
						writer.WriteHeader(http.StatusServiceUnavailable)
					} else {
						bucket.serve(writer, request)
					}
				})))
				if require.NoError(t, bucket.fetch(t, pool)); pool.GetStats()[1].FilesVerified != 1 {
					t.Errorf("expected the file from the fast mirror, actual %+v", pool.GetStats())
				}
			})
		})
	}
}

func TestMirrorThatWasDemotedByAnOutageRelievesASlowOne(t *testing.T) {
	t.Parallel()
	const demotingRefusalCount = 3
	bucket := newTestBucket(t, 8<<20)
	recompressed := append(compressBytes(t, bucket.content[:100]), compressBytes(t, bucket.content[100:])...)
	for name, slowCopy := range map[string][]byte{"equal copy": bucket.file, "other copy": recompressed} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				var sentBytes, refusalCount atomic.Int64
				demoted := make(chan struct{})
				pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					select {
					case <-demoted:
						serveFile(slowCopy)(slowWriter{writer, &sentBytes, 1 << 20}, request)
					case <-request.Context().Done():
					}
				}), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					if sentBytes.Load() >= 1<<20 {
						bucket.serve(writer, request)
						return
					}
					if writer.WriteHeader(http.StatusServiceUnavailable); refusalCount.Add(1) == demotingRefusalCount {
						close(demoted)
					}
				})))
				require.NoError(t, bucket.fetch(t, pool))
				if stats := pool.GetStats(); stats[1].BytesFetched < 2<<20 || sentBytes.Load() > 4<<20 {
					t.Errorf("expected most of the file from the fast mirror, actual %+v", stats)
				}
			})
		})
	}
}

func TestTricklingProbeDoesNotPreventAFailover(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 8<<20)
		var sentBytes atomic.Int64
		afterPrefix := func(serve http.HandlerFunc) string {
			return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				if sentBytes.Load() < 1<<20 {
					writer.WriteHeader(http.StatusServiceUnavailable)
				} else {
					serve(writer, request)
				}
			})
		}
		tricklingURL := afterPrefix(func(writer http.ResponseWriter, request *http.Request) {
			for offset := 0; wait.Sleep(request.Context(), 100*time.Millisecond); offset += 1 << 10 {
				_, _ = writer.Write(bucket.file[offset:][:1<<10])
				writer.(http.Flusher).Flush()
			}
		})
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = slowWriter{writer, &sentBytes, 1 << 20}.Write(bucket.file)
		}), tricklingURL, afterPrefix(bucket.serve)))
		if require.NoError(t, bucket.fetch(t, pool)); sentBytes.Load() >= int64(len(bucket.file)) {
			t.Errorf("expected a failover before the end of the slow transfer, actual %+v", pool.GetStats())
		}
	})
}

func TestFailoversEndIfEveryMirrorIsFastOnlyForThePrefix(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 5<<18)
		serve := func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("Range")
			bucket.serve(slowWriter{writer, new(atomic.Int64), 1 << 20}, request)
		}
		require.NoError(t, bucket.fetch(t, newPool(t, newConfig(startServer(t, serve), startServer(t, serve)))))
	})
}

// A request that starts beside a stalled reply is a probe, and is fast. Every other one stalls after the prefix.
func TestFailoversEndIfEveryMirrorIsFastOnlyForProbes(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		const stallOffset, maxTransferCount = 9 << 17, 12
		bucket := newTestBucket(t, 5<<18)
		var stalledContext atomic.Pointer[context.Context]
		var transferCount atomic.Int32
		serve := func(writer http.ResponseWriter, request *http.Request) {
			stalled := stalledContext.Swap(nil)
			_, _ = writer.Write(bucket.file[:stallOffset])
			if ctx := request.Context(); (stalled == nil || (*stalled).Err() != nil) && transferCount.Add(1) <= maxTransferCount {
				stalledContext.Store(&ctx)
				wait.Sleep(ctx, 2400*time.Millisecond)
			}
			_, _ = writer.Write(bucket.file[stallOffset:])
		}
		require.NoError(t, bucket.fetch(t, newPool(t, newConfig(startServer(t, serve), startServer(t, serve)))))
		if actual := transferCount.Load(); actual > maxTransferCount {
			t.Fatalf("transfers: expected at most %d, actual %d", maxTransferCount, actual)
		}
	})
}

func TestFileDoesNotReturnToAMirrorThatThrottlesAfterThePrefix(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 7<<19)
		serve := func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("Range")
			bucket.serve(slowWriter{writer, new(atomic.Int64), 3 << 19}, request)
		}
		pool := newPool(t, newConfig(startServer(t, serve), startServer(t, serve)))
		require.NoError(t, bucket.fetch(t, pool))
		if stats := pool.GetStats(); stats[0].TransientErrors+stats[1].TransientErrors > 1 {
			t.Errorf("expected at most one failover, actual %+v", stats)
		}
	})
}
