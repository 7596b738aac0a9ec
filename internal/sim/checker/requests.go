package checker

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func (c client) getStatus(ctx context.Context) (*Operation, *protocol.Status) {
	status := &protocol.Status{}
	operation := c.sendJSON(ctx, kindStatus, "/v1/status", nil, status)
	if operation.Outcome == OutcomeOK {
		operation.addStatus(status)
	}
	return operation, status
}

func (o *Operation) addStatus(status *protocol.Status) {
	o.setWatermark(status.Watermark)
	o.Target = &LeaderTarget{status.Epoch, status.Target}
	if status.Watermark > 0 {
		o.Claims = []Claim{
			{Fact{subjectLedgerHash, status.Watermark, ""}, status.HeaderHash},
			{Fact{subjectStateHash, status.Watermark, ""}, status.StateHash},
			{Fact{subjectContentDigest, status.Watermark, ""}, status.ContentDigest},
		}
	}
	if status.State == protocol.StateSynced && len(status.UnavailableRanges) > 0 {
		o.setDefect(ViolationGap, "the state is synced although ledgers %v are unavailable", status.UnavailableRanges)
	}
}

// ledgerReply is a reply of /v1/ledgers. Its byte fields are valid until it is decoded again.
type ledgerReply struct {
	Sequence      chain.Sequence `json:"sequence"`
	Hash          chain.Hash     `json:"hash"`
	ContentDigest chain.Hash     `json:"content_digest"`
	Header        []byte         `json:"header_xdr"`
	Transactions  []byte         `json:"transactions_xdr"`
	Results       []byte         `json:"results_xdr"`
	Meta          []byte         `json:"meta_xdr"`

	fields largeFields
}

// decode has the result of json.Unmarshal into an empty reply.
func (r *ledgerReply) decode(body []byte) error {
	*r = ledgerReply{fields: r.fields}
	err := r.fields.unmarshal(body, "_xdr", r)
	for _, field := range []*[]byte{&r.Header, &r.Transactions, &r.Results, &r.Meta} {
		*field = r.fields.resolve(*field)
	}
	return err
}

func (c client) getLedger(ctx context.Context, sequence chain.Sequence) *Operation {
	var reply ledgerReply
	operation := c.getLedgerWithoutMetaClaim(ctx, sequence, &reply)
	if len(operation.Claims) > 0 {
		operation.Claims = append(operation.Claims, newClaim(subjectMeta, sequence, "", reply.Meta))
	}
	return operation
}

// getLedgerWithoutMetaClaim decodes the reply into reply, and leaves the hash of its largest field to the caller.
func (c client) getLedgerWithoutMetaClaim(ctx context.Context, sequence chain.Sequence, reply *ledgerReply) *Operation {
	operation := c.sendAndDecode(ctx, kindLedger, fmt.Sprintf("/v1/ledgers/%d", sequence), nil, reply.decode)
	switch operation.Outcome {
	case OutcomeNotSynced:
		operation.AtMost = sequence - 1
	case OutcomeNotFound:
		operation.setDefect(ViolationGap, "ledger %d is not found", sequence)
	case OutcomeOK:
		operation.checkSequence(sequence, reply.Sequence)
		operation.AtLeast = sequence
		operation.Claims = []Claim{
			{Fact{subjectLedgerHash, sequence, ""}, reply.Hash},
			{Fact{subjectContentDigest, sequence, ""}, reply.ContentDigest},
			newClaim(subjectHeader, sequence, "", reply.Header),
			newClaim(subjectTransactions, sequence, "", reply.Transactions),
			newClaim(subjectResults, sequence, "", reply.Results),
		}
	}
	return operation
}

func (o *Operation) checkSequence(expected, actual chain.Sequence) {
	if actual < expected {
		o.setDefect(ViolationDuplicate, "ledger %d is repeated instead of ledger %d", actual, expected)
	} else if actual > expected {
		o.setDefect(ViolationGap, "ledger %d is returned instead of ledger %d", actual, expected)
	}
}

// transactionSample is a transaction of the reference, or with a zero ledger a hash that no transaction has.
type transactionSample struct {
	hash   chain.Hash
	ledger chain.Sequence
	source string // address
}

