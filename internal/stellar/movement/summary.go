package movement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/xdrcursor"
)

// Offsets in the OperationResult of an executed operation.
const (
	resultTypeOffset = 4
	resultCodeOffset = 8
	resultBodyOffset = 12
)

// summaryDecoder decodes only those parts of a frequent envelope and result on which movements depend, into memory that it reuses.
// The SDK's decoding of the rest would be a fifth of the cost of proving meta. See journal/meta-effects.md.
type summaryDecoder struct {
	envelope xdrcursor.EnvelopeOutline
	result   xdrcursor.ResultOutline

	inner             xdr.TransactionV1Envelope
	feeBump           xdr.FeeBumpTransactionEnvelope
	resources         xdr.SorobanTransactionData
	source, feeSource muxedAccount
	operations        []xdr.Operation
	results           []xdr.OperationResult
	parts             []operationParts

	applyIndexes []int32 // of the last ledger
}

// operationParts is what one operation and its result point to.
type operationParts struct {
	source muxedAccount
	result xdr.OperationResultTr
	// The rest is the result of an offer that was created without crossing another.
	offerResult  xdr.ManageSellOfferResult
	offerSuccess xdr.ManageOfferSuccessResult
	offer        xdr.OfferEntry
}

// muxedAccount is an xdr.MuxedAccount with what it points to.
type muxedAccount struct {
	value xdr.MuxedAccount
	key   xdr.MuxedAccountMed25519
}

// decode reads a valid MuxedAccount at the start of data, and returns what follows it.
func (m *muxedAccount) decode(data []byte) (rest []byte) {
	m.value, data = xdr.MuxedAccount{Type: xdr.CryptoKeyType(binary.BigEndian.Uint32(data))}, data[4:]
	if m.value.Type == xdr.CryptoKeyTypeKeyTypeMuxedEd25519 {
		m.value.Med25519, m.key.Id, data = &m.key, xdr.Uint64(binary.BigEndian.Uint64(data)), data[8:]
	} else {
		m.value.Ed25519 = &m.key.Ed25519
	}
	return data[copy(m.key.Ed25519[:], data):]
}

// VisitSummaries calls visit with each transaction of a ledger with meta, until it returns an error. It also fills finalEntries,
// which may be nil. It is for a caller that only checks the transactions, whose movements and changes are those of Parse,
// except that the recipient of a contract's burn has no muxed ID.
//
// Envelope may have only the sources, the fees, the sequence number and the type of each operation, and the bodies on which
// movements depend. Result may have only the fee, whether it is a success, the results on which they depend, and the IDs of new offers.
// Both are whole if an operation changes an authorization, so that ListEvents can read it.
func (p *Parser) VisitSummaries(ledger *chain.Ledger, finalEntries ledgerview.FinalEntryTable, visit func(*Transaction) error) (err error) {
	p.resetTransaction()
	visitor := ledgerview.LedgerVisitor{MetaVisitor: p.visitor, FinalEntries: finalEntries}
	visitor.VisitTransaction = func(stored *ledgerview.Transaction) {
		defer p.resetTransaction()
		if err != nil {
			return
		}
		var transaction *Transaction
		if transaction, err = p.finishSummary(stored); err == nil {
			err = visit(transaction)
		}
	}
	applyIndexes, visitErr := ledgerview.VisitLedger(ledger, p.transaction.networkID, visitor)
	p.summary.applyIndexes = applyIndexes
	return cmp.Or(err, visitErr)
}

// GetApplyIndexes returns chain.Trace.ApplyIndexes of the ledger in the last call of VisitSummaries, or nil. The slice is not reused.
func (p *Parser) GetApplyIndexes() []int32 { return p.summary.applyIndexes }

// finishSummary completes the transaction whose meta p.visitor has received.
func (p *Parser) finishSummary(stored *ledgerview.Transaction) (_ *Transaction, err error) {
	t, d := &p.transaction, &p.summary
	t.Stored = stored
	if d.envelope.Parse(stored.Envelope) && d.result.Parse(stored.Result) {
		err = d.decode(t, p.decoder)
	} else {
		err = t.decodeWhole(p.decoder)
	}
	if err == nil {
		err = t.addAllMovements()
	}
	return t.finishParsing(err)
}

