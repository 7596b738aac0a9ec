package ledgercodec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// maxLiteralWord is the largest word that goes into a script. It covers the discriminants; larger ones would make scripts unique.
	maxLiteralWord = 31
	// minLowWord is the smallest word that is taken for the low half of a number whose high half is not zero.
	minLowWord = 1 << 21
	// minReferencedNumber is the smallest number whose encoding may be longer than a distance.
	minReferencedNumber = 1 << 7
	numberTableBits     = 11
	maxHundreds         = 10
)

// patcher writes the patches that turn one value into another. It finds numbers, IDs, assets and strings without a schema.
type patcher struct {
	ledger, closeTime uint32

	// heap is the block's heap, and arguments the part of the open record that follows its script. The offsets of
	// arguments in the heap are known only once the script is, so a record is staged and its distances are resolved by flush.
	heap    []byte
	script  []byte
	pending []argument

	// variables has a bit for each of the first words that is no discriminant, however small.
	variables uint64
	// deltaPenalty is the bytes that a difference must save. A later patch can refer to a number only if it is stored itself.
	deltaPenalty int
	patchEnd     int // in words

	dictionaries [dictionaryCount]dictionary
	numbers      [1 << numberTableBits]numberCell
}

type numberCell struct {
	number uint64
	offset int32
}

// argument is an opcode in the high byte, and a number, the offset of a referenced number, or the extent of a content in the value.
type argument uint64

const (
	opcodeShift     = 56
	contentEndShift = 28
)

func (a argument) getContent(value []byte) []byte {
	return value[a&(1<<contentEndShift-1) : a&maxNumber>>contentEndShift]
}

func hashNumber(number uint64) uint64 { return number * hashMultiplier >> (64 - numberTableBits) }

const (
	pairBytes  = 2 * wordBytes
	chunkBytes = 4 * pairBytes
	// windowBytes has a pair of words for each bit of a mask.
	windowBytes = 64 * pairBytes
)

func convertToBit(isSet bool) (bit uint64) {
	if isSet {
		bit = 1
	}
	return bit
}

// compareWindow returns a bit for each pair of words that differs. It reads whole chunks, so the
// capacities must exceed sizeBytes by chunkBytes. No branch depends on a load, so the cache misses overlap.
func compareWindow(value, base []byte, sizeBytes int) (mask uint64) {
	value, base = value[:sizeBytes+chunkBytes], base[:sizeBytes+chunkBytes]
	for offset := 0; offset < sizeBytes; offset += chunkBytes {
		left, right := (*[chunkBytes]byte)(value[offset:offset+chunkBytes]), (*[chunkBytes]byte)(base[offset:offset+chunkBytes])
		order := binary.LittleEndian
		mask |= (convertToBit(order.Uint64(left[0:]) != order.Uint64(right[0:])) +
			convertToBit(order.Uint64(left[8:]) != order.Uint64(right[8:]))*2 +
			convertToBit(order.Uint64(left[16:]) != order.Uint64(right[16:]))*4 +
			convertToBit(order.Uint64(left[24:]) != order.Uint64(right[24:]))*8) << (uint(offset) / pairBytes & 63)
	}
	return mask & (math.MaxUint64 >> (-((sizeBytes + wordBytes) / pairBytes) & 63))
}

// findPatches appends to the script and sets the pending arguments.
func (p *patcher) findPatches(value, base []byte, variables uint64) {
	value, base = slices.Grow(value, chunkBytes), slices.Grow(base[:len(value)], chunkBytes)
	p.variables, p.patchEnd, p.pending = variables, 0, p.pending[:0]
	for start := 0; start < len(value); start += windowBytes {
		for mask := compareWindow(value[start:], base[start:], min(len(value)-start, windowBytes)); mask != 0; {
			first := start/wordBytes + 2*bits.TrailingZeros64(mask)
			index := max(first, p.patchEnd)
			if index*wordBytes >= len(value) {
				return
			}
			index += int(convertToBit(getWord(value, index) == getWord(base, index)))
			if index > first+1 {
				mask &= mask - 1
				continue
			} else if index*wordBytes == len(value) {
				return
			}
			p.addPatch(value, base, index)
			// A patch of the first word leaves the second to compare.
			end, isPairEnded := p.patchEnd, true
			if end*wordBytes < len(value) {
				isPairEnded = getWord(value, end) == getWord(base, end)
			}
			mask &= math.MaxUint64 << (uint(end+int(convertToBit(isPairEnded))-start/wordBytes) / 2)
		}
	}
}

