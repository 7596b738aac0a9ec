package ledgercodec

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

const (
	// maxEntryDepth trades the bytes of restarting the chain of an entry's values against the records that a read visits.
	maxEntryDepth = 12
	// minBasedOperationBytes is the size below which a base for an operation or a result saves under 0.5% of the bytes for 10% of the time.
	minBasedOperationBytes = 128
	// minSharedWords is the number of large words that a base must supply to be worth its distance.
	// The base of a transaction needs only its source, because it also gives most of the sequence number.
	minSharedWords, minSharedTransactionWords = 2*idWords + 1, idWords + 1
)

// node is a value of the block. Index 0 stands for none.
type node struct {
	data       extent // in the meta of its ledger; without a pointer it needs no write barrier
	offset     int32  // of its record, once that is written
	base, root int32
	ledger     uint8 // the index in the block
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

	lookups []lookup // by the index of a piece of the open ledger
	warmer  warmer

	tokens []byte
	// runEnd is the length of tokens if the last is a run that may grow, and wordEnd the same for a word.
	runEnd, wordEnd int
	items           []item

	metas       [MaxLedgerCount][]byte
	ledgerCount uint8
	meta        []byte // of the open ledger
}

func (p *planner) startLedger(meta []byte) {
	p.meta = slices.Clip(meta) // compareWindow reads beyond a value.
	p.metas[p.ledgerCount] = p.meta
	p.ledgerCount++
}

// getData returns the bytes of value. Their capacity extends to the end of the meta.
func (p *planner) getData(value *node) []byte {
	return p.metas[value.ledger%MaxLedgerCount][value.data.start:value.data.end]
}

func (p *planner) hasData(index int32, data extent) bool {
	value := &p.nodes[index]
	return value.data.getSize() == data.getSize() && bytes.Equal(p.getData(value), data.in(p.meta))
}

func (p *planner) reset(cellCount int) {
	p.nodes, p.histories = append(p.nodes[:0], node{}), append(p.histories[:0], entryHistory{})
	p.ledgerCount = 0
	p.similar.reset(cellCount)
	p.keys.reset(cellCount)
}

func (p *planner) startPart() {
	p.tokens, p.items, p.runEnd, p.wordEnd = p.tokens[:0], p.items[:0], -1, -1
}

func (p *planner) addNode(data extent, kind pieceKind, base int32) int32 {
	p.nodes = append(p.nodes, node{})
	added := &p.nodes[len(p.nodes)-1]
	added.data, added.ledger, added.kind, added.root = data, p.ledgerCount-1, kind, int32(len(p.nodes)-1)
	if parent := &p.nodes[base]; base != 0 && parent.data.getSize() <= data.getSize() {
		added.base, added.root, added.depth = base, parent.root, parent.depth+1
	}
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
	lookups := p.lookups[current.pieces.start:current.pieces.end]
	for index := 0; index < len(pieces); index++ {
		next := pieces[index]
		if next.kind == pieceEntry {
			p.planWords(extent{position, next.start - wordBytes})
			index += p.planChange(pieces[index:], lookups[index].strictHash, isFee) - 1
			position = pieces[index].end
			continue
		}
		p.planWords(extent{position, next.start})
		switch next.kind {
		case pieceSplit:
			p.tokens, isFee = append(p.tokens, tokenSplit), false
		case pieceSignedEnd, pieceInnerSignedEnd:
			p.tokens = append(p.tokens, tokenSignedEnd+byte(next.kind-pieceSignedEnd))
		case pieceInnerHash:
			p.tokens = append(p.tokens, tokenInnerHash)
		case pieceSignature:
			p.planSignature(next.extent, current.extent.start)
		default:
			p.planValueWith(next.extent, next.kind, lookups[index])
		}
		position = next.end
	}
	p.planWords(extent{position, current.extent.end})
}

func getChangeType(meta []byte, change piece) uint32 {
	return binary.BigEndian.Uint32(meta[change.start-wordBytes:])
}

