package mirror_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func TestPaddedBucketIsAbandonedForAMirrorThatStatesASmallerFile(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		const maxPaddingMiB = 1024
		bucket, padding := newTestBucket(t, 1000), newTestBucket(t, 1<<20)
		var sentMiB atomic.Int32
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			for sentMiB.Add(1) < maxPaddingMiB {
				if _, err := writer.Write(padding.file); err != nil {
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		}), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if sentMiB.Load() < 16 { // so that the padded copy is read first
				http.NotFound(writer, request)
			} else {
				bucket.serve(writer, request)
			}
		})))
		require.NoError(t, pool.GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
			_, err := io.Copy(io.Discard, content)
			return err
		}))
		if stats := pool.GetStats()[0]; sentMiB.Load() >= maxPaddingMiB || stats.RejectedCount == 0 {
			t.Errorf("expected a rejection before %d MiB, actual %d MiB and %+v", maxPaddingMiB, sentMiB.Load(), stats)
		}
	})
}

func TestFalseSmallSizeDoesNotExcludeTheGoodCopyOfABucket(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket, wrong := newTestBucket(t, 48<<20), newTestBucket(t, 1000)
		pool := newPool(t, newConfig(startServer(t, bucket.serve), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Range") == "bytes=0-0" {
				wrong.serve(writer, request)
			} else {
				http.NotFound(writer, request)
			}
		})))
		require.NoError(t, bucket.fetch(t, pool))
		if stats := pool.GetStats()[0]; stats.RejectedCount != 0 {
			t.Errorf("expected no rejection of the good mirror, actual %+v", stats)
		}
	})
}

func TestPaddedBucketIsAbandonedAlthoughTheSmallerCopyFailsAtFirst(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		const paddingMirrorCount, maxPaddingMiB, failureCount = 2, 1024, 1
		bucket, padding := newTestBucket(t, 1000), newTestBucket(t, 1<<20)
		var paddedCount, sizeRequestCount, downloadCount atomic.Int32
		urls := []string{startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			switch isSizeRequest := request.Header.Get("Range") == "bytes=0-0"; {
			case isSizeRequest && sizeRequestCount.Add(1) > 1,
				!isSizeRequest && sizeRequestCount.Load() > 1 && downloadCount.Add(1) > failureCount:
				bucket.serve(writer, request)
			case isSizeRequest || sizeRequestCount.Load() > 1:
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				http.NotFound(writer, request)
			}
		})}
		for range paddingMirrorCount {
			urls = append(urls, startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				for range maxPaddingMiB {
					if _, err := writer.Write(padding.file); err != nil {
						return
					}
					time.Sleep(5 * time.Millisecond)
				}
			}))
		}
		require.NoError(t, newPool(t, newConfig(urls...)).GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
			sizeBytes, err := io.Copy(io.Discard, content)
			if err != nil && (paddedCount.Add(1) > paddingMirrorCount || sizeBytes >= maxPaddingMiB<<20) {
				t.Errorf("expected %d partial reads of padding, actual read %d with %d bytes", paddingMirrorCount, paddedCount.Load(), sizeBytes)
			}
			return err
		}))
	})
}

// startPaddingServer answers every request with paddingMiB of records, and counts them in sentMiB.
func startPaddingServer(t testing.TB, paddingMiB int, sentMiB *atomic.Int32) string {
	padding := newTestBucket(t, 1<<20)
	return startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		for range paddingMiB {
			if _, err := writer.Write(padding.file); err != nil {
				return
			}
			sentMiB.Add(1)
		}
	})
}

// slowDisk stores one copy of a bucket at a time. It limits the rate, so no transfer is abandoned as slow.
type slowDisk struct{ capacityBytes, usedBytes, peakBytes int64 }

func (d *slowDisk) getFreeBytes() (uint64, error) {
	return uint64(max(d.capacityBytes-d.usedBytes, 0)), nil
}

func (d *slowDisk) storeBucket(content io.Reader) error {
	for d.usedBytes = 0; ; time.Sleep(20 * time.Millisecond) {
		count, err := io.Copy(io.Discard, io.LimitReader(content, 1<<20))
		d.usedBytes += count
		if d.peakBytes = max(d.peakBytes, d.usedBytes); err != nil || count == 0 {
			return err
		}
	}
}

