package ledgercodec

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

const (
	// maxEntryDepth trades the bytes of restarting the chain of an entry's values against the records that a read visits.
	maxEntryDepth = 12
	// minBasedOperationBytes is the size below which a base for an operation or a result saves 0.5% of the bytes for 10% of the time.
	minBasedOperationBytes = 160
	// minSharedWords is the number of large words that a base must supply to be worth its distance.
	// The base of a transaction needs only its source, because it also gives most of the sequence number.
	minSharedWords, minSharedTransactionWords = 2*idWords + 1, idWords + 1
)

// node is a value of the block. Index 0 stands for none.
type node struct {
	data       []byte
	offset     int32 // of its record, once that is written
	base, root int32
	depth      int8
	kind       pieceKind
	isState    bool
}

// entryHistory holds the newest values of one ledger entry. All fees of a ledger precede its transactions, so they have their own.
type entryHistory struct{ applied, charged int32 }

// item is the part of a record that one token reads.
type item struct {
	token   byte
	number  int32 // a node, or the index of an envelope
	content extent
}

// planner turns a section into the script and the items of a part, and chooses the base of each value.
type planner struct {
	nodes     []node
	histories []entryHistory
	keys      hashTable // into histories
	similar   hashTable // from the traits of a value to its node

	tokens []byte
	// runEnd is the length of tokens if the last is a run that may grow, and wordEnd the same for a word.
	runEnd, wordEnd int
	items           []item
	meta            []byte
}

func (p *planner) reset(cellCount int) {
	p.nodes, p.histories = append(p.nodes[:0], node{}), append(p.histories[:0], entryHistory{})
	p.similar.reset(cellCount)
	p.keys.reset(cellCount)
}

func (p *planner) startPart() {
	p.tokens, p.items, p.runEnd, p.wordEnd = p.tokens[:0], p.items[:0], -1, -1
}

func (p *planner) addNode(data []byte, kind pieceKind, base int32) int32 {
	added := node{data: data, kind: kind, root: int32(len(p.nodes))}
	if parent := &p.nodes[base]; base != 0 && len(parent.data) <= len(data) {
		added.base, added.root, added.depth = base, parent.root, parent.depth+1
	}
	p.nodes = append(p.nodes, added)
	return int32(len(p.nodes) - 1)
}

func (p *planner) addRecord(index int32) {
	p.items = append(p.items, item{token: tokenValues, number: index})
}

// extendRun adds one element to a run of tokenUpdates or tokenValues.
func (p *planner) extendRun(token byte) {
	last := len(p.tokens) - 1
	if p.runEnd == len(p.tokens) && p.tokens[last]-token < maxRunLength-1 {
		p.tokens[last]++
	} else {
		p.tokens, last = append(p.tokens, token), last+1
	}
	p.runEnd = len(p.tokens)
	if count := p.tokens[last] - token + 1; token == tokenUpdates && p.wordEnd == last && p.tokens[last-1] == 2*count {
		p.tokens, p.runEnd, p.wordEnd = append(p.tokens[:last-1], tokenCountedUpdates+count-1), -1, -1
	}
}

func (p *planner) addValue(index int32) {
	p.extendRun(tokenValues)
	p.addRecord(index)
}

// planSection adds a section of l.
func (p *planner) planSection(l *layout, current section) {
	pieces, position, isFee := l.pieces[current.pieces.start:current.pieces.end], current.extent.start, true
	for index := 0; index < len(pieces); index++ {
		next := pieces[index]
		if next.kind == pieceEntry {
			p.planWords(extent{position, next.start - wordBytes})
			index += p.planChange(pieces[index:], isFee) - 1
			position = pieces[index].end
			continue
		}
		p.planWords(extent{position, next.start})
		switch data := next.in(p.meta); next.kind {
		case pieceSplit:
			p.tokens, isFee = append(p.tokens, tokenSplit), false
		case pieceSignedEnd, pieceInnerSignedEnd:
			p.tokens = append(p.tokens, tokenSignedEnd+byte(next.kind-pieceSignedEnd))
		case pieceInnerHash:
			p.tokens = append(p.tokens, tokenInnerHash)
		case pieceSignature:
			p.planSignature(next.extent, current.extent.start)
		default:
			p.planValue(data, next.kind)
		}
		position = next.end
	}
	p.planWords(extent{position, current.extent.end})
}

