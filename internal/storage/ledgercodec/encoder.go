package ledgercodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// The meta for each cell of the planner's tables, which keeps them at most about half full.
const (
	metaBytesPerPlannerCell = 512
	minCellCount            = 256
)

// encoder holds the state of one block. Its output depends only on the ledgers.
type encoder struct {
	patcher patcher
	planner planner
	layout  layout
	hasher  transactionHasher

	networkID   chain.Hash
	ledgerTable []byte

	// These belong to the open ledger.
	rows         []byte
	hashIndexes  map[chain.Hash]int32 // the index in apply order
	applyIndexes []int32              // by the index in the set
	setIndexes   []int32              // 1 plus the index in the set, in apply order

	zeros, paddedBase []byte
}

var encoderPool = sync.Pool{New: func() any { return &encoder{hashIndexes: map[chain.Hash]int32{}} }}

// AppendBlock appends the block of consecutive ledgers to output. Its only error matches ErrUnsupported.
// applyIndexes has chain.Trace.ApplyIndexes, or nil, for each of the leading ledgers. It saves hashing, and does not affect the block.
func AppendBlock(output []byte, networkID chain.Hash, ledgers []chain.Ledger, applyIndexes [][]int32) ([]byte, error) {
	if len(ledgers) == 0 || len(ledgers) > MaxLedgerCount {
		return output, fmt.Errorf("%w: their number is %d, expected 1 to %d", ErrUnsupported, len(ledgers), MaxLedgerCount)
	}
	e := encoderPool.Get().(*encoder)
	defer e.release()
	e.reset(networkID, ledgers)
	for index := range ledgers {
		var known []int32
		if index < len(applyIndexes) {
			known = applyIndexes[index]
		}
		if err := e.addLedger(&ledgers[index], ledgers[0].Sequence+chain.Sequence(index), known); err != nil {
			return output, fmt.Errorf("%w: ledger %d: %w", ErrUnsupported, ledgers[index].Sequence, err)
		}
	}
	output = append(binary.LittleEndian.AppendUint32(append(output, marker, byte(len(ledgers))), uint32(ledgers[0].Sequence)), networkID[:]...)
	for index := range e.patcher.dictionaries {
		tables := &e.patcher.dictionaries[index]
		output = append(output, byte(len(tables.shortTable)/offsetBytes))
		output = binary.LittleEndian.AppendUint16(output, uint16(len(tables.longTable)/offsetBytes))
	}
	output = append(output, e.ledgerTable...)
	for index := range e.patcher.dictionaries {
		output = append(append(output, e.patcher.dictionaries[index].shortTable...), e.patcher.dictionaries[index].longTable...)
	}
	return append(output, e.patcher.heap...), nil
}

func (e *encoder) reset(networkID chain.Hash, ledgers []chain.Ledger) {
	metaBytes := 0
	for index := range ledgers {
		metaBytes = min(metaBytes+len(ledgers[index].Meta), MaxMetaBytes)
	}
	e.planner.reset(minCellCount + metaBytes/metaBytesPerPlannerCell)
	for index := range e.patcher.dictionaries {
		e.patcher.dictionaries[index].reset()
	}
	clear(e.patcher.numbers[:])
	e.networkID, e.ledgerTable, e.patcher.heap = networkID, e.ledgerTable[:0], e.patcher.heap[:0]
}

// release drops the references to the ledgers.
func (e *encoder) release() {
	clear(e.planner.metas[:])
	e.planner.meta, e.layout.meta, e.layout.cursor, e.layout.setInfo.XDR = nil, nil, nil, nil
	encoderPool.Put(e)
}

