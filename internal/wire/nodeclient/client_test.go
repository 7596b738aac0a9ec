package nodeclient_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/nodeclient"
)

func startServer(t testing.TB, pathPrefix string, handler http.HandlerFunc) *nodeclient.Client {
	server := bubble.StartServer(t, handler)
	client, err := nodeclient.New(server.URL+pathPrefix, "test-token")
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestNewRejectsInvalidURLsWithoutShowingCredentials(t *testing.T) {
	for _, url := range []string{"", "localhost:8000", "ftp://user:password@host", "http://", "http://user:password@host:port", "http://host?x=1", "user:password@host"} {
		if _, err := nodeclient.New(url, ""); err == nil || strings.Contains(err.Error(), "password") {
			t.Errorf("URL %q: unexpected result %v", url, err)
		}
	}
}

func TestRequestHasPathPrefixQueryAndToken(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		client := startServer(t, "/node/", func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprintf(writer, `"%s %s"`, request.URL, request.Header.Get("Authorization"))
		})
		var actual string
		if err := client.GetJSON(t.Context(), "/v1/x?a=1", &actual); err != nil || actual != "/node/v1/x?a=1 Bearer test-token" {
			t.Errorf("actual request %q, error %v", actual, err)
		}
	})
}

func TestOnlyTransientFailuresAreRetried(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var requestCount atomic.Int64
		client := startServer(t, "", func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusConflict}[requestCount.Add(1)-1])
			fmt.Fprint(writer, `{"code": "not_synced", "message": "above the watermark"}`)
		})
		_, err := client.GetStatus(t.Context())
		if failure, isStatus := errors.AsType[*nodeclient.StatusError](
			err,
		); !isStatus || failure.Code != "not_synced" ||
			requestCount.Load() != 3 {
			t.Errorf("after %d requests: unexpected error %v", requestCount.Load(), err)
		}
	})
}

func TestSilentNodeTimesOut(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		for _, hasHeaders := range []bool{false, true} {
			client := startServer(t, "", func(writer http.ResponseWriter, request *http.Request) {
				if hasHeaders {
					_ = http.NewResponseController(writer).Flush()
				}
				<-request.Context().Done()
			})
			client.RetryTimeout = 0
			if _, err := client.GetStatus(t.Context()); !errors.Is(err, httpclient.ErrStalled) {
				t.Errorf("hasHeaders=%t: expected a stall, actual %v", hasHeaders, err)
			}
		}
	})
}

func TestTokenDoesNotFollowARedirectToAnotherOrigin(t *testing.T) {
	other := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(request.Header.Get("Authorization"))
	}))
	node := bubble.StartServer(t, http.RedirectHandler(other.URL, http.StatusFound))
	client, err := nodeclient.New(node.URL, "token")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var authorization string
	if err := client.GetJSON(t.Context(), "/v1/status", &authorization); err != nil || authorization != "" {
		t.Fatalf("Authorization at the other origin: expected none, actual %q, %v", authorization, err)
	}
}

func TestRetryTimeoutRestartsAfterProgress(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		const retryTimeout, bodyBytes = 500 * time.Millisecond, 3
		var requestCount atomic.Int64
		client := startServer(t, "", func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", fmt.Sprint(bodyBytes))
			if requestCount.Load() == 1 {
				time.Sleep(retryTimeout)
			}
			_, _ = writer.Write(make([]byte, requestCount.Add(1)))
		})
		client.RetryTimeout = retryTimeout
		err := client.Get(t.Context(), "/", func(body io.Reader) error {
			_, err := io.ReadAll(body)
			return err
		})
		if err != nil {
			t.Fatalf("after %d requests that each received more: %v", requestCount.Load(), err)
		}
	})
}
