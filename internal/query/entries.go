package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

const (
	// The number of key sets in one call to the stores is within these bounds. A store reads their index pages one after another.
	minSearchBatchSize = 16
	maxSearchBatchSize = 256
	// readBatchSize is the most ledgers in one call to the stores. Reading them must take less than the delay of a hedged request.
	readBatchSize = 8
	// maxBulkReads replaces maxParallelReads in a request for many accounts, which has costOfBulkReads.
	maxBulkReads = 2 * maxParallelReads
	// maxEntriesPerRequest bounds the entries, removed ones included, that one request holds.
	maxEntriesPerRequest = 200_000
)

func newEntryCountError() error {
	return newTooLargeError("the accounts have had more than %d trust lines; request fewer accounts at once", maxEntriesPerRequest)
}

// readHit is a reader.ReadHitsFunc for one hit, which has a LedgerKey.
func (h *Handler) readHit(ctx context.Context, hits []reader.Hit) ([]entryVersion, error) {
	if err := cmp.Or(ctx.Err(), reserveMemory(ctx, 0)); err != nil {
		return nil, err
	}
	hit := hits[0]
	if owner, _ := ledgerview.GetOwner(hit.LedgerKey); ledgerview.IsBalanceKey(hit.LedgerKey) { // Only the owner's transactions are decoded.
		return h.backend.ReadBalances(ctx, []reader.BalanceSelection{{Ledger: hit.Ledger, Keys: []index.Key{hit.Key}, Owners: [][32]byte{owner}}})
	}
	ledger, err := h.backend.ReadLedger(ctx, hit.Ledger)
	if err != nil {
		return nil, err
	}
	entries, err := ledgerview.GetFinalEntries(ledger.Meta, func(candidate []byte) bool { return bytes.Equal(candidate, hit.LedgerKey) })
	if err != nil {
		return nil, fmt.Errorf("ledger %d: %w", hit.Ledger, err)
	}
	if entry, isChanged := entries[string(hit.LedgerKey)]; isChanged {
		return []entryVersion{{Key: hit.LedgerKey, Entry: bytes.Clone(entry), Ledger: hit.Ledger}}, nil
	}
	return nil, nil
}

// findEntry returns the LedgerEntry with ledgerKey after ledger asOf, or nil if there is none.
func (h *Handler) findEntry(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) ([]byte, error) {
	version, err := h.findVersion(ctx, ledgerKey, asOf)
	return version.Entry, err
}

// entryVersion is the result of the newest change of an entry. Its Ledger is 0 if no ledger has changed the entry.
// A removal is evidence that the entry has existed only if hasProvenLifetime.
type entryVersion = reader.EntryVersion

