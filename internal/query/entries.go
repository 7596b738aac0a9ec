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

// readFinalEntry returns a copy of the entry with ledgerKey after a ledger, if that changed it. It is nil after a removal.
func (h *Handler) readFinalEntry(ctx context.Context, sequence chain.Sequence, ledgerKey []byte) (entry []byte, isChanged bool, _ error) {
	if err := cmp.Or(ctx.Err(), reserveMemory(ctx, 0)); err != nil {
		return nil, false, err
	}
	if owner, _ := ledgerview.GetOwner(ledgerKey); ledgerview.IsBalanceKey(ledgerKey) { // Only the owner's transactions are decoded.
		selection := reader.BalanceSelection{Ledger: sequence, Keys: []index.Key{index.NewEntryKey(ledgerKey)}, Owners: [][32]byte{owner}}
		versions, err := h.backend.ReadBalances(ctx, []reader.BalanceSelection{selection})
		if i := slices.IndexFunc(versions, func(version entryVersion) bool { return bytes.Equal(version.Key, ledgerKey) }); i >= 0 {
			return versions[i].Entry, true, err
		}
		return nil, false, err
	}
	ledger, err := h.backend.ReadLedger(ctx, sequence)
	if err != nil {
		return nil, false, err
	}
	entries, err := ledgerview.GetFinalEntries(ledger.Meta, func(candidate []byte) bool { return bytes.Equal(candidate, ledgerKey) })
	if err != nil {
		return nil, false, fmt.Errorf("ledger %d: %w", sequence, err)
	}
	entry, isChanged = entries[string(ledgerKey)]
	return bytes.Clone(entry), isChanged, nil
}

// findEntry returns the LedgerEntry with ledgerKey after ledger asOf, or nil if there is none.
func (h *Handler) findEntry(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) ([]byte, error) {
	version, err := h.findVersion(ctx, ledgerKey, asOf)
	return version.Entry, err
}

// entryVersion is the result of the newest change of an entry. Its Ledger is 0 if the entry has never existed.
type entryVersion = reader.EntryVersion

func (h *Handler) findVersion(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (entryVersion, error) {
	for sequence, err := range h.backend.SearchLedgers(ctx, index.NewEntryKey(ledgerKey), chain.Range{First: 1, Last: asOf}, index.Descending, 1) {
		if err != nil {
			return entryVersion{}, err
		}
		if entry, isChanged, err := h.readFinalEntry(ctx, sequence, ledgerKey); isChanged || err != nil {
			return entryVersion{Key: ledgerKey, Entry: entry, Ledger: sequence}, err
		}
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

// readVersions returns, in key order, the balance entries that changed in the ledgers that newest gives for their
// index keys. It reads each ledger once. addFilter adds what confirms a hit for key to the selection of its ledger.
func (h *Handler) readVersions(ctx context.Context, newest map[index.Key]chain.Sequence, parallelCount int,
	addFilter func(selection *reader.BalanceSelection, key index.Key)) ([]entryVersion, error) {
	sequences := slices.Compact(slices.Sorted(maps.Values(newest)))
	selections := make([]reader.BalanceSelection, len(sequences))
	for key, sequence := range newest {
		ledgerIndex, _ := slices.BinarySearch(sequences, sequence)
		selection := &selections[ledgerIndex]
		selection.Ledger, selection.Keys = sequence, append(selection.Keys, key)
		addFilter(selection, key)
	}
	var mutex sync.Mutex
	versions := make([]entryVersion, 0, len(newest))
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
	slices.SortFunc(versions, func(a, b entryVersion) int { return bytes.Compare(a.Key, b.Key) })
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
	versions, err := h.readVersions(ctx, newest, parallelCount, func(selection *reader.BalanceSelection, key index.Key) {
		selection.Owners = append(selection.Owners, owners[key.Prefix]...)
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
		switch native := &entries[0]; {
		case native.Ledger != 0:
		case newest[index.NewEntryKey(native.Key)] != 0: // the newest hit was that of another entry with the same index key
			*native, err = h.findVersion(ctx, native.Key, asOf)
		default:
			native.Entry, err = h.findGenesisEntry(native.Key)
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
