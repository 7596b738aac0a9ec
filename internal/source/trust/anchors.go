// Package trust extends trusted hashes to every checkpoint below them. Anchors
// and Walker do no I/O and are not safe for concurrent use.
package trust

import (
	"cmp"
	"fmt"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// MaxLedger is the highest ledger that can be anchored. It bounds the memory
// that a mistyped ledger number can claim.
const MaxLedger chain.Sequence = 1 << 30

// ConflictError reports two different hashes for one ledger, both of which
// derive from a source of trust.
type ConflictError struct {
	Ledger     chain.Sequence
	Known, New chain.Hash
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the sources of trust describe different chains: ledger %d has hash %s and hash %s", e.Ledger, e.Known, e.New)
}

// Anchors is a set of proven ledger hashes. The zero value is empty.
type Anchors struct {
	checkpoints []chain.Hash   // by checkpoint index; zero if unknown
	others      []chain.Anchor // ledgers inside a checkpoint, ascending
	highest     chain.Sequence
	count       int // known elements of checkpoints
}

// Add adds anchors. If one contradicts the set, it adds none and returns a ConflictError.
func (a *Anchors) Add(anchors ...chain.Anchor) error {
	var highest chain.Sequence
	for _, anchor := range anchors {
		highest = max(highest, anchor.Ledger)
		if anchor.Ledger > MaxLedger {
			return fmt.Errorf("trusted ledger %d exceeds the limit of %d", anchor.Ledger, MaxLedger)
		}
		if err := a.Check(anchor); err != nil {
			return err
		}
	}
	// A new leader adds a million at once, and growing in steps would copy them five times.
	a.checkpoints = slices.Grow(a.checkpoints, max(0, highest.CheckpointIndex()+1-len(a.checkpoints)))
	for _, anchor := range anchors {
		if _, known := a.GetHash(anchor.Ledger); known || anchor.Ledger == 0 {
			continue
		}
		a.highest = max(a.highest, anchor.Ledger)
		if !anchor.Ledger.IsCheckpoint() {
			otherIndex, _ := a.findOther(anchor.Ledger)
			a.others = slices.Insert(a.others, otherIndex, anchor)
			continue
		}
		index := anchor.Ledger.CheckpointIndex()
		if missing := index + 1 - len(a.checkpoints); missing > 0 {
			a.checkpoints = append(a.checkpoints, make([]chain.Hash, missing)...)
		}
		a.checkpoints[index] = anchor.Hash
		a.count++
	}
	return nil
}

// Check returns a ConflictError if the set has another hash for the ledger of anchor.
func (a *Anchors) Check(anchor chain.Anchor) error {
	if hash, known := a.GetHash(anchor.Ledger); known && hash != anchor.Hash {
		return &ConflictError{Ledger: anchor.Ledger, Known: hash, New: anchor.Hash}
	}
	return nil
}

// GetHash returns the hash of ledger, if it is anchored.
func (a *Anchors) GetHash(ledger chain.Sequence) (chain.Hash, bool) {
	if ledger.IsCheckpoint() {
		if index := ledger.CheckpointIndex(); index < len(a.checkpoints) {
			return a.checkpoints[index], !a.checkpoints[index].IsZero()
		}
	} else if otherIndex, found := a.findOther(ledger); found {
		return a.others[otherIndex].Hash, true
	}
	return chain.Hash{}, false
}

// GetHighest returns the highest anchored ledger, or 0.
func (a *Anchors) GetHighest() chain.Sequence { return a.highest }

// CountLedgers returns the number of ledgers in anchored checkpoints.
func (a *Anchors) CountLedgers() chain.Sequence {
	return min(chain.Sequence(a.count*chain.CheckpointLedgers), a.highest)
}

// GetHighestInCheckpoint returns the highest anchor in the checkpoint that contains ledger.
func (a *Anchors) GetHighestInCheckpoint(ledger chain.Sequence) (chain.Anchor, bool) {
	checkpoint := ledger.CheckpointRange()
	if hash, known := a.GetHash(checkpoint.Last); known {
		return chain.Anchor{Ledger: checkpoint.Last, Hash: hash}, true
	}
	if otherIndex, _ := a.findOther(checkpoint.Last); otherIndex > 0 && checkpoint.Contains(a.others[otherIndex-1].Ledger) {
		return a.others[otherIndex-1], true
	}
	return chain.Anchor{}, false
}

// getLowestInCheckpoint returns the lowest anchor in the checkpoint that contains ledger.
func (a *Anchors) getLowestInCheckpoint(ledger chain.Sequence) (chain.Anchor, bool) {
	checkpoint := ledger.CheckpointRange()
	if otherIndex, _ := a.findOther(checkpoint.First); otherIndex < len(a.others) && checkpoint.Contains(a.others[otherIndex].Ledger) {
		return a.others[otherIndex], true
	}
	return a.GetHighestInCheckpoint(ledger)
}

// GetAnchoredThrough returns the last ledger of the longest prefix of ledgers
// that can be verified file by file, or ledgers.First-1. ledgers is whole checkpoints.
func (a *Anchors) GetAnchoredThrough(ledgers chain.Range) chain.Sequence {
	through := ledgers.First - 1
	if _, known := a.GetHash(through); !known && through > 0 {
		return through
	}
	for through < ledgers.Last {
		anchor, found := a.GetHighestInCheckpoint(through + 1)
		if !found {
			break
		}
		if through = anchor.Ledger; !through.IsCheckpoint() {
			break
		}
	}
	return through
}

// List returns the anchors that a replay of ledgers needs: those of the ledger
// before, of each checkpoint, and of the last ledger.
func (a *Anchors) List(ledgers chain.Range) []chain.Anchor {
	list := make([]chain.Anchor, 0, ledgers.Count()/chain.CheckpointLedgers+2)
	for ledger := ledgers.First - 1; ; ledger = min((ledger + 1).Checkpoint(), ledgers.Last) {
		if hash, known := a.GetHash(ledger); known {
			list = append(list, chain.Anchor{Ledger: ledger, Hash: hash})
		}
		if ledger >= ledgers.Last {
			return list
		}
	}
}

// Select returns the anchors of those ledgers that have one.
func (a *Anchors) Select(ledgers []chain.Sequence) (anchors []chain.Anchor) {
	for _, ledger := range ledgers {
		if hash, isKnown := a.GetHash(ledger); isKnown {
			anchors = append(anchors, chain.Anchor{Ledger: ledger, Hash: hash})
		}
	}
	return anchors
}

func (a *Anchors) findOther(ledger chain.Sequence) (int, bool) {
	return slices.BinarySearchFunc(a.others, ledger, func(anchor chain.Anchor, ledger chain.Sequence) int {
		return cmp.Compare(anchor.Ledger, ledger)
	})
}
