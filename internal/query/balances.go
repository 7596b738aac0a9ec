package query

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	jsonv1 "github.com/go-json-experiment/json/v1"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

const (
	maxBalanceAccounts  = 10_000
	maxBalanceBodyBytes = 2 << 20
	// The rows of statements and of holders are small, so their pages are longer.
	defaultRowCount = 200
	maxRowCount     = 10_000
)

var (
	// costOfRows is that of maxParallelReads ledgers and maxRowCount rows or accounts.
	costOfRows      = memoryCost{ledgerCount: 2, parallelReadCount: maxParallelReads, sizeBytes: 16 << 20}
	costOfBulkReads = memoryCost{ledgerCount: 2, parallelReadCount: maxBulkReads, sizeBytes: costOfRows.sizeBytes}
)

func (h *Handler) addAuditRoutes() {
	h.handleJSON("GET /v1/ledgers", costOfLedger, h.getLedgerAtTime, "at")
	h.handleJSON("GET /v1/ledgers/{sequence}/transactions", costOfParallelReads, h.getLedgerTransactions, "limit", "cursor")
	h.handle("POST /v1/balances", h.serveBalances, "ledger", "at")
	h.handleJSON("GET /v1/assets/{asset}/holders", costOfBulkReads, h.getHolders, "ledger", "at", "limit", "cursor")
	h.handleJSON("GET /v1/contracts/{id}/balances/{asset}", costOfLedger, h.getContractBalance, "ledger", "at")
	h.handleJSON("GET /v1/liquidity_pools/{id}", costOfLedger, h.getPool, "ledger", "at")
	h.handleAdmitted("GET /v1/accounts/{id}/statement", costOfRows, h.serveStatement,
		"from", "to", "from_time", "to_time", "asset", "memo", "format", "limit", "cursor")
}

type balancesReply struct {
	Ledger   chain.Sequence    `json:"ledger"`
	Accounts []accountBalances `json:"accounts"` // in the order of the request
}

type accountBalances struct {
	ID       string    `json:"id"`
	Exists   bool      `json:"exists"`
	Balances []balance `json:"balances"`
}

// parseBalancesRequest returns the accounts, and ledger and at, which may be in the body or in the query string.
func parseBalancesRequest(request *http.Request, content []byte) (addresses []string, parameters url.Values, err error) {
	parameters = request.Form
	var body struct {
		Accounts []string      `json:"accounts"`
		Ledger   jsonv1.Number `json:"ledger"`
		At       *string       `json:"at"`
	}
	if err := decodeStrictJSON(bytes.TrimPrefix(content, []byte("\xef\xbb\xbf")), &body); err != nil {
		return nil, nil, newArgumentError(`the request body is malformed, expected UTF-8 JSON such as {"accounts": ["G..."], "ledger": 1000}: %.200v`, err)
	}
	if len(body.Accounts) == 0 || len(body.Accounts) > maxBalanceAccounts {
		return nil, nil, newArgumentError("accounts has %d elements, expected 1 to %d", len(body.Accounts), maxBalanceAccounts)
	}
	if len(parameters) > 0 && (body.Ledger != "" || body.At != nil) {
		return nil, nil, newArgumentError("both the query string and the body select a ledger, expected at most one")
	}
	if body.Ledger != "" {
		parameters.Set("ledger", string(body.Ledger))
	}
	if body.At != nil {
		parameters.Set("at", *body.At)
	}
	return body.Accounts, parameters, nil
}

// serveBalances reads the body before the request is admitted, so that a slow sender holds no query memory.
func (h *Handler) serveBalances(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	content, grant, err := h.readBody(ctx, writer, request, maxBalanceBodyBytes)
	defer grant.Release()
	if err != nil {
		writeError(writer, err)
		return
	}
	var addresses []string
	var parameters url.Values
	h.serveAdmitted(writer, request, costOfBulkReads, func(ctx context.Context, writer *replyWriter, request *http.Request) (err error) {
		if addresses == nil { // Later attempts need only the parsed body.
			grant.Release() // costOfBulkReads covers it.
			if addresses, parameters, err = parseBalancesRequest(request, content); err != nil {
				return err
			}
			content = nil
		}
		reply, err := h.getBalances(ctx, addresses, parameters)
		if err == nil {
			writeJSON(writer, http.StatusOK, reply)
		}
		return err
	})
}

func (h *Handler) getBalances(ctx context.Context, addresses []string, parameters url.Values) (_ any, err error) {
	accounts := make([][32]byte, len(addresses))
	for index, address := range addresses {
		if accounts[index], err = parseAccountID(address); err != nil {
			return nil, newArgumentError("accounts[%d]: %v", index, err)
		}
	}
	reply := &balancesReply{Accounts: make([]accountBalances, len(accounts))}
	if reply.Ledger, err = h.resolveStateLedger(ctx, parameters); err != nil {
		return nil, err
	}
	found, err := h.findBalanceEntries(ctx, accounts, reply.Ledger)
	if err != nil {
		return nil, err
	}
	entryCount := 0
	for index, account := range accounts {
		if entryCount += len(found[account]); entryCount > maxEntriesPerRequest {
			return nil, newEntryCountError()
		}
		reply.Accounts[index] = accountBalances{addresses[index], found[account][0].Entry != nil, describeBalances(found[account], false)}
	}
	return reply, nil
}

