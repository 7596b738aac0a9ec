// Package tip is the client of the trusted Stellar RPC endpoint, which supplies
// the newest ledgers and their hashes. Each call makes one attempt.
package tip

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

const (
	// maxReplyBytes bounds one reply. A ledger of the public network takes a few MiB.
	maxReplyBytes = 256 << 20
	// stallTimeout is how long a call may receive nothing.
	stallTimeout = 5 * time.Second
	// maxMessageCharacters bounds the endpoint's text in an error.
	maxMessageCharacters = 300
)

// Client calls one endpoint. It is safe for concurrent use. Its errors name the
// endpoint by scheme and host alone, since providers put keys in the path too.
type Client struct {
	url        string
	name       string
	httpClient *http.Client
	latest     atomic.Pointer[Latest]
	// largeReplyAnchor is the last result of getLatestLedger, if its meta was large.
	largeReplyAnchor atomic.Pointer[chain.Anchor]
}

// NewClient returns a client for an http or https URL, which may contain credentials.
func NewClient(rawURL string) (*Client, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the network URL is not of the form http[s]://HOST[:PORT][/PATH]")
	}
	transport := httpclient.NewTransport()
	transport.DisableCompression = false // base64 shrinks; maxReplyBytes limits the inflated reply
	httpClient := &http.Client{Transport: transport, CheckRedirect: httpclient.RequireSameOrigin}
	return &Client{url: rawURL, name: httpclient.GetOrigin(parsed), httpClient: httpClient}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// String returns the endpoint without credentials.
func (c *Client) String() string { return c.name }

// rpcError is the error object of a JSON-RPC reply.
type rpcError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (e *rpcError) Error() string {
	return fmt.Sprintf("error %d: %.*q", e.Code, maxMessageCharacters, e.Message)
}

// callMethod decodes the result of a JSON-RPC 2.0 call into result.
func (c *Client) callMethod(ctx context.Context, method string, parameters, result any) error {
	ctx, stall := httpclient.StartStallTimer(ctx, stallTimeout)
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

func (c *Client) exchangeMessages(ctx context.Context, stall *httpclient.StallTimer, method string, parameters, result any) error {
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
