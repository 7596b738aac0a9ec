package index

import "math"

// endEntry follows every entry, because no key has its kind.
var endEntry = Entry{Key: Key{Prefix: math.MaxUint64}}

// loserTree selects the least of heads with one comparison for each level.
// Leaf i is node len(heads)+i, and the parent of node n is n/2.
type loserTree struct {
	heads  []Entry
	losers []int // by inner node: the greater of the winners of its subtrees
	winner int
}

func newLoserTree(heads []Entry) *loserTree {
	tree := &loserTree{heads: heads, losers: make([]int, len(heads))}
	tree.winner = tree.buildSubtree(1)
	return tree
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
	t.losers[node] = loser
	return winner
}

// updateWinner restores the tree after heads[winner] has changed.
func (t *loserTree) updateWinner() {
	heads, losers, winner := t.heads, t.losers, t.winner
	for node := uint(len(heads)+winner) / 2; node > 0; node /= 2 {
		loser := losers[node]
		swap := (winner ^ loser) & -int(heads[loser].computeBorrow(&heads[winner]))
		losers[node], winner = loser^swap, winner^swap
	}
	t.winner = winner
}
