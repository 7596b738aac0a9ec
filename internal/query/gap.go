package query

import (
	"context"
	"maps"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

// This file proves that the ledgers after a gap have all balances of an account. No index key says that a trust line
// is absent from the gap, but the account's entry counts its subentries.

// searchNewestAfterGap is Backend.SearchNewestAfterGap for any number of key sets.
func (h *Handler) searchNewestAfterGap(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (
	newest map[index.Key]chain.Sequence, gap chain.Sequence, err error,
) {
	var mutex sync.Mutex
	newest, err = searchInBatches(ctx, keySets, func(ctx context.Context, batch []index.KeySet) (map[index.Key]chain.Sequence, error) {
		found, batchGap, err := h.backend.SearchNewestAfterGap(ctx, batch, asOf)
		mutex.Lock()
		defer mutex.Unlock()
		gap = max(gap, batchGap)
		return found, err
	})
	if gap > 0 {
		maps.DeleteFunc(newest, func(_ index.Key, ledger chain.Sequence) bool { return ledger <= gap })
	}
	return newest, gap, err
}

// hasAllSubentries reports whether versions, the account's entry and trust lines as the ledgers after gap give them,
// lack no live trust line.
func (h *Handler) hasAllSubentries(ctx context.Context, account [32]byte, versions []entryVersion, gap, asOf chain.Sequence) (bool, error) {
	if versions[0].Ledger <= gap || versions[0].Entry == nil { // A merged account has no subentries.
		return versions[0].Ledger > gap, nil
	}
	entry := xdr.LedgerEntryView(versions[0].Entry).MustData().MustAccount()
	missingCount := int(entry.MustNumSubEntries().MustValue()) - entry.MustSigners().MustCount()
	for _, line := range versions[1:] {
		switch {
		case line.Entry == nil:
		case ledgerview.GetBalanceAsset(line.Key).IsIssued():
			missingCount--
		default:
			missingCount -= 2 // for the shares of a pool
		}
	}
	for _, list := range []index.List{index.NewDataList(account), index.NewOfferList(account)} {
		if missingCount > 0 {
			liveCount, err := h.backend.CountMembers(ctx, list, chain.Range{First: gap + 1, Last: asOf})
			if err != nil {
				return false, err
			}
			missingCount -= liveCount
		}
	}
	return missingCount == 0, nil
}
