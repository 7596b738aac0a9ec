package tip

import (
	"context"
	"errors"

	"ledgersync/internal/stellar/chain"
)

// FetchTip returns the newest ledger, and the newest checkpoint if it is above
// anchored and the endpoint still retains it.
func (c *Client) FetchTip(ctx context.Context, anchored chain.Sequence) (latest, checkpoint chain.Anchor, err error) {
	if latest, err = c.GetLatestAnchor(ctx); err != nil {
		return chain.Anchor{}, chain.Anchor{}, err
	}
	switch ledger := latest.Ledger.LastCheckpoint(); {
	case ledger <= anchored:
	case ledger == latest.Ledger:
		checkpoint = latest
	default:
		if checkpoint, err = c.GetAnchor(ctx, ledger); err != nil {
			checkpoint = chain.Anchor{}
		}
		if _, expired := errors.AsType[*OutOfWindowError](err); expired {
			err = nil // the next checkpoint anchors this one
		}
	}
	return latest, checkpoint, err
}
