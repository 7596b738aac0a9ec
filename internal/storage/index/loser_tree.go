package index

import (
	"math"
	"math/bits"

	"ledgersync/internal/stellar/chain"
)

// endEntry follows every entry, because no key has its kind.
var endEntry = Entry{Key: Key{Prefix: math.MaxUint64}}

// loserTree selects the least of heads with one comparison for each level.
// Leaf i is node len(heads)+i, and the parent of node n is n/2.
type loserTree struct {
	heads  []Entry
	losers []contender // by inner node: the greater of the winners of its subtrees
	winner int
}

// contender is a head with the fields that decide most comparisons, so that a level needs no dependent load.
type contender struct {
	prefix uint64
	// ledgerAndLeaf has the ledger in its high half.
	ledgerAndLeaf uint64
}

func newLoserTree(heads []Entry) *loserTree {
	tree := &loserTree{heads: heads, losers: make([]contender, len(heads))}
	tree.winner = tree.buildSubtree(1)
	return tree
}

func (t *loserTree) getContender(leaf int) contender {
	return contender{t.heads[leaf].Key.Prefix, uint64(t.heads[leaf].Ledger)<<32 | uint64(leaf)}
}

// buildSubtree returns the winner below node.
func (t *loserTree) buildSubtree(node int) int {
	if node >= len(t.heads) {
		return node - len(t.heads)
	}
	winner, loser := t.buildSubtree(2*node), t.buildSubtree(2*node+1)
	if t.heads[loser].isLess(&t.heads[winner]) {
		winner, loser = loser, winner
	}
	t.losers[node] = t.getContender(loser)
	return winner
}

// updateWinner restores the tree after heads[winner] has changed.
func (t *loserTree) updateWinner() {
	losers, winner := t.losers, t.getContender(t.winner)
	for node := uint(len(losers)+t.winner) / 2; node > 0; node /= 2 {
		loser := losers[node]
		_, borrow := bits.Sub64(loser.ledgerAndLeaf, winner.ledgerAndLeaf, 0)
		_, borrow = bits.Sub64(loser.prefix, winner.prefix, borrow)
		if keyKind(loser.prefix>>kindShift).hasSuffix() && loser.prefix == winner.prefix {
			borrow = t.heads[uint32(loser.ledgerAndLeaf)].computeBorrow(&t.heads[uint32(winner.ledgerAndLeaf)])
		}
		prefixSwap, otherSwap := (winner.prefix^loser.prefix)&-borrow, (winner.ledgerAndLeaf^loser.ledgerAndLeaf)&-borrow
		losers[node] = contender{loser.prefix ^ prefixSwap, loser.ledgerAndLeaf ^ otherSwap}
		winner = contender{winner.prefix ^ prefixSwap, winner.ledgerAndLeaf ^ otherSwap}
	}
	t.winner = int(uint32(winner.ledgerAndLeaf))
}

// findNextLedger returns the least ledger of the other heads with the key of the winner, or the highest ledger.
// The second least head has lost to the winner, so it is on the winner's path.
func (t *loserTree) findNextLedger() chain.Sequence {
	key, least := &t.heads[t.winner].Key, uint64(math.MaxUint32)
	for node := uint(len(t.losers)+t.winner) / 2; node > 0; node /= 2 {
		loser := &t.heads[uint32(t.losers[node].ledgerAndLeaf)]
		difference := (loser.Key.Prefix ^ key.Prefix) | (loser.Key.Suffix[0] ^ key.Suffix[0]) | (loser.Key.Suffix[1] ^ key.Suffix[1])
		least = min(least, uint64(loser.Ledger)|(difference|-difference)>>63<<32)
	}
	return chain.Sequence(least)
}
