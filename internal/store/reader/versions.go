package reader

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// This file turns the hits of the index into the newest versions of entries. A hit is never a fact: entries can share an index key,
// and a file of older key rules can name a ledger that does not change the entry.

// Hit is the newest ledger that the index has for Key.
type Hit struct {
	Key    index.Key
	Ledger chain.Sequence
	// LedgerKey is that of the entry. It may be nil for a trust line, which Key identifies.
	LedgerKey []byte
}

// LedgerSearcher has the contract of Reader.SearchLedgers.
type LedgerSearcher interface {
	SearchLedgers(ctx context.Context, key index.Key, within chain.Range, order index.Order, batchSize int) iter.Seq2[chain.Sequence, error]
}

// ReadHitsFunc returns the version that each ledger of hits gave the entry of its hit, if it changed that. It may return others too.
type ReadHitsFunc func(ctx context.Context, hits []Hit) ([]EntryVersion, error)

// ReadNewestVersions returns, in no particular order, the newest version of the entry of each hit, at or below its ledger.
// Where a ledger lacks its entry, it searches on. So it omits only the entries that no such ledger has changed.
func ReadNewestVersions(ctx context.Context, searcher LedgerSearcher, hits []Hit, readHits ReadHitsFunc) ([]EntryVersion, error) {
	newest := make([]EntryVersion, 0, len(hits))
	for len(hits) > 0 {
		versions, err := readHits(ctx, hits)
		if err != nil {
			return nil, err
		}
		confirmed, falseHits := confirmHits(hits, versions)
		newest = append(newest, confirmed...)
		if hits, err = searchEarlierHits(ctx, searcher, falseHits); err != nil {
			return nil, err
		}
	}
	return newest, nil
}

// FindNewestVersion is ReadNewestVersions for one entry, at or below asOf. The Ledger of the result is 0 if no ledger has changed it.
func FindNewestVersion(ctx context.Context, searcher LedgerSearcher, ledgerKey []byte, asOf chain.Sequence, readHits ReadHitsFunc) (
	EntryVersion, error,
) {
	hit, err := searchHit(ctx, searcher, Hit{Key: index.NewEntryKey(ledgerKey), LedgerKey: ledgerKey}, asOf)
	if err != nil || hit.Ledger == 0 {
		return EntryVersion{Key: ledgerKey}, err
	}
	versions, err := ReadNewestVersions(ctx, searcher, []Hit{hit}, readHits)
	if len(versions) == 0 {
		return EntryVersion{Key: ledgerKey}, err
	}
	return versions[0], nil
}

// confirmHits returns the one of versions for each hit that has one, and the other hits.
func confirmHits(hits []Hit, versions []EntryVersion) (confirmed []EntryVersion, falseHits []Hit) {
	byEntry := make(map[index.Entry][]EntryVersion, len(versions))
	for _, version := range versions {
		entry := index.Entry{Key: index.NewEntryKey(version.Key), Ledger: version.Ledger}
		byEntry[entry] = append(byEntry[entry], version)
	}
	for _, hit := range hits {
		candidates := byEntry[index.Entry{Key: hit.Key, Ledger: hit.Ledger}]
		matches := func(version EntryVersion) bool {
			return hit.LedgerKey == nil || bytes.Equal(version.Key, hit.LedgerKey)
		}
		if i := slices.IndexFunc(candidates, matches); i >= 0 {
			confirmed = append(confirmed, candidates[i])
		} else {
			falseHits = append(falseHits, hit)
		}
	}
	return confirmed, falseHits
}

// searchEarlierHits returns the hit before each of hits that has one.
func searchEarlierHits(ctx context.Context, searcher LedgerSearcher, hits []Hit) (earlier []Hit, _ error) {
	for _, hit := range hits {
		previous, err := searchHit(ctx, searcher, hit, hit.Ledger-1)
		if err != nil {
			return nil, err
		}
		if previous.Ledger != 0 {
			earlier = append(earlier, previous)
		}
	}
	return earlier, nil
}

// searchHit returns hit with the newest ledger of its key at or below asOf, or with 0.
func searchHit(ctx context.Context, searcher LedgerSearcher, hit Hit, asOf chain.Sequence) (_ Hit, err error) {
	hit.Ledger = 0
	for hit.Ledger, err = range searcher.SearchLedgers(ctx, hit.Key, chain.Range{First: 1, Last: asOf}, index.Descending, 1) {
		break
	}
	return hit, err
}
