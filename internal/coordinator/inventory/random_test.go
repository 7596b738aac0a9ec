package inventory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// changeRandomly applies one fault, repair or change of the members. It leaves store-0 and store-1 undrained.
func (n *testNode) changeRandomly(random *rand.Rand) {
	store := n.stores[random.IntN(len(n.stores))]
	condition := []Condition{Connected, Connected, Absent, Lost}[random.IntN(4)]
	switch random.IntN(8) {
	case 0:
		n.setZoneCondition(store.Zone, condition)
	case 1:
		n.SetCondition(store, condition)
	case 2:
		n.addStores(1, 1e6)
	case 3:
		n.SetUsage(store, !store.Draining && slices.Index(n.stores, store) > 1, false)
	case 4:
		store.HasFailingDisk = !store.HasFailingDisk
	case 5:
		n.failing = store
	case 6:
		n.upload(10)
	case 7:
		for _, ledgers := range n.ListCopies(store) { // a disk that has lost some files
			if len(n.GetSegment(ledgers).holders) > 1 && random.IntN(2) == 0 {
				n.RemoveCopy(store, ledgers)
			}
		}
	}
}

// requireSafeDeletions checks what the connected stores that stay have left after the pending deletions.
func (n *testNode) requireSafeDeletions() {
	for _, action := range slices.DeleteFunc(slices.Clone(n.pending), func(action Action) bool { return action.Kind != Delete }) {
		keepers := n.GetSegment(action.Range).selectKeepers()
		if len(keepers) < n.replicas || areInOneZone(keepers) && keepers[0].Zone != action.Store.Zone {
			n.t.Fatalf("deletion %v: expected %d copies that keep its zones, actual %d", action.Range, n.replicas, len(keepers))
		}
	}
}

// requireCurrentCounts compares the incremental counts with those of a scan of all ranges.
func (n *testNode) requireCurrentCounts() {
	actual := fmt.Sprint(n.CountPlacement(), n.CountUnderReplicated())
	n.uncounted.AddRange(0, uint64(len(n.ranges)))
	if expected := fmt.Sprint(n.CountPlacement(), n.CountUnderReplicated()); expected != actual {
		n.t.Fatalf("counts: expected %s, actual %s", expected, actual)
	}
}

func TestRandomChangesDeleteNoNeededCopyAndEndWithEverySegmentPlaced(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			n := newTestNode(t, 3+random.IntN(8), 2+random.IntN(2))
			n.upload(60)
			for range 30 {
				n.changeRandomly(random)
				for range random.IntN(30) {
					n.step()
					n.requireSafeDeletions()
					n.requireCurrentCounts()
				}
			}
			n.failing = nil
			for _, store := range n.stores {
				store.HasFailingDisk = false
				n.SetCondition(store, Connected)
			}
			for range 3 {
				n.now = n.now.Add(failureLifetime)
				n.settle()
			}
			for _, store := range slices.Clone(n.stores) {
				if store.Draining && !n.IsDispensable(store) {
					t.Fatalf("expected the drain of %s to end", store.Name)
				} else if store.Draining {
					n.RemoveStore(store)
				}
			}
			n.settle()
			n.requirePlaced()
		})
	}
}
