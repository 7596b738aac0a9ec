package checker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/chain"
)

// Values of Operation.Kind. These requests are refused by design while the node may be behind.
const (
	kindWatermark          = "watermark"
	kindHorizonHealth      = "horizon_health"
	kindHorizonLedger      = "horizon_ledger"
	kindHorizonTransaction = "horizon_transaction"
	kindHorizonAccount     = "horizon_account"
	kindHorizonPage        = "horizon_page"
)

// Horizon's collections.
const (
	collectionLedgers      = "ledgers"
	collectionTransactions = "transactions"
	collectionOperations   = "operations"
	collectionPayments     = "payments"
)

// RecordList names the records that a route lists.
type RecordList struct {
	Collection string `json:"collection"`
	Account    string `json:"account,omitempty"` // only for payments; empty for all accounts
}

// Page is a request for a page of Horizon's API, and its records. Transactions and operations include the failed ones.
type Page struct {
	RecordList
	IsDescending bool     `json:"descending"`
	Cursor       int64    `json:"cursor"` // 0 for the first page
	Limit        int      `json:"limit"`
	Records      []Record `json:"records"`
}

// Record is a paging token, and the digest of the record's recordFields.
type Record struct {
	ID     int64  `json:"id"`
	Digest uint64 `json:"digest"`
}

// recordFields is what the checker compares of a record.
type recordFields struct {
	Hash            string `json:"hash"` // of a ledger or a transaction
	TransactionHash string `json:"transaction_hash"`
	Type            string `json:"type"`
	// These count only for the type payment.
	From   string `json:"from"`
	To     string `json:"to"`
	Amount string `json:"amount"`
}

func newRecord(id int64, fields recordFields) Record {
	text := fields.Hash + fields.TransactionHash
	if fields.Type == "payment" {
		text += fields.From + fields.To + fields.Amount
	}
	return Record{id, xxhash.Sum64String(text)}
}

func (c client) getWatermark(ctx context.Context) *Operation {
	var reply struct {
		Ledger  chain.Sequence
		Warning *string
	}
	operation := c.sendJSON(ctx, kindWatermark, "/v1/watermark", nil, &reply)
	if operation.Outcome == OutcomeOK {
		operation.setWatermark(reply.Ledger)
		operation.EndsHistory = reply.Warning == nil
	}
	return operation
}

// sendToHorizon is sendJSON below /horizon, where a 404 says that history ends without the resource.
func (c client) sendToHorizon(ctx context.Context, kind, path string, reply any) *Operation {
	operation := c.sendJSON(ctx, kind, "/horizon"+path, nil, reply)
	operation.EndsHistory = operation.Outcome == OutcomeNotFound
	if operation.Outcome == OutcomeNotSynced {
		operation.setDefect(ViolationInvalidReply, "status 409, expected 503")
	}
	return operation
}

func (c client) getHorizonHealth(ctx context.Context) *Operation {
	operation := c.sendToHorizon(ctx, kindHorizonHealth, "/health", new(struct{}))
	operation.EndsHistory = operation.isAnswered()
	return operation
}

// getHorizonLedger requires a sequence of at least 2.
func (c client) getHorizonLedger(ctx context.Context, sequence chain.Sequence) *Operation {
	var reply struct{ Hash chain.Hash }
	operation := c.sendToHorizon(ctx, kindHorizonLedger, fmt.Sprint("/ledgers/", sequence), &reply)
	switch operation.Outcome {
	case OutcomeNotFound:
		operation.AtMost = sequence - 1
	case OutcomeOK:
		operation.AtLeast = sequence
		operation.Claims = []Claim{{Fact{subjectLedgerHash, sequence, ""}, reply.Hash}}
	}
	return operation
}

func (c client) getHorizonTransaction(ctx context.Context, sample transactionSample) *Operation {
	var reply struct {
		Ledger   chain.Sequence `json:"ledger"`
		Envelope []byte         `json:"envelope_xdr"`
		Result   []byte         `json:"result_xdr"`
	}
	hash := sample.hash.String()
	operation := c.sendToHorizon(ctx, kindHorizonTransaction, "/transactions/"+hash, &reply)
	switch operation.Outcome {
	case OutcomeNotFound:
		operation.addAbsence(sample)
	case OutcomeOK:
		operation.AtLeast = reply.Ledger
		operation.Claims = []Claim{
			newClaim(subjectEnvelope, reply.Ledger, hash, reply.Envelope), newClaim(subjectResult, reply.Ledger, hash, reply.Result),
		}
	}
	return operation
}