func TestPaddedBucketIsAbandonedForAnyGoodSource(t *testing.T) {
	const paddingMiB = 512
	bucket := newTestBucket(t, 100_000)
	for _, kind := range []string{"without a stated size", "lagging", "clone source"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				var sentMiB, sizeRequestCount atomic.Int32
				config := newConfig(
					startPaddingServer(t, paddingMiB, &sentMiB),
					startServer(t, func(writer http.ResponseWriter, request *http.Request) {
						if request.Header.Get("Range") == "bytes=0-0" {
							sizeRequestCount.Add(1)
						}
						switch {
						case sentMiB.Load() < 16, kind == "lagging" && sizeRequestCount.Load() <= 2:
							http.NotFound(writer, request)
						case kind == "without a stated size":
							_, _ = writer.Write(bucket.file)
						default:
							bucket.serve(writer, request)
						}
					}),
				)
				config.Mirrors[1].IsCloneSource = kind == "clone source"
				var disk slowDisk
				require.NoError(t, newPool(t, config).GetBucket(t.Context(), bucket.hash, disk.storeBucket))
				if disk.peakBytes >= paddingMiB<<20 {
					t.Errorf("expected less than the %d MiB of padding, actual %d bytes", paddingMiB, disk.peakBytes)
				}
			})
		})
	}
}

func TestUnprovenBucketTakesAtMostHalfOfTheFreeSpace(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket, disk := newTestBucket(t, 30<<20), slowDisk{capacityBytes: 32 << 20}
		config := newConfig(startPaddingServer(t, 64, new(atomic.Int32)))
		config.GetFreeBytes = disk.getFreeBytes
		requireNoGoodCopy(t, newPool(t, config).GetBucket(t.Context(), bucket.hash, disk.storeBucket), protocol.AnswerInvalid)
		if disk.peakBytes > 21<<20 {
			t.Errorf("expected at most half of %d bytes and one interval between checks, actual %d", disk.capacityBytes, disk.peakBytes)
		}

		config.Mirrors = newConfig(startServer(t, bucket.serve), startServer(t, bucket.serve)).Mirrors
		pool := newPool(t, config)
		require.NoError(t, pool.GetBucket(t.Context(), bucket.hash, disk.storeBucket))
		if stats := pool.GetStats(); disk.usedBytes != int64(len(bucket.content)) || stats[0].RejectedCount+stats[1].RejectedCount != 0 {
			t.Errorf(
				"expected the %d bytes of a good copy that fits and no rejection, actual %d and %+v",
				len(bucket.content),
				disk.usedBytes,
				stats,
			)
		}
	})
}

func TestPaddedBucketIsAbandonedAfterAChangeOfMirrors(t *testing.T) {
	const paddingMiB, changeBytes = 256, 40 << 20
	bucket := newTestBucket(t, 1000)
	for _, change := range []string{"add", "remove"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				paddingURL, goodURL := startPaddingServer(
					t,
					paddingMiB,
					new(atomic.Int32),
				), startServer(
					t,
					func(writer http.ResponseWriter, request *http.Request) {
						if change == "add" || request.Header.Get("Range") != "bytes=0-0" { // No stated size may end the removed mirror's copy.
							bucket.serve(writer, request)
						} else {
							http.NotFound(writer, request)
						}
					},
				)
				changedConfig := newConfig(paddingURL, goodURL)
				if change == "remove" {
					changedConfig = newConfig(goodURL)
				}
				var disk slowDisk
				pool, isChanged := newPool(t, newConfig(paddingURL)), false
				require.NoError(t, pool.GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
					if !isChanged {
						if _, err := io.CopyN(io.Discard, content, changeBytes); err != nil {
							return err
						}
						isChanged = true
						require.NoError(t, pool.Configure(changedConfig))
					}
					return disk.storeBucket(content)
				}))
				if disk.peakBytes >= paddingMiB<<20-changeBytes {
					t.Errorf("expected less than the rest of the %d MiB of padding, actual %d bytes", paddingMiB, disk.peakBytes)
				}
			})
		})
	}
}
