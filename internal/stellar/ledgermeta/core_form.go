package ledgermeta

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/xdrcursor"
)

// The core form is the meta that stellar-core emits with its default settings. It is the canonical form, except at
// protocols 20 to 22, where it is LedgerCloseMeta V1 with TransactionMeta V3. Readers select the layout of an asset
// contract's events by that version, so the events that those protocols hash must not reach a client inside a V4.
//
// Both forms hold the same changes in the same order, so a conversion copies each list of changes whole.

// TransactionForm is the core form of one TransactionMeta.
type TransactionForm uint8

const (
	formCanonical TransactionForm = iota
	formClassicV3
	formSorobanV3 // has sorobanMeta, also after a failure
)

// LedgerForm is the core form of one LedgerCloseMeta.
type LedgerForm struct {
	isV3         bool
	classicCount int
}

// SelectForm returns the core form of the ledger with set and headerRecord, its LedgerHeaderHistoryEntry.
func SelectForm(headerRecord []byte, set xdrcursor.TransactionSet) (LedgerForm, error) {
	if !set.IsGeneralized {
		return LedgerForm{}, nil
	}
	header, err := archive.ParseHeader(headerRecord)
	if err != nil {
		return LedgerForm{}, err
	}
	isV3 := header.Version < versionWithUnifiedEvents
	if !isV3 && header.HasVersionUpgrade() {
		// The transactions precede the upgrade, which may skip protocols. The set shows which side of protocol 23 they are on.
		isV3 = header.Version == versionWithUnifiedEvents || !set.HasParallelPhase
	}
	return LedgerForm{isV3, set.ClassicCount}, nil
}

// GetTransactionForm returns the form of the transaction at index in apply order.
func (f LedgerForm) GetTransactionForm(index int) TransactionForm {
	switch {
	case !f.isV3:
		return formCanonical
	case index < f.classicCount:
		return formClassicV3
	default:
		return formSorobanV3
	}
}

// Convert returns canonical, a canonical TransactionMeta, in the form f. The result may alias it.
func (f TransactionForm) Convert(canonical []byte) ([]byte, error) {
	if f == formCanonical {
		return canonical, nil
	}
	t := transcoder{Cursor: canonical, output: make(encoder, 0, len(canonical)+maxGrowthBytesPerTransaction)}
	err := xdrcursor.Try(func() { t.convertTransactionToV3(f) })
	return t.output, err
}

// ConvertToCoreForm returns the core form of canonical, a canonical LedgerCloseMeta or nil. The result may alias it.
func ConvertToCoreForm(canonical []byte) ([]byte, error) {
	return new(Converter).ConvertToCoreForm(canonical)
}

// Converter converts ledgers between the two forms in one buffer. A result is valid until the next call, and may alias the input.
type Converter struct{ buffer encoder }

var converters = sync.Pool{New: func() any { return new(Converter) }}

// AcquireConverter returns a Converter with the buffer of a released one, since a new buffer costs as much as the conversion.
func AcquireConverter() *Converter { return converters.Get().(*Converter) }

// Release ends the use of c and of its last result.
func (c *Converter) Release() {
	c.buffer = c.buffer[:0]
	converters.Put(c)
}

// GetBufferBytes returns the memory of the last converted ledger.
func (c *Converter) GetBufferBytes() int { return len(c.buffer) }

// ConvertToCoreForm is the function ConvertToCoreForm.
func (c *Converter) ConvertToCoreForm(canonical []byte) ([]byte, error) {
	return c.convertLedger(canonical, (*transcoder).convertLedgerToCore)
}

// RevertToCanonicalForm returns the canonical LedgerCloseMeta whose core form is meta. It returns canonical meta unchanged.
// It checks no hash, and another writer's meta gives an error or a result that is not canonical. Canonicalize accepts that.
func (c *Converter) RevertToCanonicalForm(meta []byte) ([]byte, error) {
	return c.convertLedger(meta, (*transcoder).convertLedgerToCanonical)
}

