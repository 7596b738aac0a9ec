package xdrcursor

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// EnvelopeOutline is the parts of a TransactionEnvelope that decide who pays and who acts. Its slices alias the envelope.
type EnvelopeOutline struct {
	// FeeSource is the MuxedAccount of a fee bump, whose bid is FeeBumpFee. It is nil otherwise.
	FeeSource  []byte
	FeeBumpFee int64
	// Source is a MuxedAccount. That of an envelope of type 0 includes that type, which has the value of an Ed25519 key's.
	Source   []byte
	Fee      uint32
	Sequence int64
	// Operations holds each Operation.
	Operations   [][]byte
	HasResources bool
	ResourceFee  int64
}

// Parse replaces o, and reports whether envelope has a frequent form. The SDK decodes every such envelope. Otherwise o is invalid.
func (o *EnvelopeOutline) Parse(envelope []byte) (isOutlined bool) {
	clear(o.Operations) // An element beyond the next length would keep its whole ledger in memory.
	*o = EnvelopeOutline{Operations: o.Operations[:0]}
	w, offset := words(envelope), 0
	if w.skipEnvelope(0) != len(w) || len(w) >= unmeasured {
		return false
	}
	if xdr.EnvelopeType(w.getWord(0)) == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump {
		offset = w.skipMuxedAccount(4) + 8
		o.FeeSource, o.FeeBumpFee = w[4:offset-8], w.getInt64(offset-8)
	}
	if xdr.EnvelopeType(w.getWord(offset)) == xdr.EnvelopeTypeEnvelopeTypeTx {
		offset += 4
	}
	sourceEnd := w.skipMuxedAccount(offset)
	o.Source, o.Fee, o.Sequence = w[offset:sourceEnd], w.getWord(sourceEnd), w.getInt64(sourceEnd+4)
	offset = w.skipToOperations(sourceEnd) + 4
	for range w.getWord(offset - 4) {
		end := w.skipOperation(offset)
		o.Operations, offset = append(o.Operations, w[offset:end]), end
	}
	if o.HasResources = w.getWord(offset) == 1; o.HasResources {
		o.ResourceFee = w.getInt64(w.skipResources(offset+4) - 8)
	}
	return true
}

// ResultOutline is the parts of a TransactionResult. Its slices alias the result.
type ResultOutline struct {
	FeeCharged   int64
	IsSuccessful bool
	// Operations holds each OperationResult of a successful transaction.
	Operations [][]byte
}

// Parse is EnvelopeOutline.Parse for a result.
func (o *ResultOutline) Parse(result []byte) (isOutlined bool) {
	const codeOffset, innerResultOffset = 8, 8 + 4 + hashBytes
	w, offset := words(result), 0
	if w.skipResult(0) != len(w) || len(w) >= unmeasured {
		return false
	}
	code := xdr.TransactionResultCode(w.getWord(codeOffset))
	if isFeeBumpCode(code) {
		offset = innerResultOffset
	}
	clear(o.Operations)
	*o = ResultOutline{
		FeeCharged: w.getInt64(0), Operations: o.Operations[:0],
		IsSuccessful: code == xdr.TransactionResultCodeTxSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess,
	}
	if !o.IsSuccessful {
		return true
	}
	offset += codeOffset + 4 + 4
	for range w.getWord(offset - 4) {
		end := w.skipOperationResult(offset)
		o.Operations, offset = append(o.Operations, w[offset:end]), end
	}
	return true
}

// getInt64 reads within a value that a skip method has measured.
func (w words) getInt64(offset int) int64 { return int64(binary.BigEndian.Uint64(w[offset:])) }
