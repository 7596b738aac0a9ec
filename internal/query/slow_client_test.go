package query_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// slowClient takes no write at once. It calls beforeRead before each one that waits for it.
type slowClient struct {
	*httptest.ResponseRecorder
	beforeRead func()
	hasTimeout bool
}

func (c *slowClient) WriteWithin(_ time.Duration, write func()) bool {
	c.hasTimeout = true
	write()
	c.hasTimeout = false
	return false
}

func (c *slowClient) Drain() error { return nil }

func (c *slowClient) Write(data []byte) (int, error) {
	if !c.hasTimeout {
		c.beforeRead()
	}
	return c.ResponseRecorder.Write(data)
}

// readSlowly returns nil if the handler aborts the connection.
func readSlowly(handler http.Handler, request *http.Request, beforeRead func()) (reply *httptest.ResponseRecorder) {
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // net/http compares it likewise.
			panic(value)
		}
	}()
	client := &slowClient{ResponseRecorder: httptest.NewRecorder(), beforeRead: beforeRead}
	handler.ServeHTTP(client, request.WithContext(endpoint.WithBacklog(request.Context(), client)))
	return client.ResponseRecorder
}

// advancingBackend subtracts lag from the watermark.
type advancingBackend struct {
	query.Backend
	lag atomic.Uint32
}

func (b *advancingBackend) GetWatermark(ctx context.Context) (protocol.WatermarkReply, error) {
	reply, err := b.Backend.GetWatermark(ctx)
	reply.Watermark.Ledger -= chain.Sequence(b.lag.Load())
	return reply, err
}

func (b *advancingBackend) FindHistoryEnd(ctx context.Context) (reader.HistoryEnd, error) {
	end, err := b.Backend.FindHistoryEnd(ctx)
	end.Watermark.Ledger -= chain.Sequence(b.lag.Load())
	return end, err
}

func TestSlowClientGetsTheSameReplyAndHoldsNoGrant(t *testing.T) {
	t.Parallel()
	backend := &advancingBackend{}
	startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark, wrapBackend: func(inner query.Backend) query.Backend {
		backend.Backend = inner
		return inner
	}})
	handler := query.NewHandler(backend, query.Options{RequestTimeout: time.Hour})
	account := "/v1/accounts/" + listAccountsByActivity()[0]
	formatCall := func(method, parameters string) string {
		return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":{"startLedger":700,%s}}`, method, parameters)
	}
	ledgers := formatCall("getLedgers", `"pagination":{"limit":100}`)
	for _, test := range []struct{ path, body string }{
		{"/v1/meta?from=800&to=900", ""},
		{account + "/transactions?limit=200&order=desc", ""},
		{account + "/statement?limit=10000", ""},
		{account + "/statement?format=csv", ""},
		{"/v1/balances", `{"accounts":["` + strings.Repeat(listAccountsByActivity()[0]+`","`, 5000) + listAccountsByActivity()[1] + `"]}`},
		{"/horizon/payments?limit=200&order=desc&join=transactions", ""},
		{"/horizon/accounts/" + listAccountsByActivity()[0] + "/transactions?limit=200", ""},
		{"/rpc", ledgers},
		{"/rpc", formatCall("getLedgers", `"pagination":{"limit":20},"xdrFormat":"json"`)},
		{"/rpc", formatCall("getTransactions", `"pagination":{"limit":200},"xdrFormat":"json"`)},
		{"/rpc", formatCall("getEvents", `"pagination":{"limit":3000}`)},
		{"/rpc", "[" + formatCall("getNothing", `"a":1`) + "," + ledgers + "]"},
	} {
		newRequest := func() *http.Request {
			if test.body == "" {
				return httptest.NewRequest(http.MethodGet, test.path, nil)
			}
			return httptest.NewRequest(http.MethodPost, test.path, strings.NewReader(test.body))
		}
		backend.lag.Store(20)
		expected := httptest.NewRecorder()
		handler.ServeHTTP(expected, newRequest())
		if expected.Code != http.StatusOK || expected.Body.Len() <= query.PageBytes {
			t.Errorf("%s %.90s: expected several pages, actual status %d with %d bytes", test.path, test.body, expected.Code, expected.Body.Len())
		}
		actual := readSlowly(handler, newRequest(), func() {
			requireEqual(t, int64(0), handler.GetGrantedBytes())
			backend.lag.Store(0)
		})
		if actual == nil || !bytes.Equal(actual.Body.Bytes(), expected.Body.Bytes()) {
			t.Errorf("%s %.90s: the slow client got another reply, or was aborted", test.path, test.body)
		}
	}
}

// oversizedFileBackend serves content as every archive file, with a memory cost above any budget.
type oversizedFileBackend struct {
	blockedAuditBackend
	content []byte
}

func (b oversizedFileBackend) OpenArchiveFile(context.Context, archive.File, reader.Access) (*reader.File, error) {
	return &reader.File{ReadSeeker: bytes.NewReader(b.content), SizeBytes: int64(len(b.content)), MemoryBytes: 1 << 40}, nil
}

func newFileRequest() *http.Request {
	return httptest.NewRequest(http.MethodGet, "/archive/"+archive.File{Category: archive.CategoryLedger, Checkpoint: 63}.Path(), nil)
}