// isCompletedState reports whether pieces start with a STATE, which a change of changeType follows directly.
func isCompletedState(meta []byte, pieces []piece, changeType uint32) bool {
	return len(pieces) > 1 && pieces[1].start == pieces[0].end+wordBytes &&
		getChangeType(meta, pieces[1]) == changeType && getChangeType(meta, pieces[0]) == changeState
}

func isUpdate(meta []byte, pieces []piece) bool {
	return isCompletedState(meta, pieces, changeUpdated) && pieces[1].kind == pieceEntry
}

// isRemoval reports whether tokenRemoval gives the first two pieces.
func isRemoval(meta []byte, pieces []piece) bool {
	return isCompletedState(meta, pieces, changeRemoved) && pieces[1].kind == pieceKey &&
		pieces[1].getSize() <= math.MaxUint8*wordBytes && bytes.HasPrefix(pieces[0].in(meta)[wordBytes:], pieces[1].in(meta))
}

// planChange adds the change of the entry that starts pieces, and the next one if that completes a STATE. It returns their number.
func (p *planner) planChange(pieces []piece, keyHash uint64, isFee bool) (count int) {
	history := p.findHistory(keyHash)
	index, isKnown := p.resolveEntry(pieces[0].extent, history)
	if isUpdate(p.meta, pieces) {
		updated := p.addEntryNode(pieces[1].extent, index)
		if history.record(updated, isFee); !isKnown || p.nodes[updated].base != index {
			state := p.getNewNode(index, isKnown, pieces[0].extent)
			p.nodes[state].isState = true
			p.addRecord(state)
		}
		p.extendRun(tokenUpdates)
		p.addRecord(updated)
		return 2
	}
	history.record(index, isFee)
	switch index = p.getNewNode(index, isKnown, pieces[0].extent); {
	case isRemoval(p.meta, pieces):
		p.tokens = append(p.tokens, tokenRemoval, byte(pieces[1].getSize()/wordBytes))
		p.addRecord(index)
		return 2
	case getChangeType(p.meta, pieces[0]) == changeCreated:
		p.tokens = append(p.tokens, tokenCreation)
		p.addRecord(index)
	default:
		p.tokens = append(p.tokens, byte(getChangeType(p.meta, pieces[0])))
		p.addValue(index)
	}
	return 1
}

// getNewNode returns index, or a copy if that node is known, since a token needs a record of its own. Nothing is based on the copy.
func (p *planner) getNewNode(index int32, isKnown bool, data extent) int32 {
	if isKnown {
		return p.addNode(data, p.nodes[index].kind, index)
	}
	return index
}

