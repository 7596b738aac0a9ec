package query

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/stellar/go-stellar-sdk/toid"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

type historyReply struct {
	Transactions []transactionReply `json:"transactions"`
	// From and To are the resolved range, whatever the cursor.
	From       chain.Sequence `json:"from"`
	To         chain.Sequence `json:"to"`
	NextCursor *string        `json:"next_cursor"`
	// MayBeIncomplete is set, and explained by Warning, on a node without meta.
	MayBeIncomplete bool   `json:"may_be_incomplete"`
	Warning         string `json:"warning,omitempty"`
}

const incompleteHistoryWarning = "this history may be incomplete: the node has no ledger meta, so it lists only the transactions " +
	"that name the account, and not those that changed its balance through an offer, inflation or a nested contract call"

type historyRequest struct {
	account      movement.Address
	from, to     ledgerBound
	order        index.Order
	limit        int
	cursor       toid.ID // zero if absent
	hasMovements bool
}

// formatCursor returns the SEP-35 identifier that Stellar RPC uses as a cursor. applicationOrder starts at 1.
func formatCursor(ledger chain.Sequence, applicationOrder int) string {
	return toid.New(int32(ledger), int32(applicationOrder), 1).String()
}

// formatLedgerEndCursor returns the cursor that follows every transaction of ledger in order.
func formatLedgerEndCursor(ledger chain.Sequence, order index.Order) string {
	if order == index.Descending {
		return formatCursor(ledger, 0)
	}
	return formatCursor(ledger, toid.TransactionMask)
}

func parseCursor(text string) (toid.ID, error) {
	value, err := parseInteger("cursor", text, math.MaxInt64)
	if cursor := toid.Parse(int64(value)); err == nil && cursor.LedgerSequence > 0 {
		return cursor, nil
	}
	return toid.ID{}, newCursorError(text)
}

// parseBoolean returns false for an absent parameter.
func parseBoolean(parameters url.Values, name string) (bool, error) {
	text := parameters.Get(name)
	if text != "" && text != "true" && text != "false" {
		return false, newArgumentError("%s is %.40q, expected true or false", name, text)
	}
	return text == "true", nil
}

func parseHistoryRequest(request *http.Request) (_ *historyRequest, err error) {
	parameters := request.Form
	parsed := new(historyRequest)
	if parsed.account, err = parseHolderID(request.PathValue("id")); err != nil {
		return nil, err
	}
	if parsed.from, parsed.to, err = parseRange(parameters); err != nil {
		return nil, err
	}
	switch order := parameters.Get("order"); order {
	case "", "asc":
	case "desc":
		parsed.order = index.Descending
	default:
		return nil, newArgumentError("order is %.40q, expected asc or desc", order)
	}
	if parsed.hasMovements, err = parseBoolean(parameters, "movements"); err != nil {
		return nil, err
	}
	if parsed.limit, err = parseLimit(parameters, defaultPageSize, maxPageSize); err != nil {
		return nil, err
	}
	if text := parameters.Get("cursor"); text != "" {
		parsed.cursor, err = parseCursor(text)
	}
	return parsed, err
}

