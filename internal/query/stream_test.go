package query_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/report"
	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
)

// sendHTTP10Request returns the reply to a GET over HTTP/1.0, and its body.
func sendHTTP10Request(t *testing.T, serverURL, path string) (http.Header, []byte) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(serverURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.0\r\n\r\n", path)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.Header, body
}

func TestStreamsOverHTTP10HaveALength(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark})
	for _, path := range []string{"/v1/meta?from=900&to=1000", "/v1/accounts/" + listAccountsByActivity()[0] + "/statement?format=csv"} {
		expected := node.sendRequest(http.MethodGet, path, "").body
		if header, actual := sendHTTP10Request(t, node.url, path); !bytes.Equal(actual, expected) || header.Get("Content-Length") != fmt.Sprint(len(expected)) {
			t.Errorf("GET %s: expected a Content-Length and body of %d bytes, actual %d bytes with %v", path, len(expected), len(actual), header)
		}
	}
}

func TestBucketWithoutALengthIsNotCacheableOverHTTP10(t *testing.T) {
	server := httptest.NewServer(query.NewHandler(streamBackend{}, query.Options{}))
	defer server.Close()
	header, body := sendHTTP10Request(t, server.URL, "/archive/"+archive.GetBucketPath([32]byte{1}))
	requireEqual(t, "content", string(body))
	requireEqual(t, "no-store", header.Get("Cache-Control"))
}

func TestStatementCommandDetectsTruncationThatAProxyHides(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	expected := node.sendRequest(http.MethodGet, "/v1/accounts/"+node.getRootAddress()+"/statement?format=csv", "").body
	var wasTruncated atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := node.sendRequest(http.MethodGet, request.RequestURI, "").body
		if len(body) > len(expected)/2 && !wasTruncated.Swap(true) {
			body = body[:len(body)/2]
		}
		_, _ = writer.Write(body)
	}))
	defer proxy.Close()
	var actual bytes.Buffer
	_, err := report.WriteStatement(t.Context(), (&testNode{t: t, url: proxy.URL}).newNodeClient(), node.getRootAddress(), url.Values{}, &actual)
	if err != nil || !wasTruncated.Load() || !bytes.Equal(actual.Bytes(), expected) {
		t.Fatalf("expected %d bytes after a truncated reply, actual %d, error %v", len(expected), actual.Len(), err)
	}
}

func TestPagesAdvanceWhenEachLedgerExceedsTheRequestTimeout(t *testing.T) {
	t.Parallel()
	fast := startNode(t, nodeOptions{})
	slow := startNode(t, nodeOptions{Options: query.Options{RequestTimeout: time.Nanosecond}, wrapBackend: func(store query.Backend) query.Backend {
		require.NoError(t, store.CheckSynced(t.Context(), testWatermark)) // so that no request waits for the leader
		return store
	}})
	const ledgers = "from=150&to=200"
	account := fast.listTransactions(t, 190, 190)[0].Envelope.SourceAccount().ToAccountId().Address()
	requireEqual(t, fast.readStatementCSV(account, ledgers), slow.readStatementPages(account, ledgers))
	for _, order := range []string{"&order=asc", "&order=desc"} {
		expected, _ := fast.readHistory(account, ledgers+order)
		actual, _ := slow.readHistory(account, ledgers+order)
		requireEqual(t, expected, actual)
	}
	for _, list := range []string{"/statement?limit=10000&", "/transactions?limit=200&"} {
		var firstPage map[string]any
		if slow.getJSON("/v1/accounts/"+account+list+ledgers, &firstPage); firstPage["next_cursor"] == nil {
			t.Errorf("%s: expected the first page to end at its time limit, actual no cursor", list)
		}
	}
}

func TestEveryRouteRefusesUnknownParameters(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{Options: query.Options{CloneHandler: http.NotFoundHandler()}})
	var description struct{ Paths map[string]map[string]any }
	node.getJSON("/v1/openapi.json", &description)
	fillPath := strings.NewReplacer("accounts/{id}", "accounts/"+node.getRootAddress(), "contracts/{id}", "contracts/CAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABSC4",
		"{id}", strings.Repeat("ab", 32), "{hash}", strings.Repeat("ab", 32), "{sequence}", "5", "{asset}", "USD:"+node.getRootAddress()).Replace
	for path, methods := range description.Paths {
		if methods["get"] != nil && strings.HasPrefix(path, "/v1/") {
			node.requireError(fillPath(path)+"?legder=5", http.StatusBadRequest, "legder")
		}
	}
	node.requireError("/v1/clone/segments?from=1&to=2&local=false", http.StatusBadRequest, "local")
	node.requireError("/v1/verify/segments?from=1&to=2&legder=5", http.StatusBadRequest, "legder")
}
