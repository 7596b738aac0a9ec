package checker

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"strconv"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// maxScannedLedgers is the documented limit of one getTransactions.
const maxScannedLedgers = 10_000

const (
	// maxPageBytes is the documented size at which a page ends early.
	maxPageBytes = 16 << 20
	// maxLedgerFieldBytes bounds the JSON of a ledger in a page, without its header and meta.
	maxLedgerFieldBytes = 256
)

func encodeRPCRequest(method string, parameters any) []byte {
	body, err := json.Marshal(struct {
		Version    string `json:"jsonrpc"`
		ID         int    `json:"id"`
		Method     string `json:"method"`
		Parameters any    `json:"params,omitempty"`
	}{"2.0", 1, method, parameters})
	if err != nil {
		panic(err)
	}
	return body
}

// callRPC calls a method of /rpc. Stellar RPC refuses a start ledger above its
// latest ledger as an invalid request, which is OutcomeNotSynced.
func (c client) callRPC(ctx context.Context, method string, parameters, result any) *Operation {
	return c.callRPCAndUnmarshal(ctx, method, parameters, result, json.Unmarshal)
}

// callRPCWithMeta is callRPC for a result with the meta of ledgers, each of which the caller must pass to fields.resolve.
func (c client) callRPCWithMeta(ctx context.Context, method string, parameters, result any, fields *largeFields) *Operation {
	return c.callRPCAndUnmarshal(ctx, method, parameters, result, func(body []byte, reply any) error { return fields.unmarshal(body, "metadataXdr", reply) })
}

func (c client) callRPCAndUnmarshal(ctx context.Context, method string, parameters, result any, unmarshal func([]byte, any) error) *Operation {
	reply := struct {
		Result any
		Error  *jrpc2.Error
	}{Result: result}
	operation := c.sendAndDecode(ctx, method, "/rpc", encodeRPCRequest(method, parameters), func(body []byte) error { return unmarshal(body, &reply) })
	switch {
	case operation.Outcome == OutcomeNotFound:
		operation.setDefect(ViolationInvalidReply, "the endpoint does not exist")
	case operation.Outcome != OutcomeOK || reply.Error == nil:
	case reply.Error.Code == jrpc2.InvalidRequest:
		operation.Outcome, operation.Detail = OutcomeNotSynced, reply.Error.Message
	case reply.Error.Code == jrpc2.InternalError && string(reply.Error.Data) == `"not_synced"`:
		// The node has no latest ledger. That is an answer about the watermark, so it must be linearizable.
		operation.Outcome, operation.Detail = OutcomeNotSynced, reply.Error.Message
		operation.AtMost = 0
	case reply.Error.Code == jrpc2.InternalError:
		operation.Outcome, operation.Detail = OutcomeUnavailable, reply.Error.Message
	default:
		operation.setDefect(ViolationInvalidReply, "unexpected error %v", reply.Error)
	}
	return operation
}

func (o *Operation) decodeBase64(text string) []byte {
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		o.setDefect(ViolationInvalidReply, "decode base64: %v", err)
	}
	return decoded
}

func (o *Operation) parseHash(text string) chain.Hash {
	hash, err := chain.ParseHash(text)
	if err != nil {
		o.setDefect(ViolationInvalidReply, "%v", err)
	}
	return hash
}

func (c client) callGetHealth(ctx context.Context) *Operation {
	var reply rpc.GetHealthResponse
	operation := c.callRPC(ctx, rpc.GetHealthMethodName, nil, &reply)
	if operation.Outcome == OutcomeOK {
		operation.setWatermark(chain.Sequence(reply.LatestLedger))
		operation.EndsHistory = true
	}
	return operation
}

func (c client) callGetNetwork(ctx context.Context, passphrase string) *Operation {
	var reply rpc.GetNetworkResponse
	operation := c.callRPC(ctx, rpc.GetNetworkMethodName, nil, &reply)
	if operation.Outcome == OutcomeOK && reply.Passphrase != passphrase {
		operation.setDefect(ViolationInvalidReply, "passphrase: expected %q, actual %q", passphrase, reply.Passphrase)
	}
	return operation
}

func (c client) callGetLatestLedger(ctx context.Context) *Operation {
	var reply rpc.GetLatestLedgerResponse
	var fields largeFields
	operation := c.callRPCWithMeta(ctx, rpc.GetLatestLedgerMethodName, nil, &reply, &fields)
	if operation.Outcome == OutcomeOK {
		sequence := chain.Sequence(reply.Sequence)
		operation.setWatermark(sequence)
		operation.Claims = []Claim{
			{Fact{subjectLedgerHash, sequence, ""}, operation.parseHash(reply.Hash)},
			newClaim(subjectMeta, sequence, "", fields.resolve(operation.decodeBase64(reply.LedgerMetadata))),
		}
	}
	return operation
}