func (p *patcher) addOpcode(operation opcode, index, wordCount int) {
	skip := index - p.patchEnd
	p.patchEnd = index + wordCount
	// The bytes of a long skip are dropped again from a short one, which avoids a branch that is often mispredicted.
	length, excess := len(p.script), uint64(max(skip-longSkip, 0))
	p.script = append(p.script, byte(operation)<<skipBits|byte(min(skip, longSkip)), byte(excess<<1|1))
	if p.script = p.script[:length+1+int(convertToBit(skip >= longSkip))]; excess >= 1<<7 {
		p.script = appendNumber(p.script[:length+1], excess)
	}
}

func (p *patcher) addOperand(operation opcode, index, wordCount int, operand uint32) {
	p.addOpcode(operation, index, wordCount)
	p.script = append(p.script, byte(operand))
}

func (p *patcher) addContent(operation opcode, index, wordCount int) {
	p.addOpcode(operation, index, wordCount)
	p.pending = append(p.pending, argument(operation)<<opcodeShift|argument(p.patchEnd*wordBytes)<<contentEndShift|argument(index*wordBytes))
}

// getWordOrZero returns 0 outside value.
func getWordOrZero(value []byte, index int) uint32 {
	if uint(index) >= uint(len(value)/wordBytes) {
		return 0
	}
	return getWord(value, index)
}

// addPatch adds a patch that covers the word at index, which differs from the base.
func (p *patcher) addPatch(value, base []byte, index int) {
	word, former := getWord(value, index), getWord(base, index)
	switch {
	case word == p.ledger:
		p.addOpcode(opLedger, index, 1)
	case word == p.closeTime:
		p.addOpcode(opTime, index, 1)
	case word-1 < 2 && isAssetStart(value, index) && p.addAsset(value, index):
	case word >= minIDWord && p.addText(value, index, word):
	case (index+2)*wordBytes <= len(value) && max(getWord(value, index+1), getWord(base, index+1)) >= minLowWord &&
		p.addWideNumber(value, base, index):
	case former != 0 && p.addStep(index, word-former):
	case word <= maxLiteralWord && p.variables>>uint(index)&1 == 0:
		p.addLiteral(index, word)
	case word<<8 == 0:
		p.addOperand(opTopByte, index, 1, word>>24)
	default:
		p.addNumber(index, uint64(word), uint64(former))
	}
}

func (p *patcher) addLiteral(index int, word uint32) {
	if word == 1 || word == 2 {
		p.addOpcode(opOne+opcode(word-1), index, 1)
	} else {
		p.addOperand(opByte, index, 1, word)
	}
}

// addStep adds the patch of a counter or of a usual fee, if difference is one.
func (p *patcher) addStep(index int, difference uint32) (isAdded bool) {
	switch fee := -difference; {
	case difference == 1:
		p.addOpcode(opIncrement, index, 1)
	case fee == 1:
		p.addOpcode(opDecrement, index, 1)
	case fee <= 100*maxHundreds && fee%100 == 0:
		p.addOperand(opSubtractHundreds, index, 1, fee/100)
	default:
		return false
	}
	return true
}

func isTextStart(word uint32) bool { return word>>24 >= ' ' && word&0x80808080 == 0 }

// addText adds the asset, the ID or the string that covers word, the large one at index, if there is one.
func (p *patcher) addText(value []byte, index int, word uint32) (isAdded bool) {
	if length := getWordOrZero(value, index-1); length-1 < math.MaxUint8+2 && isTextStart(word) {
		if length <= 2 {
			if index > p.patchEnd && p.addAsset(value, index-1) {
				return true
			}
		} else if wordCount := int(length+3) / wordBytes; (index+wordCount)*wordBytes <= len(value) &&
			getWord(value, index+wordCount-1)&(1<<(8*(-length%wordBytes))-1) == 0 {
			p.addContent(opBlob, index, wordCount)
			p.script = append(p.script, byte(wordCount))
			return true
		}
	}
	if isAdded = isID(value, index); isAdded {
		p.addContent(opID, index, idWords)
	}
	return isAdded
}

