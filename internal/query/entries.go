package query

import (
	"bytes"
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
)

const (
	// searchBatchSize is the number of key sets in one call to the stores.
	searchBatchSize = 256
	// maxBulkReads replaces maxParallelReads in a request for many accounts, which has costOfBulkReads.
	maxBulkReads = 2 * maxParallelReads
	// maxEntriesPerRequest bounds the entries, removed ones included, that one request holds.
	maxEntriesPerRequest = 200_000
)

func newEntryCountError() error {
	return newTooLargeError("the accounts have had more than %d trust lines; request fewer accounts at once", maxEntriesPerRequest)
}

// readFinalEntries is ledgerview.GetFinalEntries for a stored ledger.
func (h *Handler) readFinalEntries(ctx context.Context, sequence chain.Sequence, matches func(ledgerKey []byte) bool) (map[string][]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ledger, err := h.readLedger(ctx, sequence)
	if err != nil {
		return nil, err
	}
	entries, err := ledgerview.GetFinalEntries(ledger.Meta, matches)
	if err != nil {
		return nil, fmt.Errorf("ledger %d: %w", sequence, err)
	}
	return entries, nil
}

// findEntry returns the LedgerEntry with ledgerKey after ledger asOf, or nil if there is none.
func (h *Handler) findEntry(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) ([]byte, error) {
	version, err := h.findVersion(ctx, ledgerKey, asOf)
	return version.entry, err
}

// entryVersion is the result of the newest change of an entry.
type entryVersion struct {
	key    []byte         // LedgerKey
	entry  []byte         // LedgerEntry; nil after a removal or an eviction
	ledger chain.Sequence // 0 if the entry has never existed
}

func (h *Handler) findVersion(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (entryVersion, error) {
	for sequence, err := range h.backend.SearchLedgers(ctx, index.NewEntryKey(ledgerKey), chain.Range{First: 1, Last: asOf}, index.Descending, 1) {
		if err != nil {
			return entryVersion{}, err
		}
		entries, err := h.readFinalEntries(ctx, sequence, func(candidate []byte) bool { return bytes.Equal(candidate, ledgerKey) })
		if entry, isChanged := entries[string(ledgerKey)]; isChanged || err != nil {
			return entryVersion{ledgerKey, bytes.Clone(entry), sequence}, err
		}
	}
	entry, err := h.findGenesisEntry(ledgerKey)
	if entry == nil {
		return entryVersion{key: ledgerKey}, err
	}
	return entryVersion{ledgerKey, entry, 1}, nil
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

// searchNewest is Backend.SearchNewest in parallel batches.
func (h *Handler) searchNewest(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (map[index.Key]chain.Sequence, error) {
	if len(keySets) <= searchBatchSize {
		return h.backend.SearchNewest(ctx, keySets, asOf)
	}
	var mutex sync.Mutex
	newest := make(map[index.Key]chain.Sequence, len(keySets))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBulkReads)
	for batch := range slices.Chunk(keySets, searchBatchSize) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			found, err := h.backend.SearchNewest(ctx, batch, asOf)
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

// readVersions returns, in key order, the entries that changed in the ledgers that
// newest gives for their index keys. It reads each ledger once. A ledger's matcher confirms a
// LedgerKey, and should reject most others, which saves hashing them.
func (h *Handler) readVersions(ctx context.Context, newest map[index.Key]chain.Sequence, parallelCount int,
	getMatcher func(chain.Sequence) func(ledgerKey []byte) bool) ([]entryVersion, error) {
	var mutex sync.Mutex
	versions := make([]entryVersion, 0, len(newest))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	for _, sequence := range slices.Compact(slices.Sorted(maps.Values(newest))) {
		group.Go(func() error {
			matches := getMatcher(sequence)
			entries, err := h.readFinalEntries(ctx, sequence, func(candidate []byte) bool {
				return matches(candidate) && newest[index.NewEntryKey(candidate)] == sequence
			})
			mutex.Lock()
			defer mutex.Unlock()
			for ledgerKey, entry := range entries {
				versions = append(versions, entryVersion{[]byte(ledgerKey), bytes.Clone(entry), sequence}) // a copy does not retain the ledger
			}
			return err
		})
	}
	err := group.Wait()
	slices.SortFunc(versions, func(a, b entryVersion) int { return bytes.Compare(a.key, b.key) })
	return versions, err
}

// findBalanceEntries returns, for each account, its entry and then each trust line
// that it has had, as they are after ledger asOf.
func (h *Handler) findBalanceEntries(ctx context.Context, accounts [][32]byte, asOf chain.Sequence) (map[[32]byte][]entryVersion, error) {
	found := make(map[[32]byte][]entryVersion, len(accounts))
	keySets, owners := make([]index.KeySet, 0, 2*len(accounts)), make(map[uint64][][32]byte, 2*len(accounts))
	for _, account := range accounts {
		if _, isRepeated := found[account]; !isRepeated {
			ledgerKey := ledgerview.EncodeBalanceKey(account, ledgerview.NativeAsset)
			found[account] = []entryVersion{{key: ledgerKey}}
			keySets = append(keySets, index.NewEntrySet(ledgerKey), index.NewTrustLineSet(account))
			for _, keys := range keySets[len(keySets)-2:] {
				owners[keys.Key.Prefix] = append(owners[keys.Key.Prefix], account)
			}
		}
	}
	newest, err := h.searchNewest(ctx, keySets, asOf)
	if err != nil {
		return nil, err
	}
	// A busy account changes in most ledgers, but only one of them has its newest change.
	ownersByLedger := map[chain.Sequence][][32]byte{}
	for key, sequence := range newest {
		ownersByLedger[sequence] = append(ownersByLedger[sequence], owners[key.Prefix]...)
	}
	parallelCount := maxParallelReads
	if len(accounts) > 1 {
		parallelCount = maxBulkReads
	}
	versions, err := h.readVersions(ctx, newest, parallelCount, func(sequence chain.Sequence) func([]byte) bool {
		changedOwners := ownersByLedger[sequence]
		return func(candidate []byte) bool {
			owner, _ := ledgerview.GetOwner(candidate)
			return ledgerview.IsBalanceKey(candidate) && slices.Contains(changedOwners, owner)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		if owner, _ := ledgerview.GetOwner(version.key); ledgerview.GetBalanceAsset(version.key) == ledgerview.NativeAsset {
			found[owner][0] = version
		} else {
			found[owner] = append(found[owner], version)
		}
	}
	for _, entries := range found {
		switch native := &entries[0]; {
		case native.ledger != 0:
		case newest[index.NewEntryKey(native.key)] != 0: // the newest hit was that of another entry with the same index key
			*native, err = h.findVersion(ctx, native.key, asOf)
		default:
			native.entry, err = h.findGenesisEntry(native.key)
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