func (c *Converter) convertLedger(meta []byte, convert func(*transcoder, ledgerStart)) ([]byte, error) {
	converted := meta
	err := xdrcursor.Try(func() {
		start, rest := readLedgerStart(meta)
		if !start.form.isV3 {
			return
		}
		t := transcoder{Cursor: rest, output: slices.Grow(c.buffer[:0], len(meta)+maxGrowthBytesPerTransaction*start.transactionCount)}
		convert(&t, start)
		converted, c.buffer = t.output, t.output
	})
	if err != nil {
		return nil, fmt.Errorf("convert LedgerCloseMeta: %w", err)
	}
	return converted, nil
}

// ledgerStart is a LedgerCloseMeta before its txProcessing.
type ledgerStart struct {
	version          uint32
	header, set      []byte
	transactionCount int
	form             LedgerForm
}

// MayNeedConversion is false if the header of meta, a LedgerCloseMeta, shows that its two forms are equal.
func MayNeedConversion(meta []byte) bool {
	var header []byte
	err := xdrcursor.Try(func() { header, _ = readHeaderIfConverted(meta) })
	return err != nil || header != nil
}

// readHeaderIfConverted returns nil unless MayNeedConversion, which saves reading the set.
func readHeaderIfConverted(meta []byte) (header []byte, rest xdrcursor.Cursor) {
	rest = meta
	if meta == nil || rest.ReadUint32() == 0 {
		return nil, nil
	}
	xdrcursor.ReadValue[xdr.LedgerCloseMetaExtView](&rest)
	header = xdrcursor.ReadValue[xdr.LedgerHeaderHistoryEntryView](&rest)
	if !mustSelectForm(header, xdrcursor.TransactionSet{IsGeneralized: true}).isV3 {
		return nil, nil
	}
	return header, rest
}

func readLedgerStart(meta []byte) (ledgerStart, xdrcursor.Cursor) {
	header, cursor := readHeaderIfConverted(meta)
	if header == nil {
		return ledgerStart{}, nil
	}
	set := cursor.ReadTransactionSet(true, nil)
	return ledgerStart{
		version: binary.BigEndian.Uint32(meta), header: header, set: set.XDR,
		transactionCount: set.SequentialCount + set.ParallelCount, form: mustSelectForm(header, set),
	}, cursor
}

func mustSelectForm(headerRecord []byte, set xdrcursor.TransactionSet) LedgerForm {
	form, err := SelectForm(headerRecord, set)
	if err != nil {
		xdrcursor.Reject("%v", err)
	}
	return form
}

// transcoder reads one form and writes the other. Its methods run inside xdrcursor.Try.
type transcoder struct {
	xdrcursor.Cursor
	output encoder
}

// requireWords reads lengths and discriminants that the input's form fixes.
func (t *transcoder) requireWords(values ...uint32) {
	for _, expected := range values {
		if actual := t.ReadUint32(); actual != expected {
			xdrcursor.Reject("a length or discriminant is %d, expected %d", actual, expected)
		}
	}
}

func (t *transcoder) copyWord() int {
	value := int(t.ReadUint32())
	t.output.writeWords(value)
	return value
}

// readChanges returns the encoding of a LedgerEntryChanges.
func (t *transcoder) readChanges() []byte {
	start := t.Cursor
	for range t.ReadUint32() {
		if xdr.LedgerEntryChangeType(t.ReadUint32()) == xdr.LedgerEntryChangeTypeLedgerEntryRemoved {
			xdrcursor.ReadValue[xdr.LedgerKeyView](&t.Cursor)
		} else {
			t.ReadEntry()
		}
	}
	return t.GetConsumed(start)
}

func (t *transcoder) copyChanges() { t.output.writeBytes(t.readChanges()) }

// copyResult copies a TransactionResultPair, which it returns, and the fee changes after it.
func (t *transcoder) copyResult() []byte {
	result := xdrcursor.ReadValue[xdr.TransactionResultPairView](&t.Cursor)
	t.output.writeBytes(result)
	t.copyChanges()
	return result
}

// startLedger writes the start of a LedgerCloseMeta with version, and returns the length of txProcessing.
func (t *transcoder) startLedger(start ledgerStart, version int) int {
	t.output.writeWords(version, emptyExtension)
	t.output.writeBytes(start.header)
	t.output.writeBytes(start.set)
	return t.copyWord()
}