// planChange adds the change of the entry that starts pieces, and the next one if that completes a STATE. It returns their number.
func (p *planner) planChange(pieces []piece, isFee bool) (count int) {
	entry, changeType := pieces[0].in(p.meta), getWord(p.meta[pieces[0].start-wordBytes:], 0)
	history := p.findHistory(entry)
	index, isKnown := p.resolveEntry(entry, history)
	var next []byte
	var nextType uint32
	if changeType == changeState && len(pieces) > 1 && pieces[1].start == pieces[0].end+wordBytes {
		next, nextType = pieces[1].in(p.meta), getWord(p.meta[pieces[0].end:], 0)
	}
	if nextType == changeUpdated && pieces[1].kind == pieceEntry {
		updated := p.addEntryNode(next, index)
		if history.record(updated, isFee); !isKnown || p.nodes[updated].base != index {
			state := p.getNewNode(index, isKnown)
			p.nodes[state].isState = true
			p.addRecord(state)
		}
		p.extendRun(tokenUpdates)
		p.addRecord(updated)
		return 2
	}
	history.record(index, isFee)
	switch index = p.getNewNode(index, isKnown); {
	case nextType == changeRemoved && pieces[1].kind == pieceKey &&
		len(next) <= math.MaxUint8*wordBytes && bytes.HasPrefix(entry[wordBytes:], next):
		p.tokens = append(p.tokens, tokenRemoval, byte(len(next)/wordBytes))
		p.addRecord(index)
		return 2
	case changeType == changeCreated:
		p.tokens = append(p.tokens, tokenCreation)
		p.addRecord(index)
	default:
		p.tokens = append(p.tokens, byte(changeType))
		p.addValue(index)
	}
	return 1
}

// getNewNode returns index, or a copy if that node is known, since a token needs a record of its own. Nothing is based on the copy.
func (p *planner) getNewNode(index int32, isKnown bool) int32 {
	if isKnown {
		return p.addNode(p.nodes[index].data, p.nodes[index].kind, index)
	}
	return index
}

// planWords adds the bytes between pieces: small words as tokens, and the range from the first to the last other word as a value.
func (p *planner) planWords(words extent) {
	for data := words.in(p.meta); len(data) > 0; {
		if word := getWord(data, 0); word < tokenUpdates {
			p.tokens, data = append(p.tokens, byte(word)), data[wordBytes:]
			p.wordEnd = len(p.tokens)
			continue
		}
		end := len(data)
		for getWord(data[end-wordBytes:], 0) < tokenUpdates {
			end -= wordBytes
		}
		p.planValue(data[:end], pieceOther)
		data = data[end:]
	}
}

// planSignature adds a DecoratedSignature of the envelope at envelopeStart. Its hint usually ends a key in the envelope.
func (p *planner) planSignature(signature extent, envelopeStart int32) {
	hint, earlier := getWord(p.meta[signature.start:], 0), p.meta[envelopeStart:signature.start]
	index, count := 0, min(len(earlier)/wordBytes, math.MaxUint8+1)
	for index < count && getWord(earlier, index) != hint {
		index++
	}
	if index < count {
		p.tokens = append(p.tokens, tokenRepeat, byte(index))
	} else {
		p.tokens = append(p.tokens, tokenHint)
		p.items = append(p.items, item{token: tokenHint, content: extent{signature.start, signature.start + wordBytes}})
	}
	p.tokens = append(p.tokens, tokenSignature)
	p.items = append(p.items, item{token: tokenSignature, content: extent{signature.end - signatureBytes, signature.end}})
}

func (p *planner) planValue(data []byte, kind pieceKind) {
	p.addValue(p.getNewNode(p.resolveValue(data, kind)))
}

