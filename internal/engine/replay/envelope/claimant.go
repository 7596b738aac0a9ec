package envelope

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"
)

const (
	// MaxClaimants is the limit on the claimants of a claimable balance.
	MaxClaimants = 10
	// maxPredicateDepth is the deepest valid predicate. The parser accepts up to maxParsedPredicateDepth.
	maxPredicateDepth       = 4
	maxParsedPredicateDepth = 100
)

// Claimants starts with a valid xdr(Claimant<10>).
type Claimants []byte

// Predicate starts with a valid xdr(ClaimPredicate).
type Predicate []byte

// Count returns the number of claimants.
func (c Claimants) Count() int { return int(binary.BigEndian.Uint32(c)) }

// All yields each claimant's destination and predicate.
func (c Claimants) All() iter.Seq2[*AccountID, Predicate] {
	return func(yield func(*AccountID, Predicate) bool) {
		rest := c[4:]
		for range c.Count() {
			predicate := Predicate(rest[4+accountIDBytes:])
			predicate = predicate[:predicate.getSizeBytes()]
			if !yield((*AccountID)(rest[8:]), predicate) {
				return
			}
			rest = rest[4+accountIDBytes+len(predicate):]
		}
	}
}

// SizeBytes returns the encoded size.
func (c Claimants) SizeBytes() int {
	size := 4
	for _, predicate := range c.All() {
		size += 4 + accountIDBytes + len(predicate)
	}
	return size
}

func (p Predicate) getType() xdr.ClaimPredicateType {
	return xdr.ClaimPredicateType(binary.BigEndian.Uint32(p))
}

func (p Predicate) hasTime() bool {
	return p.getType() >= xdr.ClaimPredicateTypeClaimPredicateBeforeAbsoluteTime
}

func (p Predicate) getTime() int64 { return int64(binary.BigEndian.Uint64(p[4:])) }

// listOperands returns the operands of AND, OR and NOT, and the size of p.
// The presence flag of NOT's operand is encoded like a length.
func (p Predicate) listOperands() (operands [2]Predicate, count, sizeBytes int) {
	switch {
	case p.getType() == xdr.ClaimPredicateTypeClaimPredicateUnconditional:
		return operands, 0, 4
	case p.hasTime():
		return operands, 0, 4 + 8
	}
	count, sizeBytes = int(binary.BigEndian.Uint32(p[4:])), 4+4
	for index := range count {
		operands[index] = p[sizeBytes:]
		sizeBytes += operands[index].getSizeBytes()
	}
	return operands, count, sizeBytes
}

func (p Predicate) getSizeBytes() int {
	_, _, sizeBytes := p.listOperands()
	return sizeBytes
}

// IsValid reports whether every operator has all its operands, no time is negative, and the depth is at most 4.
func (p Predicate) IsValid() bool { return p.isValidAtDepth(1) }

func (p Predicate) isValidAtDepth(depth int) bool {
	if depth > maxPredicateDepth {
		return false
	}
	operands, count, _ := p.listOperands()
	switch p.getType() {
	case xdr.ClaimPredicateTypeClaimPredicateUnconditional:
		return true
	case xdr.ClaimPredicateTypeClaimPredicateAnd, xdr.ClaimPredicateTypeClaimPredicateOr:
		return count == 2 && operands[0].isValidAtDepth(depth+1) && operands[1].isValidAtDepth(depth+1)
	case xdr.ClaimPredicateTypeClaimPredicateNot:
		return count == 1 && operands[0].isValidAtDepth(depth+1)
	}
	return p.getTime() >= 0
}

// ResolveTimes replaces relative times by absolute ones, in place. p must be valid.
func (p Predicate) ResolveTimes(closeTime uint64) {
	if p.getType() == xdr.ClaimPredicateTypeClaimPredicateBeforeRelativeTime {
		relative := uint64(p.getTime())
		binary.BigEndian.PutUint32(p, uint32(xdr.ClaimPredicateTypeClaimPredicateBeforeAbsoluteTime))
		binary.BigEndian.PutUint64(p[4:], relative+min(closeTime, math.MaxInt64-relative))
	}
	operands, count, _ := p.listOperands()
	for _, operand := range operands[:count] {
		operand.ResolveTimes(closeTime)
	}
}

// IsSatisfied evaluates a valid predicate whose times are resolved.
func (p Predicate) IsSatisfied(closeTime uint64) bool {
	operands, _, _ := p.listOperands()
	switch p.getType() {
	case xdr.ClaimPredicateTypeClaimPredicateUnconditional:
		return true
	case xdr.ClaimPredicateTypeClaimPredicateAnd:
		return operands[0].IsSatisfied(closeTime) && operands[1].IsSatisfied(closeTime)
	case xdr.ClaimPredicateTypeClaimPredicateOr:
		return operands[0].IsSatisfied(closeTime) || operands[1].IsSatisfied(closeTime)
	case xdr.ClaimPredicateTypeClaimPredicateNot:
		return !operands[0].IsSatisfied(closeTime)
	}
	return closeTime < uint64(p.getTime())
}

func (r *reader) readClaimants() Claimants {
	start := r.Cursor
	for range r.readLength(MaxClaimants) {
		r.expectUint32(uint32(xdr.ClaimantTypeClaimantTypeV0), "claimant type")
		r.readAccountID()
		r.skipPredicate(1)
	}
	return r.GetConsumed(start)
}

func (r *reader) skipPredicate(depth uint32) {
	if depth > maxParsedPredicateDepth {
		r.reject("predicate depth", depth)
	}
	operandCount := 0
	switch kind := xdr.ClaimPredicateType(r.ReadUint32()); kind {
	case xdr.ClaimPredicateTypeClaimPredicateUnconditional:
	case xdr.ClaimPredicateTypeClaimPredicateAnd, xdr.ClaimPredicateTypeClaimPredicateOr:
		operandCount = r.readLength(2)
	case xdr.ClaimPredicateTypeClaimPredicateNot:
		operandCount = r.readLength(1)
	case xdr.ClaimPredicateTypeClaimPredicateBeforeAbsoluteTime, xdr.ClaimPredicateTypeClaimPredicateBeforeRelativeTime:
		r.readInt64()
	default:
		r.reject("predicate type", uint32(kind))
	}
	for range operandCount {
		r.skipPredicate(depth + 1)
	}
}