// planWords adds the bytes between pieces: small words as tokens, and the range from the first to the last other word as a value.
func (p *planner) planWords(words extent) {
	for words.start < words.end {
		if word := binary.BigEndian.Uint32(p.meta[words.start:]); word < tokenUpdates {
			p.tokens = append(p.tokens, byte(word))
			p.wordEnd = len(p.tokens)
			words.start += wordBytes
			continue
		}
		end := words.end
		for binary.BigEndian.Uint32(p.meta[end-wordBytes:]) < tokenUpdates {
			end -= wordBytes
		}
		p.planValue(extent{words.start, end}, pieceOther)
		words.start = end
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

func (p *planner) planValue(data extent, kind pieceKind) {
	p.planValueWith(data, kind, hashTraits(data.in(p.meta), kind))
}

func (p *planner) planValueWith(data extent, kind pieceKind, hashes lookup) {
	index, isKnown := p.resolveValue(data, kind, hashes)
	p.addValue(p.getNewNode(index, isKnown, data))
}

func mayHaveBase(data extent, kind pieceKind) bool {
	return data.getSize() >= minBasedOperationBytes || (data.getSize() >= hashBytes && kind != pieceOperation && kind != pieceResult)
}

// resolveValue returns an equal node, or a new one whose base is the newest with the same IDs, or else with the same first ID.
func (p *planner) resolveValue(data extent, kind pieceKind, hashes lookup) (index int32, isKnown bool) {
	if !mayHaveBase(data, kind) {
		return p.addNode(data, kind, 0), false
	}
	strict := p.similar.find(hashes.strictHash)
	base := strict.get()
	if p.hasData(base, data) {
		return base, true
	}
	loose := strict
	if hashes.looseHash != hashes.strictHash {
		if loose = p.similar.find(hashes.looseHash); base == 0 {
			base = loose.get()
		}
	}
	base = p.nodes[base].root // Longer chains saved no bytes.
	threshold := minSharedWords
	if kind == pieceTransaction {
		threshold = minSharedTransactionWords
	}
	if base != 0 && countSharedWords(data.in(p.meta), p.getData(&p.nodes[base])) < threshold {
		base = 0
	}
	index = p.addNode(data, kind, base)
	strict.set(index)
	loose.set(index)
	return index, false
}

// hashTraits returns hashes of the kind and size of data with its first ID, and with all its IDs.
func hashTraits(data []byte, kind pieceKind) lookup {
	loose := mixHash(uint64(kind), uint64(len(data))<<8)
	if kind == pieceHeader {
		return lookup{loose, loose}
	}
	strict, isFirst := loose, true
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
	return lookup{strictHash: strict, looseHash: loose}
}

// countSharedWords returns the large words of data that base supplies, less those that base forces to be cleared.
func countSharedWords(data, base []byte) (count int) {
	for index := range min(len(data), len(base)) / wordBytes {
		word, former := getWord(data, index), getWord(base, index)
		count += int(convertToBit(word == former)&convertToBit(word > maxLiteralWord) - convertToBit(word == 0)&convertToBit(former != 0))
	}
	return count
}

// hashKey returns a hash of the key of a well-formed entry.
func hashKey(entry []byte) uint64 {
	switch xdr.LedgerEntryType(getWord(entry, 1)) {
	case xdr.LedgerEntryTypeAccount:
		return hashContent(entry[ownerEnd-hashBytes : ownerEnd])
	case xdr.LedgerEntryTypeTrustline:
		return mixHash(hashContent(entry[ownerEnd-hashBytes:ownerEnd]), hashAsset(entry[ownerEnd:]))
	case xdr.LedgerEntryTypeOffer:
		return mixHash(1, binary.LittleEndian.Uint64(entry[ownerEnd:])) // its ID
	default:
		key, _ := bucketlist.ExtractKey(entry) // Without a key, unrelated entries share a history.
		return xxhash.Sum64(key)
	}
}

func (p *planner) findHistory(keyHash uint64) *entryHistory {
	cell := p.keys.find(keyHash)
	if cell.get() == 0 {
		cell.set(int32(len(p.histories)))
		p.histories = append(p.histories, entryHistory{})
	}
	return &p.histories[cell.get()]
}

func (h *entryHistory) getNewest() int32 { return max(h.applied, h.charged) }

func (h *entryHistory) record(index int32, isFee bool) {
	if isFee {
		h.charged = index
	} else {
		h.applied = index
	}
}

// resolveEntry is resolveValue for a LedgerEntry, whose base is its newest value.
func (p *planner) resolveEntry(entry extent, history *entryHistory) (index int32, isKnown bool) {
	newest := history.getNewest()
	for _, known := range [...]int32{newest, min(history.applied, history.charged)} {
		if p.hasData(known, entry) {
			return known, true
		}
	}
	if newest == 0 && xdr.LedgerEntryType(getWord(entry.in(p.meta), 1)) > xdr.LedgerEntryTypeData {
		return p.resolveValue(entry, pieceEntry, hashTraits(entry.in(p.meta), pieceEntry))
	}
	return p.addEntryNode(entry, newest), false
}

func (p *planner) addEntryNode(entry extent, base int32) int32 {
	if p.nodes[base].depth >= maxEntryDepth {
		base = p.nodes[base].root
	}
	return p.addNode(entry, pieceEntry, base)
}
