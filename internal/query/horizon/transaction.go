package horizon

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/support/render/hal"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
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

// parsedTransaction is a decoded transaction with its encoded records.
type parsedTransaction struct {
	// Transaction has changes and movements only if the records depend on them.
	*movement.Transaction
	ledger *Ledger
	stored *ledgerview.Transaction
	id     ID
	bodies []xdr.OperationBodyView
	// sponsors maps an operation's index to the account that it made the sponsor of an entry or a signer.
	sponsors map[int][32]byte

	xdr              lazy[*transactionXDR]
	record           lazy[*Record]
	operationRecords []operationRecords
}

type operationRecords struct{ plain, joined lazy[*Record] }

func (t *transaction) parse() (*parsedTransaction, error) {
	return t.parsed.get(func() (_ *parsedTransaction, err error) {
		parsed := &parsedTransaction{ledger: t.ledger, stored: t.stored, id: NewTransactionID(t.ledger.Sequence, t.stored.Index)}
		if parsed.bodies, err = listOperationBodies(t.stored.Envelope); err != nil {
			return nil, fmt.Errorf("read operations of transaction %s: %w", t.stored.Hash, err)
		}
		input := *t.stored
		if !t.stored.IsSuccessful() || !slices.ContainsFunc(parsed.bodies, dependsOnMeta) {
			input.Meta = nil
		}
		if parsed.Transaction, err = movement.Parse(&input, t.ledger.networkID); err != nil {
			return nil, err
		}
		parsed.operationRecords = make([]operationRecords, len(parsed.bodies))
		return parsed, parsed.findSponsors()
	})
}

// LacksMeta reports whether stored has no meta, although its operations or their participants may depend on it.
func LacksMeta(stored *ledgerview.Transaction) bool {
	if stored.Meta != nil || !stored.IsSuccessful() {
		return false
	}
	bodies, _ := listOperationBodies(stored.Envelope) // parse reports the error
	return slices.ContainsFunc(bodies, dependsOnMeta)
}

func listOperationBodies(envelope []byte) ([]xdr.OperationBodyView, error) {
	return xdr.Try(func() (bodies []xdr.OperationBodyView) {
		for operation := range xdr.TransactionEnvelopeView(envelope).MustTransaction().MustOperations().MustIter() {
			bodies = append(bodies, operation.MustBody())
		}
		return bodies
	})
}

// dependsOnMeta reports whether the operations of a successful transaction with body, or their participants, may depend on its meta.
func dependsOnMeta(body xdr.OperationBodyView) bool {
	switch body.MustType() {
	case xdr.OperationTypeBeginSponsoringFutureReserves, xdr.OperationTypeCreateClaimableBalance,
		xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags, // A revocation of pool shares creates claimable balances.
		xdr.OperationTypeLiquidityPoolDeposit, xdr.OperationTypeLiquidityPoolWithdraw, xdr.OperationTypeInvokeHostFunction:
		return true
	default:
		return false
	}
}

// yieldRecords yields the transaction's part of selection, and reports whether the iteration continues.
func (t *transaction) yieldRecords(selection *Selection, yield func(*Record, error) bool) bool {
	isInRange := !selection.IDs.Intersect(NewTransactionRange(t.ledger.Sequence, t.stored.Index)).IsEmpty()
	if !isInRange || (!selection.IncludesFailed && !t.stored.IsSuccessful()) {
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
	for index := range iterate(parsed.Envelope.Operations(), selection.IsDescending) {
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
	described, err := decoded.DescribeTransaction(t.Transaction)
	if err != nil {
		return nil, nil, err
	}
	resource := &sdk.Transaction{
		ID: hash.String(), PT: strconv.FormatInt(int64(t.id), 10), Successful: t.Result.Successful(), Hash: hash.String(),
		Ledger: int32(t.ledger.Sequence), LedgerCloseTime: t.ledger.closeTime, AccountSequence: described.SequenceNumber,
		Account: described.SourceAccount, AccountMuxed: described.AccountMuxed,
		AccountMuxedID: movement.NewMuxedAddress(t.Envelope.SourceAccount()).MuxedID,
		FeeAccount:     described.FeeAccount, FeeAccountMuxed: described.FeeAccountMuxed,
		FeeAccountMuxedID: movement.NewMuxedAddress(t.Envelope.FeeAccount()).MuxedID,
		FeeCharged:        int64(t.Result.FeeCharged), MaxFee: described.MaxFee, OperationCount: int32(described.OperationCount),
		MemoType: described.MemoType, MemoBytes: base64.StdEncoding.EncodeToString(described.MemoBytes),
		Signatures: encodeSignatures(t.Envelope.Signatures()),
	}
	if described.Memo != nil {
		// The conversion to runes replaces each byte that is not UTF-8.
		resource.Memo = strings.ReplaceAll(string([]rune(*described.Memo)), "\x00", "")
	}
	if resource.Preconditions, err = convertPreconditions(described.Preconditions); err != nil {
		return nil, nil, err
	}
	if t.Envelope.IsFeeBump() {
		if err := t.describeFeeBump(resource, hash); err != nil {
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
func (t *parsedTransaction) describeFeeBump(resource *sdk.Transaction, hash chain.Hash) error {
	innerHash := t.stored.InnerHash
	if innerHash.IsZero() { // The outer transaction failed, so its result does not name the inner one.
		payload := xdr.TransactionSignaturePayload{NetworkId: xdr.Hash(t.ledger.networkID)}
		payload.TaggedTransaction.Type = xdr.EnvelopeTypeEnvelopeTypeTx
		payload.TaggedTransaction.Tx = &t.Envelope.FeeBump.Tx.InnerTx.V1.Tx
		encoded, err := payload.MarshalBinary()
		if err != nil {
			return fmt.Errorf("encode inner transaction of %s: %w", t.stored.Hash, err)
		}
		innerHash = sha256.Sum256(encoded)
	}
	resource.InnerTransaction = &sdk.InnerTransaction{
		Hash: innerHash.String(), Signatures: resource.Signatures, MaxFee: int64(t.Envelope.Fee()),
	}
	resource.FeeBumpTransaction = &sdk.FeeBumpTransaction{
		Hash: t.stored.Hash.String(), Signatures: encodeSignatures(t.Envelope.FeeBumpSignatures()),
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
