package horizon

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// parsedTransaction is a transaction with its operations located. A page often needs one operation
// of a hundred, so only a transaction whose records depend on its meta is decoded whole.
type parsedTransaction struct {
	ledger       *Ledger
	stored       *ledgerview.Transaction
	id           ID
	isSuccessful bool
	// source and feeSource are equal except in a fee bump.
	source, feeSource [32]byte
	operations        []operation
	// operationList is the part of the envelope that holds operations, with their count.
	operationList       []byte
	operationListOffset int

	// whole is nil unless needsMeta is true.
	needsMeta bool
	whole     *movement.Transaction
	// sponsors maps an operation's index to the account that it made the sponsor of an entry or a signer.
	sponsors map[int][32]byte
	// footprintOwners has the owners of the entries that a successful contract call can write.
	footprintOwners [][32]byte

	xdr    lazy[*transactionXDR]
	record lazy[*Record]
	// mutex guards the map operationRecords.
	mutex            sync.Mutex
	operationRecords map[operationKey]*lazy[*Record]
}

type operation struct {
	// encoded is the Operation, which ends with body.
	encoded []byte
	body    xdr.OperationBodyView
}

func (o *operation) getType() xdr.OperationType {
	return xdr.OperationType(binary.BigEndian.Uint32(o.body))
}

// getAccountKey takes XDR that ends with an AccountID or a MuxedAccount.
func getAccountKey(encoded []byte) [32]byte { return [32]byte(encoded[len(encoded)-32:]) }

// getOperationSource returns the source of the operation with index.
func (t *parsedTransaction) getOperationSource(index int) [32]byte {
	const absentSourceBytes = 4
	current := &t.operations[index]
	if source := current.encoded[:len(current.encoded)-len(current.body)]; len(source) > absentSourceBytes {
		return getAccountKey(source)
	}
	return t.source
}

// locateOperations sets the fields that the envelope determines. It uses Must accessors.
func (t *parsedTransaction) locateOperations() {
	envelope := xdr.TransactionEnvelopeView(t.stored.Envelope)
	transaction := envelope.MustTransaction()
	t.source = getAccountKey(transaction.MustSourceAccount().MustRaw())
	t.feeSource = t.source
	if envelope.MustType() == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump {
		t.feeSource = getAccountKey(envelope.MustFeeBump().MustTx().MustFeeSource().MustRaw())
	}
	list := transaction.MustOperations()
	t.operations = make([]operation, list.MustCount())
	offset := 4
	for index := range t.operations {
		view := xdr.OperationView(list[offset:])
		body := view.MustBody()
		rawBody := body.MustRaw()
		sizeBytes := len(view) - len(body) + len(rawBody)
		t.operations[index] = operation{encoded: view[:sizeBytes], body: rawBody}
		t.needsMeta = t.needsMeta || (t.isSuccessful && dependsOnMeta(t.operations[index].getType()))
		offset += sizeBytes
	}
	t.operationList = list[:offset]
	t.operationListOffset = len(envelope) - len(list) // A view extends to the end of its parent.
}

// dependsOnMeta reports whether the operations of a successful transaction that has one of operationType,
// or their participants, may depend on its meta.
func dependsOnMeta(operationType xdr.OperationType) bool {
	switch operationType {
	case xdr.OperationTypeBeginSponsoringFutureReserves, xdr.OperationTypeCreateClaimableBalance,
		xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags, // A revocation of pool shares creates claimable balances.
		xdr.OperationTypeLiquidityPoolDeposit, xdr.OperationTypeLiquidityPoolWithdraw, xdr.OperationTypeInvokeHostFunction:
		return true
	default:
		return false
	}
}

func newParsedTransaction(ledger *Ledger, stored *ledgerview.Transaction) (_ *parsedTransaction, err error) {
	t := &parsedTransaction{
		ledger: ledger, stored: stored, id: NewTransactionID(ledger.Sequence, stored.Index), isSuccessful: stored.IsSuccessful(),
		operationRecords: map[operationKey]*lazy[*Record]{},
	}
	if err := xdr.TryVoid(t.locateOperations); err != nil {
		return nil, fmt.Errorf("read operations of transaction %s: %w", stored.Hash, err)
	}
	switch {
	case !t.needsMeta:
		return t, nil
	case stored.Meta == nil:
		return nil, fmt.Errorf("transaction %s: %w", stored.Hash, errLacksMeta)
	}
	if t.whole, err = movement.Parse(stored, ledger.networkID); err != nil {
		return nil, err
	}
	if t.operations[0].getType() == xdr.OperationTypeInvokeHostFunction { // It sponsors nothing.
		return t, t.findCallParticipants()
	}
	return t, t.findSponsors()
}

// decodeWith decodes the transaction as if it had only operations. Its result has the fee, success or failure, and nothing of an operation.
func (t *parsedTransaction) decodeWith(operations ...operation) (*movement.Transaction, error) {
	envelope := t.stored.Envelope
	start := t.operationListOffset
	encoded := append(make([]byte, 0, len(envelope)-len(t.operationList)+256), envelope[:start]...)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(operations)))
	for _, current := range operations {
		encoded = append(encoded, current.encoded...)
	}
	encoded = append(encoded, envelope[start+len(t.operationList):]...)
	part := &movement.Transaction{Stored: t.stored}
	part.Result.FeeCharged = xdr.Int64(binary.BigEndian.Uint64(t.stored.Result))
	part.Result.Result = xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxFailed, Results: new([]xdr.OperationResult)}
	if t.isSuccessful {
		part.Result.Result.Code = xdr.TransactionResultCodeTxSuccess
	}
	if _, err := xdr.NewBytesDecoder().DecodeBytes(&part.Envelope, encoded); err != nil {
		return nil, fmt.Errorf("decode transaction %s: %w", t.stored.Hash, err)
	}
	return part, nil
}

// decodeOperation returns a transaction with all that the record of the operation with index shows, and the operation's index there.
func (t *parsedTransaction) decodeOperation(index int) (*movement.Transaction, int, error) {
	if t.whole != nil {
		return t.whole, index, nil
	}
	part, err := t.decodeWith(t.operations[index])
	pathPayments := []xdr.OperationType{xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend}
	if err != nil || !t.isSuccessful || !slices.Contains(pathPayments, t.operations[index].getType()) {
		return part, 0, err
	}
	var result xdr.TransactionResult // It has the amount that the envelope only bounds.
	if _, err := xdr.NewBytesDecoder().DecodeBytes(&result, t.stored.Result); err != nil {
		return nil, 0, err
	}
	results, _ := result.OperationResults()
	if index >= len(results) {
		return nil, 0, fmt.Errorf("the result has %d operations, expected %d", len(results), len(t.operations))
	}
	part.Result.Result.Results = new(results[index : index+1])
	return part, 0, nil
}
