// Package nodeclient reads from the public HTTP port of a node.
package nodeclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	json "github.com/go-json-experiment/json/v1" // It has the rules of encoding/json, and decodes a page of a statement faster.

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeidentity"
	"ledgersync/internal/wire/protocol"
)

const (
	// DefaultRetryTimeout outlasts a coordinator failover or the restart of a store.
	DefaultRetryTimeout = 3 * httpclient.StallTimeout

	maxReplyBytes = 3 * archive.MaxLedgerBytes
	maxErrorBytes = 32 << 10
)

// Client is a node's client. It is safe for concurrent use. A copy shares the
// connections and may have other timeouts.
type Client struct {
	// RetryTimeout is how long after its first failure a request is repeated, if
	// it fails with a network error or a status of 429, 502, 503 or 504. It starts
	// again after an attempt that has received more of the body than every earlier one.
	RetryTimeout time.Duration
	// StallTimeout fails an attempt that receives nothing for this long, or less than StallBytes in one read.
	StallTimeout time.Duration
	StallBytes   int
	// AcceptsUnprovenMerges sends archive.AcceptUnprovenMergesHeader.
	AcceptsUnprovenMerges bool
	// ExpectedNode, unless empty, fails each request that another node answers with nodeidentity.ErrOtherNode.
	ExpectedNode nodeidentity.Set

	baseURL *url.URL
	token   string
	http    *http.Client
	breaker *httpclient.Breaker
}

