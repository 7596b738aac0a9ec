package mirror_test

import (
	"bytes"
	"crypto/sha256"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func isFirstPiece(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Range"), "bytes=0-")
}

func serveFile(file []byte) http.HandlerFunc { return (&testBucket{file: file}).serve }

// startPair returns a pool in which first supplies the first piece of a bucket. It
// refuses the others until second has been asked for one, or always if isSecondUsable.
func startPair(t testing.TB, first, second http.HandlerFunc, isSecondUsable bool) *mirror.Pool {
	var wasAsked atomic.Bool
	return newPool(t, newConfig(
		startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Range") != "" && !isFirstPiece(request) && (isSecondUsable || !wasAsked.Load()) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			first(writer, request)
		}),
		startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if isFirstPiece(request) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			wasAsked.Store(true)
			second(writer, request)
		})))
}

func TestBucketInPieces(t *testing.T) {
	bucket := newTestBucket(t, 6<<20)
	otherTime, corrupt := bytes.Clone(bucket.file), bytes.Clone(bucket.file)
	otherTime[4]++ // the modification time in the gzip header
	for offset := 1 << 19; offset < len(corrupt); offset += 1 << 20 {
		corrupt[offset] ^= 1
	}
	recompressed := append(compressBytes(t, bucket.content[:100]), compressBytes(t, bucket.content[100:])...)
	for name, test := range map[string]struct {
		second                 http.HandlerFunc
		isUsable, isCorrupting bool
	}{
		"equal copy":        {second: bucket.serve, isUsable: true},
		"other gzip header": {second: serveFile(otherTime), isUsable: true},
		"recompressed":      {second: serveFile(recompressed)},
		"no ranges":         {second: func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(bucket.file) }},
		"missing":           {second: http.NotFound},
		"corrupt":           {second: serveFile(corrupt), isCorrupting: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				pool := startPair(t, bucket.serve, test.second, test.isUsable || test.isCorrupting)
				require.NoError(t, bucket.fetch(t, pool))
				stats := pool.GetStats()
				if stats[0].FilesVerified+stats[1].FilesVerified != 1 {
					t.Errorf("expected one verified file, actual %+v", stats)
				}
				if stats[0].RejectedCount > 0 || test.isCorrupting != (stats[1].RejectedCount > 0) || test.isUsable && stats[1].BytesFetched < 1<<20 {
					t.Errorf("expected usable=%t and rejected=%t for the second mirror only, actual %+v", test.isUsable, test.isCorrupting, stats)
				}
			})
		})
	}
}

func TestCopyThatCannotBeCompletedIsReplacedByAnother(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 3<<20)
		recompressed := append(compressBytes(t, bucket.content[:100]), compressBytes(t, bucket.content[100:])...)
		pool := startPair(t, func(writer http.ResponseWriter, request *http.Request) {
			if !isFirstPiece(request) {
				http.NotFound(writer, request)
				return
			}
			serveFile(recompressed)(writer, request)
		}, bucket.serve, false)
		require.NoError(t, bucket.fetch(t, pool))
	})
}

func TestBucketWithoutAGoodCopyNamesEveryMirror(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 3<<20)
		bucket.file[2<<20] ^= 1
		requireNoGoodCopy(
			t,
			bucket.fetch(t, newPool(t, newConfig(startServer(t, bucket.serve), startServer(t, bucket.serve)))),
			protocol.AnswerInvalid,
			protocol.AnswerInvalid,
		)
	})
}

func TestInterruptedPiecesAreResumed(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 3<<20)
		interrupt := func(writer http.ResponseWriter, request *http.Request) {
			bucket.serve(&abortingWriter{ResponseWriter: writer, remainingBytes: 600 << 10}, request)
		}
		require.NoError(t, bucket.fetch(t, newPool(t, newConfig(startServer(t, interrupt), startServer(t, interrupt)))))
	})
}

// abortingWriter closes the connection after remainingBytes.
type abortingWriter struct {
	http.ResponseWriter
	remainingBytes int
}

func (w *abortingWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= len(data); w.remainingBytes < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

func TestUrgentBucketHasManyPiecesInFlightFromSlowMirrors(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		const pieceCount, pieceTime = 28, 2 * time.Second
		bucket := newTestBucket(t, pieceCount<<20)
		serve := func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(pieceTime)
			bucket.serve(writer, request)
		}
		config := newConfig(startServer(t, serve), startServer(t, serve), startServer(t, serve), startServer(t, serve))
		config.ReadAheadBytes = pieceCount << 20
		pool := newPool(t, config)
		request := mirror.Request{File: archive.File{Category: archive.CategoryBucket, Bucket: sha256.Sum256(bucket.content)}}
		request.IsUrgent = func() bool { return true }
		for range 3 { // A load that has ended leaves its share of the pieces to the next.
			startTime := time.Now()
			_, err := pool.Fetch(t.Context(), request, discardContent)
			if require.NoError(t, err); time.Since(startTime) > 3*pieceTime {
				t.Errorf("time for %d pieces of %v each: expected at most %v, actual %v", pieceCount, pieceTime, 3*pieceTime, time.Since(startTime))
			}
		}
	})
}
