package mirror_test

import (
	"bytes"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

// startLateServer answers 503 until sentBytes, the counter of another mirror, has reached startBytes.
func startLateServer(t testing.TB, sentBytes *atomic.Int64, startBytes int64, serve http.HandlerFunc) string {
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if sentBytes.Load() < startBytes {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		serve(writer, request)
	})
}

// startSlowServer sends file at 250 kB a second after its first MiB, without ranges.
func startSlowServer(t testing.TB, sentBytes *atomic.Int64, file []byte) string {
	return startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(file)))
		_, _ = slowWriter{writer, sentBytes, 1 << 20}.Write(file)
	})
}

func TestBadCopyOfAFastMirrorDiscardsNoProgress(t *testing.T) {
	t.Parallel()
	bucket := newTestBucket(t, 8<<20)
	corrupt := bytes.Clone(bucket.file)
	corrupt[len(corrupt)-100] ^= 1
	for name, badCopy := range map[string][]byte{
		"truncated": bucket.file[:len(bucket.file)*9/10], "corrupt": corrupt, "other bucket": newTestBucket(t, 8<<20+4).file,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				var sentBytes atomic.Int64
				pool := newPool(t, newConfig(startSlowServer(t, &sentBytes, bucket.file), startLateServer(t, &sentBytes, 2<<20, serveFile(badCopy))))
				require.NoError(t, bucket.fetch(t, pool))
				if stats := pool.GetStats(); sentBytes.Load() != int64(len(bucket.file)) || stats[1].RejectedCount != 1 {
					t.Errorf("expected %d bytes from the slow mirror and a rejection of the other, actual %d and %+v",
						len(bucket.file), sentBytes.Load(), stats)
				}
			})
		})
	}
}

func TestWinnerOfARaceIsFetchedOnceUnlessTheDiskFails(t *testing.T) {
	t.Parallel()
	bucket := newTestBucket(t, 16<<20)
	for name, test := range map[string]struct {
		configure     func(*mirror.Config)
		maxFetchCount uint64
	}{
		"usable disk":       {func(*mirror.Config) {}, 1},
		"missing directory": {func(config *mirror.Config) { config.SpoolDirectory = filepath.Join(config.SpoolDirectory, "missing") }, 2},
		"full disk":         {func(config *mirror.Config) { config.GetFreeBytes = func() (uint64, error) { return 6 << 20, nil } }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			bubble.Run(t, func(t *bubble.T) {
				var sentBytes atomic.Int64
				config := newConfig(startSlowServer(t, &sentBytes, bucket.file), startLateServer(t, &sentBytes, 2<<20, bucket.serve))
				config.SpoolDirectory = directory
				test.configure(&config)
				pool := newPool(t, config)
				require.NoError(t, bucket.fetch(t, pool))
				stats, maxBytes := pool.GetStats(), test.maxFetchCount*uint64(len(bucket.file))
				if stats[1].FilesVerified != 1 || stats[1].BytesFetched > maxBytes+2<<20 || stats[0].RejectedCount != 0 {
					t.Errorf("expected the file in about %d bytes from the fast mirror and no rejection, actual %+v", maxBytes, stats)
				}
			})
			if paths, _ := filepath.Glob(filepath.Join(directory, "*")); len(paths) > 0 {
				t.Errorf("expected no remaining file, actual %v", paths)
			}
		})
	}
}

// pacedWriter sends about 3 MB a second.
type pacedWriter struct {
	http.ResponseWriter
	sentBytes *atomic.Int64
}

func (w pacedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 300 * time.Nanosecond)
	w.sentBytes.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func TestRivalContinuesWhenThePrimaryFails(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 16<<20)
		var slowBytes, fastBytes atomic.Int64
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			if fastBytes.Load() > 0 {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			writer.Header().Set("Content-Length", strconv.Itoa(len(bucket.file)))
			for offset := 0; fastBytes.Load() < 8<<20; offset += 4 << 10 {
				if _, err := (slowWriter{writer, &slowBytes, 1 << 20}).Write(bucket.file[offset:][:4<<10]); err != nil {
					return
				}
			}
		}), startLateServer(t, &slowBytes, 2<<20, func(writer http.ResponseWriter, request *http.Request) {
			bucket.serve(pacedWriter{writer, &fastBytes}, request)
		})))
		require.NoError(t, bucket.fetch(t, pool))
		if actual := pool.GetStats()[1].BytesFetched; actual != uint64(len(bucket.file)) {
			t.Errorf("bytes from the fast mirror: expected %d, actual %d", len(bucket.file), actual)
		}
	})
}