func (c client) callGetLedgers(ctx context.Context, start chain.Sequence, limit uint) *Operation {
	var reply rpc.GetLedgersResponse
	request := rpc.GetLedgersRequest{StartLedger: uint32(start), Pagination: &rpc.LedgerPaginationOptions{Limit: limit}}
	var fields largeFields
	operation := c.callRPCWithMeta(ctx, rpc.GetLedgersMethodName, request, &reply, &fields)
	switch operation.Outcome {
	case OutcomeNotSynced:
		operation.AtMost = min(operation.AtMost, start-1)
	case OutcomeOK:
		operation.setWatermark(chain.Sequence(reply.LatestLedger))
		if len(reply.Ledgers) == 0 {
			operation.AtMost = min(operation.AtMost, start-1)
		}
		pageBytes := 0
		for index, ledger := range reply.Ledgers {
			sequence := start + chain.Sequence(index)
			meta := fields.resolve(operation.decodeBase64(ledger.LedgerMetadata))
			pageBytes += len(meta) + len(ledger.LedgerHeader) + maxLedgerFieldBytes
			operation.checkSequence(sequence, chain.Sequence(ledger.Sequence))
			operation.AtLeast = max(operation.AtLeast, sequence)
			operation.Claims = append(operation.Claims,
				Claim{Fact{subjectLedgerHash, sequence, ""}, operation.parseHash(ledger.Hash)},
				newClaim(subjectHeader, sequence, "", operation.decodeBase64(ledger.LedgerHeader)),
				newClaim(subjectMeta, sequence, "", meta))
		}
		isFull := uint(len(reply.Ledgers)) >= limit || pageBytes >= maxPageBytes
		if !isFull {
			operation.checkShortPage(start+chain.Sequence(len(reply.Ledgers))-1, chain.Sequence(reply.LatestLedger))
		}
	}
	return operation
}

// checkShortPage checks the last ledger of a page that has reached neither its limit in items nor maxPageBytes.
// No page of generated transactions reaches the second.
func (o *Operation) checkShortPage(actual, expected chain.Sequence) {
	if actual < expected {
		o.setDefect(ViolationGap, "the page is not full and ends at ledger %d, expected %d", actual, expected)
	}
}

func (o *Operation) addTransactionDetails(hash string, details *rpc.TransactionDetails) {
	o.addTransaction(chain.Sequence(details.Ledger), hash,
		o.decodeBase64(details.EnvelopeXDR), o.decodeBase64(details.ResultXDR), o.decodeBase64(details.ResultMetaXDR))
}

func (c client) callGetTransaction(ctx context.Context, sample transactionSample) *Operation {
	var reply rpc.GetTransactionResponse
	operation := c.callRPC(ctx, rpc.GetTransactionMethodName, rpc.GetTransactionRequest{Hash: sample.hash.String()}, &reply)
	if operation.Outcome != OutcomeOK {
		return operation
	}
	operation.setWatermark(chain.Sequence(reply.LatestLedger))
	if reply.Status == rpc.TransactionStatusNotFound {
		operation.Outcome = OutcomeNotFound
		operation.addAbsence(sample)
	} else {
		operation.addTransactionDetails(sample.hash.String(), &reply.TransactionDetails)
	}
	return operation
}

// callGetTransactions reads a page from start, which must be a ledger with transactions.
func (c client) callGetTransactions(ctx context.Context, start chain.Sequence, limit uint) *Operation {
	var reply rpc.GetTransactionsResponse
	request := rpc.GetTransactionsRequest{StartLedger: uint32(start), Pagination: &rpc.LedgerPaginationOptions{Limit: limit}}
	operation := c.callRPC(ctx, rpc.GetTransactionsMethodName, request, &reply)
	switch operation.Outcome {
	case OutcomeNotSynced:
		operation.AtMost = min(operation.AtMost, start-1)
	case OutcomeOK:
		operation.setWatermark(chain.Sequence(reply.LatestLedger))
		if len(reply.Transactions) == 0 {
			operation.AtMost = min(operation.AtMost, start-1)
		}
		if cursor, err := strconv.ParseInt(reply.Cursor, 10, 64); err != nil {
			operation.setDefect(ViolationInvalidReply, "cursor: %v", err)
		} else if uint(len(reply.Transactions)) < limit {
			operation.checkShortPage(chain.Sequence(toid.Parse(cursor).LedgerSequence), min(chain.Sequence(reply.LatestLedger), start+maxScannedLedgers-1))
		}
		ledger, order := start, 0
		for _, transaction := range reply.Transactions {
			if next := chain.Sequence(transaction.Ledger); order > 0 && next > ledger {
				// The zero hash claims that the previous ledger has no further transaction.
				operation.Claims = append(operation.Claims, Claim{Fact: Fact{subjectTransaction, ledger, strconv.Itoa(order + 1)}})
				ledger, order = next, 0
			}
			order++
			operation.checkSequence(ledger, chain.Sequence(transaction.Ledger))
			operation.Claims = append(operation.Claims, Claim{Fact{subjectTransaction, ledger, strconv.Itoa(order)}, operation.parseHash(transaction.TransactionHash)})
			operation.addTransactionDetails(transaction.TransactionHash, &transaction.TransactionDetails)
		}
	}
	return operation
}

func (c client) callGetLedgerEntries(ctx context.Context, address string) *Operation {
	key := xdr.LedgerKey{Type: xdr.LedgerEntryTypeAccount, Account: &xdr.LedgerKeyAccount{AccountId: xdr.MustAddress(address)}}
	var reply rpc.GetLedgerEntriesResponse
	request := rpc.GetLedgerEntriesRequest{Keys: []string{base64.StdEncoding.EncodeToString(encodeXDR(&key))}}
	operation := c.callRPC(ctx, rpc.GetLedgerEntriesMethodName, request, &reply)
	if operation.Outcome != OutcomeOK {
		return operation
	}
	ledger := chain.Sequence(reply.LatestLedger)
	operation.setWatermark(ledger)
	for _, entry := range reply.Entries {
		operation.Claims = append(operation.Claims, newAccountClaim(ledger, address, operation.decodeBase64(entry.DataXDR), entry.LastModifiedLedger))
	}
	if len(reply.Entries) == 0 && ledger > 0 {
		operation.Claims = []Claim{newClaim(subjectAccount, ledger, address, nil)}
	}
	return operation
}
