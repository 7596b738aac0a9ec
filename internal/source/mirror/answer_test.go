package mirror_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
)

func TestRepairedMirrorIsAskedAgainBesideAFailingMirror(t *testing.T) {
	for name, serveBadCopy := range map[string]http.HandlerFunc{
		"missing": http.NotFound,
		"invalid": func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "not gzip") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := newTestBucket(t, 100)
			var requestCount atomic.Int32
			repairTime := time.Now().Add(2 * time.Second)
			repairedURL := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/"+archive.RootStatePath {
					requestCount.Add(1)
				}
				if time.Now().Before(repairTime) {
					serveBadCopy(writer, request)
				} else {
					file.serve(writer, request)
				}
			})
			failingURL := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
			config := newConfig(repairedURL, failingURL)
			config.TransientTimeout = 5 * time.Minute
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			request := mirror.Request{File: archive.File{Category: archive.CategoryTransactions, Checkpoint: 63}}
			pool := newPool(t, config)
			_, err := pool.Fetch(ctx, request, func(content io.Reader) error {
				_, err := io.Copy(io.Discard, content)
				return err
			})
			if err != nil || requestCount.Load() > 3 {
				t.Fatalf("expected the file after at most 3 requests, actual %d and error %v", requestCount.Load(), err)
			}
			// Otherwise a lease that waits for the file would never count as stalled.
			if actual, expected := pool.GetProgressBytes(), pool.GetStats()[0].BytesFetched-uint64(len(file.file)); actual != expected {
				t.Errorf("progress bytes: expected %d, without the repeated request, actual %d", expected, actual)
			}
		})
	}
}
