// Package tip is the client of the trusted Stellar RPC endpoints, which supply
// the newest ledgers and their hashes. A call tries each endpoint once, apart
// from the repeats that an endpoint's rate limit or page limit asks for.
package tip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

const (
	// staleTimeout is how long the preferred endpoint may report no new ledger before the next one is preferred.
	staleTimeout = httpclient.StallTimeout
	// slowAnswerTimeout is how long a call to all endpoints waits for the others after one has answered.
	// The calls to those continue in the background for staleTimeout.
	slowAnswerTimeout = staleTimeout / 20
	// For rateLimitMemory after every endpoint has refused a request for its rate, polls are limitedPollInterval apart.
	rateLimitMemory     = httpclient.LongStallTimeout
	limitedPollInterval = rateLimitMemory / 20
)

// Client calls the endpoints of one network. It is safe for concurrent use.
type Client struct {
	endpoints []*endpoint
	// background bounds the calls that outlast their caller. Close cancels it.
	background       context.Context
	cancelBackground context.CancelFunc
	// passphrase is that of the network. An endpoint that reports another is not used.
	passphrase atomic.Pointer[string]
	// announcedLedger is the last argument of AnnounceLedger.
	announcedLedger atomic.Uint32

	mutex          sync.Mutex
	preferredIndex int
	latestSeen     chain.Sequence
	progressTime   time.Time // of the last change of latestSeen or preferredIndex
}

// NewClient returns a client for http or https URLs, which may contain credentials.
func NewClient(rawURLs ...string) (*Client, error) {
	if len(rawURLs) == 0 {
		return nil, errors.New("no network URL is given")
	}
	c := &Client{progressTime: time.Now()}
	for _, rawURL := range rawURLs {
		e, err := newEndpoint(rawURL)
		if err != nil {
			return nil, err
		}
		c.endpoints = append(c.endpoints, e)
	}
	for _, e := range c.endpoints {
		e.siblings, e.expectedPassphrase = c.endpoints, &c.passphrase
	}
	c.background, c.cancelBackground = context.WithCancel(context.Background())
	return c, nil
}

// RequirePassphrase states the network. Without it, or if passphrase is empty, the first endpoint that answers does.
func (c *Client) RequirePassphrase(passphrase string) {
	if passphrase != "" {
		c.passphrase.Store(&passphrase)
	}
}

// AnnounceLedger states that some endpoint has ledger, so that one which lags behind it is not the only one asked.
func (c *Client) AnnounceLedger(ledger chain.Sequence) { c.announcedLedger.Store(uint32(ledger)) }

// Close cancels the calls in the background, and closes the idle connections.
func (c *Client) Close() {
	c.cancelBackground()
	for _, e := range c.endpoints {
		e.httpClient.CloseIdleConnections()
	}
}

// String returns the endpoints without credentials.
func (c *Client) String() string {
	names := make([]string, len(c.endpoints))
	for index, e := range c.endpoints {
		names[index] = e.name
	}
	return strings.Join(names, ", ")
}

// GetLatestSeen returns the newest ledger in the last replies of the endpoints, also of failing ones, without a request. It falls if an endpoint has led to another chain.
func (c *Client) GetLatestSeen() chain.Sequence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latestSeen
}

// GetMinPollInterval returns the time to leave between polls. It is positive only
// while the endpoints limit the request rate; a caller then also asks for larger pages.
func (c *Client) GetMinPollInterval() time.Duration {
	if slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.getRetryDelay() < -rateLimitMemory }) {
		return 0
	}
	return limitedPollInterval
}

// GetPassphrase returns the network passphrase. It fails if two endpoints report different ones.
func (c *Client) GetPassphrase(ctx context.Context) (string, error) {
	type answer struct{ name, passphrase string }
	answers, err := callAll(ctx, c, func(ctx context.Context, e *endpoint) (answer, error) {
		passphrase, err := e.getPassphrase(ctx)
		return answer{e.name, passphrase}, err
	})
	if err != nil {
		return "", err
	}
	for _, other := range answers {
		if other.passphrase != answers[0].passphrase {
			return "", &MixedNetworksError{other.name, other.passphrase, answers[0].passphrase}
		}
	}
	c.passphrase.CompareAndSwap(nil, &answers[0].passphrase)
	return answers[0].passphrase, nil
}