func isAssetStart(value []byte, index int) bool { return isTextStart(getWordOrZero(value, index+1)) }

// addAsset adds the issued asset whose type, 1 or 2, is at index before a text, if there is one.
func (p *patcher) addAsset(value []byte, index int) (isAdded bool) {
	assetType := int(getWord(value, index))
	issuer := index + 2*assetType + 1 // after 1 or 3 words of code, and the type of the key
	if isAdded = isID(value, issuer) && getWord(value, issuer-1) == 0; isAdded {
		p.addContent(opAsset4+opcode(assetType-1), index, issuer+idWords-index)
	}
	return isAdded
}

// addWideNumber adds the patch of two words if the one at index looks like the high half of a number. The next is large in value or base.
func (p *patcher) addWideNumber(value, base []byte, index int) (isAdded bool) {
	number, formerNumber := binary.BigEndian.Uint64(value[index*wordBytes:]), binary.BigEndian.Uint64(base[index*wordBytes:])
	if number == math.MaxInt64 {
		p.addOpcode(opMaxInt64, index, 2)
		return true
	}
	word, former, low := uint32(number>>32), uint32(formerNumber>>32), uint32(number)
	isHigh := (word < minLowWord || word-former+minLowWord < 2*minLowWord) && max(number, formerNumber) <= maxNumber
	isLow := low != uint32(formerNumber) && low != p.closeTime
	isLastModified := index == 0 && word > maxLiteralWord
	if !isHigh || !isLow || isLastModified || isID(value, index+1) || isStringStart(word, low) {
		return false
	}
	p.addChoice(p.chooseArithmetic(number, formerNumber), index, 2)
	return true
}

// isStringStart reports whether two words look like a length and the start of a name.
func isStringStart(length, text uint32) bool {
	return length <= math.MaxUint8 && isTextStart(text) && isLetter(text>>24) && isLetter(text>>16)
}

func isLetter(value uint32) bool { return byte(value)|0x20-'a' < 26 }

// numberChoice is a patch of a number: its bytes in the top 4 bits, its rank in the next 4, and its argument. The smallest is the best,
// so it is selected without branches, which would often be mispredicted.
type numberChoice uint64

// The ranks break ties. The one after a rank that takes a number takes the distance of that number.
const (
	rankSet, rankAdd, rankSubtract = 0, 2, 4
	rankLedger, rankTime           = 6, 8 // for an offset that is added, before the one that is subtracted

	opcodeBits = 8 - skipBits
	// rankOpcodes has the opcode of each rank.
	rankOpcodes = uint64(opSet) | uint64(opSetReference)<<(1*opcodeBits) |
		uint64(opAdd)<<(2*opcodeBits) | uint64(opAddReference)<<(3*opcodeBits) |
		uint64(opSubtract)<<(4*opcodeBits) | uint64(opSubtractReference)<<(5*opcodeBits) |
		uint64(opLedgerPlus)<<(6*opcodeBits) | uint64(opLedgerMinus)<<(7*opcodeBits) |
		uint64(opTimePlus)<<(8*opcodeBits) | uint64(opTimeMinus)<<(9*opcodeBits)
	// referenceOpcodes has a bit for each opcode that takes the distance of a number.
	referenceOpcodes = 0b111<<opSetReference | 0b111<<opSetReferenceWide

	choiceBytesShift = 60
)

func newChoice(sizeBytes int, rank, number uint64) numberChoice {
	return numberChoice(uint64(sizeBytes)<<choiceBytesShift | rank<<opcodeShift | number)
}

// chooseForm returns the cheaper of number and a reference to it.
func (p *patcher) chooseForm(rank, number uint64) numberChoice {
	const recordBytes = 8 // The argument follows the script and the earlier arguments.
	const missBytes = 8
	cell := &p.numbers[hashNumber(number)]
	referenceBytes := getNumberBytes(uint64(len(p.heap)+recordBytes-int(cell.offset))) + missBytes*int(convertToBit(cell.number != number))
	return min(newChoice(getNumberBytes(number), rank, number), newChoice(referenceBytes, rank+1, uint64(cell.offset)))
}

// getDifference returns how far number is from origin, and 1 if it is not larger.
func getDifference(number, origin uint64) (difference, negativeBit uint64) {
	negativeBit = convertToBit(number <= origin)
	return (number - origin ^ -negativeBit) + negativeBit, negativeBit
}

