package report

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

const (
	sampleLedgerCount = 200
	minSampleRows     = 6
	maxSampleRows     = 14
)

type sampleRow struct {
	Ledger                                     chain.Sequence
	Type, Asset, Amount, Balance, Counterparty string
}

// WriteSampleStatement prints, as a table, the statement of the last ledgers for
// a recent sender whose statement fits a screen. It trusts the node's text.
func WriteSampleStatement(ctx context.Context, client *nodeclient.Client, output io.Writer) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	first := max(status.Watermark, sampleLedgerCount) - sampleLedgerCount + 1
	for sequence := status.Watermark; sequence >= first; sequence-- {
		var page struct {
			Transactions []struct {
				SourceAccount string `json:"source_account"`
			}
		}
		if err := client.GetJSON(ctx, fmt.Sprintf("/v1/ledgers/%d/transactions", sequence), &page); err != nil {
			return err
		}
		for _, transaction := range page.Transactions {
			var statement struct{ Movements []sampleRow }
			path := fmt.Sprintf("/v1/accounts/%s/statement?from=%d&to=%d&limit=%d", transaction.SourceAccount, first, status.Watermark, maxSampleRows+1)
			if err := client.GetJSON(ctx, path, &statement); err != nil {
				return err
			}
			if rowCount := len(statement.Movements); rowCount >= minSampleRows && rowCount <= maxSampleRows && hasTransfer(statement.Movements) {
				fmt.Fprintf(output, "ledgersync statement %s --from %d writes these rows as CSV:\n", transaction.SourceAccount, first)
				return writeTable(output, statement.Movements)
			}
		}
	}
	return errors.New("no recent sender has a short statement")
}

func hasTransfer(rows []sampleRow) bool {
	return slices.ContainsFunc(rows, func(row sampleRow) bool { return row.Counterparty != "" })
}

func writeTable(output io.Writer, rows []sampleRow) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "ledger\ttype\tasset\tamount\tbalance\tcounterparty\t")
	for _, row := range rows {
		code, _, _ := strings.Cut(row.Asset, ":")
		fmt.Fprintf(table, "%d\t%s\t%.12s\t%s\t%s\t%.12s\t\n", row.Ledger, row.Type, code, row.Amount, row.Balance, row.Counterparty)
	}
	return table.Flush()
}
