package cloning

import (
	"cmp"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// foundSegments is what stores state about the unproven segments in their new directories.
type foundSegments struct {
	// holders has, by aligned range and store, the last ledger that the store has from the start of the range.
	holders map[int]map[string]chain.Sequence
	digests map[chain.Sequence]chain.Hash // running digests by ledger
	end     chain.Sequence
}

// AddFound records segments that the named store has found. Those of one aligned range arrive in ascending order.
// It returns the number of those that do not fit the segment size.
func (p *Planner) AddFound(store string, receipts []chain.Receipt) (misfitCount int) {
	f := &p.found
	if f.holders == nil {
		f.holders, f.digests = map[int]map[string]chain.Sequence{}, map[chain.Sequence]chain.Hash{}
	}
	for _, receipt := range receipts {
		ledgers, index := receipt.Range, p.size.Index(receipt.Range.First)
		aligned := p.size.Range(index)
		if !aligned.Covers(ledgers) {
			misfitCount++
			continue
		}
		if ledgers.Last > trust.MaxLedger || ledgers.First != cmp.Or(f.holders[index][store], aligned.First-1)+1 {
			continue
		}
		if f.holders[index] == nil {
			f.holders[index] = map[string]chain.Sequence{}
		}
		f.holders[index][store], f.end = ledgers.Last, max(f.end, ledgers.Last)
		for offset, digest := range receipt.CheckpointDigests {
			f.digests[min(ledgers.First.Checkpoint()+chain.Sequence(offset*chain.CheckpointLedgers), ledgers.Last)] = digest
		}
	}
	return misfitCount
}

// HasFound reports whether some store has found segments.
func (p *Planner) HasFound() bool { return p.found.end > 0 }

// ListFoundDigests returns the running digests that the found segments state for ledgers, zero where they have none.
func (p *Planner) ListFoundDigests(ledgers []chain.Sequence) []chain.Hash {
	digests := make([]chain.Hash, len(ledgers))
	for index, ledger := range ledgers {
		digests[index] = p.found.digests[ledger]
	}
	return digests
}

// findHolder returns the store that has found the most of an aligned range.
func (f *foundSegments) findHolder(index int, stores []protocol.StoreInfo) (name string, last chain.Sequence) {
	if len(f.holders[index]) == 0 {
		return "", 0
	}
	for offset := range stores {
		store := &stores[(index+offset)%len(stores)]
		if held := f.holders[index][store.Name]; store.Connected && held > last {
			name, last = store.Name, held
		}
	}
	return name, last
}

// remove reports whether the store had found the aligned range.
func (f *foundSegments) remove(index int, store string) bool {
	_, wasFound := f.holders[index][store]
	delete(f.holders[index], store)
	return wasFound
}

func (f *foundSegments) removeStore(store string) {
	for index := range f.holders {
		f.remove(index, store)
	}
}
