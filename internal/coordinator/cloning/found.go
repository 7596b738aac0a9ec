package cloning

import (
	"cmp"
	"fmt"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// foundSegments is what stores state about the unproven segments in their new directories.
type foundSegments struct {
	// holders has, by aligned range and store, the last ledger that the store has from the start of the range.
	holders map[int]map[string]chain.Sequence
	digests map[chain.Sequence]chain.Hash // running digests by ledger
	ends    map[string]chain.Sequence     // by store
	end     chain.Sequence
	// absences holds the stores that have disconnected with found segments.
	absences map[string]*holderAbsence
	// nextCheckLedger is the stitched ledger from which CheckFoundDigests may have another result than at its last call.
	nextCheckLedger chain.Sequence
}

type holderAbsence struct {
	end       chain.Sequence // of the store's found segments
	startTime time.Time      // zero until AwaitsHolder is called
}

// AddFound records segments that the named store has found. Those of one aligned range arrive in ascending order.
// It returns the number of those that do not fit the segment size.
func (p *Planner) AddFound(store string, receipts []chain.Receipt) (misfitCount int) {
	f := &p.found
	if f.holders == nil {
		f.holders = map[int]map[string]chain.Sequence{}
		f.digests = map[chain.Sequence]chain.Hash{}
		f.ends = map[string]chain.Sequence{}
		f.absences = map[string]*holderAbsence{}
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
		f.holders[index][store] = ledgers.Last
		f.ends[store] = max(f.ends[store], ledgers.Last)
		f.end = max(f.end, ledgers.Last)
		f.nextCheckLedger = 0
		delete(f.absences, store)
		for offset, digest := range receipt.CheckpointDigests {
			f.digests[min(ledgers.First.Checkpoint()+chain.Sequence(offset*chain.CheckpointLedgers), ledgers.Last)] = digest
		}
	}
	return misfitCount
}

// HasFound reports whether some store has found segments.
func (p *Planner) HasFound() bool { return p.found.end > 0 }

// AwaitsHolder reports whether a store with found segments of unstitched ledgers has been away for less than SourceTimeout.
func (p *Planner) AwaitsHolder(now time.Time) (isAwaited bool) {
	for _, absence := range p.found.absences {
		absence.startTime = cmp.Or(absence.startTime, now)
		if absence.end > p.stitched.End.Ledger && now.Sub(absence.startTime) < SourceTimeout {
			isAwaited = true
		}
	}
	return isAwaited
}

// AddFoundDigest records a store's unproven running digest of the ledger of the configured content digest.
func (p *Planner) AddFoundDigest(digest chain.Hash) {
	if f := &p.found; p.HasFound() && f.digests[p.contentDigest.Ledger] != digest {
		f.digests[p.contentDigest.Ledger] = digest
		f.nextCheckLedger = 0
	}
}

// NeedsFoundDigest reports whether AddFoundDigest is due: the ledger lies within a found segment, whose receipt lacks its running digest.
func (p *Planner) NeedsFoundDigest(stores []protocol.StoreInfo) bool {
	ledger := p.contentDigest.Ledger
	_, last := p.found.findHolder(p.size.Index(ledger), stores)
	return p.NeedsDigests() && last >= ledger && p.found.digests[ledger].IsZero()
}

// CheckFoundDigests lets the found segments prove their own meta, if they continue the stitched ledgers to the
// configured content digest. Those of the stitched ledgers may be deleted. It reports each failure once.
func (p *Planner) CheckFoundDigests() error {
	f, expected, stitched := &p.found, p.contentDigest, p.stitched.Checkpoints
	if !p.NeedsDigests() || !p.HasFound() || p.stitched.End.Ledger < f.nextCheckLedger {
		return nil
	}
	var runningDigests []chain.Hash
	for index := len(stitched); index <= expected.Ledger.CheckpointIndex(); index++ {
		ledger := min(chain.Sequence(index*chain.CheckpointLedgers).Checkpoint(), expected.Ledger)
		if f.digests[ledger].IsZero() {
			f.nextCheckLedger = max(ledger, p.stitched.End.Ledger+1)
			return fmt.Errorf("none has ledger %d", ledger)
		}
		runningDigests = append(runningDigests, f.digests[ledger])
	}
	actual := extendDigests(stitched, runningDigests, expected.Ledger)
	if actual.End != expected {
		f.nextCheckLedger = expected.Ledger
		return fmt.Errorf("their content digest at ledger %d is %s, expected %s", expected.Ledger, actual.End.Hash, expected.Hash)
	}
	p.configured = actual
	return nil
}

// findHolder returns the store that has found the most of an aligned range.
func (f *foundSegments) findHolder(index int, stores []protocol.StoreInfo) (name string, last chain.Sequence) {
	if len(f.holders[index]) == 0 {
		return "", 0
	}
	for offset := range stores {
		store := &stores[(index+offset)%len(stores)]
		if held := f.holders[index][store.Name]; store.Connected && held > last {
			name = store.Name
			last = held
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
	if end := f.ends[store]; end > 0 {
		f.absences[store] = &holderAbsence{end: end}
	}
	delete(f.ends, store)
	for index := range f.holders {
		f.remove(index, store)
	}
}