// resolveValue returns an equal node, or a new one whose base is the newest with the same IDs, or else with the same first ID.
func (p *planner) resolveValue(data []byte, kind pieceKind) (index int32, isKnown bool) {
	if len(data) < hashBytes || (len(data) < minBasedOperationBytes && (kind == pieceOperation || kind == pieceResult)) {
		return p.addNode(data, kind, 0), false
	}
	looseHash, strictHash := hashTraits(data, kind)
	strict := p.similar.find(strictHash)
	base := strict.get()
	if bytes.Equal(p.nodes[base].data, data) {
		return base, true
	}
	loose := strict
	if looseHash != strictHash {
		if loose = p.similar.find(looseHash); base == 0 {
			base = loose.get()
		}
	}
	base = p.nodes[base].root // Longer chains saved no bytes.
	threshold := minSharedWords
	if kind == pieceTransaction {
		threshold = minSharedTransactionWords
	}
	if base != 0 && countSharedWords(data, p.nodes[base].data) < threshold {
		base = 0
	}
	index = p.addNode(data, kind, base)
	strict.set(index)
	loose.set(index)
	return index, false
}

// hashTraits returns hashes of the kind and size of data with its first ID, and with all its IDs.
func hashTraits(data []byte, kind pieceKind) (loose, strict uint64) {
	loose = mixHash(uint64(kind), uint64(len(data))<<8)
	if kind == pieceHeader {
		return loose, loose
	}
	strict = loose
	isFirst := true
	for index := 0; (index+idWords)*wordBytes <= len(data); index++ {
		if getWord(data, index+idWords-1) < minIDWord {
			index += idWords - 1
		} else if isID(data, index) {
			strict = mixHash(strict, binary.LittleEndian.Uint64(data[index*wordBytes+8:]))
			if isFirst && kind != pieceOperation {
				loose = strict
			}
			index, isFirst = index+idWords-1, false
		}
	}
	return loose, strict
}

// countSharedWords returns the large words of data that base supplies, less those that base forces to be cleared.
func countSharedWords(data, base []byte) (count int) {
	for index := range min(len(data), len(base)) / wordBytes {
		if word, former := getWord(data, index), getWord(base, index); word == former && word > maxLiteralWord {
			count++
		} else if word == 0 && former != 0 {
			count--
		}
	}
	return count
}

// hashKey returns a hash of the key of a well-formed entry.
func hashKey(entry []byte) uint64 {
	const ownerEnd = 3*wordBytes + hashBytes // after lastModifiedLedgerSeq, the type and an AccountID
	switch xdr.LedgerEntryType(getWord(entry, 1)) {
	case xdr.LedgerEntryTypeAccount:
		return hashContent(entry[ownerEnd-hashBytes : ownerEnd])
	case xdr.LedgerEntryTypeOffer:
		return mixHash(1, binary.LittleEndian.Uint64(entry[ownerEnd:])) // its ID
	default:
		key, _ := bucketlist.ExtractKey(entry) // Without a key, unrelated entries share a history.
		return xxhash.Sum64(key)
	}
}

func (p *planner) findHistory(entry []byte) *entryHistory {
	cell := p.keys.find(hashKey(entry))
	if cell.get() == 0 {
		cell.set(int32(len(p.histories)))
		p.histories = append(p.histories, entryHistory{})
	}
	return &p.histories[cell.get()]
}

func (h *entryHistory) record(index int32, isFee bool) {
	if isFee {
		h.charged = index
	} else {
		h.applied = index
	}
}

// resolveEntry is resolveValue for a LedgerEntry, whose base is its newest value.
func (p *planner) resolveEntry(entry []byte, history *entryHistory) (index int32, isKnown bool) {
	newest := max(history.applied, history.charged)
	for _, known := range [...]int32{newest, min(history.applied, history.charged)} {
		if bytes.Equal(p.nodes[known].data, entry) {
			return known, true
		}
	}
	if newest == 0 && xdr.LedgerEntryType(getWord(entry, 1)) > xdr.LedgerEntryTypeData {
		return p.resolveValue(entry, pieceEntry)
	}
	return p.addEntryNode(entry, newest), false
}

func (p *planner) addEntryNode(entry []byte, base int32) int32 {
	if p.nodes[base].depth >= maxEntryDepth {
		base = p.nodes[base].root
	}
	return p.addNode(entry, pieceEntry, base)
}