func TestAtMostTwoTransfersRace(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 16<<20)
		var slowBytes, rivalCount atomic.Int64
		urls := []string{startSlowServer(t, &slowBytes, bucket.file)}
		for range 4 {
			urls = append(urls, startLateServer(t, &slowBytes, 2<<20, func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(10 * time.Millisecond) // A cancelled rival has ended by then.
				defer rivalCount.Add(-1)
				if actual := rivalCount.Add(1); actual > 1 {
					t.Errorf("expected 1 transfer beside the slow one, actual %d", actual)
				}
				serveFile(bucket.file[:15<<20])(pacedWriter{writer, new(atomic.Int64)}, request)
			}))
		}
		require.NoError(t, bucket.fetch(t, newPool(t, newConfig(urls...))))
	})
}

func TestRepairOfAnInvalidFileEndsAPaddedDownload(t *testing.T) {
	const paddingMiB, repairMiB = 512, 100
	bucket := newTestBucket(t, 1000)
	for name, invalidCopy := range map[string][]byte{
		"empty": {}, "small": newTestBucket(t, 996).file, "large": newTestBucket(t, 30<<20).file,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				var sentMiB atomic.Int32
				repairedURL := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					if sentMiB.Load() < repairMiB {
						serveFile(invalidCopy)(writer, request)
						return
					}
					bucket.serve(writer, request)
				})
				var disk slowDisk
				pool := newPool(t, newConfig(startPaddingServer(t, paddingMiB, &sentMiB), repairedURL))
				require.NoError(t, pool.GetBucket(t.Context(), bucket.hash, disk.storeBucket))
				if actual := sentMiB.Load(); actual >= paddingMiB || pool.GetStats()[0].RejectedCount != 1 {
					t.Errorf("expected a rejection before %d MiB, actual %d MiB and %+v", paddingMiB, actual, pool.GetStats())
				}
			})
		})
	}
}

func TestBucketBeyondTheLimitOfItsMirrorIsInvalid(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 3<<20)
		var sentMiB atomic.Int32
		emptyRecords := compressBytes(t, bytes.Repeat(append([]byte{0x80, 0, 4, 0}, make([]byte, 1<<10)...), 8<<10))
		config := newConfig(startPaddingServer(t, 512, &sentMiB), startServer(t, bucket.serve), startServer(t, serveFile(emptyRecords)))
		for index := range config.Mirrors {
			config.Mirrors[index].MaxBucketMiB = 2
		}
		pool := newPool(t, config)
		err := pool.GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
			_, err := io.Copy(io.Discard, content)
			return err
		})
		for _, answer := range requireNoGoodCopy(t, err, protocol.AnswerInvalid, protocol.AnswerInvalid, protocol.AnswerInvalid).Answers {
			if !strings.Contains(answer.Reason, "max_bucket_mb") {
				t.Errorf("expected the name of the setting, actual %q", answer.Reason)
			}
		}
		if actual := sentMiB.Load(); actual > 16 {
			t.Errorf("expected at most 16 MiB of padding, actual %d", actual)
		}
		config.Mirrors[1].MaxBucketMiB = 4
		require.NoError(t, pool.Configure(config))
		require.NoError(t, bucket.fetch(t, pool))
	})
}

// Both mirrors are equally slow, so none races the other.
func TestMirrorIsAskedAgainAfterAnInvalidDownloadOutlastsTheTransientTimeout(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 8<<20)
		corrupt := bytes.Clone(bucket.file)
		corrupt[len(corrupt)-100] ^= 1
		var outageStart atomic.Pointer[time.Time]
		startRecoveringServer := func(file []byte, outage time.Duration) string {
			return startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				if start := outageStart.Load(); start != nil && time.Since(*start) < outage {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				writer.Header().Set("Content-Length", strconv.Itoa(len(file)))
				_, _ = slowWriter{writer, new(atomic.Int64), 0}.Write(file)
			})
		}
		goodURL := startRecoveringServer(bucket.file, 5*time.Second)
		pool := newPool(t, newConfig(goodURL))
		require.NoError(t, bucket.fetch(t, pool)) // It measures the rate of the mirror.
		config := newConfig(goodURL, startRecoveringServer(corrupt, time.Second))
		config.TransientTimeout = 15 * time.Second
		require.NoError(t, pool.Configure(config))
		outageStart.Store(new(time.Now()))
		require.NoError(t, bucket.fetch(t, pool))
	})
}