func (h *Handler) findVersion(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (entryVersion, error) {
	version, err := reader.FindNewestVersion(ctx, h.backend, ledgerKey, asOf, h.readHit)
	if err != nil || version.Ledger != 0 {
		return version, err
	}
	entry, err := h.findGenesisEntry(ledgerKey)
	if entry == nil {
		return entryVersion{Key: ledgerKey}, err
	}
	return entryVersion{Key: ledgerKey, Entry: entry, Ledger: 1}, nil
}

// findGenesisEntry is findEntry for the state after ledger 1, which no meta describes.
func (h *Handler) findGenesisEntry(ledgerKey []byte) ([]byte, error) {
	root := h.genesisEntry.Load()
	if root == nil {
		identity, err := h.backend.GetIdentity()
		if err != nil {
			return nil, err
		}
		entry, err := replay.ComputeGenesisEntry(identity.Passphrase)
		if err != nil {
			return nil, err
		}
		root = &entry
		h.genesisEntry.Store(root)
	}
	if rootKey, err := bucketlist.AppendKey(nil, *root); err != nil || !bytes.Equal(rootKey, ledgerKey) {
		return nil, err
	}
	return *root, nil
}

// searchNewest is Backend.SearchNewest for any number of key sets.
func (h *Handler) searchNewest(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (map[index.Key]chain.Sequence, error) {
	return searchInBatches(ctx, keySets, func(ctx context.Context, batch []index.KeySet) (map[index.Key]chain.Sequence, error) {
		return h.backend.SearchNewest(ctx, batch, asOf)
	})
}

// searchInBatches calls search in parallel for batches, each of which has neighboring keys, and merges the results.
// It spreads keySets over all parallel calls, so that on a slow disk a smaller request takes less time, as a client that retries expects.
func searchInBatches(ctx context.Context, keySets []index.KeySet,
	search func(context.Context, []index.KeySet) (map[index.Key]chain.Sequence, error),
) (map[index.Key]chain.Sequence, error) {
	if len(keySets) <= minSearchBatchSize {
		return search(ctx, keySets)
	}
	keySets = slices.SortedFunc(slices.Values(keySets), func(a, b index.KeySet) int { return cmp.Compare(a.Key.Prefix, b.Key.Prefix) })
	var mutex sync.Mutex
	newest := make(map[index.Key]chain.Sequence, len(keySets))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBulkReads)
	batchSize := min(max(1+len(keySets)/maxBulkReads, minSearchBatchSize), maxSearchBatchSize)
	for batch := range slices.Chunk(keySets, batchSize) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			found, err := search(ctx, batch)
			mutex.Lock()
			defer mutex.Unlock()
			if maps.Copy(newest, found); len(newest) > maxEntriesPerRequest {
				return newEntryCountError()
			}
			return err
		})
	}
	return newest, group.Wait()
}

// selectBalanceFunc adds what confirms hit to the selection of its ledger.
type selectBalanceFunc func(selection *reader.BalanceSelection, hit reader.Hit)

// readVersions is reader.ReadNewestVersions for accounts and trust lines. It returns them in key order.
func (h *Handler) readVersions(ctx context.Context, hits []reader.Hit, parallelCount int, addFilter selectBalanceFunc) (
	[]entryVersion, error,
) {
	versions, err := reader.ReadNewestVersions(ctx, h.backend, hits, func(ctx context.Context, hits []reader.Hit) ([]entryVersion, error) {
		return h.readBalanceHits(ctx, hits, parallelCount, addFilter)
	})
	slices.SortFunc(versions, func(a, b entryVersion) int { return bytes.Compare(a.Key, b.Key) })
	return versions, err
}

// readBalanceHits reads each ledger of hits once. It sorts hits.
func (h *Handler) readBalanceHits(ctx context.Context, hits []reader.Hit, parallelCount int, addFilter selectBalanceFunc) (
	[]entryVersion, error,
) {
	slices.SortFunc(hits, func(a, b reader.Hit) int { return cmp.Compare(a.Ledger, b.Ledger) })
	var selections []reader.BalanceSelection
	for i, hit := range hits {
		if i == 0 || hit.Ledger != hits[i-1].Ledger {
			selections = append(selections, reader.BalanceSelection{Ledger: hit.Ledger})
		}
		selection := &selections[len(selections)-1]
		selection.Keys = append(selection.Keys, hit.Key)
		addFilter(selection, hit)
	}
	var mutex sync.Mutex
	versions := make([]entryVersion, 0, len(hits))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limitParallelReads(ctx, parallelCount))
	for batch := range slices.Chunk(selections, min(1+len(selections)/parallelCount, readBatchSize)) {
		group.Go(func() error {
			if err := cmp.Or(ctx.Err(), reserveMemory(ctx, 0)); err != nil {
				return err
			}
			found, err := h.backend.ReadBalances(ctx, batch)
			mutex.Lock()
			defer mutex.Unlock()
			versions = append(versions, found...)
			return err
		})
	}
	err := group.Wait()
	return versions, err
}

// findBalanceEntries returns, for each account, its entry and then each trust line
// that it has had, as they are after ledger asOf. It may omit those that were removed before a gap.
func (h *Handler) findBalanceEntries(ctx context.Context, accounts [][32]byte, asOf chain.Sequence) (map[[32]byte][]entryVersion, error) {
	return h.findBalanceEntriesSince(ctx, accounts, asOf, asOf)
}

