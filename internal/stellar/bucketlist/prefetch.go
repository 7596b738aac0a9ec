package bucketlist

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
)

// Prefetch collects the reads that a shallow list is expected to make, and fetches their remote entries
// in one request to each bucket. It never affects a result: a read that it lacks waits for a request of its own.
// It belongs to one goroutine, which may run beside any method of the list.
type Prefetch struct {
	remote    *remoteState
	isPinned  bool
	selectors []selector
	keys      map[string]struct{}
	scans     *remoteScans
}

// NewPrefetch returns an empty Prefetch for l, which is shallow. With isPinned, its entries are kept until the list is rebased.
func (l *List) NewPrefetch(isPinned bool) *Prefetch {
	return &Prefetch{remote: l.deep.remote, isPinned: isPinned, keys: map[string]struct{}{}, scans: l.deep.scans}
}

// AddKey announces a Get. It ignores a malformed ledgerKey.
func (p *Prefetch) AddKey(ledgerKey []byte) {
	switch parsed, err := parseKey(ledgerKey); {
	case err != nil:
	case needsKeyQuery(parsed.entryType):
		p.keys[string(ledgerKey)] = struct{}{}
	default:
		p.addSelector(selector(parsed.computeTag()))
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
// calls visit, which may be nil and may add more, with each LedgerEntry other than contract data that has arrived.
func (p *Prefetch) Fetch(visit func(entry []byte)) error {
	var group errgroup.Group
	if keys := p.keys; len(keys) > 0 {
		p.keys = map[string]struct{}{}
		group.Go(func() error { return p.remote.keys.prefetch(keys) })
	}
	return cmp.Or(p.fetchSelectors(visit), group.Wait())
}

func (p *Prefetch) fetchSelectors(visit func(entry []byte)) error {
	table := &p.remote.current
	if p.isPinned {
		table = &p.remote.pinned
	}
	missing := p.remote.removeCached(p.selectors, table)
	if p.selectors = nil; len(missing) == 0 {
		return nil
	}
	slices.Sort(missing)
	found, err := p.remote.fetchRecords(slices.Compact(missing), table, false)
	for index := 0; index < len(found) && visit != nil; index++ {
		visitRecords(found[index], func(current record) bool {
			visit(current.getPayload())
			return true
		})
	}
	return err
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
