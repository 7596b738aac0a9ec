package tip

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/creachadair/jrpc2"
	json "github.com/go-json-experiment/json/v1" // It has the rules of encoding/json, and decodes a page in under a third of the time.
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// maxReplyBytes bounds one reply: the largest ledger in base64, and its other fields. One of the public network takes a few MiB.
	maxReplyBytes = (archive.MaxLedgerBytes+2)/3*4 + 64<<10
	// largeReplyBytes is the size from which a reply needs archive.LargeInputSlot. A page of ordinary ledgers stays below it.
	largeReplyBytes = 4 * archive.LargeLedgerBytes
	// defaultStallTimeout is how long a call may receive nothing.
	defaultStallTimeout = httpclient.StallTimeout / 2
	// maxMessageCharacters bounds the endpoint's text in an error.
	maxMessageCharacters = 300
	// maxRateLimitWait is how long one call waits in all while the endpoint asks to retry later.
	maxRateLimitWait = httpclient.StallTimeout
	// defaultRetryDelay applies to a 429 without Retry-After.
	defaultRetryDelay = httpclient.MaxBackoff / 2
)

// endpoint calls one URL. It is safe for concurrent use. Its errors name it by
// scheme and host alone, since providers put keys in the path too.
type endpoint struct {
	url          string
	address      *url.URL
	name         string
	httpClient   *http.Client
	stallTimeout time.Duration
	// siblings holds every endpoint of the client.
	siblings []*endpoint
	// expectedPassphrase is Client.passphrase.
	expectedPassphrase *atomic.Pointer[string]

	// isFailing is true if the client's last call to the endpoint got no usable answer.
	isFailing  atomic.Bool
	passphrase atomic.Pointer[string]
	latest     atomic.Pointer[Latest]
	latestSeen atomic.Uint32 // the newest ledger that a reply has named
	// largeReplyAnchor is the last result of getLatestLedger, if its meta was large.
	largeReplyAnchor atomic.Pointer[chain.Anchor]
	pageSizer        pageSizer
	// ledgerStallCount counts the consecutive timeouts of a page of one ledger.
	ledgerStallCount atomic.Int32
	// mismatch is set if the last passphrase of the endpoint was that of another network.
	mismatch atomic.Pointer[MixedNetworksError]
	// hashCheck is nil unless the endpoint has failed to offer getNetwork.
	hashCheck atomic.Pointer[hashCheck]
	// passphraseFailureCount counts the failures of getNetwork since another method last failed too.
	passphraseFailureCount atomic.Int32
	// passphraseRateLimitCount counts the rate-limited replies to getNetwork since another method last had one.
	passphraseRateLimitCount atomic.Int32
	// pollFailure is set while GetLatestAnchor gets no usable answer.
	pollFailure atomic.Pointer[Failure]
	// pollSuccessTime is when the endpoint last gave GetLatestAnchor a usable answer.
	pollSuccessTime atomic.Pointer[time.Time]
	// isUnhealthy is the endpoint's last statement to CheckHealth. A failed call leaves it unchanged.
	isUnhealthy atomic.Bool
	// failsOnlyGetNetwork is true once another method has answered throughout maxPassphraseFailures.
	failsOnlyGetNetwork atomic.Bool
	// unreadAnchor is a newest ledger that GetLatestAnchor has not considered yet, or nil.
	unreadAnchor atomic.Pointer[chain.Anchor]
	breaker      httpclient.Breaker
}

func newEndpoint(rawURL string) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the network URL is not of the form http[s]://HOST[:PORT][/PATH]")
	}
	transport := httpclient.NewTransport()
	transport.DisableCompression = false // base64 shrinks; maxReplyBytes limits the inflated reply
	httpClient := &http.Client{Transport: transport, CheckRedirect: httpclient.RequireSameOrigin}
	c := &endpoint{url: rawURL, address: parsed, name: httpclient.GetOrigin(parsed), httpClient: httpClient, stallTimeout: defaultStallTimeout}
	c.pageSizer.size, c.pageSizer.maxSize = MaxPageLedgers, MaxPageLedgers
	return c, nil
}

func (c *endpoint) getRetryDelay() time.Duration { return time.Until(c.breaker.GetRetryAfterTime()) }

// errRateLimited reports a reply that asks for a later retry.
var errRateLimited = errors.New("the endpoint limits the request rate")

// rpcError is the error object of a JSON-RPC reply.
type rpcError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	// displayMessage is Message without the secrets of the URL.
	displayMessage string
}

func (e *rpcError) Error() string {
	return fmt.Sprintf("error %d: %.*q", e.Code, maxMessageCharacters, e.displayMessage)
}