func (d *summaryDecoder) decode(t *Transaction, decoder *xdr.BytesDecoder) error {
	count := max(len(d.envelope.Operations), len(d.result.Operations))
	d.parts = slices.Grow(d.parts[:0], count)[:count]
	d.operations, d.results = d.operations[:0], d.results[:0]
	for index, encoded := range d.envelope.Operations {
		d.operations = append(d.operations, xdr.Operation{})
		if err := d.decodeOperation(index, encoded, decoder); err != nil {
			return err
		}
	}
	for index, encoded := range d.result.Operations {
		d.results = append(d.results, xdr.OperationResult{Tr: &d.parts[index].result})
		if err := d.parts[index].decodeResult(encoded, decoder); err != nil {
			return err
		}
	}
	t.Envelope = d.buildEnvelope()
	t.Result = xdr.TransactionResult{
		FeeCharged: xdr.Int64(d.result.FeeCharged),
		Result:     xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxFailed, Results: &d.results},
	}
	if d.result.IsSuccessful {
		t.Result.Result.Code = xdr.TransactionResultCodeTxSuccess
	}
	return nil
}

func (d *summaryDecoder) buildEnvelope() xdr.TransactionEnvelope {
	outline := &d.envelope
	d.source.decode(outline.Source)
	d.inner.Tx = xdr.Transaction{
		SourceAccount: d.source.value, Fee: xdr.Uint32(outline.Fee), SeqNum: xdr.SequenceNumber(outline.Sequence), Operations: d.operations,
	}
	if outline.HasResources {
		d.resources.ResourceFee = xdr.Int64(outline.ResourceFee)
		d.inner.Tx.Ext = xdr.TransactionExt{V: 1, SorobanData: &d.resources}
	}
	if outline.FeeSource == nil {
		return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &d.inner}
	}
	d.feeSource.decode(outline.FeeSource)
	d.feeBump.Tx = xdr.FeeBumpTransaction{
		FeeSource: d.feeSource.value, Fee: xdr.Int64(outline.FeeBumpFee),
		InnerTx: xdr.FeeBumpTransactionInnerTx{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &d.inner},
	}
	return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &d.feeBump}
}

func isOfferType(operationType xdr.OperationType) bool {
	return operationType == xdr.OperationTypeManageSellOffer || operationType == xdr.OperationTypeManageBuyOffer
}

// decodeOperation leaves out the body of an offer, whose movements are in its result, and of a call, whose movements are in its events.
func (d *summaryDecoder) decodeOperation(index int, encoded []byte, decoder *xdr.BytesDecoder) (err error) {
	operation, body := &d.operations[index], encoded[4:]
	if binary.BigEndian.Uint32(encoded) == 1 {
		source := &d.parts[index].source
		body, operation.SourceAccount = source.decode(body), &source.value
	}
	operationType := xdr.OperationType(binary.BigEndian.Uint32(body))
	operation.Body.Type = operationType
	if d.result.IsSuccessful && !isOfferType(operationType) && operationType != xdr.OperationTypeInvokeHostFunction {
		_, err = decoder.DecodeBytes(&operation.Body, body)
	}
	return err
}

// decodeResult leaves out the outcome of a call. Of an offer that crossed nothing it keeps only the ID of a created entry.
func (p *operationParts) decodeResult(encoded []byte, decoder *xdr.BytesDecoder) (err error) {
	const effectOffset, offerIDOffset = resultBodyOffset + 4, resultBodyOffset + 4 + 4 + 4 + 32
	p.result = xdr.OperationResultTr{Type: xdr.OperationType(binary.BigEndian.Uint32(encoded[resultTypeOffset:]))}
	isUncrossedOffer := isOfferType(p.result.Type) && binary.BigEndian.Uint32(encoded[resultCodeOffset:]) == 0 &&
		binary.BigEndian.Uint32(encoded[resultBodyOffset:]) == 0
	switch {
	case p.result.Type == xdr.OperationTypeInvokeHostFunction:
	case !isUncrossedOffer:
		_, err = decoder.DecodeBytes(&p.result, encoded[resultTypeOffset:])
	case xdr.ManageOfferEffect(binary.BigEndian.Uint32(encoded[effectOffset:])) == xdr.ManageOfferEffectManageOfferCreated:
		p.offer.OfferId = xdr.Int64(binary.BigEndian.Uint64(encoded[offerIDOffset:]))
		p.offerSuccess.Offer.Offer, p.offerResult.Success = &p.offer, &p.offerSuccess
		p.result.ManageSellOfferResult = &p.offerResult // GetOfferResult reads it for each type of offer.
	}
	return err
}