// getHorizonAccount reads the balances of an account at the end of history, which the header Latest-Ledger names.
// A 404 lacks that header.
func (c client) getHorizonAccount(ctx context.Context, address string) *Operation {
	var reply struct{ Balances []balanceFields }
	var latestLedger string
	c.inspectHeader = func(header http.Header) { latestLedger = header.Get("Latest-Ledger") }
	operation := c.sendToHorizon(ctx, kindHorizonAccount, "/accounts/"+address, &reply)
	if operation.Outcome == OutcomeNotFound {
		operation.AbsentAccount = address
	}
	if operation.Outcome != OutcomeOK {
		return operation
	}
	ledger, err := strconv.ParseUint(latestLedger, 10, 32)
	if err != nil {
		operation.setDefect(ViolationInvalidReply, "header Latest-Ledger: %v", err)
		return operation
	}
	operation.setWatermark(chain.Sequence(ledger))
	operation.EndsHistory = true
	operation.Report = &Report{Kind: kindHorizonAccount, Subject: address, Last: chain.Sequence(ledger)}
	for _, balance := range reply.Balances {
		operation.Report.addRow(balance.getAsset(), operation.parseAmount(balance.Balance))
	}
	return operation
}

func (p *Page) formatPath() string {
	path := fmt.Sprintf("/%s?limit=%d", p.Collection, p.Limit)
	if p.Account != "" {
		path = "/accounts/" + p.Account + path
	}
	if p.Collection == collectionTransactions || p.Collection == collectionOperations {
		path += "&include_failed=true"
	}
	if p.IsDescending {
		path += "&order=desc"
	}
	if p.Cursor != 0 {
		path += fmt.Sprint("&cursor=", p.Cursor)
	}
	return path
}

// getHorizonPage requests page, which has no records yet. A descending cursor must be in a stitched ledger.
func (c client) getHorizonPage(ctx context.Context, page Page) *Operation {
	var reply struct {
		Embedded struct {
			Records []struct {
				ID int64 `json:"paging_token,string"`
				recordFields
			}
		} `json:"_embedded"`
	}
	operation := c.sendToHorizon(ctx, kindHorizonPage, page.formatPath(), &reply)
	if operation.Outcome == OutcomeNotFound {
		if page.Account == "" {
			operation.setDefect(ViolationInvalidReply, "the endpoint does not exist")
		}
		page.Cursor = 0 // The account has no history on either side of the cursor.
	}
	if !operation.isAnswered() {
		return operation
	}
	for _, record := range reply.Embedded.Records {
		page.Records = append(page.Records, newRecord(record.ID, record.recordFields))
		operation.AtLeast = max(operation.AtLeast, getLedgerOfID(record.ID))
	}
	operation.Page = &page
	operation.EndsHistory = page.IsDescending && page.Cursor == 0 || !page.IsDescending && len(page.Records) < page.Limit
	return operation
}

// selectPage returns what page must hold of all, the records of its list in ascending order.
// A page at the end of history may lack the newest ones, of which omitted is the first, or nil.
func selectPage(page *Page, all []Record) (expected []Record, omitted *Record) {
	countUpTo := func(id int64) int { return sort.Search(len(all), func(index int) bool { return all[index].ID > id }) }
	var start, end int
	isAtEnd := false
	switch {
	case !page.IsDescending:
		start = countUpTo(page.Cursor)
		end = min(start+min(len(page.Records), page.Limit), len(all))
		isAtEnd = len(page.Records) < page.Limit
	case page.Cursor != 0:
		end = countUpTo(page.Cursor - 1)
	default:
		isAtEnd = true
		if len(page.Records) > 0 {
			end = countUpTo(page.Records[0].ID)
		}
	}
	if page.IsDescending {
		expected = slices.Clone(all[max(end-page.Limit, 0):end])
		slices.Reverse(expected)
	} else {
		expected = all[start:end]
	}
	if isAtEnd && end < len(all) {
		omitted = &all[end]
	}
	return expected, omitted
}

// checkPage compares the page of operation with all, and lowers operation.AtMost to the ledger before the first record that it omits.
func checkPage(operation *Operation, all []Record, violations *violationList) {
	expected, omitted := selectPage(operation.Page, all)
	actual := operation.Page.Records
	switch {
	case !slices.EqualFunc(expected, actual, func(a, b Record) bool { return a.ID == b.ID }):
		violations.add(ViolationGap, "%s: records: expected %v, actual %v", operation, expected, actual)
	case !slices.Equal(expected, actual):
		violations.add(ViolationWrongBytes, "%s: digests of the records: expected %v, actual %v", operation, expected, actual)
	case omitted != nil:
		operation.AtMost = min(operation.AtMost, getLedgerOfID(omitted.ID)-1)
	}
}
