package ledgercodec

import (
	"encoding/binary"
	"slices"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrcursor"
)

// minTransactionBytes is less than the meta of any transaction, which has an envelope and a result.
const minTransactionBytes = 2 * hashBytes

// directory describes one ledger.
type directory struct {
	flags, metaBytes, transactionCount int
	classicCount, parallelCount        int
	set                                extent // in the meta
	headerOffset, frameOffset          int
	recordsOffset, rowsOffset          int
}

// row is a transaction's row in the directory.
type row struct {
	offset   int    // of its record
	hashes   []byte // the first byte of its hash, and of its inner hash
	accounts []byte // ascending fingerprints
	filter   []byte // the encoded form of both
}

// decodedTransaction locates the parts of a transaction.
type decodedTransaction struct {
	hash, innerHash chain.Hash
	// envelope and result are in the output of their part.
	envelope, result extent
	changesOffset    int // of the part in the heap
	// These are in the output of the changes.
	fee, meta, refund extent
	setOffset         int32 // of the envelope in the meta
}

// Block reads a structured block. It is not safe for concurrent use. What it finds malformed matches ErrMalformed,
// and an error of the Loader is passed on. Memory and time are linear in the stated size of the ledger that is read.
type Block struct {
	valueDecoder
	content   []byte
	networkID chain.Hash
	hasher    transactionHasher

	directory    directory
	transactions []decodedTransaction
	scratch      []byte // the output of the transactions' first parts, or of an excerpt
	layout       layout
}

var blockPool = sync.Pool{New: func() any { return new(Block) }}