func (c client) getTransaction(ctx context.Context, sample transactionSample) *Operation {
	var reply struct {
		Ledger   chain.Sequence `json:"ledger"`
		Envelope []byte         `json:"envelope_xdr"`
		Result   []byte         `json:"result_xdr"`
		Meta     []byte         `json:"meta_xdr"`
	}
	operation := c.sendJSON(ctx, kindTransaction, "/v1/transactions/"+sample.hash.String(), nil, &reply)
	switch operation.Outcome {
	case OutcomeNotFound, OutcomeNotSynced:
		operation.addAbsence(sample)
	case OutcomeOK:
		operation.addTransaction(reply.Ledger, sample.hash.String(), reply.Envelope, reply.Result, reply.Meta)
	}
	return operation
}

func (o *Operation) addAbsence(sample transactionSample) {
	if sample.ledger > 0 {
		o.AtMost = min(o.AtMost, sample.ledger-1)
	}
}

func (o *Operation) addTransaction(ledger chain.Sequence, hash string, envelope, result, meta []byte) {
	o.AtLeast = max(o.AtLeast, ledger)
	o.Claims = append(o.Claims,
		newClaim(subjectEnvelope, ledger, hash, envelope),
		newClaim(subjectResult, ledger, hash, result),
		newClaim(subjectTransactionMeta, ledger, hash, meta))
}

// getAccount reads an account as of ledger, or as of the watermark if ledger is 0.
func (c client) getAccount(ctx context.Context, address string, ledger chain.Sequence) *Operation {
	path := "/v1/accounts/" + address
	if ledger > 0 {
		path += fmt.Sprintf("?ledger=%d", ledger)
	}
	var reply struct {
		Ledger chain.Sequence `json:"ledger"`
		Entry  []byte         `json:"entry_xdr"`
	}
	operation := c.sendJSON(ctx, kindAccount, path, nil, &reply)
	switch {
	case operation.Outcome == OutcomeNotSynced:
		operation.AtMost = max(ledger, 1) - 1
	case operation.Outcome == OutcomeNotFound && ledger > 0:
		operation.AtLeast, operation.Claims = ledger, []Claim{newClaim(subjectAccount, ledger, address, nil)}
	case operation.Outcome == OutcomeOK:
		if operation.AtLeast = ledger; ledger == 0 {
			operation.setWatermark(reply.Ledger)
		}
		var entry xdr.LedgerEntry
		if err := xdr.SafeUnmarshal(reply.Entry, &entry); err != nil {
			operation.setDefect(ViolationWrongBytes, "decode entry_xdr: %v", err)
			break
		}
		operation.Claims = []Claim{newAccountClaim(operation.AtLeast, address, encodeXDR(&entry.Data), uint32(entry.LastModifiedLedgerSeq))}
	}
	return operation
}

func newAccountClaim(ledger chain.Sequence, address string, data []byte, lastModified uint32) Claim {
	return newClaim(subjectAccount, ledger, address, binary.BigEndian.AppendUint32(slices.Clip(data), lastModified))
}

// getAccountHistory lists the transactions of sample's source account in its ledger, which must include it once.
func (c client) getAccountHistory(ctx context.Context, sample transactionSample) *Operation {
	const limit = 200
	path := fmt.Sprintf("/v1/accounts/%s/transactions?from=%d&to=%[2]d&limit=%d", sample.source, sample.ledger, limit)
	operation, _ := c.getHistoryPage(ctx, path, sample, sample.ledger, limit)
	return operation
}

// getLaterHistory lists the first transactions of an account from the ledger of samples[0] to last, which is synced. Unlike a
// search of one ledger, it needs several stores or an index shard. The page must skip none of samples, which have that source.
func (c client) getLaterHistory(ctx context.Context, samples []transactionSample, last chain.Sequence) *Operation {
	const limit = 10
	path := fmt.Sprintf("/v1/accounts/%s/transactions?from=%d&to=%d&limit=%d", samples[0].source, samples[0].ledger, last, limit)
	operation, completeLedger := c.getHistoryPage(ctx, path, samples[0], last, limit)
	if operation.Outcome != OutcomeOK {
		return operation
	}
	for _, sample := range samples {
		isListed := slices.ContainsFunc(operation.Claims, func(claim Claim) bool { return claim.Key == sample.hash.String() })
		if sample.ledger <= completeLedger && !isListed {
			operation.setDefect(ViolationGap, "transaction %s of ledger %d is not listed", sample.hash, sample.ledger)
		}
	}
	return operation
}