type holdersReply struct {
	Asset      string         `json:"asset"`
	Ledger     chain.Sequence `json:"ledger"`
	Holders    []holderReply  `json:"holders"`
	Notes      []string       `json:"notes"`
	NextCursor *string        `json:"next_cursor"`
}

type holderReply struct {
	AccountID string `json:"account_id"`
	balance
	LastModifiedLedger chain.Sequence `json:"last_modified_ledger"`
}

// listHolderNotes returns what a list of holders omits. Only trust lines can hold the shares of a pool.
func listHolderNotes(asset ledgerview.Asset) []string {
	if !asset.IsIssued() {
		return nil
	}
	return []string{"Only trust lines are listed. " +
		"Liquidity pools, claimable balances and contracts can hold the asset too, so the sum may be below its supply."}
}

// A cursor of holders has the ledger, so that all pages describe one state while the watermark moves.
const holderCursorFormat = "%d-%x-%x"

func (h *Handler) getHolders(ctx context.Context, request *http.Request) (any, error) {
	asset, err := ledgerview.ParseAsset(request.PathValue("asset"))
	if err != nil {
		return nil, newArgumentError("%v", err)
	} else if asset == ledgerview.NativeAsset {
		return nil, newArgumentError("XLM has no trust lines, expected CODE:ISSUER")
	}
	parameters := request.Form
	limit, err := parseLimit(parameters, defaultRowCount, maxRowCount)
	if err != nil {
		return nil, err
	}
	var after index.Holder
	var cursorLedger chain.Sequence
	cursor := parameters.Get("cursor")
	if cursor != "" {
		if err := scanCursor(cursor, holderCursorFormat, &cursorLedger, &after[0], &after[1]); err != nil {
			return nil, err
		} else if !parameters.Has("ledger") && !parameters.Has("at") {
			parameters.Set("ledger", fmt.Sprint(cursorLedger))
		}
	}
	reply := &holdersReply{Asset: asset.String(), Holders: []holderReply{}, Notes: listHolderNotes(asset)}
	if reply.Ledger, err = h.resolveStateLedger(ctx, parameters); err != nil {
		return nil, err
	} else if cursor != "" && cursorLedger != reply.Ledger {
		return nil, newCursorError(cursor)
	}
	// Removed trust lines are candidates too, so a page may take several searches, and may end early. Each
	// takes about as long as all before it. A small first one has no timeout, so that a short page always advances.
	batchContext, deadline := ctx, time.Now().Add(h.options.RequestTimeout/2)
	if limit <= maxBulkReads {
		batchContext = removeTimeout(ctx)
	}
	for searchedCount := 0; len(reply.Holders) < limit && searchedCount < maxRowCount; batchContext = ctx {
		if searchedCount > 0 && isPageExpired(ctx, deadline) {
			break
		}
		batchSize := min(max(limit-len(reply.Holders), searchedCount), maxRowCount)
		candidates, err := h.backend.SearchHolders(batchContext, asset, after, reply.Ledger, batchSize)
		if err == nil && len(candidates) == 0 && after == (index.Holder{}) {
			return reply, h.checkAsset(ctx, asset, reply.Ledger)
		}
		var lines map[index.Holder][]holderReply
		if err == nil {
			lines, err = h.readHolders(batchContext, asset, candidates, reply.Ledger)
		}
		if err != nil && searchedCount > 0 && ctx.Err() != nil {
			expirePage(ctx)
			break
		} else if err != nil {
			return nil, err
		}
		for _, after = range candidates {
			if reply.Holders = append(reply.Holders, lines[after]...); len(reply.Holders) >= limit {
				break
			}
		}
		if searchedCount += batchSize; len(candidates) < batchSize && (len(candidates) == 0 || after == candidates[len(candidates)-1]) {
			return reply, nil
		}
	}
	reply.NextCursor = new(fmt.Sprintf(holderCursorFormat, reply.Ledger, after[0], after[1]))
	return reply, nil
}

// scanCursor reads the fields of a cursor that was printed with format.
func scanCursor(text, format string, fields ...any) error {
	if _, err := fmt.Sscanf(text+"\n", format+"\n", fields...); err != nil {
		return newCursorError(text)
	}
	return nil
}

// readHolders returns the trust lines of candidates that exist after ledger asOf.
func (h *Handler) readHolders(ctx context.Context, asset ledgerview.Asset, candidates []index.Holder, asOf chain.Sequence) (map[index.Holder][]holderReply, error) {
	keySets := make([]index.KeySet, len(candidates))
	for candidateIndex, candidate := range candidates {
		keySets[candidateIndex] = candidate.GetKeySet()
	}
	newest, err := h.searchNewest(ctx, keySets, asOf)
	if err != nil {
		return nil, err
	}
	encodedAsset := []byte(asset)
	versions, err := h.readVersions(ctx, newest, maxBulkReads, func(selection *reader.BalanceSelection, _ index.Key) { selection.Asset = encodedAsset })
	lines := map[index.Holder][]holderReply{}
	for _, version := range slices.DeleteFunc(versions, func(version entryVersion) bool { return version.Entry == nil }) {
		owner, _ := ledgerview.GetOwner(version.Key)
		holder := index.NewEntryKey(version.Key).GetHolder()
		lines[holder] = append(lines[holder], holderReply{
			movement.NewAccountAddress(owner).String(), describeBalances([]entryVersion{version}, false)[0], getLastModified(version.Entry),
		})
	}
	return lines, err
}
