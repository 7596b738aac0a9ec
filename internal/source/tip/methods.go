package tip

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// MaxPageLedgers is the largest page that Stellar RPC serves by default.
const MaxPageLedgers = 200

// largeMetaBytes is the size from which a repeated reply costs more than an additional request.
const largeMetaBytes = 32 << 10

// ErrOverloaded marks the timeout of a page of one ledger. Only fewer concurrent requests can avoid it.
var ErrOverloaded = errors.New("for a single ledger")

// Latest is the endpoint's newest ledger, and the oldest that it retains.
type Latest struct {
	chain.Anchor
	Oldest chain.Sequence
}

// OutOfWindowError reports a ledger that has not closed yet or is no longer retained.
type OutOfWindowError struct {
	Ledger chain.Sequence
	Window chain.Range
	// Cause, if not nil, is a failure that may be transient. An endpoint that
	// is backed by a data lake also serves ledgers below the window that it states.
	Cause error
}

func (e *OutOfWindowError) Error() string {
	if e.Cause != nil {
		return fmt.Sprintf("%v (ledger %d is below the window %s)", e.Cause, e.Ledger, e.Window)
	}
	return fmt.Sprintf("ledger %d is outside the network's window %s", e.Ledger, e.Window)
}

func (c *endpoint) getPassphrase(ctx context.Context) (string, error) {
	return c.fetchPassphrase(ctx, c.callMethod)
}

// fetchPassphrase returns the cached passphrase, or else requests it with call.
func (c *endpoint) fetchPassphrase(ctx context.Context, call func(ctx context.Context, method string, parameters, result any) error) (string, error) {
	if known := c.passphrase.Load(); known != nil {
		return *known, nil
	}
	var reply rpc.GetNetworkResponse
	if err := call(ctx, rpc.GetNetworkMethodName, nil, &reply); err != nil {
		return "", err
	}
	if reply.Passphrase == "" {
		return "", fmt.Errorf("network %s %w", c.name, errNoPassphrase)
	}
	c.passphrase.Store(&reply.Passphrase)
	c.passphraseFailureCount.Store(0)
	c.passphraseRateLimitCount.Store(0)
	return reply.Passphrase, nil
}

// getLatestAnchor is fetchLatestAnchor with the check of acceptLatest.
func (c *endpoint) getLatestAnchor(ctx context.Context) (chain.Anchor, error) {
	anchor, err := c.fetchLatestAnchor(ctx)
	if err != nil {
		return chain.Anchor{}, err
	}
	return anchor, c.acceptLatest(ctx, anchor.Ledger)
}

// fetchLatestAnchor returns the newest ledger. Stellar RPC sends that ledger's
// whole meta with its hash, so after a large reply the small one of getHealth
// tells whether there is a newer ledger.
func (c *endpoint) fetchLatestAnchor(ctx context.Context) (chain.Anchor, error) {
	if known := c.largeReplyAnchor.Load(); known != nil {
		var health struct {
			Latest chain.Sequence `json:"latestLedger"`
		}
		// An error is ignored: getHealth is not required of the endpoint, and fails while it lags.
		if err := c.callMethod(ctx, rpc.GetHealthMethodName, nil, &health); err == nil && health.Latest == known.Ledger {
			return *known, nil
		}
		c.largeReplyAnchor.Store(nil)
	}
	var reply struct {
		Hash     chain.Hash      `json:"id"`
		Sequence chain.Sequence  `json:"sequence"`
		Meta     json.RawMessage `json:"metadataXdr"`
	}
	if err := c.callMethod(ctx, rpc.GetLatestLedgerMethodName, nil, &reply); err != nil {
		return chain.Anchor{}, err
	}
	if reply.Sequence == 0 || reply.Hash.IsZero() {
		return chain.Anchor{}, fmt.Errorf("network %s reports no latest ledger", c.name)
	}
	anchor := chain.Anchor{Ledger: reply.Sequence, Hash: reply.Hash}
	if len(reply.Meta) >= largeMetaBytes {
		c.largeReplyAnchor.Store(&anchor)
	} else {
		c.largeReplyAnchor.Store(nil)
	}
	return anchor, nil
}