// OpenBlock returns the reader of content, which may lack the ledgers after those that are read.
// With a loader, content needs no valid byte. The caller releases the result.
func OpenBlock(content []byte, loader Loader) (*Block, error) {
	b := blockPool.Get().(*Block)
	if err := b.readHeader(content, loader); err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

func (b *Block) readHeader(content []byte, loader Loader) (err error) {
	defer recoverFailure(&err)
	if b.content, b.loader = content, loader; len(content) < headerBytes {
		reject("it has only %d bytes", len(content))
	}
	b.loadBlock(0, headerBytes)
	if content[0] != marker || content[1] > MaxLedgerCount {
		reject("it starts with %x", content[:2])
	}
	b.firstLedger, b.networkID, b.heapOffset = binary.LittleEndian.Uint32(content[2:]), chain.Hash(content[6:]), headerBytes
	readTable := func(sizeBytes int) []byte {
		if b.heapOffset += sizeBytes; b.heapOffset > len(content) {
			reject("its tables exceed its %d bytes", len(content))
		}
		return content[b.heapOffset-sizeBytes : b.heapOffset]
	}
	b.ledgerTable = readTable(int(content[1]) * ledgerRowBytes)
	for index := range dictionaryCount {
		counts := content[dictionariesOffset+3*index:]
		b.shortTables[index] = readTable(int(counts[0]) * offsetBytes)
		b.longTables[index] = readTable(int(binary.LittleEndian.Uint16(counts[1:])) * offsetBytes)
	}
	b.loadBlock(headerBytes, b.heapOffset)
	previousEnd := 0
	for tableRow := range slices.Chunk(b.ledgerTable, ledgerRowBytes) {
		start, end := getOffset(tableRow), getOffset(tableRow[offsetBytes:])
		if previousEnd > start || start > end {
			reject("the offsets %d, %d and %d of its ledgers do not ascend", previousEnd, start, end)
		}
		previousEnd = end
	}
	b.forgetOutputs()
	return nil
}

// Release ends the use of b. What it has returned stays valid.
func (b *Block) Release() {
	b.content, b.heap, b.ledgerTable, b.loader, b.output = nil, nil, nil, nil, nil
	b.forgetOutputs()
	clear(b.shortTables[:])
	clear(b.longTables[:])
	b.layout.meta, b.layout.cursor, b.layout.setInfo.XDR = nil, nil, nil
	blockPool.Put(b)
}

// openLedger reads the directory of a ledger.
func (b *Block) openLedger(sequence chain.Sequence) {
	index := uint32(sequence) - b.firstLedger
	if index >= uint32(len(b.ledgerTable)/ledgerRowBytes) {
		reject("it does not hold ledger %d", sequence)
	}
	tableRow := b.ledgerTable[index*ledgerRowBytes:]
	start, end := getOffset(tableRow), getOffset(tableRow[offsetBytes:])
	if b.ledgerIndex, b.ledgerStart = int(index), 0; index > 0 {
		b.ledgerStart = getOffset(b.ledgerTable[(index-1)*ledgerRowBytes+offsetBytes:])
	}
	if end > len(b.content)-b.heapOffset {
		reject("it ends within ledger %d", sequence)
	}
	b.forgetScripts()
	b.heap = b.content[b.heapOffset:][:end]
	b.load(start, end-start)
	position := start
	readField := func(limit int) (field int) {
		field, position = b.readCount(position, limit)
		return field
	}
	d := &b.directory
	d.flags = readField(2*flagUpgrades - 1)
	d.metaBytes = readField(MaxMetaBytes)
	d.transactionCount = readField(d.metaBytes / minTransactionBytes)
	d.classicCount = readField(d.transactionCount)
	d.parallelCount = readField(d.transactionCount)
	d.set.start = int32(readField(d.metaBytes))
	d.set.end = d.set.start + int32(readField(d.metaBytes-int(d.set.start)))
	d.headerOffset = start - readField(start)
	d.frameOffset = start - readField(start)
	d.recordsOffset = start - readField(start)
	d.rowsOffset = position
}

func (d *directory) getSet() xdrcursor.TransactionSet {
	return xdrcursor.TransactionSet{
		IsGeneralized: d.flags&flagGeneralized != 0, HasParallelPhase: d.flags&flagParallelPhase != 0,
		SequentialCount: d.transactionCount - d.parallelCount, ParallelCount: d.parallelCount, ClassicCount: d.classicCount,
	}
}

// iterateRows yields the rows of the open ledger with their indexes.
func (b *Block) iterateRows(yield func(int, *row) bool) {
	heap, position, current := b.heap, b.directory.rowsOffset, row{offset: b.directory.recordsOffset}
	for index := range b.directory.transactionCount {
		recordBytes, filterOffset := parseNumber(heap, position)
		code, hashesOffset := parseNumber(heap, filterOffset)
		accountsOffset := hashesOffset + 1 + int(code&1)
		if position = accountsOffset + int(code>>1&0xffff); position > len(heap) || recordBytes > uint64(len(heap)-current.offset) {
			reject("the row of transaction %d exceeds its ledger", index)
		}
		current.hashes, current.accounts = heap[hashesOffset:accountsOffset], heap[accountsOffset:position]
		current.filter = heap[filterOffset:position]
		if !yield(index, &current) {
			return
		}
		current.offset += int(recordBytes)
	}
}

// partReader is the state of reading one part.
type partReader struct {
	script   []byte
	position int
	start    int // in the output
}

func (b *Block) openPart(offset int) partReader {
	script, position := b.readScript(partScripts, offset)
	return partReader{script: script.in(b.heap), position: position, start: len(b.output)}
}

func (p *partReader) readOperand() int {
	if len(p.script) == 0 {
		reject("a token lacks its operand")
	}
	operand := p.script[0]
	p.script = p.script[1:]
	return int(operand)
}

// endOfPart is what writeTokens returns after the last token.
const endOfPart = 0

// writeTokens appends the output of the tokens that any part may have, and returns the first other one.
func (b *Block) writeTokens(p *partReader) byte {
	for len(p.script) > 0 {
		token := p.script[0]
		if p.script = p.script[1:]; token < tokenUpdates {
			b.writeWord(uint32(token))
			continue
		} else if token < tokenCreation {
			p.position = b.writeRun(token, p.position)
			continue
		}
		switch token {
		case tokenCreation:
			b.writeWord(changeCreated)
			p.position = b.writeValueAt(p.position)
		case tokenRemoval:
			b.writeWord(changeState)
			keyStart := len(b.output) + wordBytes
			p.position = b.writeValueAt(p.position)
			b.writeWord(changeRemoved)
			b.repeatOutput(keyStart, p.readOperand()*wordBytes)
		case tokenRepeat:
			b.repeatOutput(p.start+p.readOperand()*wordBytes, wordBytes)
		case tokenSignature:
			b.writeWord(signatureBytes)
			copy(b.extendOutput(signatureBytes), b.getBytes(p.position, signatureBytes))
			p.position += signatureBytes
		case tokenHint:
			b.load(p.position, maxNumberBytes)
			p.position = b.copyContent(b.extendOutput(wordBytes), p.position)
		default:
			return token
		}
	}
	return endOfPart
}

// writeRun appends the values or updates of token from their records at position, and returns the position after those.
func (b *Block) writeRun(token byte, position int) int {
	count := token%maxRunLength + 1
	if token >= tokenValues {
		for range count {
			position = b.writeValueAt(position)
		}
		return position
	} else if token >= tokenCountedUpdates {
		b.writeWord(2 * uint32(count))
	}
	for range count {
		position = b.writeUpdate(position)
	}
	return position
}

func (b *Block) repeatOutput(start, sizeBytes int) {
	if start+sizeBytes > len(b.output) {
		reject("a token repeats bytes that do not exist")
	}
	destination := b.extendOutput(sizeBytes)
	copy(destination, b.output[start:])
}

// writeUntil is writeTokens where only expected may follow. It returns the range of the output from start on.
func (b *Block) writeUntil(p *partReader, expected byte) extent {
	start := len(b.output)
	requireToken(b.writeTokens(p), expected)
	return extent{int32(start), int32(len(b.output))}
}

func requireToken(actual, expected byte) {
	if actual != expected {
		reject("token is %#x, expected %#x", actual, expected)
	}
}

// writeEnvelope appends the envelope and the result of the transaction whose record is at offset.
func (b *Block) writeEnvelope(offset int, transaction *decodedTransaction) {
	*transaction = decodedTransaction{}
	p := b.openPart(offset)
	token := b.writeTokens(&p)
	if signed := b.output[p.start:]; len(signed) < minTransactionBytes-wordBytes {
		reject("a transaction has only %d bytes", len(signed))
	} else if token == tokenInnerSignedEnd {
		transaction.innerHash = b.hasher.computeHash(&b.networkID, signed[getInnerOffset(signed):])
		token = b.writeTokens(&p)
	}
	requireToken(token, tokenSignedEnd)
	transaction.hash = b.hasher.computeHash(&b.networkID, b.output[p.start:])
	transaction.envelope = extent{int32(p.start), b.writeUntil(&p, tokenSplit).end}
	if token = b.writeTokens(&p); token == tokenInnerHash {
		copy(b.extendOutput(hashBytes), transaction.innerHash[:])
		token = b.writeTokens(&p)
	}
	requireToken(token, endOfPart)
	transaction.result, transaction.changesOffset = extent{transaction.envelope.end, int32(len(b.output))}, p.position
}

// writeChanges appends what follows a transaction's result in txProcessing.
func (b *Block) writeChanges(transaction *decodedTransaction) {
	p := b.openPart(transaction.changesOffset)
	transaction.fee = b.writeUntil(&p, tokenSplit)
	transaction.meta = b.writeUntil(&p, tokenSplit)
	transaction.refund = b.writeUntil(&p, endOfPart)
}

// writeSet appends the meta of the open ledger, whose envelopes are decoded, up to the elements of txProcessing.
func (b *Block) writeSet() partReader {
	p := b.openPart(b.directory.frameOffset)
	token := b.writeTokens(&p)
	for ; token == tokenEnvelopes; token = b.writeTokens(&p) {
		var count, index int
		for count, p.position = b.readCount(p.position, len(b.transactions)); count > 0; count-- {
			index, p.position = b.readCount(p.position, len(b.transactions)-1)
			transaction := &b.transactions[index]
			transaction.setOffset = int32(len(b.output) - p.start)
			envelope := transaction.envelope.in(b.scratch)
			copy(b.extendOutput(len(envelope)), envelope)
		}
	}
	requireToken(token, tokenProcessing)
	if len(b.output) < int(b.directory.set.end) {
		reject("the set ends at %d, expected %d", len(b.output), b.directory.set.end)
	}
	return p
}

// writeProcessing appends the rest of the meta after writeSet, which has returned p.
func (b *Block) writeProcessing(p partReader) {
	for index := range b.transactions {
		transaction := &b.transactions[index]
		if b.directory.flags&flagExtensionPoint != 0 {
			b.writeWord(0)
		}
		result := transaction.result.in(b.scratch)
		pair := b.extendOutput(hashBytes + len(result))
		copy(pair[copy(pair, transaction.hash[:]):], result)
		b.writeChanges(transaction)
	}
	if b.writeUntil(&p, endOfPart); len(b.output)-p.start != b.directory.metaBytes {
		reject("the meta has %d bytes, expected %d", len(b.output)-p.start, b.directory.metaBytes)
	}
}

// loadPrefix loads all that the open ledger may refer to, and suspends the loader until resume is called.
func (b *Block) loadPrefix() (resume func()) {
	loader := b.loader
	b.load(0, len(b.heap))
	b.loader = nil
	return func() { b.loader = loader }
}

// keepScratch makes the output, which started in b.scratch, its content.
func (b *Block) keepScratch() {
	if cap(b.output) > cap(b.scratch) {
		b.scratch = b.output
	}
	b.scratch = b.scratch[:len(b.output)]
}

// Records is the XDR of a ledger, as in chain.Ledger.
type Records struct{ Header, Transactions, Results, Meta []byte }

// Sizes describes a ledger of a block.
type Sizes struct {
	// PrefixBytes is the size of the start of the block that suffices to read the ledger.
	PrefixBytes int
	MetaBytes   int
}

// ReadSizes describes a ledger without decoding it.
func (b *Block) ReadSizes(sequence chain.Sequence) (_ Sizes, err error) {
	defer recoverFailure(&err)
	b.openLedger(sequence)
	return Sizes{PrefixBytes: b.heapOffset + len(b.heap), MetaBytes: b.directory.metaBytes}, nil
}

// ReadLedger returns the records of a ledger. They are in *buffer, which it replaces if that is too small.
// keepsEarlier promises that the records of the earlier calls are unchanged, so that values are copied from them.
func (b *Block) ReadLedger(sequence chain.Sequence, buffer *[]byte, keepsEarlier bool) (Records, error) {
	return b.readRecords(sequence, buffer, keepsEarlier, true)
}

// ReadArchiveRecords is ReadLedger without Meta, which saves over half of the work.
func (b *Block) ReadArchiveRecords(sequence chain.Sequence, buffer *[]byte, keepsEarlier bool) (Records, error) {
	return b.readRecords(sequence, buffer, keepsEarlier, false)
}

func (b *Block) readRecords(sequence chain.Sequence, buffer *[]byte, keepsEarlier, needsMeta bool) (records Records, err error) {
	defer recoverFailure(&err)
	b.openLedger(sequence)
	defer b.loadPrefix()()
	if !keepsEarlier {
		b.forgetOutputs()
	}
	d := &b.directory
	b.setOutput(b.scratch, d.metaBytes)
	b.transactions = slices.Grow(b.transactions[:0], d.transactionCount)[:d.transactionCount]
	resultsBytes := 3 * wordBytes
	for index, current := range b.iterateRows {
		transaction := &b.transactions[index]
		b.writeEnvelope(current.offset, transaction)
		resultsBytes += hashBytes + int(transaction.result.getSize())
	}
	headerStart := len(b.output)
	b.writeValueAt(d.headerOffset)
	b.keepScratch()
	header := b.scratch[headerStart:]
	prefix, suffix := getSetAffixes(d.flags&flagGeneralized != 0)
	if sizeBytes := d.metaBytes + resultsBytes + wordBytes + len(prefix) + int(d.set.getSize()) + len(suffix); cap(*buffer) < sizeBytes {
		if *buffer != nil {
			sizeBytes += sizeBytes / 4 // The next ledgers have similar sizes.
		}
		*buffer = make([]byte, sizeBytes)
	}
	b.setOutput((*buffer)[:0], d.metaBytes)
	if p := b.writeSet(); needsMeta {
		b.writeProcessing(p)
		records.Meta = slices.Clip(b.output)
	}
	b.keepOutput()
	output := (*buffer)[:len(b.output)]
	if records.Header = output[max(int(d.set.start)-len(header), 0):d.set.start:d.set.start]; string(records.Header) != string(header) {
		reject("the header does not precede the set")
	}
	if start := len(output); d.flags&flagTransactionsRecord != 0 {
		output = append(binary.BigEndian.AppendUint32(output, uint32(sequence)), prefix...)
		output = append(append(output, d.set.in(output)...), suffix...)
		records.Transactions = slices.Clip(output[start:])
	}
	if start := len(output); d.transactionCount > 0 {
		output = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, uint32(sequence)), uint32(d.transactionCount))
		for index := range b.transactions {
			output = append(append(output, b.transactions[index].hash[:]...), b.transactions[index].result.in(b.scratch)...)
		}
		records.Results = slices.Clip(binary.BigEndian.AppendUint32(output, 0)[start:])
	}
	return records, nil
}