func (e *encoder) addLedger(ledger *chain.Ledger, sequence chain.Sequence, applyIndexes []int32) error {
	l := &e.layout
	if len(ledger.Meta) > MaxMetaBytes || len(ledger.Meta)%wordBytes != 0 {
		return fmt.Errorf("its meta has %d bytes", len(ledger.Meta))
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return err
	}
	if err := l.parse(ledger.Meta, false); err != nil {
		return err
	}
	if ledger.Sequence != sequence || !l.hasRecords(ledger) {
		return errors.New("its records do not follow from its meta")
	}
	if err := e.matchEnvelopes(applyIndexes); err != nil {
		return err
	}
	e.planner.startLedger(ledger.Meta)
	e.patcher.ledger, e.patcher.closeTime, e.rows = uint32(sequence), uint32(header.CloseTime), e.rows[:0]
	recordsOffset := len(e.patcher.heap)
	for index := range l.transactions {
		if index%warmedTransactionCount == 0 {
			e.prepareTransactions(index, min(index+warmedTransactionCount, len(l.transactions)))
		}
		e.writeTransaction(&l.envelopes[e.setIndexes[index]-1], &l.transactions[index])
	}
	frameOffset := len(e.patcher.heap)
	headerOffset := e.writeFrame()
	flags := l.getFlags()
	if ledger.Transactions != nil {
		flags |= flagTransactionsRecord
	}
	heap := e.patcher.heap
	directoryOffset := len(heap)
	for _, field := range [...]int{
		flags, len(ledger.Meta), len(l.transactions), l.setInfo.ClassicCount, l.setInfo.ParallelCount,
		int(l.set.start), int(l.set.getSize()),
		directoryOffset - headerOffset, directoryOffset - frameOffset, directoryOffset - recordsOffset,
	} {
		heap = appendNumber(heap, uint64(field))
	}
	if e.patcher.heap = append(append(heap, e.rows...), make([]byte, paddingBytes)...); len(e.patcher.heap) > maxHeapBytes {
		return fmt.Errorf("the block exceeds %d bytes", maxHeapBytes)
	}
	e.ledgerTable = appendOffset(appendOffset(e.ledgerTable, directoryOffset), len(e.patcher.heap))
	e.ledgerTable = binary.LittleEndian.AppendUint32(e.ledgerTable, e.patcher.closeTime)
	return nil
}

// generalizedPrefix is an empty legacy set and the extension version 1.
var generalizedPrefix = append(make([]byte, hashBytes+wordBytes), 0, 0, 0, 1)

// getSetAffixes returns what surrounds the set in a TransactionHistoryEntry, after its ledger sequence.
func getSetAffixes(isGeneralized bool) (prefix, suffix []byte) {
	if isGeneralized {
		return generalizedPrefix, nil
	}
	return nil, generalizedPrefix[:wordBytes] // the extension version 0
}

// recordMatcher compares a record with consecutive parts.
type recordMatcher struct {
	remaining   []byte
	hasMismatch bool
}

func (m *recordMatcher) expectBytes(part []byte) {
	var isFound bool
	m.remaining, isFound = bytes.CutPrefix(m.remaining, part)
	m.hasMismatch = m.hasMismatch || !isFound
}

func (m *recordMatcher) expectWord(word uint32) {
	var part [wordBytes]byte
	m.expectBytes(binary.BigEndian.AppendUint32(part[:0], word))
}

func (m *recordMatcher) isEqual() bool { return !m.hasMismatch && len(m.remaining) == 0 }

// hasRecords reports whether the decoder restores the header, the transactions and the results of ledger from its meta.
func (l *layout) hasRecords(ledger *chain.Ledger) bool {
	transactions, results := recordMatcher{remaining: ledger.Transactions}, recordMatcher{remaining: ledger.Results}
	if ledger.Transactions != nil {
		prefix, suffix := getSetAffixes(l.setInfo.IsGeneralized)
		transactions.expectWord(uint32(ledger.Sequence))
		transactions.expectBytes(prefix)
		transactions.expectBytes(l.set.in(l.meta))
		transactions.expectBytes(suffix)
	}
	if len(l.transactions) > 0 || ledger.Results != nil {
		results.hasMismatch = len(l.transactions) == 0
		results.expectWord(uint32(ledger.Sequence))
		results.expectWord(uint32(len(l.transactions)))
		for index := range l.transactions {
			result := l.transactions[index].result.extent
			results.expectBytes(l.meta[result.start-hashBytes : result.end])
		}
		results.expectWord(0)
	}
	return transactions.isEqual() && results.isEqual() && bytes.Equal(ledger.Header, l.header.in(l.meta))
}

func (l *layout) getHash(transaction *processingLayout) []byte {
	return l.meta[transaction.result.extent.start-hashBytes:][:hashBytes]
}

