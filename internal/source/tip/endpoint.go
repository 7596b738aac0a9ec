package tip

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	json "github.com/go-json-experiment/json/v1" // It has the rules of encoding/json, and decodes a page in under a third of the time.

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
)

const (
	// maxReplyBytes bounds one reply. A ledger of the public network takes a few MiB.
	maxReplyBytes = 256 << 20
	// defaultStallTimeout is how long a call may receive nothing.
	defaultStallTimeout = 5 * time.Second
	// maxMessageCharacters bounds the endpoint's text in an error.
	maxMessageCharacters = 300
	// maxRateLimitedAttempts is how often one call is sent while the endpoint asks to retry later.
	maxRateLimitedAttempts = 8
	// defaultRetryDelay applies to a 429 without Retry-After.
	defaultRetryDelay = time.Second
)

// endpoint calls one URL. It is safe for concurrent use. Its errors name it by
// scheme and host alone, since providers put keys in the path too.
type endpoint struct {
	url          string
	name         string
	httpClient   *http.Client
	stallTimeout time.Duration

	passphrase atomic.Pointer[string]
	latest     atomic.Pointer[Latest]
	latestSeen atomic.Uint32 // the newest ledger that a reply has named
	// largeReplyAnchor is the last result of getLatestLedger, if its meta was large.
	largeReplyAnchor atomic.Pointer[chain.Anchor]
	pageSizer        pageSizer
	// retryTime is the time before which the endpoint has asked for no request.
	retryTime atomic.Pointer[time.Time]
}

func newEndpoint(rawURL string) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the network URL is not of the form http[s]://HOST[:PORT][/PATH]")
	}
	transport := httpclient.NewTransport()
	transport.DisableCompression = false // base64 shrinks; maxReplyBytes limits the inflated reply
	httpClient := &http.Client{Transport: transport, CheckRedirect: httpclient.RequireSameOrigin}
	c := &endpoint{url: rawURL, name: httpclient.GetOrigin(parsed), httpClient: httpClient, stallTimeout: defaultStallTimeout}
	c.pageSizer.size, c.pageSizer.maxSize = MaxPageLedgers, MaxPageLedgers
	c.retryTime.Store(new(time.Time))
	return c, nil
}

func (c *endpoint) getRetryDelay() time.Duration { return time.Until(*c.retryTime.Load()) }

// errRateLimited reports a reply that asks for a later retry.
var errRateLimited = errors.New("the endpoint limits the request rate")

// rpcError is the error object of a JSON-RPC reply.
type rpcError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (e *rpcError) Error() string {
	return fmt.Sprintf("error %d: %.*q", e.Code, maxMessageCharacters, e.Message)
}

// callMethod decodes the result of a JSON-RPC 2.0 call into result. It waits as long as Retry-After states.
func (c *endpoint) callMethod(ctx context.Context, method string, parameters, result any) (err error) {
	for range maxRateLimitedAttempts {
		if delay := c.getRetryDelay(); delay > 0 && !wait.Sleep(ctx, delay) {
			return fmt.Errorf("%s at network %s: %w: %w", method, c.name, errRateLimited, context.Cause(ctx))
		}
		if err = c.attemptCall(ctx, method, parameters, result); !errors.Is(err, errRateLimited) {
			break
		}
	}
	return err
}

func (c *endpoint) attemptCall(ctx context.Context, method string, parameters, result any) error {
	ctx, stall := httpclient.StartStallTimer(ctx, c.stallTimeout)
	defer stall.Stop()
	err := c.exchangeMessages(ctx, stall, method, parameters, result)
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if wrapper, ok := errors.AsType[*url.Error](err); ok {
		err = wrapper.Err // the wrapper quotes the URL
	}
	return fmt.Errorf("%s at network %s: %w", method, c.name, err)
}

func (c *endpoint) exchangeMessages(ctx context.Context, stall *httpclient.StallTimer, method string, parameters, result any) error {
	body, err := json.Marshal(struct {
		Version    string `json:"jsonrpc"`
		ID         int    `json:"id"`
		Method     string `json:"method"`
		Parameters any    `json:"params,omitempty"`
	}{"2.0", 1, method, parameters})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	delay := httpclient.ParseRetryAfter(response.Header.Get("Retry-After"), time.Now())
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable && delay > 0 {
		// The jitter keeps the processes that share one limit from retrying at the same moment.
		c.retryTime.Store(new(time.Now().Add(cmp.Or(delay, defaultRetryDelay) + rand.N(defaultRetryDelay/2))))
		return fmt.Errorf("HTTP status %d: %w", response.StatusCode, errRateLimited)
	}
	content, err := io.ReadAll(io.LimitReader(stall.MonitorBody(response.Body), maxReplyBytes+1))
	if err != nil {
		return err
	}
	if len(content) > maxReplyBytes {
		return fmt.Errorf("the reply exceeds %d bytes", maxReplyBytes)
	}
	reply := struct {
		Result any       `json:"result"`
		Error  *rpcError `json:"error"`
	}{Result: result}
	err = json.Unmarshal(content, &reply)
	switch {
	case err == nil && reply.Error != nil:
		return reply.Error
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("HTTP status %d", response.StatusCode)
	case err != nil:
		return fmt.Errorf("the reply is not Stellar RPC: %w", err)
	}
	return nil
}