func (c *endpoint) getLatest(ctx context.Context) (Latest, error) {
	anchor, err := c.getLatestAnchor(ctx)
	if err != nil {
		return Latest{}, err
	}
	if cached := c.latest.Load(); cached != nil && cached.Anchor == anchor {
		return *cached, nil
	}
	latest := Latest{Anchor: anchor, Oldest: anchor.Ledger}
	var reply page[struct{}]
	err = c.callMethod(ctx, rpc.GetLedgersMethodName, makePageRequest(anchor.Ledger, 1), &reply)
	switch refusal, isRefused := errors.AsType[*rpcError](err); {
	case err == nil:
		latest.Oldest = min(max(reply.Oldest, 1), anchor.Ledger)
	case !isRefused:
		return Latest{}, err
	case refusal.Code != int(jrpc2.MethodNotFound):
		return latest, nil // The refusal may be transient, so it is not cached.
	}
	c.latest.Store(&latest)
	return latest, nil
}

func (c *endpoint) getAnchor(ctx context.Context, ledger chain.Sequence) (chain.Anchor, error) {
	ledgers, err := getPage[struct {
		Hash     chain.Hash     `json:"hash"`
		Sequence chain.Sequence `json:"sequence"`
	}](ctx, c, ledger, 1)
	if err != nil {
		return chain.Anchor{}, err
	}
	if ledgers[0].Sequence != ledger || ledgers[0].Hash.IsZero() {
		return chain.Anchor{}, fmt.Errorf("network %s returned ledger %d with hash %s, expected ledger %d", c.name, ledgers[0].Sequence, ledgers[0].Hash, ledger)
	}
	return chain.Anchor{Ledger: ledger, Hash: ledgers[0].Hash}, nil
}

func (c *endpoint) getLedgers(ctx context.Context, first chain.Sequence, limit int) ([]chain.Ledger, error) {
	elements, err := getPage[metaElement](ctx, c, first, limit)
	if err != nil {
		return nil, err
	}
	ledgers := make([]chain.Ledger, len(elements))
	for index, element := range elements {
		expected := first + chain.Sequence(index)
		ledger, err := extractInput(element.Meta)
		unreadable := archive.ExplainStatedMetaError(expected, element.Meta, err)
		switch {
		case unreadable != nil && index > 0:
			return ledgers[:index], nil
		case unreadable != nil:
			return nil, unreadable
		case err != nil:
		case ledger.Sequence != expected || ledger.Hash != element.Hash:
			err = fmt.Errorf("its meta has ledger %d with hash %s, expected hash %s", ledger.Sequence, ledger.Hash, element.Hash)
		case index > 0 && ledger.PreviousHash != ledgers[index-1].Hash:
			err = fmt.Errorf("its previous hash is %s, expected %s", ledger.PreviousHash, ledgers[index-1].Hash)
		}
		if err != nil {
			return nil, fmt.Errorf("ledger %d from network %s: %w", expected, c.name, err)
		}
		ledgers[index] = ledger
	}
	return ledgers, nil
}

// page is the reply of getLedgers. Element names only the fields that the caller needs.
type page[Element any] struct {
	Ledgers []Element      `json:"ledgers"`
	Oldest  chain.Sequence `json:"oldestLedger"`
	Latest  chain.Sequence `json:"latestLedger"`
}

func makePageRequest(first chain.Sequence, limit int) rpc.GetLedgersRequest {
	return rpc.GetLedgersRequest{StartLedger: uint32(first), Pagination: &rpc.LedgerPaginationOptions{Limit: uint(limit)}}
}

// windowPattern matches Stellar RPC's error for a start ledger outside its window, which has no code of its own.
var windowPattern = regexp.MustCompile(`oldest ledger: (\d{1,9}) and the latest ledger: (\d{1,9})`)

// limitPattern matches Stellar RPC's error for a page limit above its own.
var limitPattern = regexp.MustCompile(`limit must not exceed (\d{1,9})`)

