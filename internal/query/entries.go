package query

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

// encodeOwnerKey returns the LedgerKey of an account, or the prefix of the keys of its entries of another type.
func encodeOwnerKey(entryType xdr.LedgerEntryType, account [32]byte) []byte {
	ledgerKey := binary.BigEndian.AppendUint32(nil, uint32(entryType))
	return append(binary.BigEndian.AppendUint32(ledgerKey, uint32(xdr.PublicKeyTypePublicKeyTypeEd25519)), account[:]...)
}

// readFinalEntries is ledgerview.GetFinalEntries for a stored ledger.
func (h *Handler) readFinalEntries(ctx context.Context, sequence chain.Sequence, matches func(ledgerKey []byte) bool) (map[string][]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ledger, err := h.backend.ReadLedger(ctx, sequence)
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
	for sequence, err := range h.backend.SearchLedgers(ctx, index.NewEntryKey(ledgerKey), chain.Range{First: 1, Last: asOf}, index.Descending, 1) {
		if err != nil {
			return nil, err
		}
		entries, err := h.readFinalEntries(ctx, sequence, func(candidate []byte) bool { return bytes.Equal(candidate, ledgerKey) })
		if entry, isChanged := entries[string(ledgerKey)]; isChanged || err != nil {
			return entry, err
		}
	}
	return h.findGenesisEntry(ledgerKey)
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

// findTrustLines returns the LedgerEntry of each trust line of account after ledger asOf, in key order.
func (h *Handler) findTrustLines(ctx context.Context, account [32]byte, asOf chain.Sequence) ([][]byte, error) {
	changes, err := h.backend.SearchTrustLines(ctx, account, asOf)
	if err != nil {
		return nil, err
	}
	keysByLedger := map[chain.Sequence][]index.Key{}
	for _, change := range changes {
		keysByLedger[change.Ledger] = append(keysByLedger[change.Ledger], change.Key)
	}
	prefix := encodeOwnerKey(xdr.LedgerEntryTypeTrustline, account)
	var mutex sync.Mutex
	trustLines := map[string][]byte{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	for sequence, keys := range keysByLedger {
		group.Go(func() error {
			entries, err := h.readFinalEntries(ctx, sequence, func(candidate []byte) bool {
				return bytes.HasPrefix(candidate, prefix) && slices.Contains(keys, index.NewEntryKey(candidate))
			})
			mutex.Lock()
			defer mutex.Unlock()
			for ledgerKey, entry := range entries {
				if entry != nil {
					trustLines[ledgerKey] = bytes.Clone(entry) // so that the ledger is not retained
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var sorted [][]byte
	for _, ledgerKey := range slices.Sorted(maps.Keys(trustLines)) { // trust line keys sort bytewise
		sorted = append(sorted, trustLines[ledgerKey])
	}
	return sorted, nil
}