// convertLedgerToCore writes LedgerCloseMeta V1. That has no postTxApplyFeeProcessing, which is empty at these protocols
// unless a meta source has moved a refund there. Such a ledger stays V2 around its TransactionMeta V3, so that it loses no change.
func (t *transcoder) convertLedgerToCore(start ledgerStart) {
	if start.version != 2 {
		xdrcursor.Reject("its version is %d, expected the canonical 2", start.version)
	}
	initial := *t
	if !t.tryConvertLedgerToCore(start, 1) {
		*t = initial
		t.tryConvertLedgerToCore(start, 2)
	}
}

// tryConvertLedgerToCore reports whether a LedgerCloseMeta with version can hold the ledger.
func (t *transcoder) tryConvertLedgerToCore(start ledgerStart, version int) bool {
	for index := range t.startLedger(start, version) {
		t.requireWords(emptyExtension)
		if version == 2 {
			t.output.writeWords(emptyExtension)
		}
		t.copyResult()
		t.convertTransactionToV3(start.form.GetTransactionForm(index))
		refund := t.readChanges()
		if version == 2 {
			t.output.writeBytes(refund)
		} else if len(refund) > wordBytes {
			return false
		}
	}
	t.output.writeBytes(t.Cursor)
	if version == 1 {
		t.output.writeWords(emptyList) // the unused last field
	}
	return true
}

func (t *transcoder) convertTransactionToV3(form TransactionForm) {
	t.requireWords(4, emptyExtension)
	t.output.writeWords(3, emptyExtension)
	t.copyChanges()
	var events, returnValue []byte
	for range t.copyWord() {
		t.requireWords(emptyExtension)
		t.copyChanges()
		events = xdrcursor.ReadValue[xdr.OperationMetaV2EventsView](&t.Cursor)
	}
	t.copyChanges()
	hasSorobanMeta := t.ReadBool()
	if hasSorobanMeta {
		t.requireWords(emptyExtension)
		if t.ReadBool() {
			returnValue = xdrcursor.ReadValue[xdr.ScValView](&t.Cursor)
		}
	}
	t.requireWords(emptyList, emptyList) // events and diagnosticEvents
	switch {
	case returnValue != nil:
		t.output.writeWords(present, emptyExtension)
		t.output.writeBytes(events)
		t.output.writeBytes(returnValue)
		t.output.writeWords(emptyList)
	case hasSorobanMeta, form == formSorobanV3:
		t.output.writeWords(present, emptyExtension, emptyList, int(xdr.ScValTypeScvBool), 0, emptyList) // The default return value is false.
	default:
		t.output.writeWords(absent)
	}
}

func (t *transcoder) convertLedgerToCanonical(start ledgerStart) {
	for range t.startLedger(start, 2) {
		if start.version == 2 {
			t.requireWords(emptyExtension)
		}
		t.output.writeWords(emptyExtension)
		t.convertTransactionToV4(parseOutcome(t.copyResult()))
		if start.version == 2 {
			t.copyChanges()
		} else {
			t.output.writeWords(emptyList)
		}
	}
	if start.version == 2 {
		t.output.writeBytes(t.Cursor)
		return
	}
	t.output.writeBytes(t.ReadBytes(max(len(t.Cursor)-wordBytes, 0)))
	t.requireWords(emptyList)
}

func (t *transcoder) convertTransactionToV4(result outcome) {
	if xdr.TransactionMetaView(t.Cursor).MustV() == 4 {
		t.output.writeBytes(xdrcursor.ReadValue[xdr.TransactionMetaView](&t.Cursor))
		return
	}
	t.requireWords(3, emptyExtension)
	t.output.writeWords(4, emptyExtension)
	t.copyChanges()
	for range t.copyWord() {
		t.output.writeWords(emptyExtension)
		t.copyChanges()
		if result.invocationHash == nil { // The events of a call, which is the only operation, are read below.
			t.output.writeWords(emptyList)
		}
	}
	after := t.readChanges()
	var returnValue []byte
	if t.ReadBool() {
		t.requireWords(emptyExtension)
		events := xdrcursor.ReadValue[xdr.OperationMetaV2EventsView](&t.Cursor)
		value := xdrcursor.ReadValue[xdr.ScValView](&t.Cursor)
		t.requireWords(emptyList) // diagnosticEvents
		if result.invocationHash != nil {
			t.output.writeBytes(events)
			returnValue = value
		}
	}
	t.output.writeBytes(after)
	t.output.writeSorobanMetaV4(returnValue, result.isSoroban)
}
