package ledgercodec

import (
	"slices"

	"ledgersync/internal/platform/cpucache"
)

// warmedTransactionCount is the number of transactions whose earlier values are brought into the CPU's caches at once.
const warmedTransactionCount = 16

// lookup is what the planner needs to find the base of a piece.
type lookup struct {
	// strictHash and looseHash are those of hashTraits. For an entry, strictHash is that of hashKey.
	strictHash, looseHash uint64
}

// warmer holds the buffers of planner.warmBases.
type warmer struct {
	// entries and values have the indexes of pieces, and then those of their likely bases.
	entries, values []int32
}

// computeLookups sets p.lookups for a section of l. It skips each UPDATED whose base is the preceding STATE.
func (p *planner) computeLookups(l *layout, current section) {
	p.lookups = slices.Grow(p.lookups[:0], len(l.pieces))[:len(l.pieces)]
	for index := current.pieces.start; index < current.pieces.end; index++ {
		switch next := l.pieces[index]; {
		case next.kind == pieceEntry:
			p.lookups[index].strictHash = hashKey(next.in(p.meta))
			p.warmer.entries = append(p.warmer.entries, index)
			if isUpdate(p.meta, l.pieces[index:current.pieces.end]) {
				index++
			}
		case next.kind < pieceSignature && mayHaveBase(next.extent, next.kind):
			p.lookups[index] = hashTraits(next.in(p.meta), next.kind)
			p.warmer.values = append(p.warmer.values, index)
		}
	}
}

// warmBases reads what the pieces of computeLookups will need. A block's meta exceeds the CPU's caches, and
// finding one base takes four dependent loads. Here each step is taken for all pieces, so that its misses overlap.
func (p *planner) warmBases() {
	entries, values := p.warmer.entries, p.warmer.values
	for position, index := range entries {
		entries[position] = p.keys.peek(p.lookups[index].strictHash)
	}
	for position, index := range values {
		cpucache.LoadValue(p.similar.getFirstCell(p.lookups[index].looseHash))
		values[position] = p.similar.peek(p.lookups[index].strictHash)
	}
	for position, index := range entries {
		entries[position] = p.histories[index].getNewest()
	}
	for _, index := range values {
		entries = append(entries, index, p.nodes[index].root)
	}
	for _, index := range entries {
		cpucache.LoadValue(&p.nodes[index].ledger)
	}
	for _, index := range entries {
		loadStart(p.getData(&p.nodes[index]))
	}
	p.warmer.entries, p.warmer.values = entries[:0], values[:0]
}

// loadStart reads the first three cache lines of data and its last, which are all of most values.
func loadStart(data []byte) {
	if last := len(data) - 1; last >= 0 {
		cpucache.LoadValue(&data[0])
		cpucache.LoadValue(&data[min(64, last)])
		cpucache.LoadValue(&data[min(128, last)])
		cpucache.LoadValue(&data[last])
	}
}
