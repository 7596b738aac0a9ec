// Package storeclient is the client side of a store's bulk endpoints: segment
// uploads, segment copies, snapshot files and queries of buckets.
//
// No request has a deadline. A request fails with ErrStalled when the store
// neither moves bytes nor sends "102 Processing" for the stall timeout, so a
// large transfer may take any time while a paused store is detected quickly.
// Progress is reported to the activity observer of the context.
package storeclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/wire/transport"
)

// Paths of a store's internal endpoint.
const (
	// SegmentsPath takes a PUT of a segment, and a GET of SegmentsPath+"/FIRST/LAST".
	SegmentsPath = "/store/segments"
	// StatesPath takes a GET of StatesPath+"/CHECKPOINT".
	StatesPath = "/store/states"
)

const (
	// KeepAliveInterval is how often a busy store sends "102 Processing".
	KeepAliveInterval = transport.KeepAliveInterval
	// DefaultStallTimeout is the default of Client.StallTimeout.
	DefaultStallTimeout = 6 * transport.KeepAliveInterval

	// LargeUploadBytes is the size from which an upload waits for credit.
	LargeUploadBytes = 256 << 10

	maxErrorBytes = 4096
)

// Errors of a store, matched by errors.Is. Any other error is transient.
var (
	// ErrDiskFull reports a store without space. Another store, or a later attempt, may succeed.
	ErrDiskFull = errors.New("store disk is full")
	// ErrConflict reports that the store holds different content for the same range.
	ErrConflict = errors.New("store holds different content for the range")
	// ErrOtherIdentity reports a segment of another chain, engine, format version or segment size.
	ErrOtherIdentity = errors.New("segment has another identity than the store")
	// ErrInvalidSegment reports a segment that failed validation: the uploaded copy is damaged.
	ErrInvalidSegment = errors.New("segment is damaged")
	// ErrNotFound reports a file that the stores cannot supply.
	ErrNotFound = errors.New("not found on the stores")
	// ErrMirrorsUnavailable reports a bucket for which the mirrors gave this store no definite answer.
	// Another store, or a later attempt, may succeed.
	ErrMirrorsUnavailable = errors.New("the store gets no answer from the mirrors")
	// ErrDiskBlocked reports a store that cannot load a bucket because its disk does not respond.
	ErrDiskBlocked = errors.New("the store cannot load buckets")
	// ErrStalled reports a store that made no progress for the stall timeout.
	ErrStalled = httpclient.ErrStalled
)

var errorsByStatus = map[int]error{
	http.StatusInsufficientStorage: ErrDiskFull,
	http.StatusConflict:            ErrConflict,
	http.StatusPreconditionFailed:  ErrOtherIdentity,
	http.StatusUnprocessableEntity: ErrInvalidSegment,
	http.StatusFailedDependency:    ErrMissingObject,
	http.StatusNotFound:            ErrNotFound,
	http.StatusGatewayTimeout:      ErrMirrorsUnavailable,
	http.StatusLocked:              ErrDiskBlocked,
}

// WriteError writes the response from which a Client recovers err.
func WriteError(response http.ResponseWriter, err error) {
	statusCode := http.StatusServiceUnavailable
	for candidate, sentinel := range errorsByStatus {
		if errors.Is(err, sentinel) {
			statusCode = candidate
		}
	}
	http.Error(response, err.Error(), statusCode)
}

// remoteError has the store's message and the sentinel of its status code, if any.
type remoteError struct {
	message  string
	sentinel error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.sentinel }

// Client calls stores. It is safe for concurrent use.
type Client struct {
	// StallTimeout may be changed before the first request.
	StallTimeout time.Duration

	httpClient *http.Client
}

// New returns a client that authenticates with credentials.
func New(credentials *transport.Credentials) *Client {
	return &Client{StallTimeout: DefaultStallTimeout, httpClient: transport.NewBulkClient(credentials)}
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// startStallTimer returns the context of one request, for which each received byte is progress.
func (c *Client) startStallTimer(ctx context.Context) (context.Context, *httpclient.StallTimer) {
	ctx, stall := httpclient.StartStallTimer(ctx, c.StallTimeout)
	noteProgress := activity.GetObserver(ctx)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		transport.SetReadObserver(info.Conn, func() {
			if ctx.Err() == nil { // The connection outlives the request.
				stall.Reset()
				noteProgress()
			}
		})
	}}), stall
}

// send returns a 2xx response, whose body the caller closes, or an error.
func (c *Client) send(request *http.Request) (*http.Response, error) {
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, cmp.Or(context.Cause(request.Context()), err)
	}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // the status code is the answer
	return nil, &remoteError{
		message:  fmt.Sprintf("%s (HTTP %d)", strings.TrimSpace(string(message)), response.StatusCode),
		sentinel: errorsByStatus[response.StatusCode],
	}
}
