package query

import (
	"bytes"
	"context"
	"net/http"
	"net/url"

	jsonv1 "github.com/go-json-experiment/json/v1"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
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
	h.handleJSON("GET /v1/assets/{asset}/holders", costOfBulkReads, h.getHolders, "ledger", "at", "limit", "cursor", "kinds")
	h.handleJSON("GET /v1/assets/{asset}/supply", costOfBulkReads, h.getSupply, "ledger", "at", "cursor")
	h.handleJSON("GET /v1/accounts/{id}/offers", costOfParallelReads, h.getOffers, "ledger", "at", "limit", "cursor")
	h.handleJSON("GET /v1/accounts/{id}/data", costOfParallelReads, h.getDataEntries, "ledger", "at", "limit", "cursor")
	h.handleJSON("GET /v1/accounts/{id}/claimable_balances", costOfParallelReads, h.getClaimableBalances, "ledger", "at", "limit", "cursor")
	h.handleJSON("GET /v1/accounts/{id}/tokens", costOfRows, h.getTokens, "ledger", "at", "limit", "cursor", "token")
	h.handleJSON("GET /v1/entries", costOfLedger, h.getEntry, "key", "ledger", "at")
	h.handleJSON("GET /v1/claimable_balances/{id}", costOfLedger, h.getClaimableBalance, "ledger", "at")
	h.handleJSON("GET /v1/contracts/{id}/balances", costOfRows, h.getContractBalances, "ledger", "at", "limit", "cursor")
	h.handleJSON("GET /v1/contracts/{id}/balances/{asset}", costOfLedger, h.getContractBalance, "ledger", "at")
	h.handleJSON("GET /v1/liquidity_pools/{id}", costOfLedger, h.getPool, "ledger", "at")
	h.handleAdmitted("GET /v1/accounts/{id}/statement", costOfRows, h.serveStatement,
		"from", "to", "from_time", "to_time", "asset", "memo", "redemptions", "format", "limit", "cursor")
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
	holders := make([]movement.Address, len(addresses))
	var accounts [][32]byte
	var contracts []chain.Hash
	for index, address := range addresses {
		if holders[index], err = parseHolderID(address); err != nil {
			return nil, newArgumentError("accounts[%d]: %v", index, err)
		}
		if holders[index].IsContract() {
			contracts = append(contracts, holders[index].Key)
		} else {
			accounts = append(accounts, holders[index].Key)
		}
	}
	reply := &balancesReply{Accounts: make([]accountBalances, len(holders))}
	if reply.Ledger, err = h.resolveStateLedger(ctx, parameters); err != nil {
		return nil, err
	}
	found, err := h.findBalanceEntries(ctx, accounts, reply.Ledger)
	if err != nil {
		return nil, err
	}
	foundContracts, err := h.findContracts(ctx, contracts, reply.Ledger)
	if err != nil {
		return nil, err
	}
	entryCount := 0
	for index, holder := range holders {
		described := &reply.Accounts[index]
		if versions := found[holder.Key]; holder.IsContract() {
			*described = foundContracts[holder.Key]
			entryCount += len(described.Balances)
		} else {
			*described = accountBalances{Exists: versions[0].Entry != nil, Balances: describeBalances(versions, false)}
			entryCount += len(versions)
		}
		if described.ID = addresses[index]; entryCount > maxEntriesPerRequest {
			return nil, newEntryCountError()
		}
	}
	return reply, nil
}