// MixedNetworksError reports an endpoint of another network than the node or the other endpoints.
type MixedNetworksError struct{ Endpoint, Passphrase, ExpectedPassphrase string }

func (e *MixedNetworksError) Error() string {
	return fmt.Sprintf("network %s is another chain: it has the passphrase %.100q, expected %.100q", e.Endpoint, e.Passphrase, e.ExpectedPassphrase)
}

// GetLatestAnchor returns the newest ledger of any endpoint. The answer of a slow endpoint counts in the next call.
func (c *Client) GetLatestAnchor(ctx context.Context) (chain.Anchor, error) {
	anchors, err := callAll(ctx, c, func(ctx context.Context, e *endpoint) (anchor chain.Anchor, err error) {
		if err = c.checkNetwork(ctx, e); err == nil {
			anchor, err = e.getLatestAnchor(ctx)
		}
		if e.recordPoll(err); err == nil {
			e.unreadAnchor.Store(&anchor)
		}
		return anchor, err
	})
	if err != nil {
		return chain.Anchor{}, err
	}
	for _, e := range c.endpoints {
		if anchor := e.unreadAnchor.Swap(nil); anchor != nil {
			anchors = append(anchors, *anchor)
		}
	}
	return slices.MaxFunc(anchors, func(a, b chain.Anchor) int { return int(a.Ledger) - int(b.Ledger) }), nil
}

// GetLatest returns the newest ledger and the window of one endpoint. It makes a
// second request only when the newest ledger has changed. If the endpoint refuses
// getLedgers, the window is the newest ledger alone.
func (c *Client) GetLatest(ctx context.Context) (Latest, error) {
	return callPreferred(ctx, c, func(ctx context.Context, e *endpoint) (Latest, error) { return e.getLatest(ctx) })
}

// GetAnchor returns the hash of ledger, or an OutOfWindowError.
func (c *Client) GetAnchor(ctx context.Context, ledger chain.Sequence) (chain.Anchor, error) {
	return callPreferred(ctx, c, func(ctx context.Context, e *endpoint) (chain.Anchor, error) { return e.getAnchor(ctx, ledger) })
}

// GetLedgers returns between 1 and limit consecutive ledgers from first, or an
// OutOfWindowError. They are canonical engine input: each has its header and
// transactions, matches its header's hashes, and links to the one before it.
func (c *Client) GetLedgers(ctx context.Context, first chain.Sequence, limit int) ([]chain.Ledger, error) {
	return callPreferred(ctx, c, func(ctx context.Context, e *endpoint) ([]chain.Ledger, error) { return e.getLedgers(ctx, first, limit) })
}

type historyKey struct{}

// GetHistoricalLedgers is GetLedgers with httpclient.LongStallTimeout. An endpoint may first have to fetch old ledgers itself.
func (c *Client) GetHistoricalLedgers(ctx context.Context, first chain.Sequence, limit int) ([]chain.Ledger, error) {
	return c.GetLedgers(context.WithValue(ctx, historyKey{}, true), first, limit)
}

// selectEndpoint returns the index of the endpoint to call first.
func (c *Client) selectEndpoint() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.progressTime) > staleTimeout {
		c.preferredIndex, c.progressTime = (c.preferredIndex+1)%len(c.endpoints), time.Now()
	}
	for offset := range c.endpoints {
		if index := (c.preferredIndex + offset) % len(c.endpoints); c.endpoints[index].getRetryDelay() <= 0 {
			return index
		}
	}
	return c.preferredIndex
}

// recordAnswer prefers an endpoint that has answered, unless another is known to have a newer ledger.
func (c *Client) recordAnswer(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := chain.Sequence(c.endpoints[index].latestSeen.Load())
	highest := latest
	for _, e := range c.endpoints {
		if e.mismatch.Load() == nil {
			highest = max(highest, chain.Sequence(e.latestSeen.Load()))
		}
	}
	if highest > c.latestSeen {
		c.progressTime = time.Now()
	}
	if c.latestSeen = highest; latest == highest {
		c.preferredIndex = index
	}
}

