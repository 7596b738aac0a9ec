package mirror_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil/bubble"
)

func TestRepairedMirrorIsAskedAgainBesideAFailingMirror(t *testing.T) {
	for name, serveBadCopy := range map[string]http.HandlerFunc{
		"missing": http.NotFound,
		"invalid": func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "not gzip") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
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
				var hasLateProgress atomic.Bool
				ctx = activity.WithObserver(ctx, func() { hasLateProgress.Store(time.Now().After(repairTime)) })
				_, err := pool.Fetch(ctx, request, func(content io.Reader) error {
					_, err := io.Copy(io.Discard, content)
					return err
				})
				if err != nil || requestCount.Load() > 3 {
					t.Fatalf("expected the file after at most 3 requests, actual %d and error %v", requestCount.Load(), err)
				}
				// Otherwise a lease that waits for the file would never count as stalled.
				if hasLateProgress.Load() {
					t.Error("expected no progress from the repeated request")
				}
			})
		})
	}
}

func TestRepairedBucketIsRequestedAgainBesideAFailingMirror(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		file := newTestBucket(t, 100)
		var requestCount atomic.Int32
		config := newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/"+archive.RootStatePath || requestCount.Add(1) <= 2 { // A 404 is revalidated once.
				http.NotFound(writer, request)
			} else {
				file.serve(writer, request)
			}
		}), startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
		config.TransientTimeout = 5 * time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := newPool(t, config).GetBucket(ctx, file.hash, func(io.Reader) error { return nil }); err != nil {
			t.Fatal(err)
		}
	})
}
