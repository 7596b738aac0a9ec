package mirror_test

import (
	"crypto/sha256"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil/bubble"
)

func discardContent(content io.Reader) error {
	_, err := io.Copy(io.Discard, content)
	return err
}

// burstWriter pauses before every second burst of 32 KiB, as a connection does that loses packets.
type burstWriter struct {
	http.ResponseWriter
	pause        time.Duration
	writtenBytes int
}

func (w *burstWriter) Write(data []byte) (int, error) {
	const burstBytes = 32 << 10
	for part := range slices.Chunk(data, burstBytes) {
		if w.writtenBytes/burstBytes%2 == 0 {
			time.Sleep(w.pause)
		}
		time.Sleep(100 * time.Millisecond)
		if _, err := w.ResponseWriter.Write(part); err != nil {
			return 0, err
		}
		w.writtenBytes += len(part)
		w.ResponseWriter.(http.Flusher).Flush()
	}
	return len(data), nil
}

// The mirrors share an overloaded server for one file, while the fast replies for another keep the hedge delay short.
func TestFileThatIsSlowFromEveryMirrorIsNotRequestedManyTimes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mirrorCount, sizeBytes, maxRequestCount int
		firstByteDelay, pause                   time.Duration
	}{
		"late pieces":        {mirrorCount: 6, sizeBytes: 32 << 20, maxRequestCount: 80, firstByteDelay: 3 * time.Second},
		"bursts of a piece":  {mirrorCount: 6, sizeBytes: 1<<20 - 4096, maxRequestCount: 12, pause: time.Second},
		"bursts of a stream": {mirrorCount: 1, sizeBytes: 4 << 20, maxRequestCount: 24, pause: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				actual := countSlowFileRequests(t, test.mirrorCount, test.sizeBytes, func(writer http.ResponseWriter) http.ResponseWriter {
					if time.Sleep(test.firstByteDelay); test.pause == 0 {
						return writer
					}
					return &burstWriter{ResponseWriter: writer, pause: test.pause}
				})
				if actual > test.maxRequestCount {
					t.Errorf("requests: expected at most %d, actual %d", test.maxRequestCount, actual)
				}
			})
		})
	}
}

// countSlowFileRequests fetches a bucket whose replies pass through slowDown, and meanwhile a fast one repeatedly.
func countSlowFileRequests(t *bubble.T, mirrorCount, sizeBytes int, slowDown func(http.ResponseWriter) http.ResponseWriter) int {
	slow, fast := newTestBucket(t, sizeBytes), newTestBucket(t, 1<<15)
	slowFile := archive.File{Category: archive.CategoryBucket, Bucket: sha256.Sum256(slow.content)}
	fastFile := archive.File{Category: archive.CategoryBucket, Bucket: sha256.Sum256(fast.content)}
	var requestCount atomic.Int32
	serve := func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, slowFile.Path()) {
			fast.serve(writer, request)
			return
		}
		requestCount.Add(1)
		slow.serve(slowDown(writer), request)
	}
	var urls []string
	for range mirrorCount {
		urls = append(urls, startServer(t, serve))
	}
	pool, result := newPool(t, newConfig(urls...)), make(chan error, 1)
	go func() {
		_, err := pool.Fetch(t.Context(), mirror.Request{File: slowFile, IsUrgent: func() bool { return true }}, discardContent)
		result <- err
	}()
	for len(result) == 0 {
		_, err := pool.Fetch(t.Context(), mirror.Request{File: fastFile}, discardContent)
		require.NoError(t, err)
		time.Sleep(50 * time.Millisecond)
	}
	require.NoError(t, <-result)
	return int(requestCount.Load())
}
