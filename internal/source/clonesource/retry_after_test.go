package clonesource

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
)

// openRefusingSource returns a node or a backup in S3 that gives one reply to every GET, and the count of those requests.
func openRefusingSource(t testing.TB, isBackup bool, statusCode int, retryAfter, body string) (Source, *atomic.Int64) {
	t.Helper()
	requestCount := new(atomic.Int64)
	server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", retryAfter)
			writer.WriteHeader(statusCode)
			_, _ = io.WriteString(writer, body)
		}
	}))
	location := server.URL
	if isBackup {
		location = "s3://backup?anonymous=true&endpoint=" + server.URL
	}
	source, err := Open(location)
	if err != nil {
		t.Fatal(err)
	}
	return source, requestCount
}

func TestSourceSendsNoRequestBeforeRetryAfter(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		for _, statusCode := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			source, requestCount := openRefusingSource(t, isBackup, statusCode, "600", "")
			ledgers := chain.Range{First: 1, Last: 63}
			_, _, _ = source.OpenSegment(t.Context(), ledgers) // It receives the reply.
			_, _, segmentError := source.OpenSegment(t.Context(), ledgers)
			_, manifestError := source.GetManifest(t.Context())
			for _, err := range []error{segmentError, manifestError, source.ReadMeta(t.Context(), ledgers, nil)} {
				if !errors.Is(err, httpclient.ErrRetryAfter) || isDefinite(err) {
					t.Errorf("%s with status %d: expected a transient ErrRetryAfter, actual %v", source, statusCode, err)
				}
			}
			if actual := requestCount.Load(); actual != 1 {
				t.Errorf("requests to %s with status %d: expected 1, actual %d", source, statusCode, actual)
			}
		}
	}
}

func TestSourceWaitsForAShortRetryAfter(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		source, requestCount := openRefusingSource(t, false, http.StatusTooManyRequests, "1", "")
		startTime := time.Now()
		for range 2 {
			_, _ = source.GetManifest(t.Context()) // Every request is refused.
		}
		if count, elapsed := requestCount.Load(), time.Since(startTime); count != 2 || elapsed < time.Second {
			t.Fatalf("expected 2 requests in at least 1s, actual %d in %s", count, elapsed)
		}
	})
}

func TestUnavailableFileOfANodeDelaysNoOtherRequest(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		source, requestCount := openRefusingSource(t, false, http.StatusServiceUnavailable, "1", `{"code":"unavailable"}`)
		startTime := time.Now()
		for range 2 {
			if err := source.ReadMeta(t.Context(), chain.Range{First: 1, Last: 63}, nil); err == nil {
				t.Fatal("expected an error, actual nil")
			}
		}
		if count, elapsed := requestCount.Load(), time.Since(startTime); count < 2 || elapsed >= time.Second {
			t.Fatalf("expected 2 requests within 1s, actual %d in %s", count, elapsed)
		}
	})
}