func (p *patcher) chooseArithmetic(number, former uint64) numberChoice {
	choice := p.chooseForm(rankSet, number)
	if former == 0 {
		return choice
	}
	difference, negativeBit := getDifference(number, former)
	return min(choice, p.chooseForm(rankAdd+negativeBit*(rankSubtract-rankAdd), difference)+newChoice(p.deltaPenalty, 0, 0))
}

// chooseOffset returns number as an offset from origin. Nothing can refer to the number then, so it must save two bytes,
// except in the first word, which is an entry's lastModifiedLedgerSeq.
func chooseOffset(rank, number uint64, origin uint32, index int) numberChoice {
	difference, negativeBit := getDifference(number, uint64(origin))
	return newChoice(getNumberBytes(difference)+min(index, 1), rank+negativeBit, difference)
}

func (p *patcher) addNumber(index int, number, former uint64) {
	offsetChoice := min(chooseOffset(rankLedger, number, p.ledger, index), chooseOffset(rankTime, number, p.closeTime, index))
	p.addChoice(min(p.chooseArithmetic(number, former), offsetChoice), index, 1)
}

func (p *patcher) addChoice(choice numberChoice, index, wordCount int) {
	operation := opcode(rankOpcodes>>(choice>>opcodeShift&0xf*opcodeBits&63))&(1<<opcodeBits-1) + wideOffset*opcode(wordCount-1)
	p.addOpcode(operation, index, wordCount)
	p.pending = append(p.pending, argument(operation)<<opcodeShift|argument(choice&maxNumber))
}

// flush appends the pending arguments of value to the heap.
func (p *patcher) flush(value []byte) {
	for _, current := range p.pending {
		switch operation := opcode(current >> opcodeShift); {
		case operation >= opAsset4:
			p.appendAsset(current.getContent(value))
		case operation >= opID:
			p.appendContent(current.getContent(value))
		default:
			number, offset, referenceBit := uint64(current&maxNumber), uint64(len(p.heap)), uint64(referenceOpcodes)>>(operation&63)&1
			number += -referenceBit & (offset - 2*number)
			// Cell 0 takes the distances and the short numbers, to which nothing needs to refer.
			p.numbers[hashNumber(number)&-(convertToBit(number >= minReferencedNumber)&^referenceBit)] = numberCell{number, int32(offset)}
			p.appendNumber(number)
		}
	}
}

// appendNumber appends to the heap without a store of its pointer, which would need a write barrier.
func (p *patcher) appendNumber(number uint64) {
	length, sizeBytes := len(p.heap), getNumberBytes(number)
	p.heap = append(p.heap, 0, 0, 0, 0, 0, 0, 0, 0)
	binary.LittleEndian.PutUint64(p.heap[length:], (number<<1|1)<<((sizeBytes-1)&63))
	p.heap = p.heap[:length+sizeBytes]
}

func (p *patcher) appendDistance(offset int) { p.appendNumber(uint64(len(p.heap) - offset)) }

// appendReference appends the reference to content. If isNew, it is 0, and the caller appends the stored form.
func (p *patcher) appendReference(dictionaryIndex int, content []byte, hash uint64) (isNew bool) {
	reference := p.dictionaries[dictionaryIndex].findReference(content, hash, len(p.heap))
	p.appendNumber(reference)
	return reference == 0
}

// appendContent appends a reference to content.
func (p *patcher) appendContent(content []byte) {
	if p.appendReference(blobs, content, hashContent(content)) {
		p.heap = append(p.heap, content...)
	}
}

// appendAsset appends a reference to an issued asset.
func (p *patcher) appendAsset(asset []byte) {
	if p.appendReference(assets, asset, hashAsset(asset)) {
		p.heap = append(p.heap, asset[wordBytes:len(asset)-wordBytes-hashBytes]...)
		p.appendContent(asset[len(asset)-hashBytes:])
	}
}

// appendScript appends a reference to script.
func (p *patcher) appendScript(dictionaryIndex int, script []byte) {
	if p.appendReference(dictionaryIndex, script, hashContent(script)) {
		p.appendNumber(uint64(len(script)))
		p.heap = append(p.heap, script...)
	}
}
