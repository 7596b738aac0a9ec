package report

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/spreadsheet"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// balance is an element of the balances, tokens or holders of a reply.
type balance struct {
	AccountID    string     `json:"account_id"`
	AssetType    string     `json:"asset_type"`
	AssetCode    string     `json:"asset_code"`
	AssetIssuer  string     `json:"asset_issuer"`
	PoolID       chain.Hash `json:"liquidity_pool_id"`
	ContractID   string     `json:"contract_id"`
	Balance      string     `json:"balance"`
	Limit        string     `json:"limit"`
	IsAuthorized *bool      `json:"is_authorized"`
	Source       string     `json:"source"`
}

// appendBalanceHeader adds the column source only to a file that may have tokens.
func appendBalanceHeader(hasSource bool) []byte {
	columns := []string{"ledger", "account", "asset", "balance", "limit", "is_authorized"}
	if hasSource {
		columns = append(columns, "source")
	}
	return spreadsheet.AppendHeader(nil, columns...)
}

// appendCSV appends the row of b. That of the zero balance has only the ledger and the account.
func (b *balance) appendCSV(text []byte, ledger, account string, hasSource bool) []byte {
	asset, isAuthorized, source := "", "", "state"
	switch {
	case b.ContractID != "":
		asset, source = b.ContractID, b.Source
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
	fields := []string{ledger, account, asset, b.Balance, b.Limit, isAuthorized}
	if hasSource {
		fields = append(fields, source)
	}
	return appendRow(text, fields...)
}

func isContract(account string) bool { return strings.HasPrefix(account, "C") }

// BalancesSummary is what the CSV of balances cannot hold.
type BalancesSummary struct {
	// AbsentCount is the number of accounts that did not exist at the ledger.
	AbsentCount int
	// Notes says how the balances of tokens are derived, if there are any.
	Notes []string
}

type accountBalances struct {
	ID       string    `json:"id"`
	Exists   bool      `json:"exists"`
	Balances []balance `json:"balances"`
	// tokenNotes is not empty if Balances has a token.
	tokenNotes []string
}

// WriteBalances writes the balances of any number of accounts, all at the ledger that the parameters ledger and at select.
// It lists the SEP-41 tokens of contracts, and with hasTokens also those of the other accounts.
func WriteBalances(ctx context.Context, client *nodeclient.Client, accounts []string, hasTokens bool, parameters url.Values,
	output io.Writer) (summary BalancesSummary, _ error) {
	hasSource := hasTokens || slices.ContainsFunc(accounts, isContract)
	text := appendBalanceHeader(hasSource)
	for sizer := (batchSizer{maxBatchSize, maxBatchSize}); len(accounts) > 0; {
		var reply struct {
			Ledger   chain.Sequence    `json:"ledger"`
			Accounts []accountBalances `json:"accounts"`
		}
		var batchSize int
		sizer.maxSize = min(sizer.maxSize, len(accounts))
		err := sizer.sendBatch(client, func(client *nodeclient.Client, size int) error {
			batchSize = size
			return client.PostJSON(ctx, "/v1/balances?"+parameters.Encode(), map[string]any{"accounts": accounts[:size]}, &reply)
		})
		if err != nil {
			return summary, err
		} else if len(reply.Accounts) != batchSize {
			return summary, fmt.Errorf("the node answered for %d accounts, expected %d", len(reply.Accounts), batchSize)
		}
		ledger := fmt.Sprint(reply.Ledger)
		accounts, parameters = accounts[batchSize:], continueWith(parameters, "ledger", ledger)
		if err := addTokens(ctx, client, reply.Accounts, hasTokens, parameters); err != nil {
			return summary, err
		}
		for _, account := range reply.Accounts {
			if !account.Exists {
				summary.AbsentCount++
			}
			if len(account.Balances) == 0 {
				account.Balances = []balance{{}}
			}
			if account.tokenNotes != nil {
				summary.Notes = account.tokenNotes
			}
			for _, current := range account.Balances {
				text = current.appendCSV(text, ledger, account.ID, hasSource)
			}
		}
		if _, err := output.Write(text); err != nil {
			return summary, err
		}
		text = text[:0]
	}
	return summary, nil
}

// addTokens appends the tokens of each contract to its balances, and with hasTokens those of each account.
func addTokens(ctx context.Context, client *nodeclient.Client, accounts []accountBalances, hasTokens bool, parameters url.Values) error {
	const parallelCount, pageSize = 8, 1000
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	for index := range accounts {
		account := &accounts[index]
		if !hasTokens && !isContract(account.ID) {
			continue
		}
		group.Go(func() error {
			return readPages(ctx, client, "/v1/accounts/"+url.PathEscape(account.ID)+"/tokens", parameters, pageSize, func(page object) error {
				var tokens []balance
				if err := page.decodeField("tokens", &tokens); err != nil || len(tokens) == 0 {
					return err
				}
				account.Balances = append(account.Balances, tokens...)
				return page.decodeField("notes", &account.tokenNotes)
			})
		})
	}
	return group.Wait()
}

// WriteHolders writes the holders of an asset or a token at the ledger that the parameters ledger and at select.
// It returns the node's notes on what the list omits.
func WriteHolders(ctx context.Context, client *nodeclient.Client, asset string, parameters url.Values,
	output io.Writer) (notes []string, err error) {
	const pageSize = 2000
	hasSource := isContract(asset) && !strings.Contains(asset, ":")
	text := appendBalanceHeader(hasSource)
	err = readPages(ctx, client, "/v1/assets/"+url.PathEscape(asset)+"/holders", parameters, pageSize, func(page object) error {
		var holders, otherHolders []balance
		err := errors.Join(page.decodeField("holders", &holders), page.decodeField("other_holders", &otherHolders),
			page.decodeField("notes", &notes))
		if err != nil {
			return err
		}
		ledger := page.getText("ledger")
		for _, holder := range append(holders, otherHolders...) {
			text = holder.appendCSV(text, ledger, holder.AccountID, hasSource)
		}
		_, err = output.Write(text)
		text = text[:0]
		return err
	})
	return notes, err
}
