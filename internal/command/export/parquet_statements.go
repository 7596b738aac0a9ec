package export

import (
	"context"
	"fmt"
	"net/url"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
)

// readStatement is a warehouse.StatementReader.
func (e *parquetExporter) readStatement(ctx context.Context, holder movement.Address, ledger chain.Sequence) ([]statement.Record, error) {
	var records []statement.Record
	for cursor := new(string); cursor != nil; {
		var page struct {
			Movements  []statement.Record `json:"movements"`
			NextCursor *string            `json:"next_cursor"`
		}
		path := fmt.Sprintf("/v1/accounts/%s/statement?from=%d&to=%[2]d&cursor=%s", holder, ledger, url.QueryEscape(*cursor))
		if err := e.client.GetJSON(ctx, path, &page); err != nil {
			return nil, err
		}
		records, cursor = append(records, page.Movements...), page.NextCursor
	}
	return records, nil
}