// New returns the client of the node at an http or https URL, which may have a
// path prefix. token is the bearer token, or empty.
func New(nodeURL, token string) (*Client, error) {
	baseURL, err := url.Parse(nodeURL)
	if err != nil || (baseURL.Scheme != "http" && baseURL.Scheme != "https") || baseURL.Host == "" || baseURL.RawQuery != "" || baseURL.Fragment != "" {
		return nil, fmt.Errorf("node URL is %.200q, expected http://HOST:PORT or https://HOST:PORT", httpclient.RedactInvalidURL(nodeURL))
	}
	transport := httpclient.NewTransport()
	transport.ReadBufferSize = 64 << 10
	return &Client{
		RetryTimeout: DefaultRetryTimeout, StallTimeout: httpclient.LongStallTimeout, breaker: new(httpclient.Breaker),
		baseURL: baseURL, token: token, http: &http.Client{Transport: transport, CheckRedirect: httpclient.ConfineCredentials},
	}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// StatusError is a reply with a status other than 200.
type StatusError struct {
	StatusCode int    `json:"-"`
	Code       string `json:"code"`
	Message    string `json:"message"`
	// Halt is set if the node withholds its watermark, and is halted.
	Halt *protocol.HaltSummary `json:"halt"`
}

func (e *StatusError) Error() string {
	if e.Message == "" {
		return fmt.Sprintf("HTTP status %d", e.StatusCode)
	}
	return fmt.Sprintf("HTTP status %d: %q", e.StatusCode, e.Message)
}

// IsTransient reports whether a repetition of the request may succeed.
func (e *StatusError) IsTransient() bool {
	switch e.StatusCode {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	default:
		return false
	}
}

// IsTokenRefused reports whether the token is invalid or lacks the scope. A 403 of a proxy has no Code.
func (e *StatusError) IsTokenRefused() bool {
	return e.StatusCode == http.StatusUnauthorized || e.Code == "permission_denied"
}

// errTruncatedJSON reports a body that ends within its value, as when a proxy hides a broken connection.
var errTruncatedJSON = errors.New("it is truncated")

// readStatusError decodes a reply that has failed. A proxy's message may quote the URL.
func (c *Client) readStatusError(response *http.Response) *StatusError {
	failure := &StatusError{StatusCode: response.StatusCode}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(failure) // A proxy's body need not be JSON.
	failure.Message = httpclient.HideAllButOrigin(failure.Message, c.baseURL)
	return failure
}

// Get calls consume with the body of a successful reply to path, which may have
// a query. If the body breaks off, it calls consume again with a new one. Any
// other error of consume ends the call.
func (c *Client) Get(ctx context.Context, path string, consume func(body io.Reader) error) error {
	return c.send(ctx, http.MethodGet, path, nil, consume)
}

// send is Get for any method that is safe to repeat. content is JSON, or nil.
func (c *Client) send(ctx context.Context, method, path string, content []byte, consume func(body io.Reader) error) error {
	var maxReceivedBytes int64
	err := httpclient.Retry(ctx, c.RetryTimeout, func() httpclient.Attempt {
		body, _, err := c.openBody(ctx, method, path, content)
		if err != nil {
			status, isStatus := errors.AsType[*StatusError](err)
			return httpclient.Attempt{Err: err, IsTransient: !errors.Is(err, nodeidentity.ErrOtherNode) && (!isStatus || status.IsTransient())}
		}
		defer body.Close()
		observed := &observedBody{Reader: body}
		if err = consume(observed); err != nil && observed.err != nil {
			err = observed.err
		}
		hasAdvanced := observed.receivedBytes > maxReceivedBytes
		maxReceivedBytes = max(maxReceivedBytes, observed.receivedBytes)
		return httpclient.Attempt{Err: err, IsTransient: observed.err != nil || errors.Is(err, errTruncatedJSON), HasAdvanced: hasAdvanced}
	})
	if err == nil || err == ctx.Err() { //nolint:errorlint // Retry returns it as it is.
		return err
	}
	path, query, _ := strings.Cut(path, "?")
	route := url.URL{Path: "/" + strings.TrimPrefix(path, "/"), RawQuery: query}
	return fmt.Errorf("%s %s%s: %w", method, strings.TrimRight(httpclient.GetDisplayURL(c.baseURL), "/"), &route, err)
}

// observedBody counts the bytes of a reply, and keeps the failure of its connection.
type observedBody struct {
	io.Reader
	receivedBytes int64
	err           error
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	count, err := b.Reader.Read(buffer)
	b.receivedBytes += int64(count)
	if !errors.Is(err, io.EOF) {
		b.err = cmp.Or(b.err, err)
	}
	return count, err
}

// Open sends one request without a body, and returns the body of a successful
// reply with its size, which is -1 if unknown. It does not retry.
func (c *Client) Open(ctx context.Context, method, path string) (body io.ReadCloser, sizeBytes int64, err error) {
	return c.openBody(ctx, method, path, nil)
}

func (c *Client) openBody(ctx context.Context, method, path string, content []byte) (io.ReadCloser, int64, error) {
	path, query, _ := strings.Cut(path, "?")
	target := c.baseURL.JoinPath(path)
	target.RawQuery = query
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(content))
	if err != nil {
		return nil, 0, httpclient.RedactError(err, c.baseURL)
	}
	if content != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header.Set(archive.AcceptClearedMergesHeader, "true")
	if c.AcceptsUnprovenMerges {
		request.Header.Set(archive.AcceptUnprovenMergesHeader, "true")
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	c.ExpectedNode.SetHeader(request.Header)
	var failure *StatusError
	client := httpclient.Client{Sender: c.http, Address: c.baseURL, StallTimeout: c.StallTimeout, StallBytes: c.StallBytes, Breaker: c.breaker}
	// A node states 1 s in each 503 of its own, which may concern one file. A lost segment would otherwise delay all others.
	client.IgnoresRetryAfter = func(response *http.Response) bool {
		failure = c.readStatusError(response)
		return failure.StatusCode == http.StatusServiceUnavailable && failure.Code != "" && response.Header.Get("Retry-After") == "1"
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, 0, err
	}
	if err := c.ExpectedNode.CheckReply(response.Header); err != nil {
		response.Body.Close()
		return nil, 0, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, response.ContentLength, nil
	}
	defer response.Body.Close()
	if failure == nil {
		failure = c.readStatusError(response)
	}
	return nil, 0, failure
}

// GetJSON decodes the reply to path into reply.
func (c *Client) GetJSON(ctx context.Context, path string, reply any) error {
	return c.Get(ctx, path, newJSONConsumer(reply))
}

// PostJSON is GetJSON for a query with a body. It is repeated as Get is.
func (c *Client) PostJSON(ctx context.Context, path string, request, reply any) error {
	content, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.send(ctx, http.MethodPost, path, content, newJSONConsumer(reply))
}

func newJSONConsumer(reply any) func(io.Reader) error {
	return func(body io.Reader) error {
		content, err := io.ReadAll(io.LimitReader(body, maxReplyBytes))
		if err == nil {
			err = json.Unmarshal(content, reply)
		}
		if _, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax && endsWithinValue(content) {
			err = errTruncatedJSON
		}
		if err != nil {
			return fmt.Errorf("reply is not the expected JSON: %w", err)
		}
		return nil
	}
}

// endsWithinValue reports whether content is the start of a JSON value, but not a whole one.
func endsWithinValue(content []byte) bool {
	err := json.NewDecoder(bytes.NewReader(content)).Decode(new(json.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (*protocol.Status, error) {
	status := new(protocol.Status)
	if err := c.GetJSON(ctx, "/v1/status", status); err != nil {
		return nil, err
	}
	return status, nil
}

// Header is a ledger with only its header fields, and the content digest as of it.
type Header struct {
	chain.Ledger
	ContentDigest chain.Hash
}

// GetHeader returns a stitched ledger's header, with its hash recomputed. For
// sequence 0 it returns the zero Header, which precedes genesis.
func (c *Client) GetHeader(ctx context.Context, sequence chain.Sequence) (Header, error) {
	if sequence == 0 {
		return Header{}, nil
	}
	var reply struct {
		Header        []byte     `json:"header_xdr"`
		ContentDigest chain.Hash `json:"content_digest"`
	}
	if err := c.GetJSON(ctx, fmt.Sprintf("/v1/ledgers/%d", sequence), &reply); err != nil {
		return Header{}, err
	}
	ledger, err := archive.NewLedger(reply.Header)
	if err == nil && ledger.Sequence != sequence {
		err = fmt.Errorf("expected ledger %d, actual %d", sequence, ledger.Sequence)
	}
	if err != nil {
		return Header{}, fmt.Errorf("header of ledger %d from the node: %w", sequence, err)
	}
	return Header{Ledger: ledger, ContentDigest: reply.ContentDigest}, nil
}
