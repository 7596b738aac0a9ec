// Package envelope parses transaction envelopes in place. Parsed values alias
// the input bytes, which must not change afterwards.
package envelope

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrcursor"
)

// maxIdleOperations is the capacity of Transaction.Operations that is kept for a shorter transaction.
const maxIdleOperations = 8

// Limits of the XDR definitions.
const (
	maxOperations     = 100
	maxSignatures     = 20
	maxExtraSigners   = 2
	maxMemoTextBytes  = 28
	maxSignatureBytes = 64
)

// ErrMalformed reports bytes that are not a valid xdr(TransactionEnvelope).
var ErrMalformed = errors.New("malformed transaction envelope")

// AccountID is the Ed25519 public key of an account, without a multiplexing ID.
type AccountID = [32]byte

// Signature is a DecoratedSignature.
type Signature struct {
	Hint  uint32
	Bytes []byte
}

// Preconditions holds every form of the XDR union. A zero field does not restrict.
type Preconditions struct {
	IsV2                 bool
	HasMinSequence       bool
	MinTime, MaxTime     uint64
	MinLedger, MaxLedger uint32
	MinSequence          int64
	MinSequenceAge       uint64
	MinSequenceLedgerGap uint32
	ExtraSigners         []SignerKey
}

// Transaction is a parsed envelope. For a fee bump, the fields from InnerHash
// on describe the inner transaction; otherwise the outer and inner fields are equal.
type Transaction struct {
	Envelope  []byte
	Type      xdr.EnvelopeType
	FullHash  chain.Hash // of Envelope, signatures included
	Hash      chain.Hash // the transaction hash that results store
	FeeSource *AccountID
	FeeBid    int64
	// SetIndex is the index in the transaction set. Parse leaves it to the caller.
	SetIndex int

	InnerHash       chain.Hash
	Source          *AccountID
	InnerFeeBid     int64
	Sequence        int64
	HasMuxedAccount bool
	Preconditions   Preconditions
	Operations      []Operation
	Signatures      []Signature
}

// IsFeeBump reports whether t is a fee-bump transaction.
func (t *Transaction) IsFeeBump() bool { return t.Type == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump }

// CountFeeOperations returns the number of operations that the fee pays for.
func (t *Transaction) CountFeeOperations() int64 {
	if t.IsFeeBump() {
		return int64(len(t.Operations)) + 1
	}
	return int64(len(t.Operations))
}

// Parse replaces t with the envelope at the start of data, reusing the slices
// of t; len(t.Envelope) is the number of bytes consumed. The error wraps
// ErrMalformed, or is an *engine.UnsupportedError whose Ledger is not set. With a nil networkID the hashes are zero.
func (t *Transaction) Parse(networkID *chain.Hash, data []byte) error {
	r := reader{Cursor: data, data: data}
	*t = Transaction{Operations: t.Operations[:0], Signatures: t.Signatures[:0]}
	if err := xdrcursor.Try(func() { t.parseEnvelope(&r, networkID) }); r.unsupported != nil {
		return r.unsupported
	} else if err != nil {
		return fmt.Errorf("%w: offset %d: %w", ErrMalformed, len(data)-len(r.Cursor), err)
	}
	t.Envelope = r.GetConsumed(data)
	t.HasMuxedAccount = r.hasMuxedAccount
	if networkID != nil {
		t.FullHash = sha256.Sum256(t.Envelope)
	}
	return nil
}

func (t *Transaction) parseEnvelope(r *reader, networkID *chain.Hash) {
	t.Type = xdr.EnvelopeType(r.ReadUint32())
	switch t.Type {
	case xdr.EnvelopeTypeEnvelopeTypeTxV0, xdr.EnvelopeTypeEnvelopeTypeTx:
		t.parseInner(r, networkID)
		t.Hash, t.FeeSource, t.FeeBid = t.InnerHash, t.Source, t.InnerFeeBid
	case xdr.EnvelopeTypeEnvelopeTypeTxFeeBump:
		t.FeeSource = r.readMuxedAccount()
		t.FeeBid = r.readInt64()
		r.expectUint32(uint32(xdr.EnvelopeTypeEnvelopeTypeTx), "inner envelope type")
		t.parseInner(r, networkID)
		r.expectUint32(0, "fee bump extension")
		t.Hash = hashTransaction(networkID, t.Type, r.GetConsumed(r.data[4:]))
		// Outer signatures are checked by consensus and never at apply time.
		for range r.readLength(maxSignatures) {
			r.readSignature()
		}
	default:
		r.reject("envelope type", uint32(t.Type))
	}
}

