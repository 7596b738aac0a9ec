package httpclient_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/testutil/bubble"
)

// sendRequest returns the error of a request with content, or of its response's body.
func sendRequest(t *bubble.T, client httpclient.Client, url, content string) error {
	sender := &http.Client{Transport: httpclient.NewTransport()}
	defer sender.CloseIdleConnections()
	client.Sender = sender
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(content))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func TestClientFailsOnlyARequestThatStalls(t *testing.T) {
	// sendBlocks sends 100 blocks, one each second.
	sendBlocks := func(sizeBytes int) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			for count := 0; count < 100 && wait.Sleep(request.Context(), time.Second); count++ {
				_, _ = writer.Write(make([]byte, sizeBytes))
				writer.(http.Flusher).Flush()
			}
		}
	}
	for name, test := range map[string]struct {
		serve    http.HandlerFunc
		expected error
	}{
		"no response":    {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, httpclient.ErrStalled},
		"no body":        {sendBlocks(0), httpclient.ErrStalled},
		"trickling body": {sendBlocks(1), httpclient.ErrStalled},
		"slow body":      {sendBlocks(1 << 10), nil},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				client := httpclient.Client{StallTimeout: httpclient.StallTimeout, StallBytes: 1 << 10}
				if err := sendRequest(t, client, bubble.StartServer(t, test.serve).URL, ""); !errors.Is(err, test.expected) {
					t.Errorf("expected %v, actual %v", test.expected, err)
				}
			})
		})
	}
}

// senderFunc is a Sender without a network, whose buffers would hide the rate of an upload.
type senderFunc func(*http.Request) (*http.Response, error)

func (send senderFunc) Do(request *http.Request) (*http.Response, error) { return send(request) }

func TestUploadMayOutlastTheStallTimeoutWhileItAdvances(t *testing.T) {
	for interval, expected := range map[time.Duration]error{time.Second: nil, time.Minute: httpclient.ErrStalled} {
		bubble.Run(t, func(t *bubble.T) {
			client := httpclient.Client{StallTimeout: httpclient.StallTimeout}
			client.Sender = senderFunc(func(request *http.Request) (*http.Response, error) {
				for wait.Sleep(request.Context(), interval) {
					if _, err := io.CopyN(io.Discard, request.Body, 1<<10); err != nil {
						return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
					}
				}
				return nil, request.Context().Err()
			})
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://server", strings.NewReader(strings.Repeat("x", 100<<10)))
			response, err := client.Do(request)
			if err == nil {
				response.Body.Close()
			}
			if !errors.Is(err, expected) {
				t.Errorf("1 KiB in %s: expected %v, actual %v", interval, expected, err)
			}
		})
	}
}

func TestRetrySendsNoRequestBeforeRetryAfter(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var requestCount atomic.Int32
		server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == 1 {
				writer.Header().Set("Retry-After", "20")
				writer.WriteHeader(http.StatusTooManyRequests)
			}
		}))
		client, startTime := httpclient.Client{Breaker: new(httpclient.Breaker)}, time.Now()
		_ = sendRequest(t, client, server.URL, "") // It receives the 429.
		err := httpclient.Retry(t.Context(), time.Minute, func() httpclient.Attempt {
			return httpclient.Attempt{Err: sendRequest(t, client, server.URL, ""), IsTransient: true}
		})
		if elapsed := time.Since(startTime); err != nil || requestCount.Load() != 2 || elapsed < 20*time.Second || elapsed > 21*time.Second {
			t.Errorf("expected a second request after 20s, actual %d requests in %s and error %v", requestCount.Load(), elapsed, err)
		}
	})
}
