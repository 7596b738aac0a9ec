package mirror_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

// fetchState accepts any content as the state file of checkpoint.
func fetchState(ctx context.Context, pool *mirror.Pool, checkpoint chain.Sequence) error {
	request := mirror.Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}}
	_, err := pool.Fetch(ctx, request, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
	return err
}

func newProbedPool(t testing.TB, handler http.HandlerFunc) *mirror.Pool {
	config := newConfig(startServer(t, handler))
	config.TransientTimeout, config.Mirrors[0].MaxConcurrency = time.Hour, 1
	return newPool(t, config)
}

// startFetch fetches the state file of checkpoint 63 until the test ends.
func startFetch(t testing.TB, pool *mirror.Pool) {
	var group sync.WaitGroup
	group.Go(func() { _ = fetchState(t.Context(), pool, 63) })
	t.Cleanup(group.Wait)
}

// runProbe fetches the state file of checkpoint 127, and requires that this ends within timeout.
func runProbe(t testing.TB, pool *mirror.Pool, timeout time.Duration) error {
	t.Helper()
	startTime := time.Now()
	err := fetchState(mirror.WithProbe(t.Context()), pool, 127)
	if elapsed := time.Since(startTime); elapsed > timeout {
		t.Fatalf("duration of the probe: expected at most %v, actual %v", timeout, elapsed)
	}
	return err
}

func TestProbeReportsTheStartAndTheEndOfAnOutageAtOnce(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var isRepaired atomic.Bool
		pool := newProbedPool(t, func(writer http.ResponseWriter, _ *http.Request) {
			if !isRepaired.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		startFetch(t, pool)
		time.Sleep(time.Minute) // The mirror has its longest backoff.
		requireNoGoodCopy(t, runProbe(t, pool, 500*time.Millisecond), protocol.AnswerTransient)
		isRepaired.Store(true)
		require.NoError(t, runProbe(t, pool, 100*time.Millisecond))
	})
}

func TestProbeObeysRetryAfter(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var requestCount atomic.Int32
		pool := newProbedPool(t, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "600")
			writer.WriteHeader(http.StatusTooManyRequests)
		})
		for range 2 {
			requireNoGoodCopy(t, runProbe(t, pool, time.Second), protocol.AnswerTransient)
		}
		if count := requestCount.Load(); count != 1 {
			t.Fatalf("requests: expected 1, actual %d", count)
		}
	})
}

func TestProbeWaitsForASlowMirror(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		pool := newProbedPool(t, func(_ http.ResponseWriter, request *http.Request) { wait.Sleep(request.Context(), 8*time.Second) })
		require.NoError(t, runProbe(t, pool, 9*time.Second))
	})
}

func TestProbeDoesNotWaitForTheConnectionOfAnotherFetch(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		pool := newProbedPool(t, func(writer http.ResponseWriter, request *http.Request) {
			for strings.HasSuffix(request.URL.Path, "3f.json") && wait.Sleep(request.Context(), 50*time.Millisecond) {
				_, _ = io.WriteString(writer, strings.Repeat(" ", 64)) // The transfer neither ends nor stalls.
				writer.(http.Flusher).Flush()
			}
		})
		startFetch(t, pool)
		time.Sleep(time.Second)
		for range 2 { // The first probe must release the reserved connection.
			require.NoError(t, runProbe(t, pool, 100*time.Millisecond))
		}
	})
}

// A round of probes follows the failure, and the halt is due 30 s after the transient timeout.
func TestFetchFromASilentMirrorFailsWithinAStallTimeoutOfTheTransientTimeout(t *testing.T) {
	for transientTimeout := time.Minute; transientTimeout < 5*time.Minute; transientTimeout += 37 * time.Second {
		bubble.Run(t, func(t *bubble.T) {
			config := newConfig(startServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })))
			config.TransientTimeout = transientTimeout
			pool, startTime := newPool(t, config), time.Now()
			requireNoGoodCopy(t, fetchState(t.Context(), pool, 63), protocol.AnswerTransient)
			limit := httpclient.StallTimeout + httpclient.MaxBackoff
			if excess := time.Since(startTime) - transientTimeout; excess < 0 || excess > limit {
				t.Errorf("time beyond a transient timeout of %v: expected 0 to %v, actual %v", transientTimeout, limit, excess)
			}
		})
	}
}