// parseInner reads a transaction and its signatures, after the envelope type.
func (t *Transaction) parseInner(r *reader, networkID *chain.Hash) {
	start := r.Cursor
	isV0 := t.Type == xdr.EnvelopeTypeEnvelopeTypeTxV0
	if isV0 {
		// The zero envelope type and the bare key equal the MuxedAccount of the V1 form.
		start = r.data
		t.Source = r.readKey()
	} else {
		t.Source = r.readMuxedAccount()
	}
	t.InnerFeeBid = int64(r.ReadUint32())
	t.Sequence = r.readInt64()
	t.Preconditions.parse(r, isV0)
	skipMemo(r)
	operationCount := r.readLength(maxOperations)
	// Each reused Transaction would otherwise come to hold the array of the longest one.
	if cap(t.Operations) < operationCount || cap(t.Operations) > max(2*operationCount, maxIdleOperations) {
		t.Operations = make([]Operation, 0, operationCount)
	}
	for range operationCount {
		t.Operations = append(t.Operations, Operation{})
		t.Operations[len(t.Operations)-1].parse(r, t.Source)
	}
	switch extension := r.ReadUint32(); {
	case extension == 1 && !isV0:
		r.refuseFeature("Soroban transaction data")
	case extension != 0:
		r.reject("transaction extension", extension)
	}
	t.InnerHash = hashTransaction(networkID, xdr.EnvelopeTypeEnvelopeTypeTx, r.GetConsumed(start))
	for range r.readLength(maxSignatures) {
		t.Signatures = append(t.Signatures, r.readSignature())
	}
}

func (p *Preconditions) parse(r *reader, isV0 bool) {
	switch kind := xdr.PreconditionType(r.ReadUint32()); {
	case kind == xdr.PreconditionTypePrecondNone:
	case kind == xdr.PreconditionTypePrecondTime:
		p.MinTime, p.MaxTime = r.ReadUint64(), r.ReadUint64()
	case kind == xdr.PreconditionTypePrecondV2 && !isV0:
		p.IsV2 = true
		if r.ReadBool() {
			p.MinTime, p.MaxTime = r.ReadUint64(), r.ReadUint64()
		}
		if r.ReadBool() {
			p.MinLedger, p.MaxLedger = r.ReadUint32(), r.ReadUint32()
		}
		if p.HasMinSequence = r.ReadBool(); p.HasMinSequence {
			p.MinSequence = r.readInt64()
		}
		p.MinSequenceAge, p.MinSequenceLedgerGap = r.ReadUint64(), r.ReadUint32()
		for range r.readLength(maxExtraSigners) {
			p.ExtraSigners = append(p.ExtraSigners, r.readSignerKey())
		}
	default:
		r.reject("precondition type", uint32(kind))
	}
}

func skipMemo(r *reader) {
	switch kind := xdr.MemoType(r.ReadUint32()); kind {
	case xdr.MemoTypeMemoNone:
	case xdr.MemoTypeMemoText:
		r.ReadOpaque(maxMemoTextBytes)
	case xdr.MemoTypeMemoId:
		r.ReadUint64()
	case xdr.MemoTypeMemoHash, xdr.MemoTypeMemoReturn:
		r.readKey()
	default:
		r.reject("memo type", uint32(kind))
	}
}

func hashTransaction(networkID *chain.Hash, kind xdr.EnvelopeType, transaction []byte) chain.Hash {
	if networkID == nil {
		return chain.Hash{}
	}
	var buffer [768]byte
	payload := append(buffer[:0], networkID[:]...)
	payload = append(payload, 0, 0, 0, byte(kind))
	return sha256.Sum256(append(payload, transaction...))
}