// callPreferred calls one endpoint after the other until one answers. That a
// ledger has not closed yet is an answer, unless another endpoint has reported it, or it was announced.
// After staleTimeout without an answer, the next endpoint races the slow one.
func callPreferred[Result any](ctx context.Context, c *Client, call func(context.Context, *endpoint) (Result, error)) (result Result, err error) {
	type outcome struct {
		index  int
		result Result
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, startedCount, outcomes := c.selectEndpoint(), 0, make(chan outcome, len(c.endpoints))
	startNext := func() {
		if startedCount == len(c.endpoints) {
			return
		}
		current := outcome{index: (first + startedCount) % len(c.endpoints)}
		startedCount++
		go func() {
			if current.err = c.checkNetwork(ctx, c.endpoints[current.index]); current.err == nil {
				current.result, current.err = call(ctx, c.endpoints[current.index])
			}
			outcomes <- current
		}()
	}
	var failures []error
	var widest *OutOfWindowError
	for endedCount := 0; endedCount < len(c.endpoints); {
		startNext()
		var index int
		select {
		case <-time.After(staleTimeout):
			continue
		case ended := <-outcomes:
			index, result, err = ended.index, ended.result, ended.err
			endedCount++
		}
		c.endpoints[index].recordOutcome(err)
		outside, isOutside := errors.AsType[*OutOfWindowError](err)
		if err == nil || isOutside {
			c.recordAnswer(index)
		}
		switch {
		case err == nil, ctx.Err() != nil, isOutside && outside.Ledger > max(outside.Window.Last, c.GetLatestSeen(), chain.Sequence(c.announcedLedger.Load())):
			return result, err
		case !isOutside:
			failures = append(failures, err)
		case widest == nil || outside.Window.First < widest.Window.First:
			widest = outside
		}
	}
	if widest != nil {
		if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, errRateLimited) }); index >= 0 && widest.Ledger < widest.Window.First {
			widest.Cause = failures[index] // That endpoint may retain the ledger.
		}
		return result, widest
	}
	return result, joinFailures(failures)
}

// callAll calls every endpoint at once, and returns at least one result or an error.
func callAll[Result any](ctx context.Context, c *Client, call func(context.Context, *endpoint) (Result, error)) ([]Result, error) {
	callContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	detachFromCaller := context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })
	defer func() {
		detachFromCaller()
		detachFromClient := context.AfterFunc(c.background, func() { cancel(nil) })
		time.AfterFunc(staleTimeout, func() { detachFromClient(); cancel(nil) })
	}()
	results, failures := make([]Result, len(c.endpoints)), make([]error, len(c.endpoints))
	endedIndexes := make(chan int, len(c.endpoints))
	for index, e := range c.endpoints {
		go func() {
			results[index], failures[index] = call(callContext, e)
			if e.recordOutcome(failures[index]); failures[index] == nil {
				c.recordAnswer(index)
			}
			endedIndexes <- index
		}()
	}
	hasAnswered := make([]bool, len(c.endpoints))
	var timeout <-chan time.Time
	for pendingCount := len(c.endpoints); pendingCount > 0; pendingCount-- {
		select {
		case index := <-endedIndexes:
			if hasAnswered[index] = failures[index] == nil; hasAnswered[index] && timeout == nil {
				timeout = time.After(slowAnswerTimeout)
			}
		case <-timeout:
			pendingCount = 0
		}
	}
	var answers []Result
	for index := range results {
		if hasAnswered[index] {
			answers = append(answers, results[index])
		}
	}
	if len(answers) == 0 {
		return nil, joinFailures(failures)
	}
	return answers, nil
}

// joinFailures is errors.Join with a message of one line.
func joinFailures(failures []error) error {
	joined := failures[0]
	for _, failure := range failures[1:] {
		joined = fmt.Errorf("%w; %w", joined, failure)
	}
	return joined
}
