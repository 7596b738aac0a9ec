package query

import (
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

// This file caches the sums of ranges of ledgers, so that a store reads the history of a busy holder once. A value never includes
// the sum in a cursor, which comes from the client. See journal/past-state-check.md.

// cachedTokenRangeCount takes about 10 MB. A million ledgers of one holder need a few hundred ranges.
const cachedTokenRangeCount = 1 << 14

// tokenRangeKey names a range of the events of one member of a tokenScan.
type tokenRangeKey struct {
	token, holder movement.Address
	member        uint64
	first         chain.Sequence
}

// tokenRangeSums is the sums of a range that ends before nextLedger. They are never modified.
type tokenRangeSums struct {
	nextLedger chain.Sequence
	sums       tokenSums
}

// addCachedRanges adds to batch the consecutive cached ranges of member from ledger first on, and returns the ledger after them.
func (s *tokenScan) addCachedRanges(batch *tokenBatch, member uint64, first chain.Sequence) chain.Sequence {
	for {
		cached, isCached := batch.caches.tokenRanges.Get(tokenRangeKey{s.token, s.holder, member, first})
		if !isCached || cached.nextLedger > s.asOf {
			return first
		}
		batch.cachedSums.addAll(cached.sums)
		first = cached.nextLedger
	}
}

// cacheIncompleteMember takes the sums of the ledgers of batch. The members that a batch completes are not worth an entry.
func (s *tokenScan) cacheIncompleteMember(batch *tokenBatch, batchSums tokenSums) {
	member, sums := batch.after+1, tokenSums{}
	if batch.nextLedger <= batch.ranges[member].First { // Each cached range must advance addCachedRanges.
		return
	}
	for counterpart, amount := range batchSums {
		if index.ComputeMember(counterpart.Key) == member {
			sums[counterpart] = amount
		}
	}
	batch.caches.tokenRanges.Add(tokenRangeKey{s.token, s.holder, member, batch.ranges[member].First}, tokenRangeSums{batch.nextLedger, sums})
}