// getHistoryPage requests path, which lists up to limit transactions of sample's source account from its ledger to last.
// The page claims to omit nothing up to completeLedger: a client that follows its cursor never sees those ledgers again.
func (c client) getHistoryPage(
	ctx context.Context, path string, sample transactionSample, last chain.Sequence, limit int,
) (_ *Operation, completeLedger chain.Sequence) {
	var reply struct {
		Transactions []struct {
			Hash     chain.Hash     `json:"hash"`
			Ledger   chain.Sequence `json:"ledger"`
			Envelope []byte         `json:"envelope_xdr"`
		} `json:"transactions"`
		NextCursor int64 `json:"next_cursor,string"`
	}
	operation := c.sendJSON(ctx, kindAccountHistory, path, nil, &reply)
	switch operation.Outcome {
	case OutcomeNotSynced, OutcomeNotFound:
		operation.addAbsence(sample)
	case OutcomeOK:
		operation.AtLeast = sample.ledger
		listed := map[chain.Hash]bool{}
		previous := sample.ledger
		for _, transaction := range reply.Transactions {
			if transaction.Ledger < previous || transaction.Ledger > last {
				operation.setDefect(ViolationInvalidReply, "transaction %s is in ledger %d, expected %d to %d", transaction.Hash, transaction.Ledger, previous, last)
			}
			previous = transaction.Ledger
			if listed[transaction.Hash] {
				operation.setDefect(ViolationDuplicate, "transaction %s is listed twice", transaction.Hash)
			}
			listed[transaction.Hash] = true
			operation.Claims = append(operation.Claims, newClaim(subjectEnvelope, transaction.Ledger, transaction.Hash.String(), transaction.Envelope))
		}
		if !listed[sample.hash] && len(listed) < limit {
			operation.setDefect(ViolationGap, "transaction %s is not listed", sample.hash)
		}
	}
	switch cursor := toid.Parse(reply.NextCursor); {
	case reply.NextCursor == 0:
		return operation, last
	case cursor.TransactionOrder == toid.TransactionMask: // The page has ended by time, after that ledger.
		return operation, chain.Sequence(cursor.LedgerSequence)
	default:
		return operation, chain.Sequence(cursor.LedgerSequence) - 1
	}
}

// getArchiveFile reads a file that the archive has from checkpoint on.
func (c client) getArchiveFile(ctx context.Context, path string, checkpoint chain.Sequence) *Operation {
	claim := Claim{Fact: Fact{subjectFile, checkpoint, path}}
	hasher := xxhash.New()
	operation := c.send(ctx, kindArchiveFile, "/archive/"+path, nil, func(body io.Reader) (err error) {
		claim.Digest, err = computeStreamDigest(io.TeeReader(body, hasher))
		return err
	})
	operation.replyHash = hasher.Sum64()
	switch operation.Outcome {
	case OutcomeNotFound:
		operation.AtMost = checkpoint - 1
	case OutcomeOK:
		operation.Claims = []Claim{claim}
		if !strings.HasPrefix(path, "bucket/") { // an earlier checkpoint may have the same bucket
			operation.AtLeast = checkpoint
		}
	}
	return operation
}

func (c client) getArchiveRoot(ctx context.Context) *Operation {
	var state struct{ CurrentLedger chain.Sequence }
	operation := c.sendJSON(ctx, kindArchiveRoot, "/archive/.well-known/stellar-history.json", nil, &state)
	if operation.Outcome == OutcomeOK || operation.Outcome == OutcomeNotFound {
		operation.AtLeast, operation.AtMost = state.CurrentLedger, (state.CurrentLedger+1).Checkpoint()-1
	}
	return operation
}

// probePaths lists the endpoints whose replies state nothing about the chain.
var probePaths = []string{"/", "/metrics", "/healthz", "/readyz"}

func (c client) getProbe(ctx context.Context, path string) *Operation {
	kind := kindProbe
	if path == "/readyz" {
		kind = kindReadyz
	}
	operation := c.send(ctx, kind, path, nil, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	})
	if operation.Outcome == OutcomeNotFound {
		operation.setDefect(ViolationInvalidReply, "the endpoint does not exist")
	}
	return operation
}
