package inventory

import "slices"

// Holding is the full segments that exactly the same stores hold.
type Holding struct {
	// StoreNames omits the stores that are lost.
	StoreNames []string
	SizeBytes  int64
}

type holding struct {
	stores []*Store
	load   int64
}

// ListHoldings returns the holdings in no order. Its cost does not depend on the number of segments.
func (t *Table) ListHoldings() (holdings []Holding) {
	for _, held := range t.holdings {
		listed := Holding{SizeBytes: held.load}
		for _, store := range held.stores {
			if store.Condition != Lost {
				listed.StoreNames = append(listed.StoreNames, store.Name)
			}
		}
		holdings = append(holdings, listed)
	}
	return holdings
}

// changeHolding calls change, which may change the holders or the load of segment.
func (t *Table) changeHolding(segment *Segment, change func()) {
	t.addToHolding(segment.holders, -segment.load)
	change()
	t.addToHolding(segment.holders, segment.load)
}

func (t *Table) addToHolding(stores []*Store, load int64) {
	if len(stores) == 0 || load == 0 {
		return
	}
	var key uint64
	for _, store := range stores {
		key ^= store.key
	}
	held := t.holdings[key]
	if held == nil {
		held = &holding{stores: slices.Clone(stores)}
		t.holdings[key] = held
	}
	if held.load += load; held.load == 0 {
		delete(t.holdings, key)
	}
}
