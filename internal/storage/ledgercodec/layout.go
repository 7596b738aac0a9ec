package ledgercodec

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

// pieceKind tells the encoder which earlier pieces resemble a piece.
type pieceKind uint8

const (
	pieceOther pieceKind = iota
	pieceHeader
	pieceTransaction // its fields before the operations
	pieceOperation
	pieceResult
	pieceEvent
	pieceEntry // after the type of its change
	pieceKey   // the same
	pieceSignature
	pieceInnerHash
	// These are empty.
	pieceSignedEnd
	pieceInnerSignedEnd
	pieceSplit
)

// extent is a range of bytes.
type extent struct{ start, end int32 }

func (e extent) in(data []byte) []byte { return data[e.start:e.end:e.end] }

func (e extent) getSize() int32 { return e.end - e.start }

type piece struct {
	extent
	kind pieceKind
}

// section is a range of the meta, and the range of layout.pieces that lies within it. The bytes between pieces are mostly small words.
type section struct{ extent, pieces extent }

type envelopeLayout struct {
	section
	signedEnd, innerSignedEnd int32 // innerSignedEnd is 0 except in a fee bump
}

type processingLayout struct {
	result          section // after the transaction's hash
	changes         section
	feeEnd, metaEnd int32
	accounts        accountFilter // of the result and the changes
}

// layout is the structure of a LedgerCloseMeta.
type layout struct {
	meta   []byte
	cursor xdrcursor.Cursor
	// isCoarse omits the pieces.
	isCoarse bool
	pieces   []piece

	version      uint32
	header, set  extent
	setInfo      xdrcursor.TransactionSet
	envelopes    []envelopeLayout // in the order of the set
	transactions []processingLayout
	processing   extent  // the elements of txProcessing
	tail         section // what follows them
	hasUpgrades  bool

	// accounts has those of the open element of txProcessing up to filteredEnd.
	accounts    accountFilter
	filteredEnd int32
}

// parse replaces l with the structure of meta, which has at most MaxMetaBytes.
func (l *layout) parse(meta []byte, isCoarse bool) error {
	*l = layout{
		meta: meta, cursor: meta, isCoarse: isCoarse,
		pieces: l.pieces[:0], envelopes: l.envelopes[:0], transactions: l.transactions[:0],
	}
	return xdrcursor.Try(l.readLedger)
}

func (l *layout) getPosition() int32 { return int32(len(l.meta) - len(l.cursor)) }

// addPiece adds the bytes from start to the cursor.
func (l *layout) addPiece(kind pieceKind, start int32) {
	if !l.isCoarse {
		l.pieces = append(l.pieces, piece{extent{start, l.getPosition()}, kind})
	}
}

func (l *layout) addMark(kind pieceKind) int32 {
	l.addPiece(kind, l.getPosition())
	return l.getPosition()
}

func (l *layout) startSection() section {
	return section{extent{start: l.getPosition()}, extent{start: int32(len(l.pieces))}}
}

func (l *layout) finishSection(open section) section {
	open.extent.end, open.pieces.end = l.getPosition(), int32(len(l.pieces))
	return open
}

func readPiece[View interface {
	~[]byte
	MustRaw() []byte
}](l *layout, kind pieceKind) {
	start := l.getPosition()
	xdrcursor.ReadValue[View](&l.cursor)
	l.addPiece(kind, start)
}

func (l *layout) readLedger() {
	c := &l.cursor
	if l.version = c.ReadAtMost(2, "LedgerCloseMeta version"); l.version > 0 {
		xdrcursor.ReadValue[xdr.LedgerCloseMetaExtView](c)
	}
	l.header.start = l.getPosition()
	xdrcursor.ReadValue[xdr.LedgerHeaderHistoryEntryView](c)
	l.header.end = l.getPosition()
	l.setInfo = c.WalkTransactionSet(l.version > 0, l.readEnvelope)
	l.set = extent{l.header.end, l.getPosition()}
	count := c.ReadUint32()
	l.processing.start = l.getPosition()
	for range count {
		l.readProcessing()
	}
	l.processing.end = l.getPosition()
	l.tail = l.startSection()
	for range c.ReadUint32() {
		l.hasUpgrades = true
		xdrcursor.ReadValue[xdr.LedgerUpgradeView](c)
		l.readChanges()
	}
	if l.version > 0 {
		xdrcursor.ReadValue[xdr.LedgerCloseMetaV1ScpInfoView](c)
		c.ReadUint64() // totalByteSizeOfLiveSorobanState
		for range c.ReadUint32() {
			readPiece[xdr.LedgerKeyView](l, pieceOther)
		}
	}
	c.ReadBytes(len(*c))
	l.tail = l.finishSection(l.tail)
}