// getPage returns between 1 and limit elements. It repeats a request that the endpoint refuses with a
// smaller limit. After any other failure it returns, so that the caller can wait or ask another endpoint.
func getPage[Element any](ctx context.Context, c *endpoint, first chain.Sequence, limit int) ([]Element, error) {
	for {
		attempt := c.pageSizer.startAttempt(limit)
		var reply page[Element]
		err := c.callMethod(ctx, rpc.GetLedgersMethodName, makePageRequest(first, attempt.limit), &reply)
		if count := min(attempt.limit, len(reply.Ledgers)); err == nil && count > 0 {
			c.pageSizer.recordSuccess(attempt, count)
			c.ledgerStallCount.Store(0)
			if err := c.acceptLatest(ctx, max(reply.Latest, first+chain.Sequence(count)-1)); err != nil {
				return nil, err
			}
			return reply.Ledgers[:count], nil
		}
		if err == nil {
			return nil, cmp.Or(c.checkWindow(ctx, first, reply.Oldest, reply.Latest, nil), fmt.Errorf("network %s returned no ledgers from %d", c.name, first))
		}
		if errors.Is(err, errReplyTooLarge) && attempt.limit == 1 {
			return nil, &archive.UnreadableLedgerError{Ledger: first, Cause: archive.ErrLedgerTooLarge}
		} else if errors.Is(err, errReplyTooLarge) {
			c.pageSizer.recordFailure(attempt, 0)
			limit = 1
			continue
		}
		refusal, isRefused := errors.AsType[*rpcError](err)
		if !isRefused {
			// A rate limit counts requests, and a caller that no longer needs the page says nothing about its size.
			if !errors.Is(err, errRateLimited) && !errors.Is(err, context.Canceled) {
				c.pageSizer.recordFailure(attempt, 0)
			}
			if attempt.limit == 1 && errors.Is(err, httpclient.ErrStalled) {
				c.ledgerStallCount.Add(1)
				err = fmt.Errorf("%w (%w)", err, ErrOverloaded)
			}
			return nil, err
		}
		if window := findNumbers(windowPattern, refusal.Message); window != nil {
			return nil, cmp.Or(c.checkWindow(ctx, first, chain.Sequence(window[0]), chain.Sequence(window[1]), nil), err)
		}
		isLastAttempt := attempt.limit == 1 || refusal.Code == int(jrpc2.InternalError)
		var outside error
		if isLastAttempt || uint32(first) > c.latestSeen.Load() {
			outside = c.inferWindow(ctx, first, refusal, err)
		}
		if outside != nil && uint32(first) > c.latestSeen.Load() {
			return nil, outside
		}
		c.pageSizer.recordFailure(attempt, append(findNumbers(limitPattern, refusal.Message), 0)[0])
		if isLastAttempt {
			return nil, cmp.Or(outside, err)
		}
		limit = attempt.limit - 1
	}
}

// findNumbers returns the groups of pattern in text, or nil.
func findNumbers(pattern *regexp.Regexp, text string) (numbers []int) {
	for index, group := range pattern.FindStringSubmatch(text) {
		if number, _ := strconv.Atoi(group); index > 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// checkWindow returns an *OutOfWindowError if the window is known and lacks ledger.
func (c *endpoint) checkWindow(ctx context.Context, ledger, oldest, latest chain.Sequence, cause error) error {
	window := chain.Range{First: oldest, Last: latest}
	if latest == 0 || window.Contains(ledger) {
		return nil
	}
	if err := c.acceptLatest(ctx, latest); err != nil {
		return err
	}
	return &OutOfWindowError{Ledger: ledger, Window: window, Cause: cause}
}

// inferWindow is checkWindow after a refusal that states no window. err is the error with that refusal.
func (c *endpoint) inferWindow(ctx context.Context, ledger chain.Sequence, refusal *rpcError, err error) error {
	latest, latestError := c.getLatest(ctx)
	if latestError != nil {
		return nil
	}
	blamesRequest := refusal.Code == int(jrpc2.InvalidRequest) || refusal.Code == int(jrpc2.InvalidParams)
	if ledger > latest.Ledger || blamesRequest && latest.Oldest < latest.Ledger {
		err = nil
	}
	return c.checkWindow(ctx, ledger, latest.Oldest, latest.Ledger, err)
}
