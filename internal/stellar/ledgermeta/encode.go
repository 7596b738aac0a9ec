package ledgermeta

import (
	"encoding/binary"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

var parsers = sync.Pool{New: func() any { return new(Ledger) }}

// Canonicalize returns the ledger that meta, a LedgerCloseMeta of any version,
// describes, with its canonical records and canonical meta. It checks what
// [Ledger.Verify] checks, so the caller only has to compare the ledger hash. The result does not alias meta.
func Canonicalize(meta []byte) (chain.Ledger, error) {
	parsed := parsers.Get().(*Ledger)
	defer parsers.Put(parsed)
	if err := parsed.Parse(meta); err != nil {
		return chain.Ledger{}, err
	}
	ledger, err := parsed.Verify()
	if err != nil {
		return chain.Ledger{}, err
	}
	ledger.Meta = parsed.Encode()
	return ledger, nil
}

// Compact returns large meta in its canonical form, which lacks the diagnostic events. It returns other meta
// as it is, also if Verify fails, since the engine has the state with which it may still verify that.
func Compact(meta []byte) []byte {
	if len(meta) < archive.MinCompactedBytes {
		return meta
	}
	var parsed Ledger // A pooled one would keep meta alive.
	if parsed.Parse(meta) != nil {
		return meta
	}
	if _, err := parsed.Verify(); err != nil {
		return meta
	}
	return parsed.Encode()
}

// GetLedgerHash returns the ledger hash that a LedgerCloseMeta states.
func GetLedgerHash(meta []byte) (chain.Hash, error) {
	if IsPacked(meta) {
		return chain.Hash(meta[len(packedMarker):]), nil
	}
	hash, err := xdr.LedgerCloseMetaView(meta).LedgerHash()
	if err != nil {
		return chain.Hash{}, err
	}
	return chain.Hash(hash), nil
}

// encoder appends XDR.
type encoder []byte

func (e *encoder) writeBytes(value []byte) { *e = append(*e, value...) }

// writeWords writes lengths and discriminants.
func (e *encoder) writeWords(values ...int) {
	for _, value := range values {
		*e = binary.BigEndian.AppendUint32(*e, uint32(value))
	}
}

func (e *encoder) writeChanges(changes []Change) {
	e.writeWords(len(changes))
	e.writeElements(changes)
}

func (e *encoder) writeChangesBefore(transaction *Transaction) {
	e.writeWords(len(transaction.FeeBump) + len(transaction.Before))
	e.writeElements(transaction.FeeBump)
	e.writeElements(transaction.Before)
}

func (e *encoder) writeElements(changes []Change) {
	for index := range changes {
		change := &changes[index]
		if e.writeWords(int(change.Type)); change.Entry != nil {
			e.writeBytes(change.Entry)
		} else {
			e.writeBytes(change.Key)
		}
	}
}

// Values of lengths and discriminants.
const (
	emptyList      = 0
	emptyExtension = 0
	absent         = 0
	present        = 1
)

// maxGrowthBytesPerTransaction is typical of a conversion between TransactionMeta V3 and V4.
const maxGrowthBytesPerTransaction = 32

// Encode returns the canonical LedgerCloseMeta. Call Verify first, which
// puts the set and the events in canonical form.
func (l *Ledger) Encode() []byte {
	e := make(encoder, 0, l.sizeBytes+maxGrowthBytesPerTransaction*len(l.Transactions))
	if l.IsGeneralized {
		e.writeWords(2, emptyExtension)
	} else {
		e.writeWords(0)
	}
	e.writeBytes(l.Header)
	e.writeBytes(l.Set)
	e.writeWords(len(l.Transactions))
	for index := range l.Transactions {
		if l.IsGeneralized {
			e.writeTransactionV4(&l.Transactions[index])
		} else {
			e.writeTransactionV2(&l.Transactions[index])
		}
	}
	e.writeWords(len(l.Upgrades))
	for _, upgrade := range l.Upgrades {
		e.writeBytes(upgrade.Upgrade)
		e.writeChanges(upgrade.Changes)
	}
	e.writeWords(emptyList) // scpInfo
	if l.IsGeneralized {
		e = binary.BigEndian.AppendUint64(e, l.MeanStateSizeBytes)
		e.writeWords(len(l.EvictedKeys))
		for _, key := range l.EvictedKeys {
			e.writeBytes(key)
		}
	}
	return e
}

func (e *encoder) writeTransactionV2(transaction *Transaction) {
	e.writeBytes(transaction.Result)
	e.writeChanges(transaction.Fee)
	e.writeWords(2)
	e.writeChangesBefore(transaction)
	e.writeWords(len(transaction.Operations))
	for _, changes := range transaction.Operations {
		e.writeChanges(changes)
	}
	e.writeChanges(transaction.After)
}

func (e *encoder) writeTransactionV4(transaction *Transaction) {
	e.writeWords(emptyExtension)
	e.writeBytes(transaction.Result)
	e.writeChanges(transaction.Fee)
	e.writeWords(4, emptyExtension)
	e.writeChangesBefore(transaction)
	e.writeWords(len(transaction.Operations))
	for _, changes := range transaction.Operations {
		e.writeWords(emptyExtension)
		if e.writeChanges(changes); transaction.Events != nil {
			e.writeBytes(transaction.Events)
		} else {
			e.writeWords(emptyList)
		}
	}
	e.writeChanges(transaction.After)
	e.writeSorobanMetaV4(transaction.ReturnValue, transaction.outcome.isSoroban)
	e.writeChanges(transaction.Refund)
}

// writeSorobanMetaV4 writes the end of a TransactionMeta V4, from its sorobanMeta. returnValue may be nil.
func (e *encoder) writeSorobanMetaV4(returnValue []byte, isSuccessfulSoroban bool) {
	switch {
	case returnValue != nil:
		e.writeWords(present, emptyExtension, present)
		e.writeBytes(returnValue)
	case isSuccessfulSoroban:
		e.writeWords(present, emptyExtension, absent)
	default:
		e.writeWords(absent)
	}
	e.writeWords(emptyList, emptyList) // events and diagnosticEvents
}
