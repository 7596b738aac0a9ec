package coordinator

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
)

// checkLastCopies returns an error if the disconnected store name may hold reported ledgers that no connected member has.
func (s *storeSet) checkLastCopies(name string) error {
	const remedy = "start it and drain it then, or pass --discard-last-copies to replay them from the sources"
	record := s.machine.GetState().Record
	if record.Epoch == 0 {
		return fmt.Errorf("store %s is not connected and the others are empty, so it may hold the last copies of every ledger; %s", name, remedy)
	}
	missing := newLedgerSet([]chain.Range{{First: 1, Last: record.Watermark.Ledger}})
	if store := s.members[name]; store != nil && store.hasInventory {
		missing.And(newLedgerSet(s.prefix.table.ListCopies(store.Store)))
	}
	for other, store := range s.members {
		if store.Condition == inventory.Connected {
			missing.AndNot(newLedgerSet(s.prefix.table.ListCopies(store.Store)))
		} else if session := s.getSession(other); session != nil {
			missing.AndNot(newLedgerSet(session.initialLedgers))
		}
	}
	if missing.IsEmpty() && s.machine.MayLackWatermark() {
		return fmt.Errorf("store %s is not connected and a majority of the stores is absent or empty, so it may hold the last copies of ledgers that no other store knows; %s", name, remedy)
	}
	if missing.IsEmpty() {
		return nil
	}
	return fmt.Errorf("store %s is not connected and may hold the last copies of %d ledgers, starting with %d; %s", name, missing.GetCardinality(), missing.Minimum(), remedy)
}

func newLedgerSet(ranges []chain.Range) *roaring.Bitmap {
	set := roaring.New()
	for _, ledgers := range ranges {
		set.AddRange(uint64(ledgers.First), uint64(ledgers.Last)+1)
	}
	return set
}