func (l *layout) readEnvelope() {
	c := &l.cursor
	envelope := envelopeLayout{section: l.startSection()}
	switch start, envelopeType := l.getPosition(), xdr.EnvelopeType(c.ReadUint32()); envelopeType {
	case xdr.EnvelopeTypeEnvelopeTypeTxV0:
		c.ReadBytes(hashBytes + 4 + 8) // the source, the fee and the sequence number
		if c.ReadBool() {
			c.ReadBytes(8 + 8) // the time bounds
		}
		l.readOperations(start)
		c.ReadAtMost(0, "TransactionV0 extension")
	case xdr.EnvelopeTypeEnvelopeTypeTx:
		l.readTransaction(start)
	case xdr.EnvelopeTypeEnvelopeTypeTxFeeBump:
		xdrcursor.ReadValue[xdr.MuxedAccountView](c)
		c.ReadUint64() // the fee
		l.addPiece(pieceOther, start)
		if start = l.getPosition(); xdr.EnvelopeType(c.ReadUint32()) != xdr.EnvelopeTypeEnvelopeTypeTx {
			xdrcursor.Reject("the inner transaction of a fee bump has an unknown type")
		}
		l.readTransaction(start)
		envelope.innerSignedEnd = l.addMark(pieceInnerSignedEnd)
		l.readSignatures()
		c.ReadAtMost(0, "FeeBumpTransaction extension")
	default:
		xdrcursor.Reject("unknown envelope type %d", int32(envelopeType))
	}
	envelope.signedEnd = l.addMark(pieceSignedEnd)
	l.readSignatures()
	envelope.section = l.finishSection(envelope.section)
	l.envelopes = append(l.envelopes, envelope)
}

// readTransaction reads a Transaction whose envelope type is at start.
func (l *layout) readTransaction(start int32) {
	c := &l.cursor
	xdrcursor.ReadValue[xdr.MuxedAccountView](c)
	c.ReadBytes(4 + 8) // the fee and the sequence number
	xdrcursor.ReadValue[xdr.PreconditionsView](c)
	l.readOperations(start)
	if !c.ReadBool() {
		return
	}
	xdrcursor.ReadValue[xdr.SorobanTransactionDataExtView](c)
	readPiece[xdr.LedgerFootprintView](l, pieceOther)
	start = l.getPosition()
	c.ReadBytes(3*4 + 8) // the resources and their fee
	l.addPiece(pieceOther, start)
}

// readOperations starts at the memo of the transaction at start.
func (l *layout) readOperations(start int32) {
	xdrcursor.ReadValue[xdr.MemoView](&l.cursor)
	l.addPiece(pieceTransaction, start)
	for range l.cursor.ReadUint32() {
		start = l.getPosition()
		l.cursor.ReadOperation()
		l.addPiece(pieceOperation, start)
	}
}

func (l *layout) readSignatures() {
	for range l.cursor.ReadUint32() {
		start := l.getPosition()
		l.cursor.ReadUint32() // the hint
		if len(l.cursor.ReadOpaque(signatureBytes)) == signatureBytes {
			l.addPiece(pieceSignature, start)
		}
	}
}

func (l *layout) readProcessing() {
	c := &l.cursor
	if l.version == 2 {
		c.ReadAtMost(0, "ExtensionPoint version")
	}
	c.ReadBytes(hashBytes)
	transaction := processingLayout{result: l.startSection()}
	l.accounts, l.filteredEnd = accountFilter{}, l.getPosition()
	l.readResult()
	transaction.result, transaction.changes = l.finishSection(transaction.result), l.startSection()
	l.readChanges()
	transaction.feeEnd = l.addMark(pieceSplit)
	l.readTransactionMeta()
	if transaction.metaEnd = l.addMark(pieceSplit); l.version == 2 {
		l.readChanges()
	}
	l.accounts.addAccounts(l.meta[l.filteredEnd:l.getPosition()])
	transaction.changes, transaction.accounts = l.finishSection(transaction.changes), l.accounts
	l.transactions = append(l.transactions, transaction)
}

