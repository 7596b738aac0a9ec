package tip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/stellar/chain"
)

// MaxPageLedgers is the largest page that Stellar RPC serves by default.
const MaxPageLedgers = 200

// largeMetaBytes is the size from which a repeated reply costs more than an additional request.
const largeMetaBytes = 32 << 10

// Latest is the endpoint's newest ledger, and the oldest that it retains.
type Latest struct {
	chain.Anchor
	Oldest chain.Sequence
}

// OutOfWindowError reports a ledger that has not closed yet or is no longer retained.
type OutOfWindowError struct {
	Ledger chain.Sequence
	Window chain.Range
}

func (e *OutOfWindowError) Error() string {
	return fmt.Sprintf("ledger %d is outside the network's window %s", e.Ledger, e.Window)
}

func (c *endpoint) getPassphrase(ctx context.Context) (string, error) {
	if known := c.passphrase.Load(); known != nil {
		return *known, nil
	}
	var reply rpc.GetNetworkResponse
	if err := c.callMethod(ctx, rpc.GetNetworkMethodName, nil, &reply); err != nil {
		return "", err
	}
	if reply.Passphrase == "" {
		return "", fmt.Errorf("network %s reports no passphrase", c.name)
	}
	c.passphrase.Store(&reply.Passphrase)
	return reply.Passphrase, nil
}

// getLatestAnchor returns the newest ledger. Stellar RPC sends that ledger's
// whole meta with its hash, so after a large reply the small one of getHealth
// tells whether there is a newer ledger.
func (c *endpoint) getLatestAnchor(ctx context.Context) (chain.Anchor, error) {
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
	c.latestSeen.Store(uint32(anchor.Ledger))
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
	if _, refused := errors.AsType[*rpcError](err); err != nil && !refused {
		return Latest{}, err
	}
	if err == nil {
		latest.Oldest = min(max(reply.Oldest, 1), anchor.Ledger)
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
	elements, err := getPage[struct {
		Hash chain.Hash `json:"hash"`
		Meta []byte     `json:"metadataXdr"`
	}](ctx, c, first, limit)
	if err != nil {
		return nil, err
	}
	ledgers := make([]chain.Ledger, len(elements))
	for index, element := range elements {
		expected := first + chain.Sequence(index)
		ledger, err := extractInput(element.Meta)
		switch {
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

// requestPage calls getLedgers. If the endpoint refuses the request for another
// reason than its window, it repeats it with the limit that the error states,
// or else with half the limit, and keeps a limit that succeeds.
func requestPage[Element any](ctx context.Context, c *endpoint, first chain.Sequence, limit int) (reply page[Element], err error) {
	limit = min(limit, int(c.pageLimit.Load()))
	for isLowered := false; ; isLowered = true {
		err = c.callMethod(ctx, rpc.GetLedgersMethodName, makePageRequest(first, limit), &reply)
		refusal, isRefused := errors.AsType[*rpcError](err)
		if err == nil && isLowered {
			c.pageLimit.Store(int64(limit))
		}
		if !isRefused || limit == 1 || refusal.Code == int(jrpc2.InternalError) || windowPattern.MatchString(refusal.Message) {
			return reply, err
		}
		if match := limitPattern.FindStringSubmatch(refusal.Message); match != nil {
			if stated, _ := strconv.Atoi(match[1]); stated >= 1 && stated < limit {
				limit = stated
				c.pageLimit.Store(int64(limit))
				continue
			}
		}
		limit /= 2
	}
}

// getPage returns between 1 and limit elements.
func getPage[Element any](ctx context.Context, c *endpoint, first chain.Sequence, limit int) ([]Element, error) {
	reply, err := requestPage[Element](ctx, c, first, limit)
	if err == nil && len(reply.Ledgers) > 0 {
		c.latestSeen.Store(uint32(max(reply.Latest, first+chain.Sequence(min(limit, len(reply.Ledgers)))-1)))
		return reply.Ledgers[:min(limit, len(reply.Ledgers))], nil
	}
	refusal, refused := errors.AsType[*rpcError](err)
	switch {
	case err == nil:
		err = fmt.Errorf("network %s returned no ledgers from %d", c.name, first)
	case !refused:
		return nil, err
	default:
		if match := windowPattern.FindStringSubmatch(refusal.Message); match != nil {
			oldest, _ := strconv.Atoi(match[1])
			latest, _ := strconv.Atoi(match[2])
			reply.Oldest, reply.Latest = chain.Sequence(oldest), chain.Sequence(latest)
		} else if latest, latestError := c.getLatest(ctx); latestError == nil {
			reply.Oldest, reply.Latest = latest.Oldest, latest.Ledger
		}
	}
	if window := (chain.Range{First: reply.Oldest, Last: reply.Latest}); window.Last != 0 && !window.Contains(first) {
		c.latestSeen.Store(uint32(window.Last))
		return nil, &OutOfWindowError{Ledger: first, Window: window}
	}
	return nil, err
}
