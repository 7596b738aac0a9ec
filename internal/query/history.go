package query

import (
	"context"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"

	"github.com/stellar/go-stellar-sdk/toid"

	"ledgersync/internal/stellar/chain"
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
	account  [32]byte
	from, to ledgerBound
	order    index.Order
	limit    int
	cursor   toid.ID // zero if absent
}

// formatCursor returns the SEP-35 identifier that Stellar RPC uses as a cursor. applicationOrder starts at 1.
func formatCursor(ledger chain.Sequence, applicationOrder int) string {
	return toid.New(int32(ledger), int32(applicationOrder), 1).String()
}

func parseCursor(text string) (toid.ID, error) {
	value, err := parseInteger("cursor", text, math.MaxInt64)
	if cursor := toid.Parse(int64(value)); err == nil && cursor.LedgerSequence > 0 {
		return cursor, nil
	}
	return toid.ID{}, newArgumentError("cursor is %.40q, expected the cursor of a previous reply", text)
}

func parseHistoryRequest(request *http.Request) (*historyRequest, error) {
	parameters, err := parseParameters(request, "from", "to", "from_time", "to_time", "order", "limit", "cursor")
	if err != nil {
		return nil, err
	}
	parsed := &historyRequest{limit: defaultPageSize}
	if parsed.account, err = parseAccountID(request.PathValue("id")); err != nil {
		return nil, err
	}
	if parsed.from, err = parseLedgerBound(parameters, "from", "from_time"); err != nil {
		return nil, err
	}
	if parsed.to, err = parseLedgerBound(parameters, "to", "to_time"); err != nil {
		return nil, err
	}
	if from, to := parsed.from, parsed.to; (to.ledger != 0 && from.ledger > to.ledger) || (from.time != nil && to.time != nil && from.time.After(*to.time)) {
		return nil, newArgumentError("the range starts at %s%s, after its end %s%s",
			parameters.Get("from"), parameters.Get("from_time"), parameters.Get("to"), parameters.Get("to_time"))
	}
	switch order := parameters.Get("order"); order {
	case "", "asc":
	case "desc":
		parsed.order = index.Descending
	default:
		return nil, newArgumentError("order is %.40q, expected asc or desc", order)
	}
	if parameters.Has("limit") {
		limit, err := parseInteger("limit", parameters.Get("limit"), maxPageSize)
		if err != nil {
			return nil, err
		}
		parsed.limit = int(limit)
	}
	if text := parameters.Get("cursor"); text != "" {
		parsed.cursor, err = parseCursor(text)
	}
	return parsed, err
}

func (h *Handler) getAccountTransactions(ctx context.Context, httpRequest *http.Request) (any, error) {
	request, err := parseHistoryRequest(httpRequest)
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

	limit := pageLimit{request.limit, h.options.MaxPageBytes}
	for transactions, err := range h.readHistory(ctx, request, remaining) {
		if err != nil {
			return nil, err
		}
		for _, transaction := range transactions {
			reply.Transactions = append(reply.Transactions, transaction)
			if limit.addItem(transaction.Envelope, transaction.Result, transaction.FeeChanges, transaction.Meta); limit.isReached() {
				reply.NextCursor = new(formatCursor(transaction.Ledger, transaction.ApplicationOrder))
				return reply, nil
			}
		}
	}
	return reply, nil
}

// readHistory yields readAccountTransactions of each ledger of the account within a range, in
// order, and ends after yielding an error. It reads as many ledgers at once as the page is likely to need.
func (h *Handler) readHistory(ctx context.Context, request *historyRequest, within chain.Range) iter.Seq2[[]transactionReply, error] {
	type result struct {
		transactions []transactionReply
		err          error
	}
	return func(yield func([]transactionReply, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan result
		var ledgerCount, transactionCount int // yielded so far
		yieldOldest := func() bool {
			oldest := <-pending[0]
			pending, ledgerCount, transactionCount = pending[1:], ledgerCount+1, transactionCount+len(oldest.transactions)
			return yield(oldest.transactions, oldest.err) && oldest.err == nil
		}
		for sequence, err := range h.backend.SearchLedgers(ctx, index.NewAccountKey(request.account), within, request.order, request.limit+1) {
			done := make(chan result, 1)
			pending = append(pending, done)
			go func() {
				var transactions []transactionReply
				if err == nil {
					transactions, err = h.readAccountTransactions(ctx, request, sequence)
				}
				done <- result{transactions, err}
			}()
			for len(pending) > 0 && len(pending) >= min((request.limit-transactionCount)*ledgerCount/max(transactionCount, 1), maxParallelReads) {
				if !yieldOldest() {
					return
				}
			}
		}
		for len(pending) > 0 && yieldOldest() {
		}
	}
}

// readAccountTransactions returns the account's transactions in one ledger that follow the cursor, in the requested order.
func (h *Handler) readAccountTransactions(ctx context.Context, request *historyRequest, sequence chain.Sequence) ([]transactionReply, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	ledger, err := h.backend.ReadLedger(ctx, sequence)
	if err != nil {
		return nil, err
	}
	transactions, err := ledger.GetTransactions(networkID)
	if err != nil {
		return nil, err
	}
	if applicationOrder := int(request.cursor.TransactionOrder); sequence == chain.Sequence(request.cursor.LedgerSequence) {
		if request.order == index.Ascending {
			transactions = transactions[min(applicationOrder, len(transactions)):]
		} else {
			transactions = transactions[:min(max(applicationOrder-1, 0), len(transactions))]
		}
	}
	var matches []transactionReply
	for _, transaction := range transactions {
		isMatch, err := transaction.AffectsAccount(request.account)
		if err != nil {
			return nil, fmt.Errorf("ledger %d: %w", sequence, err)
		}
		if isMatch {
			matches = append(matches, newTransactionReply(&reader.Transaction{Transaction: transaction, Ledger: sequence, CloseTime: ledger.CloseTime}))
		}
	}
	if request.order == index.Descending {
		slices.Reverse(matches)
	}
	return matches, ctx.Err()
}
