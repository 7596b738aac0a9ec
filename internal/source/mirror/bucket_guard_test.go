package mirror_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestPaddedBucketIsAbandonedForAMirrorThatStatesASmallerFile(t *testing.T) {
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
	requireNoError(t, pool.GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	}))
	if stats := pool.GetStats()[0]; sentMiB.Load() >= maxPaddingMiB || stats.RejectedCount == 0 {
		t.Errorf("expected a rejection before %d MiB, actual %d MiB and %+v", maxPaddingMiB, sentMiB.Load(), stats)
	}
}

func TestFalseSmallSizeDoesNotExcludeTheGoodCopyOfABucket(t *testing.T) {
	bucket, wrong := newTestBucket(t, 48<<20), newTestBucket(t, 1000)
	pool := newPool(t, newConfig(startServer(t, bucket.serve), startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Range") == "bytes=0-0" {
			wrong.serve(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	})))
	requireNoError(t, bucket.fetch(t, pool))
	if stats := pool.GetStats()[0]; stats.RejectedCount != 0 {
		t.Errorf("expected no rejection of the good mirror, actual %+v", stats)
	}
}

func TestPaddedBucketIsNotReadAgainWhileASmallerCopyMayArrive(t *testing.T) {
	const paddingMirrorCount, maxPaddingMiB, failureCount = 2, 1024, 1
	bucket, padding := newTestBucket(t, 1000), newTestBucket(t, 1<<20)
	var paddedCount, sizeRequestCount, downloadCount atomic.Int32
	urls := []string{startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch isSizeRequest := request.Header.Get("Range") == "bytes=0-0"; {
		case isSizeRequest && sizeRequestCount.Add(1) > 1, !isSizeRequest && paddedCount.Load() >= paddingMirrorCount && downloadCount.Add(1) > failureCount:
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
	requireNoError(t, newPool(t, newConfig(urls...)).GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
		sizeBytes, err := io.Copy(io.Discard, content)
		if err != nil && (paddedCount.Add(1) > paddingMirrorCount || sizeBytes >= maxPaddingMiB<<20) {
			t.Errorf("expected %d partial reads of padding, actual read %d with %d bytes", paddingMirrorCount, paddedCount.Load(), sizeBytes)
		}
		return err
	}))
}
