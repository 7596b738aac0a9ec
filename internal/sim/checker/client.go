package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// Values of Operation.Kind, beside the names of the RPC methods.
const (
	kindLeaderStatus   = "leader_status"
	kindStatus         = "status"
	kindLedger         = "ledger"
	kindTransaction    = "transaction"
	kindAccount        = "account"
	kindAccountHistory = "account_history"
	kindArchiveFile    = "archive_file"
	kindArchiveRoot    = "archive_root"
	kindReadyz         = "readyz"
	kindProbe          = "probe"
)

// maxErrorBytes is how much of an error reply is read.
const maxErrorBytes = 1024

var (
	clockStart = time.Now()
	// bodyBuffers has a *sync.Pool of *bytes.Buffer for each kind of request, so that a small reply does not hold a large buffer.
	bodyBuffers sync.Map
)

// client turns requests to one endpoint into operations.
type client struct {
	endpoint string // base URL
	http     *http.Client
	// acceptsClearedMerges is true for the engine none; see pendingOutputPattern.
	acceptsClearedMerges bool
	accept               string            // the Accept header, or empty
	inspectHeader        func(http.Header) // if set, receives the header of a reply
}

func newClients(endpoints []string, timeout time.Duration, hasNoMeta bool) []client {
	transport := httpclient.NewTransport()
	transport.ReadBufferSize = 64 << 10
	httpClient := &http.Client{Timeout: timeout, Transport: transport}
	clients := make([]client, len(endpoints))
	for index, endpoint := range endpoints {
		clients[index] = client{endpoint: strings.TrimSuffix(endpoint, "/"), http: httpClient, acceptsClearedMerges: hasNoMeta}
	}
	return clients
}

func (o *Operation) setDefect(kind ViolationKind, format string, arguments ...any) {
	if o.Defect == nil {
		defect := NewViolation(kind, format, arguments...)
		o.Outcome, o.Defect = OutcomeInvalid, &defect
	}
}

func (o *Operation) setWatermark(watermark chain.Sequence) {
	o.AtLeast, o.AtMost = watermark, watermark
}

// send makes one request, a POST if it has a body, and gives the body of a 200
// reply to consume. An error of consume means that the reply was cut short.
func (c client) send(ctx context.Context, kind, path string, body []byte, consume func(io.Reader) error) *Operation {
	operation := &Operation{Endpoint: c.endpoint, Kind: kind, Request: path, AtMost: unbounded, Invoked: time.Since(clockStart)}
	method := http.MethodGet
	if body != nil {
		method, operation.Request = http.MethodPost, string(body)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+path, bytes.NewReader(body))
	var response *http.Response
	if err == nil {
		request.Header.Set("Content-Type", "application/json")
		if c.accept != "" {
			request.Header.Set("Accept", c.accept)
		}
		if c.acceptsClearedMerges {
			request.Header.Set("Ledgersync-Accept-Cleared-Merges", "true")
		}
		response, err = c.http.Do(request)
	}
	if err == nil {
		defer response.Body.Close()
		operation.HeadersReceived = time.Since(clockStart)
		if c.inspectHeader != nil {
			c.inspectHeader(response.Header)
		}
		if response.StatusCode == http.StatusOK {
			operation.Outcome, err = OutcomeOK, consume(response.Body)
		} else {
			operation.classifyError(response)
		}
	}
	operation.Returned = time.Since(clockStart)
	if err != nil {
		operation.Outcome, operation.Detail = OutcomeNoReply, err.Error()
	}
	return operation
}

func (o *Operation) classifyError(response *http.Response) {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // only describes the error
	o.Detail = strings.TrimSpace(string(body))
	switch response.StatusCode {
	case http.StatusNotFound:
		o.Outcome = OutcomeNotFound
	case http.StatusConflict:
		o.Outcome = OutcomeNotSynced
	case http.StatusServiceUnavailable:
		o.Outcome = OutcomeUnavailable
	default:
		o.setDefect(ViolationInvalidReply, "unexpected status %s: %s", response.Status, o.Detail)
	}
}

// sendJSON is send with a reply that is decoded into reply.
func (c client) sendJSON(ctx context.Context, kind, path string, body []byte, reply any) *Operation {
	return c.sendAndDecode(ctx, kind, path, body, func(content []byte) error { return json.Unmarshal(content, reply) })
}

// sendAndDecode is send with a reply that is given whole to decode, which must not retain it.
func (c client) sendAndDecode(ctx context.Context, kind, path string, body []byte, decode func([]byte) error) *Operation {
	stored, _ := bodyBuffers.LoadOrStore(kind, &sync.Pool{New: func() any { return new(bytes.Buffer) }})
	pool := stored.(*sync.Pool)
	var buffer *bytes.Buffer // a request that waits for its reply holds none
	operation := c.send(ctx, kind, path, body, func(body io.Reader) error {
		buffer = pool.Get().(*bytes.Buffer)
		buffer.Reset()
		_, err := buffer.ReadFrom(body)
		return err
	})
	if buffer == nil {
		operation.replyHash = xxhash.Sum64(nil)
		return operation
	}
	defer pool.Put(buffer)
	operation.replyHash = xxhash.Sum64(buffer.Bytes())
	if operation.Outcome == OutcomeOK {
		if err := decode(buffer.Bytes()); err != nil {
			operation.setDefect(ViolationInvalidReply, "decode the reply: %v", err)
		}
	}
	return operation
}
