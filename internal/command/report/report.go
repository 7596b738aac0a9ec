// Package report writes a node's answers for auditors as CSV: statements, balances, holders, past state and ledgers.
package report

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"ledgersync/internal/platform/spreadsheet"
	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/wire/nodeclient"
)

// maxBatchSize is the node's limit for the accounts of a request, and for the rows of a page.
const maxBatchSize = 10_000

// StatementSummary is what the CSV of a statement cannot hold.
type StatementSummary struct {
	// HasRows reports whether there is a row below the header, which a filter may not leave.
	HasRows bool
	// HasClosingBalance is false for a search, whose rows do not say where it ends.
	HasClosingBalance bool
	// LastLedger is the end of the statement's range.
	LastLedger chain.Sequence
	// OtherPayments describes each failed payment and claimable balance that a search has found.
	OtherPayments []string
	// Notes says what the statement omits.
	Notes []string
}

// WriteStatement writes the statement of account. parameters are those of the HTTP request.
// It reads JSON pages, since they mark their own end and arrive in bounded time, unlike the node's CSV.
func WriteStatement(ctx context.Context, client *nodeclient.Client, account string, parameters url.Values,
	output io.Writer) (StatementSummary, error) {
	header := statement.AppendCSVHeader(nil)
	return readStatement(ctx, client, account, parameters, func(text []byte) error {
		_, err := output.Write(append(header, text...))
		header = nil
		return err
	})
}

// readStatement passes the rows of each page, as CSV, to writePage, which must not retain them.
func readStatement(ctx context.Context, client *nodeclient.Client, account string, parameters url.Values,
	writePage func(text []byte) error) (summary StatementSummary, err error) {
	address, err := movement.ParseAccountAddress(account)
	if err != nil {
		return summary, err
	}
	formatter, text := statement.NewFormatter(address), []byte(nil)
	for cursor := new(string); cursor != nil; {
		var page struct {
			To            chain.Sequence     `json:"to"`
			Movements     []statement.Record `json:"movements"`
			OtherPayments []statement.Record `json:"other_payments"`
			Notes         []string           `json:"notes"`
			NextCursor    *string            `json:"next_cursor"`
		}
		path := fmt.Sprintf("/v1/accounts/%s/statement?limit=%d&cursor=%s&%s", account, maxBatchSize, url.QueryEscape(*cursor), parameters.Encode())
		if err := client.GetJSON(ctx, path, &page); err != nil {
			return summary, err
		} else if page.Movements == nil {
			return summary, errors.New("the reply has no field movements, expected a page of a statement")
		}
		for index := range page.Movements {
			text = formatter.AppendRecordCSV(text, &page.Movements[index])
		}
		if err := writePage(text); err != nil {
			return summary, err
		}
		for index := range page.OtherPayments {
			summary.OtherPayments = append(summary.OtherPayments, describeOtherPayment(&page.OtherPayments[index]))
		}
		for _, note := range page.Notes {
			if !slices.Contains(summary.Notes, note) {
				summary.Notes = append(summary.Notes, note)
			}
		}
		if rowCount := len(page.Movements); rowCount > 0 {
			summary.HasRows = true
			summary.HasClosingBalance = page.Movements[rowCount-1].Type == string(statement.TypeClosingBalance)
		}
		summary.LastLedger = page.To
		text, cursor = text[:0], page.NextCursor
	}
	return summary, nil
}

func describeOtherPayment(payment *statement.Record) string {
	text := "Also found: " + strings.ReplaceAll(payment.Type, "_", " ")
	appendField := func(prefix string, value *string) {
		if value != nil {
			text += prefix + *value
		}
	}
	appendField(" of ", payment.Amount)
	appendField(" in ", payment.Asset)
	appendField(", transaction ", payment.TransactionHash)
	return fmt.Sprintf("%s, ledger %d, closed at %s.", text, payment.Ledger, payment.ClosedAt)
}

// appendRow escapes every field but a negative integer, since all come from the node.
func appendRow(text []byte, fields ...string) []byte {
	for index := range fields {
		if digits, isNegative := strings.CutPrefix(fields[index], "-"); !isNegative || digits == "" || strings.Trim(digits, "0123456789") != "" {
			fields[index] = spreadsheet.EscapeText(fields[index])
		}
	}
	return spreadsheet.AppendRow(text, fields...)
}

// continueWith returns the parameters of the request after one with previous: the given one, and min_ledger.
func continueWith(previous url.Values, name, value string) url.Values {
	return url.Values{name: {value}, "min_ledger": previous["min_ledger"]}
}

// WriteLedgers writes, for each of times, the last ledger that closed by then.
func WriteLedgers(ctx context.Context, client *nodeclient.Client, times []string, parameters url.Values, output io.Writer) error {
	text := spreadsheet.AppendHeader(nil, "at", "ledger", "closed_at", "hash")
	for _, at := range times {
		var reply struct {
			Sequence chain.Sequence `json:"sequence"`
			ClosedAt string         `json:"closed_at"`
			Hash     chain.Hash     `json:"hash"`
		}
		if err := client.GetJSON(ctx, "/v1/ledgers?"+continueWith(parameters, "at", at).Encode(), &reply); err != nil {
			return err
		}
		text = appendRow(text, strings.TrimSpace(at), fmt.Sprint(reply.Sequence), reply.ClosedAt, reply.Hash.String())
	}
	_, err := output.Write(text)
	return err
}
