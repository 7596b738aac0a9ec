package ledgercodec

import (
	"encoding/binary"
	"math"
)

const (
	// maxLiteralWord is the largest word that goes into a script. It covers the discriminants; larger ones would make scripts unique.
	maxLiteralWord = 31
	// minLowWord is the smallest word that is taken for the low half of a number whose high half is not zero.
	minLowWord = 1 << 21
	// minReferencedNumber is the smallest number whose encoding may be longer than a distance.
	minReferencedNumber = 1 << 7
	numberTableBits     = 12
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

	value, base []byte // of equal size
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

// argument is a number, or the content of a reference.
type argument struct {
	operation opcode
	number    uint64 // or the offset of a referenced number
	content   extent // in the value
}

func (p *patcher) getNumberCell(number uint64) *numberCell {
	return &p.numbers[number*hashMultiplier>>(64-numberTableBits)]
}

// findPatches appends to the script and sets the pending arguments.
func (p *patcher) findPatches(value, base []byte, variables uint64) {
	p.value, p.base, p.variables, p.patchEnd, p.pending = value, base[:len(value)], variables, 0, p.pending[:0]
	base = p.base
	for offset := 0; offset < len(value); {
		if offset+8 <= len(value) {
			difference := binary.LittleEndian.Uint64(value[offset:]) ^ binary.LittleEndian.Uint64(base[offset:])
			if difference == 0 {
				offset += 8
				continue
			} else if uint32(difference) == 0 {
				offset += wordBytes
			}
		} else if binary.LittleEndian.Uint32(value[offset:]) == binary.LittleEndian.Uint32(base[offset:]) {
			break
		}
		p.addPatch(offset / wordBytes)
		offset = p.patchEnd * wordBytes
	}
}

func (p *patcher) addOpcode(operation opcode, index, wordCount int) {
	skip := index - p.patchEnd
	if p.script = append(p.script, byte(operation)<<skipBits|byte(min(skip, longSkip))); skip >= longSkip {
		p.script = appendNumber(p.script, uint64(skip-longSkip))
	}
	p.patchEnd = index + wordCount
}

func (p *patcher) addOperand(operation opcode, index, wordCount int, operand uint32) {
	p.addOpcode(operation, index, wordCount)
	p.script = append(p.script, byte(operand))
}

func (p *patcher) addContent(operation opcode, index, wordCount int) {
	p.addOpcode(operation, index, wordCount)
	p.pending = append(p.pending, argument{operation: operation, content: extent{int32(index * wordBytes), int32(p.patchEnd * wordBytes)}})
}

// getWord returns 0 outside the value.
func (p *patcher) getWord(index int) uint32 {
	if uint(index) >= uint(len(p.value)/wordBytes) {
		return 0
	}
	return getWord(p.value, index)
}

// addPatch adds a patch that covers the word at index, which differs from the base.
func (p *patcher) addPatch(index int) {
	word, former := getWord(p.value, index), getWord(p.base, index)
	switch {
	case word == p.ledger:
		p.addOpcode(opLedger, index, 1)
	case word == p.closeTime:
		p.addOpcode(opTime, index, 1)
	case p.addText(index, word):
	case p.addWideNumber(index, word, former):
	case former != 0 && p.addStep(index, word-former):
	case word <= maxLiteralWord && p.variables>>uint(index)&1 == 0:
		p.addLiteral(index, word)
	case word<<8 == 0:
		p.addOperand(opTopByte, index, 1, word>>24)
	default:
		p.addNumber(index, 1, uint64(word), uint64(former))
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

// addText adds the asset, the ID or the string that covers the word at index, if there is one.
func (p *patcher) addText(index int, word uint32) (isAdded bool) {
	if word == 1 || word == 2 {
		return p.addAsset(index)
	} else if word < minIDWord {
		return false
	}
	isText := isTextStart(word)
	if isText && index > p.patchEnd && p.addAsset(index-1) {
		return true
	}
	if length := p.getWord(index - 1); isText && length-3 < math.MaxUint8 && (index*wordBytes+int(length)) <= len(p.value) {
		if wordCount := int(length+3) / wordBytes; p.getWord(index+wordCount-1)&(1<<(8*(-length%wordBytes))-1) == 0 {
			p.addContent(opBlob, index, wordCount)
			p.script = append(p.script, byte(wordCount))
			return true
		}
	}
	if isAdded = isID(p.value, index); isAdded {
		p.addContent(opID, index, idWords)
	}
	return isAdded
}

// addAsset adds the issued asset that starts at index, if there is one.
func (p *patcher) addAsset(index int) (isAdded bool) {
	operation, codeWords := opAsset4, 1
	if assetType := p.getWord(index); assetType == 2 {
		operation, codeWords = opAsset12, 3
	} else if assetType != 1 {
		return false
	}
	issuer := index + 1 + codeWords + 1
	if isAdded = isTextStart(p.getWord(index+1)) && p.getWord(issuer-1) == 0 && isID(p.value, issuer); isAdded {
		p.addContent(operation, index, issuer+idWords-index)
	}
	return isAdded
}

// addWideNumber adds the patch of two words if the one at index looks like the high half of a number.
func (p *patcher) addWideNumber(index int, word, former uint32) (isAdded bool) {
	if (index+2)*wordBytes > len(p.value) {
		return false
	}
	low, formerLow := getWord(p.value, index+1), getWord(p.base, index+1)
	if word == math.MaxInt32 && low == math.MaxUint32 {
		p.addOpcode(opMaxInt64, index, 2)
		return true
	}
	isHigh := (word < minLowWord || word-former+minLowWord < 2*minLowWord) && max(word, former) <= maxNumber>>32
	isLow := low != formerLow && max(low, formerLow) >= minLowWord && low != p.closeTime
	isLastModified := index == 0 && word > maxLiteralWord
	if !isHigh || !isLow || isLastModified || isID(p.value, index+1) || isStringStart(word, low) {
		return false
	}
	p.addNumber(index, 2, uint64(word)<<32|uint64(low), uint64(former)<<32|uint64(formerLow))
	return true
}

// isStringStart reports whether two words look like a length and the start of a name.
func isStringStart(length, text uint32) bool {
	return length <= math.MaxUint8 && isTextStart(text) && isLetter(text>>24) && isLetter(text>>16)
}

func isLetter(value uint32) bool { return byte(value)|0x20-'a' < 26 }

// numberChoice is the cheapest patch of a number so far.
type numberChoice struct {
	argument
	sizeBytes int
}

func (c *numberChoice) consider(operation opcode, number uint64, sizeBytes int) {
	if sizeBytes < c.sizeBytes {
		c.operation, c.number, c.sizeBytes = operation, number, sizeBytes
	}
}

// considerNumber tries operation with number, and with a reference to it.
func (p *patcher) considerNumber(choice *numberChoice, operation opcode, number uint64, penalty int) {
	choice.consider(operation, number, getNumberBytes(number)+penalty)
	if cell := p.getNumberCell(number); cell.number == number && number >= minReferencedNumber {
		const recordBytes = 8 // The argument follows the script and the earlier arguments.
		choice.consider(operation+referenceOffset, uint64(cell.offset), getNumberBytes(uint64(len(p.heap)+recordBytes-int(cell.offset)))+penalty)
	}
}

func (p *patcher) addNumber(index, wordCount int, number, former uint64) {
	choice := numberChoice{sizeBytes: math.MaxInt}
	p.considerNumber(&choice, opSet, number, 0)
	if former != 0 && number > former {
		p.considerNumber(&choice, opAdd, number-former, p.deltaPenalty)
	} else if former != 0 {
		p.considerNumber(&choice, opSubtract, former-number, p.deltaPenalty)
	}
	if wordCount == 2 {
		choice.operation += wideOffset
	} else if choice.sizeBytes > 1 {
		considerOffset(&choice, opLedgerPlus, number, uint64(p.ledger), index)
		considerOffset(&choice, opTimePlus, number, uint64(p.closeTime), index)
	}
	p.addOpcode(choice.operation, index, wordCount)
	p.pending = append(p.pending, choice.argument)
}

// considerOffset tries number as an offset from origin. Nothing can refer to the number then, so it must save two bytes,
// except in the first word, which is an entry's lastModifiedLedgerSeq.
func considerOffset(choice *numberChoice, plus opcode, number, origin uint64, index int) {
	if number > origin {
		choice.consider(plus, number-origin, getNumberBytes(number-origin)+min(index, 1))
	} else {
		choice.consider(plus+1, origin-number, getNumberBytes(origin-number)+min(index, 1))
	}
}

// flush appends the pending arguments to the heap.
func (p *patcher) flush() {
	for index := range p.pending {
		switch current := &p.pending[index]; {
		case current.operation >= opAsset4:
			p.appendAsset(current.content.in(p.value))
		case current.operation >= opID:
			p.appendContent(current.content.in(p.value))
		case current.operation < opLedger && current.operation%wideOffset >= referenceOffset:
			p.appendDistance(int(current.number))
		default:
			if current.number >= minReferencedNumber {
				*p.getNumberCell(current.number) = numberCell{current.number, int32(len(p.heap))}
			}
			p.heap = appendNumber(p.heap, current.number)
		}
	}
}

func (p *patcher) appendDistance(offset int) {
	p.heap = appendNumber(p.heap, uint64(len(p.heap)-offset))
}

// appendContent appends a reference to content, which stays unchanged.
func (p *patcher) appendContent(content []byte) {
	var added *term
	if p.heap, added = p.dictionaries[blobs].appendReference(p.heap, content); added != nil {
		p.heap = append(p.heap, content...)
		added.content = p.heap[added.offset:]
	}
}

// appendAsset appends a reference to an issued asset.
func (p *patcher) appendAsset(asset []byte) {
	var added *term
	if p.heap, added = p.dictionaries[assets].appendReference(p.heap, asset); added != nil {
		p.heap, added.content = append(p.heap, asset[wordBytes:len(asset)-wordBytes-hashBytes]...), asset
		p.appendContent(asset[len(asset)-hashBytes:])
	}
}

// appendScript appends a reference to script.
func (p *patcher) appendScript(dictionaryIndex int, script []byte) {
	var added *term
	if p.heap, added = p.dictionaries[dictionaryIndex].appendReference(p.heap, script); added != nil {
		p.heap = append(appendNumber(p.heap, uint64(len(script))), script...)
		added.content = p.heap[len(p.heap)-len(script):]
	}
}