// maxJoinedResultBytes is the size up to which the results of a transaction's operations are one piece.
const maxJoinedResultBytes = 64

// readResult reads a TransactionResult.
func (l *layout) readResult() {
	c, start := &l.cursor, l.getPosition()
	following := *c
	result := following.ReadResult()
	end := start + int32(len(result))
	if l.isCoarse {
		c.ReadBytes(len(result))
		return
	}
	const headBytes = 8 + 4 // feeCharged and the code
	code := xdr.TransactionResultCode(binary.BigEndian.Uint32(c.ReadBytes(headBytes)[8:]))
	if code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerFailed {
		l.addPiece(pieceOther, start)
		readPiece[xdr.HashView](l, pieceInnerHash)
		start = l.getPosition()
		code = xdr.TransactionResultCode(binary.BigEndian.Uint32(c.ReadBytes(headBytes)[8:]))
	}
	if hasResults := code == xdr.TransactionResultCodeTxSuccess || code == xdr.TransactionResultCodeTxFailed; hasResults {
		const minResultBytes = 3 * wordBytes
		if count := c.ReadUint32(); count > 1 && int(end-start) > maxJoinedResultBytes+int(count)*minResultBytes {
			l.addPiece(pieceOther, start)
			for range count {
				start = l.getPosition()
				c.ReadOperationResult()
				l.addPiece(pieceResult, start)
			}
			start = end
		}
	}
	if c.ReadBytes(int(end - l.getPosition())); start < end {
		l.addPiece(pieceResult, start)
	}
}

func (l *layout) readTransactionMeta() {
	c := &l.cursor
	version := c.ReadAtMost(4, "TransactionMeta version")
	if version >= 3 {
		c.ReadAtMost(0, "ExtensionPoint version")
	}
	if version >= 1 {
		l.readChanges()
	}
	for range c.ReadUint32() {
		if version == 4 {
			c.ReadAtMost(0, "ExtensionPoint version")
		}
		if l.readChanges(); version == 4 {
			for range c.ReadUint32() {
				readPiece[xdr.ContractEventView](l, pieceEvent)
			}
		}
	}
	if version >= 2 {
		l.readChanges()
	}
	switch version {
	case 3:
		xdrcursor.ReadValue[xdr.TransactionMetaV3SorobanMetaOptView](c)
	case 4:
		xdrcursor.ReadValue[xdr.TransactionMetaV4SorobanMetaOptView](c)
		xdrcursor.ReadValue[xdr.TransactionMetaV4EventsView](c)
		xdrcursor.ReadValue[xdr.TransactionMetaV4DiagnosticEventsView](c)
	}
}

func (l *layout) readChanges() {
	for range l.cursor.ReadUint32() {
		if l.cursor.ReadAtMost(uint32(xdr.LedgerEntryChangeTypeLedgerEntryRestored), "LedgerEntryChange type") == changeRemoved {
			readPiece[xdr.LedgerKeyView](l, pieceKey)
			continue
		}
		start := l.getPosition()
		entry := l.cursor.ReadEntry()
		l.addPiece(pieceEntry, start)
		if start-l.filteredEnd > hashBytes {
			l.accounts.addAccounts(l.meta[l.filteredEnd:start])
		}
		l.accounts.addEntry(entry)
		l.filteredEnd = l.getPosition()
	}
}

// getFlags returns the flags of the directory, other than flagTransactionsRecord.
func (l *layout) getFlags() (flags int) {
	for flag, isSet := range [...]bool{
		flagGeneralized: l.setInfo.IsGeneralized, flagParallelPhase: l.setInfo.HasParallelPhase,
		flagExtensionPoint: l.version == 2, flagUpgrades: l.hasUpgrades,
	} {
		if isSet {
			flags |= flag
		}
	}
	return flags
}