func generateContent(seed byte) []byte {
	content := make([]byte, 4*query.PageBytes+17)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func TestPausedDownloadsThatDoNotFitTogetherAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := generateContent(0)
		handler := query.NewHandler(oversizedFileBackend{content: content}, query.Options{MemoryBytes: 1 << 20})
		var clients sync.WaitGroup
		for index := range 100 {
			clients.Go(func() {
				request, expected := newFileRequest(), content
				if index%2 == 1 {
					request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", index, len(content)-2))
					expected = content[index : len(content)-1]
				}
				actual := readSlowly(handler, request, func() { time.Sleep(25 * time.Second) })
				if actual == nil || !bytes.Equal(actual.Body.Bytes(), expected) {
					t.Errorf("client %d did not get the %d bytes of its range", index, len(expected))
				}
			})
		}
		time.Sleep(10 * time.Second)
		requireEqual(t, int64(0), handler.GetGrantedBytes())
		clients.Wait()
	})
}

// largeLedgerBackend has a ledger of several pages. Its hash differs in each read if isChanging.
type largeLedgerBackend struct {
	countingScanBackend
	isChanging bool
}

func (b *largeLedgerBackend) ReadLedger(context.Context, chain.Sequence) (*reader.Ledger, error) {
	content := generateContent(0)
	ledger := chain.Ledger{Header: content[:100], Transactions: content[:query.PageBytes+1], Results: content, Meta: make([]byte, 8<<10)}
	if b.isChanging {
		ledger.Hash[0] = byte(b.readCount.Add(1))
	}
	return &reader.Ledger{Ledger: ledger}, nil
}

func (*largeLedgerBackend) GetContentDigest(context.Context, *reader.Ledger) (chain.Hash, error) {
	return chain.Hash{}, nil
}

func TestLedgerIsResumedWithinAFieldUnlessItChanges(t *testing.T) {
	backend := &largeLedgerBackend{}
	handler := query.NewHandler(backend, query.Options{})
	expected := serveRequest(t.Context(), handler, http.MethodGet, "/v1/ledgers/2", "")
	requireEqual(t, http.StatusOK, expected.Code)
	actual := readSlowly(handler, httptest.NewRequest(http.MethodGet, "/v1/ledgers/2", nil), func() {})
	if actual == nil || !bytes.Equal(actual.Body.Bytes(), expected.Body.Bytes()) {
		t.Error("the slow client got another reply, or was aborted")
	}
	backend.isChanging = true
	if actual := readSlowly(handler, httptest.NewRequest(http.MethodGet, "/v1/ledgers/2", nil), func() {}); actual != nil {
		t.Errorf("expected an aborted connection, actual %d bytes from several attempts", actual.Body.Len())
	}
}

func TestSlowLargeBodiesDoNotAbortEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := query.NewHandler(blockedAuditBackend{}, query.Options{})
		prefix, suffix := strings.Repeat(" ", 500<<10), `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`
		for index := range 64 {
			body, sender := io.Pipe()
			go func() {
				_, _ = io.WriteString(sender, prefix)
				time.Sleep(8 * time.Second)
				_, _ = io.WriteString(sender, suffix)
				_ = sender.Close()
			}()
			go func() {
				defer body.Close()
				reply, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/rpc", body)
				if index%2 == 0 {
					request.ContentLength = int64(len(prefix) + len(suffix))
				}
				if handler.ServeHTTP(reply, request); !strings.Contains(reply.Body.String(), `"healthy"`) {
					t.Errorf("getHealth: expected healthy, actual %s", reply.Body)
				}
			}()
		}
		time.Sleep(time.Minute)
	})
}

// steadyClient reads each page in pageTime.
type steadyClient struct {
	*httptest.ResponseRecorder
	pageTime, remainingTime time.Duration
}

func (c *steadyClient) WriteWithin(timeout time.Duration, write func()) bool {
	write()
	time.Sleep(min(timeout, c.pageTime))
	c.remainingTime = c.pageTime - timeout
	return c.remainingTime <= 0
}

func (c *steadyClient) Drain() error {
	time.Sleep(c.remainingTime)
	return nil
}

// slowOpenBackend takes a second to open a file.
type slowOpenBackend struct{ oversizedFileBackend }

func (b slowOpenBackend) OpenArchiveFile(ctx context.Context, file archive.File, access reader.Access) (*reader.File, error) {
	time.Sleep(time.Second)
	return b.oversizedFileBackend.OpenArchiveFile(ctx, file, access)
}

func TestSteadyReaderOfASlowBackendDoesNotKeepItsGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := bytes.Repeat(generateContent(0), 16)
		handler := query.NewHandler(slowOpenBackend{oversizedFileBackend{content: content}}, query.Options{MemoryBytes: 1 << 20})
		var clients sync.WaitGroup
		for index := range 3 {
			clients.Go(func() {
				client, request := &steadyClient{ResponseRecorder: httptest.NewRecorder(), pageTime: 900 * time.Millisecond}, newFileRequest()
				handler.ServeHTTP(client, request.WithContext(endpoint.WithBacklog(request.Context(), client)))
				if !bytes.Equal(client.Body.Bytes(), content) {
					t.Errorf("client %d: expected the file, actual status %d with %d bytes", index, client.Code, client.Body.Len())
				}
			})
		}
		clients.Wait()
	})
}