// findBalanceEntriesSince is findBalanceEntries, but omits no trust line that was removed from ledger since on.
func (h *Handler) findBalanceEntriesSince(ctx context.Context, accounts [][32]byte, since, asOf chain.Sequence,
) (map[[32]byte][]entryVersion, error) {
	var gap chain.Sequence
	found, err := h.readBalanceEntries(ctx, accounts, asOf, func(keySets []index.KeySet) (newest map[index.Key]chain.Sequence, err error) {
		newest, gap, err = h.searchNewestAfterGap(ctx, keySets, asOf)
		return newest, err
	})
	isComplete := gap < max(since, 1)
	for i := 0; err == nil && gap > 0 && isComplete && i < len(accounts); i++ {
		isComplete, err = h.hasAllSubentries(ctx, accounts[i], found[accounts[i]], gap, asOf)
	}
	if err != nil || isComplete {
		return found, err
	}
	return h.readBalanceEntries(ctx, accounts, asOf, func(keySets []index.KeySet) (map[index.Key]chain.Sequence, error) {
		return h.searchNewest(ctx, keySets, asOf)
	})
}

// readBalanceEntries is findBalanceEntries for the changes that search finds.
func (h *Handler) readBalanceEntries(ctx context.Context, accounts [][32]byte, asOf chain.Sequence,
	search func([]index.KeySet) (map[index.Key]chain.Sequence, error),
) (map[[32]byte][]entryVersion, error) {
	found := make(map[[32]byte][]entryVersion, len(accounts))
	keySets, owners := make([]index.KeySet, 0, 2*len(accounts)), make(map[uint64][][32]byte, 2*len(accounts))
	for _, account := range accounts {
		if _, isRepeated := found[account]; !isRepeated {
			ledgerKey := ledgerview.EncodeBalanceKey(account, ledgerview.NativeAsset)
			found[account] = []entryVersion{{Key: ledgerKey}}
			keySets = append(keySets, index.NewEntrySet(ledgerKey), index.NewTrustLineSet(account))
			for _, keys := range keySets[len(keySets)-2:] {
				owners[keys.Key.Prefix] = append(owners[keys.Key.Prefix], account)
			}
		}
	}
	newest, err := search(keySets)
	if err != nil {
		return nil, err
	}
	parallelCount := maxParallelReads
	if len(accounts) > 1 {
		parallelCount = maxBulkReads
	}
	hits := listBalanceHits(newest, owners)
	versions, err := h.readVersions(ctx, hits, parallelCount, func(selection *reader.BalanceSelection, hit reader.Hit) {
		selection.Owners = append(selection.Owners, owners[hit.Key.Prefix]...)
	})
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		if owner, _ := ledgerview.GetOwner(version.Key); ledgerview.GetBalanceAsset(version.Key) == ledgerview.NativeAsset {
			found[owner][0] = version
		} else {
			found[owner] = append(found[owner], version)
		}
	}
	for _, entries := range found {
		if native := &entries[0]; native.Ledger == 0 {
			if native.Entry, err = h.findGenesisEntry(native.Key); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// listBalanceHits takes the accounts by the prefixes of their keys. Two accounts can share the key of their entries.
func listBalanceHits(newest map[index.Key]chain.Sequence, owners map[uint64][][32]byte) []reader.Hit {
	hits := make([]reader.Hit, 0, len(newest))
	for key, sequence := range newest {
		if key.IsTrustLine() {
			hits = append(hits, reader.Hit{Key: key, Ledger: sequence})
			continue
		}
		for _, owner := range owners[key.Prefix] {
			hits = append(hits, reader.Hit{Key: key, Ledger: sequence, LedgerKey: ledgerview.EncodeBalanceKey(owner, ledgerview.NativeAsset)})
		}
	}
	return hits
}
