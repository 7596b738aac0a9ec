package query

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	sdkhorizon "github.com/stellar/go-stellar-sdk/protocols/horizon"

	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment"
)

// derivedCaches is everything that a Handler keeps of stitched ledgers from one request to the next.
type derivedCaches struct {
	shadows segment.ShadowCache
	// contractAssets has the asset of deployed contracts, which never changes. It is empty for a contract that is not an asset's.
	contractAssets *lru.Cache[chain.Hash, ledgerview.Asset]
	tokenRanges    *lru.Cache[tokenRangeKey, tokenRangeSums]
	// knownAccounts has accounts that are participants of a stitched transaction, which they stay.
	knownAccounts *lru.Cache[[32]byte, struct{}]
	operations    *horizon.Cache
	feeStats      atomic.Pointer[sdkhorizon.FeeStats] // of the latest request
}

func newDerivedCaches(memoryBytes int64) *derivedCaches {
	caches := &derivedCaches{operations: horizon.NewCache(memoryBytes / operationCacheDivisor)}
	caches.knownAccounts, _ = lru.New[[32]byte, struct{}](knownAccountCount) // fails only for a size below 1
	caches.contractAssets, _ = lru.New[chain.Hash, ledgerview.Asset](cachedContractCount)
	caches.tokenRanges, _ = lru.New[tokenRangeKey, tokenRangeSums](cachedTokenRangeCount)
	return caches
}

// getCaches is reader.GenerationCache.Get, so it precedes the reads whose results the caller adds.
func (h *Handler) getCaches() *derivedCaches { return h.caches.Get(h.backend.GetContentGeneration()) }
