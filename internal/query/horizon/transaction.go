package horizon

import (
	"bytes"
	"encoding/base64"
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"

	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/support/render/hal"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// transaction is an element of a Ledger.
type transaction struct {
	ledger *Ledger
	stored *ledgerview.Transaction
	parsed lazy[*parsedTransaction]
}

func (t *transaction) parse() (*parsedTransaction, error) {
	return t.parsed.get(func() (*parsedTransaction, error) { return newParsedTransaction(t.ledger, t.stored) })
}

var errLacksMeta = errors.New("its records depend on its meta, which was not read")

// LacksMeta reports whether the records of selection may depend on meta that l does not have.
func (l *Ledger) LacksMeta(selection *Selection) bool {
	for index := range l.transactions {
		if current := &l.transactions[index]; current.stored.Meta == nil && current.mayBeSelected(selection) {
			if _, err := current.parse(); errors.Is(err, errLacksMeta) {
				return true
			}
		}
	}
	return false
}

func (t *transaction) mayBeSelected(selection *Selection) bool {
	isInRange := !selection.IDs.Intersect(NewTransactionRange(t.ledger.Sequence, t.stored.Index)).IsEmpty()
	return isInRange && (selection.IncludesFailed || t.stored.IsSuccessful())
}

// yieldRecords yields the transaction's part of selection, and reports whether the iteration continues.
func (t *transaction) yieldRecords(selection *Selection, yield func(*Record, error) bool) bool {
	if !t.mayBeSelected(selection) {
		return true
	}
	emit := func(record *Record, err error) bool { return yield(record, err) && err == nil }
	parsed, err := t.parse()
	if err != nil {
		return emit(nil, err)
	}
	if selection.Collection == Transactions {
		if !selection.IDs.contains(parsed.id) || !hasAccount(selection.Account, parsed.visitParticipants) {
			return true
		}
		return emit(parsed.record.get(func() (*Record, error) { return parsed.encode(t.stored.Hash) }))
	}
	for index := range iterate(parsed.operations, selection.IsDescending) {
		if parsed.isOperationSelected(index, selection) && !emit(parsed.getOperationRecord(index, selection.JoinsTransactions)) {
			return false
		}
	}
	return true
}

// EncodeTransaction returns the record of the only transaction of l, as it is found by hash, which may be the inner hash of a fee bump.
func (l *Ledger) EncodeTransaction(hash chain.Hash) (*Record, error) {
	parsed, err := l.transactions[0].parse()
	if err != nil {
		return nil, err
	}
	return parsed.encode(hash)
}

func (t *parsedTransaction) copyXDR() (*transactionXDR, error) {
	return t.xdr.get(func() (*transactionXDR, error) {
		meta, err := t.stored.GetCoreMeta()
		return &transactionXDR{
			envelope: bytes.Clone(t.stored.Envelope), result: bytes.Clone(t.stored.Result),
			meta: bytes.Clone(meta), feeChanges: bytes.Clone(t.stored.FeeChanges),
		}, err
	})
}

func (t *parsedTransaction) encode(hash chain.Hash) (*Record, error) {
	resource, content, err := t.describe(hash)
	if err != nil {
		return nil, err
	}
	return newRecord(t.id, resource, content)
}

// describe returns the resource without its XDR fields, and their content.
func (t *parsedTransaction) describe(hash chain.Hash) (*sdk.Transaction, *transactionXDR, error) {
	part, err := t.decodeWith()
	if err != nil {
		return nil, nil, err
	}
	described, err := decoded.DescribeTransaction(part)
	if err != nil {
		return nil, nil, err
	}
	resource := &sdk.Transaction{
		ID: hash.String(), PT: strconv.FormatInt(int64(t.id), 10), Successful: t.isSuccessful, Hash: hash.String(),
		Ledger: int32(t.ledger.Sequence), LedgerCloseTime: t.ledger.closeTime, AccountSequence: described.SequenceNumber,
		Account: described.SourceAccount, AccountMuxed: described.AccountMuxed,
		AccountMuxedID: movement.NewMuxedAddress(part.Envelope.SourceAccount()).MuxedID,
		FeeAccount:     described.FeeAccount, FeeAccountMuxed: described.FeeAccountMuxed,
		FeeAccountMuxedID: movement.NewMuxedAddress(part.Envelope.FeeAccount()).MuxedID,
		FeeCharged:        int64(part.Result.FeeCharged), MaxFee: described.MaxFee, OperationCount: int32(len(t.operations)),
		MemoType: described.MemoType, MemoBytes: base64.StdEncoding.EncodeToString(described.MemoBytes),
		Signatures: encodeSignatures(part.Envelope.Signatures()),
	}
	if described.Memo != nil {
		// The conversion to runes replaces each byte that is not UTF-8.
		resource.Memo = strings.ReplaceAll(string([]rune(*described.Memo)), "\x00", "")
	}
	if resource.Preconditions, err = convertPreconditions(described.Preconditions); err != nil {
		return nil, nil, err
	}
	if part.Envelope.IsFeeBump() {
		if err := t.describeFeeBump(resource, &part.Envelope, hash); err != nil {
			return nil, nil, err
		}
	}
	links, self := &resource.Links, "/transactions/"+resource.ID
	links.Self = hal.NewLink(self)
	links.Transaction = links.Self
	links.Account = hal.NewLink("/accounts/" + resource.Account)
	links.Ledger = hal.NewLink("/ledgers/" + strconv.Itoa(int(resource.Ledger)))
	links.Operations = newPagedLink(self + "/operations")
	links.Effects = newPagedLink(self + "/effects")
	links.Precedes = hal.NewLink("/transactions?order=asc&cursor=" + resource.PT)
	links.Succeeds = hal.NewLink("/transactions?order=desc&cursor=" + resource.PT)
	content, err := t.copyXDR()
	return resource, content, err
}

// describeFeeBump takes a resource with the inner signatures, which stay its own if hash is the inner one.
func (t *parsedTransaction) describeFeeBump(resource *sdk.Transaction, envelope *xdr.TransactionEnvelope, hash chain.Hash) (err error) {
	innerHash := t.stored.InnerHash
	if innerHash.IsZero() { // The outer transaction failed, so its result does not name the inner one.
		inner := xdr.TransactionEnvelopeView(t.stored.Envelope).MustFeeBump().MustTx().MustInnerTx() // It was decoded before.
		if innerHash, err = archive.ComputeTransactionHash(t.ledger.networkID, inner); err != nil {
			return err
		}
	}
	resource.InnerTransaction = &sdk.InnerTransaction{
		Hash: innerHash.String(), Signatures: resource.Signatures, MaxFee: int64(envelope.Fee()),
	}
	resource.FeeBumpTransaction = &sdk.FeeBumpTransaction{
		Hash: t.stored.Hash.String(), Signatures: encodeSignatures(envelope.FeeBumpSignatures()),
	}
	if hash == t.stored.Hash {
		resource.Signatures = resource.FeeBumpTransaction.Signatures
	}
	return nil
}

func encodeSignatures(signatures []xdr.DecoratedSignature) []string {
	encoded := make([]string, len(signatures))
	for index, signature := range signatures {
		encoded[index] = base64.StdEncoding.EncodeToString(signature.Signature)
	}
	return encoded
}

// convertPreconditions omits the bounds that are 0, and limits max_time to 63 bits.
func convertPreconditions(fields decoded.Fields) (*sdk.TransactionPreconditions, error) {
	if len(fields) == 0 {
		return nil, nil
	}
	conditions := new(sdk.TransactionPreconditions)
	err := assignFields(reflect.ValueOf(conditions).Elem(), fields)
	if conditions.MinAccountSequenceAge == "0" {
		conditions.MinAccountSequenceAge = ""
	}
	if bounds := conditions.TimeBounds; bounds != nil {
		maxTime, _ := strconv.ParseUint(bounds.MaxTime, 10, 64) // it was formatted from a uint64
		bounds.MaxTime = ""
		if maxTime > 0 {
			bounds.MaxTime = strconv.FormatUint(min(maxTime, math.MaxInt64), 10)
		}
	}
	return conditions, err
}