// matchEnvelopes pairs the envelopes with the results. applyIndexes is nil if the engine has not done that.
func (e *encoder) matchEnvelopes(applyIndexes []int32) error {
	l := &e.layout
	if len(l.envelopes) != len(l.transactions) {
		return fmt.Errorf("it has %d envelopes and %d results", len(l.envelopes), len(l.transactions))
	}
	if e.applyIndexes = append(e.applyIndexes[:0], applyIndexes...); len(applyIndexes) != len(l.envelopes) {
		if err := e.computeApplyIndexes(); err != nil {
			return err
		}
	}
	e.setIndexes = append(e.setIndexes[:0], make([]int32, len(l.transactions))...)
	for setIndex, index := range e.applyIndexes {
		if uint(index) >= uint(len(e.setIndexes)) || e.setIndexes[index] != 0 {
			return fmt.Errorf("envelope %d has no result of its own", setIndex)
		}
		e.setIndexes[index] = int32(setIndex + 1)
	}
	return nil
}

// computeApplyIndexes finds the result of each envelope by hash, and checks each inner hash.
func (e *encoder) computeApplyIndexes() error {
	l := &e.layout
	clear(e.hashIndexes)
	for index := range l.transactions {
		e.hashIndexes[chain.Hash(l.getHash(&l.transactions[index]))] = int32(index)
	}
	e.applyIndexes = e.applyIndexes[:0]
	for setIndex := range l.envelopes {
		envelope := &l.envelopes[setIndex]
		hash := e.hasher.computeHash(&e.networkID, l.meta[envelope.extent.start:envelope.signedEnd])
		index, isFound := e.hashIndexes[hash]
		if !isFound {
			return fmt.Errorf("envelope %s has no result", hash)
		}
		e.applyIndexes = append(e.applyIndexes, index)
		stored := l.getInnerHash(&l.transactions[index])
		if stored == nil {
			continue
		} else if envelope.innerSignedEnd == 0 {
			return fmt.Errorf("transaction %s has an inner result, but is no fee bump", hash)
		}
		signed := l.meta[envelope.extent.start:envelope.innerSignedEnd]
		if e.hasher.computeHash(&e.networkID, signed[getInnerOffset(signed):]) != chain.Hash(stored) {
			return fmt.Errorf("the result of transaction %s has another inner hash", hash)
		}
	}
	return nil
}

func (l *layout) getInnerHash(transaction *processingLayout) []byte {
	return findInnerHash(transaction.result.extent.in(l.meta))
}

// findInnerHash returns the hash of the inner transaction in a TransactionResult, or nil.
func findInnerHash(result []byte) []byte {
	const hashOffset = 8 + 4 // after feeCharged and the code
	if len(result) < hashOffset+hashBytes {
		return nil
	}
	code := xdr.TransactionResultCode(getWord(result, 2))
	if code != xdr.TransactionResultCodeTxFeeBumpInnerSuccess && code != xdr.TransactionResultCodeTxFeeBumpInnerFailed {
		return nil
	}
	return result[hashOffset:][:hashBytes]
}

// appendFilter appends the end of a transaction's row: a byte of each of its hashes, and the fingerprints of its accounts.
func (l *layout) appendFilter(row []byte, envelope extent, transaction *processingLayout) []byte {
	accounts, hash := transaction.accounts, l.getHash(transaction)
	accounts.addAccounts(envelope.in(l.meta))
	count := 0
	for _, word := range accounts {
		count += bits.OnesCount64(word)
	}
	if innerHash := l.getInnerHash(transaction); innerHash != nil {
		row = append(appendNumber(row, uint64(count<<1|1)), hash[0], innerHash[0])
	} else {
		row = append(appendNumber(row, uint64(count<<1)), hash[0])
	}
	for index, word := range accounts {
		for ; word != 0; word &= word - 1 {
			row = append(row, byte(64*index+bits.TrailingZeros64(word)))
		}
	}
	return row
}

// prepareTransactions precedes writeTransaction for the indexes from start to end.
func (e *encoder) prepareTransactions(start, end int) {
	l := &e.layout
	for index := start; index < end; index++ {
		e.planner.computeLookups(l, l.envelopes[e.setIndexes[index]-1].section)
		e.planner.computeLookups(l, l.transactions[index].result)
		e.planner.computeLookups(l, l.transactions[index].changes)
	}
	e.planner.warmBases()
}

