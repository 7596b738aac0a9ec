package bucketlist

import (
	"runtime/debug"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// Prefetch collects the reads that a shallow list is expected to make, and fetches their remote entries
// in one request to each bucket. It never affects a result: a read that it lacks waits for a request of its own.
// It belongs to one goroutine, which may run beside any method of the list.
type Prefetch struct {
	remote    *remoteState
	isPinned  bool
	selectors []selector
	scans     *remoteScans
	// local holds a reference to the list's own larger buckets, oldest first, from ExcludeLocalKeys until Fetch.
	local []*bucket
}

// firstExcludingLevel is the smallest level that ExcludeLocalKeys searches. A key in only the smaller ones was read moments ago.
const firstExcludingLevel = 3

// NewPrefetch returns an empty Prefetch for l, which is shallow. With isPinned, its entries are kept until the list is rebased.
func (l *List) NewPrefetch(isPinned bool) *Prefetch {
	return &Prefetch{remote: l.deep.remote, isPinned: isPinned, scans: l.deep.scans}
}

// ExcludeLocalKeys makes the next Fetch, which must follow, omit the keys that l has itself. Those are
// the busy ones, of which nearly every remote bucket would send a version. It runs on the goroutine of l.
func (p *Prefetch) ExcludeLocalKeys(l *List) {
	p.local = append(p.local, l.deep.overlay.retain())
	for index := l.deep.FirstLevel - 1; index >= firstExcludingLevel; index-- {
		p.local = append(p.local, l.levels[index].snap.retain(), l.levels[index].curr.retain())
	}
}

// AddKey announces a Get. It ignores a malformed ledgerKey.
func (p *Prefetch) AddKey(ledgerKey []byte) {
	if parsed, err := parseKey(ledgerKey); err == nil {
		p.addSelector(parsed.computeSelector())
	}
}

// IsRemote reports whether an entry that was last modified in a ledger is in the remote buckets.
func (p *Prefetch) IsRemote(lastModified chain.Sequence) bool {
	return lastModified <= p.remote.lastLedger
}

// AddEvictedKey announces a LocateEntries before ledger is added. It ignores a malformed ledgerKey.
func (p *Prefetch) AddEvictedKey(ledgerKey []byte, ledger chain.Sequence) {
	if _, err := parseKey(ledgerKey); err == nil {
		p.scans.addEvictedKey(ledgerKey, ledger)
	}
}

// AddScan announces a Scan of one account's entries, and a Get of any of them.
func (p *Prefetch) AddScan(keyPrefix []byte) {
	if low, high, err := getScanRange(keyPrefix); err == nil && high == low+1 {
		p.addSelector(newPrefixSelector(low))
	}
}

func (p *Prefetch) addSelector(asked selector) {
	// Most repetitions are among the few keys of one transaction.
	const recentCount = 4
	if !p.remote.isResident(tag(asked).getPrefix()) && !slices.Contains(p.selectors[max(len(p.selectors)-recentCount, 0):], asked) {
		p.selectors = append(p.selectors, asked)
	}
}

// Fetch fetches what was added since the last call, as far as the list does not have it. It
// calls visit, which may be nil and may add more, with each LedgerEntry that has arrived or is excluded.
func (p *Prefetch) Fetch(visit func(entry []byte)) error {
	table := &p.remote.current
	if p.isPinned {
		table = &p.remote.pinned
	}
	missing := p.remote.removeCached(p.selectors, table)
	p.selectors = nil
	slices.Sort(missing)
	if missing = p.removeLocal(slices.Compact(missing), visit); len(missing) == 0 {
		return nil
	}
	found, err := p.remote.fetchRecords(missing, table, false)
	for index := 0; index < len(found) && visit != nil; index++ {
		visitRecords(found[index], func(current record) bool {
			visit(current.getPayload())
			return true
		})
	}
	return err
}

// removeLocal returns selectors without the keys that p.local hides until the list is rebased, and releases p.local.
func (p *Prefetch) removeLocal(selectors []selector, visit func(entry []byte)) []selector {
	if len(p.local) == 0 {
		return selectors
	}
	remaining := make([]selector, 0, len(selectors))
	var entries [][]byte
	for batch := range slices.Chunk(selectors, warmBatchSize) {
		var oldest [warmBatchSize]record
		findOldestRecords(oldest[:], p.local, batch)
		for index, asked := range batch {
			// A removal would cancel the creation of an entry, and a later read would then ask the remote buckets.
			if oldest[index] == nil || oldest[index].getKind() == Init {
				remaining = append(remaining, asked)
			} else if oldest[index].getKind() == Live && visit != nil {
				entries = append(entries, oldest[index].getPayload())
			}
		}
	}
	for _, source := range p.local {
		source.Release()
	}
	p.local = nil
	for _, entry := range entries {
		visit(entry)
	}
	return remaining
}

// findOldestRecords sets found to a copy of the record of each of selectors in the first of sources that has one. selectors
// are ascending, and at most warmBatchSize. It may overlook a record, and leaves a damaged file for Get to report.
func findOldestRecords(found []record, sources []*bucket, selectors []selector) {
	defer ignoreFault(debug.SetPanicOnFault(true))
	lookups := make([]warmLookup, 0, warmBatchSize)
	for _, asked := range selectors {
		if !asked.isPrefix() && !asked.shorten().isHashed() {
			lookups = append(lookups, warmLookup{tag: tag(asked), filterHash: computeFilterHash(tag(asked))})
		}
	}
	pending := lookups
	for _, source := range sources {
		pending = source.claimLookups(pending)
	}
	claimed := lookups[:len(lookups)-len(pending)]
	warmRecords(claimed)
	for index := range claimed {
		if lookup := &claimed[index]; lookup.recordIndex >= 0 {
			position, _ := slices.BinarySearch(selectors, selector(lookup.tag))
			found[position] = slices.Clone(lookup.source.getCheckedRecord(lookup.recordIndex))
		}
	}
}

// removeCached returns the selectors whose answers r lacks. It keeps the others in table.
func (r *remoteState) removeCached(selectors []selector, table *answerTable) (missing []selector) {
	// The engine needs the mutex for each read.
	const selectorsPerLock = 256
	missing = selectors[:0]
	for part := range slices.Chunk(selectors, selectorsPerLock) {
		r.mutex.Lock()
		r.current.warmSlots(part)
		r.pinned.warmSlots(part)
		r.previous.warmSlots(part)
		for _, asked := range part {
			if table.getOffset(asked) != 0 || r.pinned.getOffset(asked) != 0 {
				continue
			}
			if records, isKnown := r.previous.find(asked); isKnown {
				table.add(asked, records)
			} else {
				missing = append(missing, asked)
			}
		}
		r.mutex.Unlock()
	}
	return missing
}
