package checker

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"net/url"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/stellar/chain"
)

// Values of Operation.Kind and of Report.Kind.
const (
	kindStatement = "statement"
	kindHolders   = "holders"
	kindSupply    = "supply"
	kindTokens    = "tokens"
)

const (
	nativeAsset = "XLM"
	// These are the types of a statement's rows that are no movements.
	openingBalance = "opening_balance"
	closingBalance = "closing_balance"
	// maxFailedPages is how many requests for the pages of one report may get no answer before its client gives up.
	maxFailedPages = 3
	// maxListedRows limits the differences that a violation names.
	maxListedRows = 5
)

// Report is all pages of an answer about balances, as amounts in the smallest unit under the names of their rows.
type Report struct {
	Kind string `json:"kind"`
	// Subject is an account, a contract or an asset.
	Subject string `json:"subject"`
	// Last is the ledger after which the state held. A statement has the movements from First to Last.
	First chain.Sequence      `json:"first,omitempty"`
	Last  chain.Sequence      `json:"last"`
	Rows  map[string]*big.Int `json:"rows"`
}

// addRow adds amount to the row with name.
func (r *Report) addRow(name string, amount *big.Int) {
	if r.Rows == nil {
		r.Rows = map[string]*big.Int{}
	}
	r.Rows[name] = new(big.Int).Add(cmp.Or(r.Rows[name], new(big.Int)), amount)
}

// addNetRow is addRow for a report in which a sum of 0 and an absent row mean the same.
func (r *Report) addNetRow(name string, amount *big.Int) {
	if r.addRow(name, amount); r.Rows[name].Sign() == 0 {
		delete(r.Rows, name)
	}
}

// listDifferences describes the first rows in which actual differs from r.
func (r *Report) listDifferences(actual *Report) (differences []string) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(r.Rows)), maps.Keys(actual.Rows))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if expected, actual := r.Rows[name].String(), actual.Rows[name].String(); expected != actual {
			differences = append(differences, fmt.Sprintf("%s: expected %s, actual %s", name, expected, actual))
		}
	}
	return differences[:min(len(differences), maxListedRows)]
}

// formatMovementName names the rows of a statement for one asset in one operation, or with an operationIndex of -1 in the fees.
func formatMovementName(ledger chain.Sequence, transactionHash string, operationIndex int, asset string) string {
	return fmt.Sprintf("%s in operation %d of transaction %s of ledger %d", asset, operationIndex, transactionHash, ledger)
}

// parseAmount converts an integer, or a decimal with 7 fractional digits, to the smallest unit.
func (o *Operation) parseAmount(text string) *big.Int {
	whole, fraction, isDecimal := strings.Cut(text, ".")
	amount, isValid := new(big.Int).SetString(whole+fraction, 10)
	if !isValid || isDecimal && len(fraction) != 7 {
		o.setDefect(ViolationInvalidReply, "amount %q is no integer and has no 7 decimals", text)
		return new(big.Int)
	}
	return amount
}

// balanceFields is a balance of an account, a holder or a token.
type balanceFields struct {
	Holder   string     `json:"account_id"`
	Balance  string     `json:"balance"`
	Code     string     `json:"asset_code"`
	Issuer   string     `json:"asset_issuer"`
	PoolID   chain.Hash `json:"liquidity_pool_id"`
	Contract string     `json:"contract_id"`
}

func (b *balanceFields) getAsset() string {
	switch {
	case b.Code != "":
		return b.Code + ":" + b.Issuer
	case !b.PoolID.IsZero():
		return strkey.MustEncode(strkey.VersionByteLiquidityPool, b.PoolID[:])
	}
	return cmp.Or(b.Contract, nativeAsset)
}

type statementRow struct {
	Ledger                       chain.Sequence
	TransactionHash              string `json:"transaction_hash"`
	OperationIndex               *int   `json:"operation_index"`
	Type, Asset, Amount, Balance string
}

// reportPage has the fields of a page of any kind of report.
type reportPage struct {
	Ledger, To      chain.Sequence
	NextCursor      string `json:"next_cursor"`
	Movements       []statementRow
	Holders, Tokens []balanceFields
	OtherHolders    []balanceFields `json:"other_holders"`
	Supply          map[string]struct {
		Amount     string
		EntryCount int64 `json:"entry_count"`
	}
}

// reportReader follows the cursors of one report.
type reportReader struct {
	report Report
	path   string // of the first page
	cursor string
	// runningBalances has the last balance of each asset in a statement, and listedNames the holders and tokens so far.
	runningBalances map[string]*big.Int
	listedNames     map[string]bool
}