// statusError is an HTTP status other than 200, without the error object of JSON-RPC.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// errNoPassphrase reports a reply to getNetwork without a passphrase.
var errNoPassphrase = errors.New("reports no passphrase")

// isRefusal reports whether err says that the endpoint, or its gateway, does not offer a method.
func isRefusal(err error) bool {
	refusal, isRPC := errors.AsType[*rpcError](err)
	status, isStatus := errors.AsType[statusError](err)
	return isRPC && refusal.Code != int(jrpc2.InternalError) || isStatus && (status < http.StatusInternalServerError || status == http.StatusNotImplemented) ||
		errors.Is(err, errNoPassphrase)
}

// redactText returns the start of text, which the server has influenced, without the secrets of the URL.
func (c *endpoint) redactText(text string) string {
	return httpclient.HideAllButOrigin(text, c.address)
}

// redactError is redactText for an error of net/http or of the decoder.
func (c *endpoint) redactError(err error) error { return httpclient.RedactError(err, c.address) }

// callMethod decodes the result of a JSON-RPC 2.0 call into result. It sends no request before the time that
// Retry-After states, and waits for that time only if it is near and no other endpoint can answer sooner.
func (c *endpoint) callMethod(ctx context.Context, method string, parameters, result any) error {
	for deadline := time.Now().Add(maxRateLimitWait); ; {
		if err := c.waitForRetryTime(ctx, method, deadline); err != nil {
			return err
		}
		if err := c.attemptCall(ctx, method, parameters, result); !errors.Is(err, errRateLimited) {
			return err
		}
		if method != rpc.GetNetworkMethodName {
			c.passphraseRateLimitCount.Store(0)
		}
	}
}

// waitForRetryTime returns errRateLimited unless a request may be sent, by deadline and before another endpoint can answer.
func (c *endpoint) waitForRetryTime(ctx context.Context, method string, deadline time.Time) error {
	maxWait := time.Until(deadline)
	if c.hasAlternative() {
		maxWait = 0
	}
	if c.breaker.WaitForRetryAfter(ctx, maxWait) != nil {
		retryTime := c.breaker.GetRetryAfterTime().UTC().Format(time.RFC3339)
		return fmt.Errorf("%s at network %s: %w until %s", method, c.name, errRateLimited, retryTime)
	}
	return nil
}

// hasAlternative reports whether another endpoint that is not known to fail accepts a request sooner.
func (c *endpoint) hasAlternative() bool {
	return slices.ContainsFunc(c.siblings, func(other *endpoint) bool {
		return !other.isFailing.Load() && other.breaker.GetRetryAfterTime().Before(c.breaker.GetRetryAfterTime())
	})
}

// recordOutcome sets isFailing after a call of the client has ended with err.
func (c *endpoint) recordOutcome(err error) {
	_, isOutside := errors.AsType[*OutOfWindowError](err)
	c.isFailing.Store(err != nil && !isOutside && !errors.Is(err, errRateLimited))
}

func (c *endpoint) attemptCall(ctx context.Context, method string, parameters, result any) error {
	err := c.exchangeMessages(ctx, method, parameters, result)
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("%s at network %s: %w", method, c.name, err)
}

func (c *endpoint) exchangeMessages(ctx context.Context, method string, parameters, result any) error {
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
		return c.redactError(err)
	}
	request.Header.Set("Content-Type", "application/json")
	client := &httpclient.Client{Sender: c.httpClient, Address: c.address, StallTimeout: c.getStallTimeout(ctx, method)}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	delay := httpclient.ParseRetryAfter(response.Header.Get("Retry-After"), time.Now())
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable && delay > 0 {
		// The jitter keeps the processes that share one limit from retrying at the same moment.
		c.breaker.RecordRetryAfter(response.StatusCode, cmp.Or(delay, defaultRetryDelay)+rand.N(defaultRetryDelay/2))
		return fmt.Errorf("HTTP status %d: %w", response.StatusCode, errRateLimited)
	}
	var slot archive.LargeInputSlot
	defer slot.Release()
	content, err := readReply(ctx, response.Body, &slot)
	if errors.Is(err, errReplyTooLarge) {
		return err
	} else if err != nil {
		return c.redactError(err)
	}
	reply := struct {
		Result any       `json:"result"`
		Error  *rpcError `json:"error"`
	}{Result: result}
	err = json.Unmarshal(content, &reply)
	switch {
	case err == nil && reply.Error != nil:
		reply.Error.displayMessage = c.redactText(reply.Error.Message)
		return reply.Error
	case response.StatusCode != http.StatusOK:
		return statusError(response.StatusCode)
	case err != nil:
		return fmt.Errorf("the reply is not Stellar RPC: %w", c.redactError(err))
	}
	if page, isPage := result.(compactor); isPage {
		page.compact()
	}
	return nil
}
