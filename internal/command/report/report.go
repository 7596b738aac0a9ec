// Package report writes a node's answers for auditors as CSV: statements, balances, holders and ledgers.
package report

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/platform/spreadsheet"
	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/wire/nodeclient"
)

// maxBatchSize is the node's limit for the accounts of a request, and for the rows of a page.
const maxBatchSize = 10_000

// WriteStatement writes the statement of account. parameters are those of the HTTP request.
// It reports whether there is a row below the header, which a filter may not leave.
// It reads JSON pages, since they mark their own end and arrive in bounded time, unlike the node's CSV.
func WriteStatement(ctx context.Context, client *nodeclient.Client, account string, parameters url.Values, output io.Writer) (hasRows bool, err error) {
	address, err := movement.ParseAccountAddress(account)
	if err != nil {
		return false, err
	}
	formatter, text := statement.NewFormatter(address), statement.AppendCSVHeader(nil)
	for cursor := new(string); cursor != nil; {
		var page struct {
			Movements  []statement.Record `json:"movements"`
			NextCursor *string            `json:"next_cursor"`
		}
		path := fmt.Sprintf("/v1/accounts/%s/statement?limit=%d&cursor=%s&%s", account, maxBatchSize, url.QueryEscape(*cursor), parameters.Encode())
		if err := client.GetJSON(ctx, path, &page); err != nil {
			return false, err
		} else if page.Movements == nil {
			return false, errors.New("the reply has no field movements, expected a page of a statement")
		}
		for index := range page.Movements {
			text = formatter.AppendRecordCSV(text, &page.Movements[index])
		}
		if _, err := output.Write(text); err != nil {
			return false, err
		}
		text, cursor, hasRows = text[:0], page.NextCursor, hasRows || len(page.Movements) > 0
	}
	return hasRows, nil
}

// balance is an element of the balances or holders of a reply.
type balance struct {
	AccountID    string     `json:"account_id"`
	AssetType    string     `json:"asset_type"`
	AssetCode    string     `json:"asset_code"`
	AssetIssuer  string     `json:"asset_issuer"`
	PoolID       chain.Hash `json:"liquidity_pool_id"`
	Balance      string     `json:"balance"`
	Limit        string     `json:"limit"`
	IsAuthorized *bool      `json:"is_authorized"`
}

var balanceColumns = []string{"ledger", "account", "asset", "balance", "limit", "is_authorized"}

// appendCSV appends the row of b. That of the zero balance has only the ledger and the account.
func (b *balance) appendCSV(text []byte, ledger chain.Sequence, account string) []byte {
	var asset, isAuthorized string
	switch {
	case b.AssetType == "native":
		asset = "XLM"
	case b.AssetIssuer != "":
		asset = b.AssetCode + ":" + b.AssetIssuer
	case b.AssetType != "":
		asset = strkey.MustEncode(strkey.VersionByteLiquidityPool, b.PoolID[:])
	}
	if b.IsAuthorized != nil {
		isAuthorized = strconv.FormatBool(*b.IsAuthorized)
	}
	return appendRow(text, fmt.Sprint(ledger), account, asset, b.Balance, b.Limit, isAuthorized)
}

// appendRow escapes every field, since all come from the node. None is a negative number.
func appendRow(text []byte, fields ...string) []byte {
	for index := range fields {
		fields[index] = spreadsheet.EscapeText(fields[index])
	}
	return spreadsheet.AppendRow(text, fields...)
}

// WriteBalances writes the balances of any number of accounts, all at the ledger that
// the parameters ledger and at select. It returns how many did not exist then.
func WriteBalances(ctx context.Context, client *nodeclient.Client, accounts []string, parameters url.Values, output io.Writer) (absentCount int, err error) {
	text := spreadsheet.AppendHeader(nil, balanceColumns...)
	for sizer := (batchSizer{maxBatchSize, maxBatchSize}); len(accounts) > 0; {
		var reply struct {
			Ledger   chain.Sequence `json:"ledger"`
			Accounts []struct {
				ID       string    `json:"id"`
				Balances []balance `json:"balances"`
			} `json:"accounts"`
		}
		var batchSize int
		sizer.maxSize = min(sizer.maxSize, len(accounts))
		err := sizer.sendBatch(client, func(client *nodeclient.Client, size int) error {
			batchSize = size
			return client.PostJSON(ctx, "/v1/balances?"+parameters.Encode(), map[string]any{"accounts": accounts[:size]}, &reply)
		})
		if err != nil {
			return 0, err
		} else if len(reply.Accounts) != batchSize {
			return 0, fmt.Errorf("the node answered for %d accounts, expected %d", len(reply.Accounts), batchSize)
		}
		for _, account := range reply.Accounts {
			if len(account.Balances) == 0 {
				account.Balances, absentCount = []balance{{}}, absentCount+1
			}
			for _, current := range account.Balances {
				text = current.appendCSV(text, reply.Ledger, account.ID)
			}
		}
		if _, err := output.Write(text); err != nil {
			return 0, err
		}
		text, accounts, parameters = text[:0], accounts[batchSize:], url.Values{"ledger": {fmt.Sprint(reply.Ledger)}}
	}
	return absentCount, nil
}

// WriteHolders writes every trust line of asset at the ledger that the parameters ledger and at select.
func WriteHolders(ctx context.Context, client *nodeclient.Client, asset string, parameters url.Values, output io.Writer) error {
	const pageSize = 2000
	text := spreadsheet.AppendHeader(nil, balanceColumns...)
	for sizer := (batchSizer{pageSize, pageSize}); ; {
		var reply struct {
			Ledger     chain.Sequence `json:"ledger"`
			Holders    []balance      `json:"holders"`
			NextCursor *string        `json:"next_cursor"`
		}
		err := sizer.sendBatch(client, func(client *nodeclient.Client, size int) error {
			return client.GetJSON(ctx, fmt.Sprintf("/v1/assets/%s/holders?limit=%d&%s", url.PathEscape(asset), size, parameters.Encode()), &reply)
		})
		if err != nil {
			return err
		}
		for _, holder := range reply.Holders {
			text = holder.appendCSV(text, reply.Ledger, holder.AccountID)
		}
		if _, err := output.Write(text); err != nil || reply.NextCursor == nil {
			return err
		}
		text, parameters = text[:0], url.Values{"cursor": {*reply.NextCursor}}
	}
}

// WriteLedgers writes, for each of times, the last ledger that closed by then.
func WriteLedgers(ctx context.Context, client *nodeclient.Client, times []string, output io.Writer) error {
	text := spreadsheet.AppendHeader(nil, "at", "ledger", "closed_at", "hash")
	for _, at := range times {
		var reply struct {
			Sequence chain.Sequence `json:"sequence"`
			ClosedAt string         `json:"closed_at"`
			Hash     chain.Hash     `json:"hash"`
		}
		if err := client.GetJSON(ctx, "/v1/ledgers?at="+url.QueryEscape(at), &reply); err != nil {
			return err
		}
		text = appendRow(text, at, fmt.Sprint(reply.Sequence), reply.ClosedAt, reply.Hash.String())
	}
	_, err := output.Write(text)
	return err
}