// newReportReader takes a report without rows. If its Last is 0, the node chooses the watermark.
func newReportReader(report Report, limit int) *reportReader {
	parameters, resource, ledgerParameter := url.Values{"limit": {fmt.Sprint(limit)}}, "accounts", "ledger"
	switch report.Kind {
	case kindStatement:
		ledgerParameter = "to"
		parameters.Set("from", fmt.Sprint(report.First))
	case kindSupply:
		resource = "assets"
		parameters.Del("limit")
	case kindHolders:
		resource = "assets"
		if strings.Contains(report.Subject, ":") { // A token has no kinds.
			parameters.Set("kinds", "all")
		}
	}
	if report.Last > 0 {
		parameters.Set(ledgerParameter, fmt.Sprint(report.Last))
	}
	return &reportReader{
		report: report, path: fmt.Sprintf("/v1/%s/%s/%s?%s", resource, report.Subject, report.Kind, parameters.Encode()),
		runningBalances: map[string]*big.Int{}, listedNames: map[string]bool{},
	}
}

// readPages requests each page from another of clients, starting at index, and passes each operation to record.
// The last one has the report.
func (r *reportReader) readPages(ctx context.Context, clients []client, index int, record func(*Operation)) {
	for failedCount := 0; failedCount < maxFailedPages && ctx.Err() == nil; index++ {
		operation := r.readPage(ctx, clients[index%len(clients)])
		record(operation)
		switch {
		case operation.Outcome == OutcomeUnavailable, operation.Outcome == OutcomeNoReply:
			failedCount++
		case operation.Outcome != OutcomeOK, r.cursor == "":
			return
		}
	}
}

func (r *reportReader) readPage(ctx context.Context, c client) *Operation {
	path, report := r.path, &r.report
	if r.cursor != "" {
		path += "&cursor=" + url.QueryEscape(r.cursor)
	}
	var page reportPage
	operation := c.sendJSON(ctx, report.Kind, path, nil, &page)
	switch operation.Outcome {
	case OutcomeNotSynced:
		operation.AtMost = max(report.Last, 1) - 1
	case OutcomeNotFound: // The subject does not exist, so it has no rows.
		if report.Last > 0 {
			operation.AtLeast = report.Last
			operation.Report = &Report{Kind: report.Kind, Subject: report.Subject, First: report.First, Last: report.Last}
		}
	case OutcomeOK:
		ledger := cmp.Or(page.Ledger, page.To)
		if report.Last == 0 {
			report.Last = ledger
			operation.AtMost = ledger
		}
		operation.AtLeast = ledger
		operation.checkSequence(report.Last, ledger)
		r.addPage(operation, &page)
		if r.cursor = page.NextCursor; r.cursor == "" {
			operation.Report = report
		}
	}
	return operation
}

func (r *reportReader) addPage(operation *Operation, page *reportPage) {
	for index := range page.Movements {
		r.addStatementRow(operation, &page.Movements[index])
	}
	for _, balance := range slices.Concat(page.Holders, page.OtherHolders, page.Tokens) {
		name := cmp.Or(balance.Holder, balance.Contract)
		if r.listedNames[name] {
			operation.setDefect(ViolationDuplicate, "%s is listed twice", name)
		}
		r.listedNames[name] = true
		if amount := operation.parseAmount(balance.Balance); balance.Contract != "" {
			r.report.addNetRow(name, amount)
		} else {
			r.report.addRow(name, amount)
		}
	}
	for kind, part := range page.Supply {
		r.report.addSupply(kind, operation.parseAmount(part.Amount), part.EntryCount)
	}
}

func (r *Report) addSupply(kind string, amount *big.Int, entryCount int64) {
	r.addNetRow("amount of "+kind, amount)
	r.addNetRow("entry count of "+kind, big.NewInt(entryCount))
}

// addStatementRow requires that the row's balance follows from the previous row of its asset.
func (r *reportReader) addStatementRow(operation *Operation, row *statementRow) {
	balance, previous := operation.parseAmount(row.Balance), r.runningBalances[row.Asset]
	r.runningBalances[row.Asset] = balance
	expected := new(big.Int)
	switch row.Type {
	case openingBalance:
		r.report.addNetRow(openingBalance+" of "+row.Asset, balance)
		return
	case closingBalance:
		r.report.addNetRow(closingBalance+" of "+row.Asset, balance)
	default:
		expected = operation.parseAmount(row.Amount)
		r.report.addNetRow(formatMovementName(row.Ledger, row.TransactionHash, *cmp.Or(row.OperationIndex, new(-1)), row.Asset), expected)
	}
	if previous == nil {
		operation.setDefect(ViolationGap, "%s has no opening balance", row.Asset)
	} else if expected.Add(expected, previous).Cmp(balance) != 0 {
		operation.setDefect(ViolationWrongBytes, "balance of the row %+v: expected %s stroops", *row, expected)
	}
}