func (h *Handler) getAccountTransactions(ctx context.Context, httpRequest *http.Request) (any, error) {
	request, err := parseHistoryRequest(httpRequest)
	if err == nil && request.hasMovements {
		err = h.requireMeta("movements=true")
	} else if err == nil && request.account.IsContract() {
		err = h.requireMeta("the history of a contract")
	}
	if err != nil {
		return nil, err
	}
	reply := &historyReply{Transactions: []transactionReply{}}
	if reply.From, err = h.resolveLowerBound(ctx, request.from); err != nil {
		return nil, err
	}
	if reply.To, err = h.resolveUpperBound(ctx, request.to); err != nil {
		return nil, err
	}
	if err := h.requireMeta("a complete history"); err != nil {
		if classifyError(err).statusCode != http.StatusBadRequest {
			return nil, err
		}
		reply.MayBeIncomplete, reply.Warning = true, incompleteHistoryWarning
	}
	remaining := chain.Range{First: reply.From, Last: reply.To}
	if cursorLedger := chain.Sequence(request.cursor.LedgerSequence); request.order == index.Ascending {
		remaining.First = max(remaining.First, cursorLedger)
	} else if cursorLedger != 0 {
		remaining.Last = min(remaining.Last, cursorLedger)
	}
	if remaining.Count() == 0 {
		return reply, nil
	}

	ctx = removeTimeout(ctx)
	page := transactionPage{handler: h, limit: pageLimit{request.limit, h.options.MaxPageBytes}, Transactions: reply.Transactions}
	var ledgerCount int
	// It reads as many ledgers at once as the page is likely to need.
	getWindow := func() int { return page.limit.itemCount * ledgerCount / max(len(page.Transactions), 1) }
	candidates := h.backend.SearchUnion(ctx, listHistoryKeys(request.account), remaining, request.order, request.limit+1)
	type ledgerMatches struct {
		sequence     chain.Sequence
		transactions []accountTransaction
	}
	deadline := time.Now().Add(h.pageDuration)
	for matches, err := range mapLedgers(ctx, candidates, getWindow, func(ctx context.Context, sequence chain.Sequence) (ledgerMatches, error) {
		transactions, err := h.readAccountTransactions(ctx, request, sequence)
		return ledgerMatches{sequence, transactions}, err
	}) {
		transactions := matches.transactions
		for ledgerCount++; err == nil && len(transactions) > 0 && page.NextCursor == nil; transactions = transactions[1:] {
			err = page.addTransaction(ctx, &transactions[0].Transaction, transactions[0].movements)
		}
		if err != nil {
			return nil, err
		}
		// Any number of candidates may lack a match, so a page also ends by time.
		if page.NextCursor == nil && isPageExpired(ctx, deadline) && matches.sequence != chain.Sequence(request.cursor.LedgerSequence) {
			page.NextCursor = new(formatLedgerEndCursor(matches.sequence, request.order))
		}
		if page.NextCursor != nil {
			break
		}
	}
	reply.Transactions, reply.NextCursor = page.Transactions, page.NextCursor
	return reply, nil
}

// listHistoryKeys returns keys whose ledgers include those of each transaction for which statement.IsInHistory holds.
func listHistoryKeys(holder movement.Address) []index.Key {
	if holder.IsContract() {
		return []index.Key{index.NewContractAccountKey(holder.Key), index.NewContractTopicKey(holder.Key)}
	}
	return []index.Key{index.NewAccountKey(holder.Key), index.NewAccountTopicKey(holder.Key)}
}

// accountTransaction is a transaction of an account's history.
type accountTransaction struct {
	reader.Transaction
	movements ownMovements
}

// readAccountTransactions returns the account's transactions in one ledger that follow the cursor, in the requested order.
func (h *Handler) readAccountTransactions(ctx context.Context, request *historyRequest, sequence chain.Sequence) ([]accountTransaction, error) {
	excerpt, err := h.readExcerpt(ctx, sequence, ledgerview.Selection{Account: &request.account.Key, MetaScope: ledgerview.MetaOfAll})
	if err != nil {
		return nil, err
	}
	transactions := excerpt.Transactions
	if applicationOrder := int(request.cursor.TransactionOrder); sequence == chain.Sequence(request.cursor.LedgerSequence) {
		transactions = slices.DeleteFunc(transactions, func(transaction reader.Transaction) bool {
			if request.order == index.Ascending {
				return transaction.Index+1 <= applicationOrder
			}
			return transaction.Index+1 >= applicationOrder
		})
	}
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	var matches []accountTransaction
	for transactionIndex := range transactions {
		isMatch, err := statement.IsInHistory(request.account, &transactions[transactionIndex].Transaction, networkID)
		if err != nil {
			return nil, fmt.Errorf("ledger %d: %w", sequence, err)
		}
		if isMatch {
			matches = append(matches, accountTransaction{Transaction: transactions[transactionIndex]})
		}
	}
	if request.hasMovements && len(matches) > 0 {
		rows, err := h.readLedgerRows(ctx, request.account, sequence)
		if err != nil {
			return nil, err
		}
		for matchIndex := range matches {
			match := &matches[matchIndex]
			if match.movements, err = h.selectOwnMovements(request.account, rows, &match.Transaction.Transaction); err != nil {
				return nil, err
			}
		}
	}
	if request.order == index.Descending {
		slices.Reverse(matches)
	}
	return matches, ctx.Err()
}
