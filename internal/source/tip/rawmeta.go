package tip

import (
	"context"

	"ledgersync/internal/stellar/chain"
)

// GetRawMeta returns the LedgerCloseMeta of between 1 and limit ledgers from
// first, or an OutOfWindowError. It checks nothing, so the endpoint need not be trusted.
func (c *Client) GetRawMeta(ctx context.Context, first chain.Sequence, limit int) ([][]byte, error) {
	return callPreferred(ctx, c, func(ctx context.Context, e *endpoint) ([][]byte, error) {
		elements, err := getPage[metaElement](ctx, e, first, limit)
		records := make([][]byte, len(elements))
		for index, element := range elements {
			records[index] = element.Meta
		}
		return records, err
	})
}