// writeTransaction writes the part of the envelope and the result, the part of the changes, and the row.
func (e *encoder) writeTransaction(envelope *envelopeLayout, transaction *processingLayout) {
	l, p, start := &e.layout, &e.planner, len(e.patcher.heap)
	p.startPart()
	p.planSection(l, envelope.section)
	p.tokens = append(p.tokens, tokenSplit)
	p.planSection(l, transaction.result)
	e.writePart()
	p.startPart()
	p.planSection(l, transaction.changes)
	e.writePart()
	e.rows = appendNumber(e.rows, uint64(len(e.patcher.heap)-start))
	e.rows = l.appendFilter(e.rows, envelope.extent, transaction)
}

// writeFrame writes the part that gives the whole meta, and returns the offset of the header's value.
func (e *encoder) writeFrame() (headerOffset int) {
	l, p := &e.layout, &e.planner
	p.startPart()
	p.planWords(extent{0, l.header.start})
	p.planValue(l.header, pieceHeader)
	headerNode, position := p.items[len(p.items)-1].number, l.header.end
	for index := 0; index < len(l.envelopes); {
		p.planWords(extent{position, l.envelopes[index].extent.start})
		first := index
		for position = l.envelopes[index].extent.start; index < len(l.envelopes) && l.envelopes[index].extent.start == position; index++ {
			position = l.envelopes[index].extent.end
		}
		p.tokens = append(p.tokens, tokenEnvelopes)
		p.items = append(p.items, item{token: tokenEnvelopes, content: extent{int32(first), int32(index)}})
	}
	p.planWords(extent{position, l.processing.start})
	p.tokens = append(p.tokens, tokenProcessing)
	p.computeLookups(l, l.tail)
	p.warmBases()
	p.planSection(l, l.tail)
	e.writePart()
	return int(p.nodes[headerNode].offset)
}

// writePart writes the planned part.
func (e *encoder) writePart() {
	p := &e.patcher
	p.appendScript(partScripts, e.planner.tokens)
	for _, current := range e.planner.items {
		switch current.token {
		case tokenSignature:
			p.heap = append(p.heap, current.content.in(e.planner.meta)...)
		case tokenHint:
			p.appendContent(current.content.in(e.planner.meta))
		case tokenEnvelopes:
			p.heap = appendNumber(p.heap, uint64(current.content.end-current.content.start))
			for _, index := range e.applyIndexes[current.content.start:current.content.end] {
				p.heap = appendNumber(p.heap, uint64(index))
			}
		default:
			e.writeValue(&e.planner.nodes[current.number])
		}
	}
}

func (e *encoder) writeValue(value *node) {
	p, base := &e.patcher, &e.planner.nodes[value.base]
	data := e.planner.getData(value)
	baseData, sizeCode := e.zeros, len(data)/wordBytes<<sizeShift
	switch {
	case value.base == 0:
		if len(e.zeros) < len(data)+chunkBytes {
			e.zeros = make([]byte, 2*len(data)+chunkBytes)
			baseData = e.zeros
		}
	case base.data.getSize() == value.data.getSize():
		baseData, sizeCode = e.planner.getData(base), valueHasBase
	default:
		e.paddedBase = append(slices.Grow(e.paddedBase[:0], len(data)+chunkBytes), e.planner.getData(base)...)
		e.paddedBase = append(e.paddedBase, make([]byte, len(data)-len(e.paddedBase))...)
		baseData, sizeCode = e.paddedBase, sizeCode|valueHasBase
	}
	if value.isState {
		sizeCode |= valueIsState
	}
	if p.deltaPenalty = 0; value.kind == pieceOperation || value.kind == pieceResult {
		p.deltaPenalty = 1
	}
	p.script = appendNumber(p.script[:0], uint64(sizeCode))
	p.findPatches(data, baseData, getVariableWords(data, value.kind))
	value.offset = int32(len(p.heap))
	p.appendScript(valueScripts, p.script)
	if value.base != 0 {
		p.appendDistance(int(base.offset))
	}
	p.flush(data)
}

// getVariableWords returns patcher.variables for value.
func getVariableWords(value []byte, kind pieceKind) uint64 {
	switch {
	case kind == pieceEntry && xdr.LedgerEntryType(getWord(value, 1)) == xdr.LedgerEntryTypeAccount:
		return 1<<14 | 1<<15 // the low half of seqNum, and numSubEntries
	case kind == pieceTransaction && xdr.EnvelopeType(getWord(value, 0)) == xdr.EnvelopeTypeEnvelopeTypeTxV0:
		return 1 << 11 // the low half of seqNum
	case kind == pieceTransaction:
		return 1 << 12
	}
	return 0
}
