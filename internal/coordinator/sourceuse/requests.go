package sourceuse

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/wire/protocol"
)

// requestTurn is how long the order stays in which processes get requests, where there are too few for all.
// A request changes hands in two heartbeats, and is unused meanwhile.
const requestTurn = 8 * protocol.HeartbeatInterval

// requestHolder is the part of one process in a source's max_cluster_concurrency.
type requestHolder struct {
	// share is what the leader has granted, and reported what the process last said.
	share    int
	reported protocol.RequestUse
}

// countHeld returns the most requests that the process can have in flight.
func (h *requestHolder) countHeld() int { return max(h.share, h.reported.Share, h.reported.InFlight) }

// computeRequestTargets gives out limit one request at a time, in the order of holders: first to meet their demands, then to all.
func computeRequestTargets(limit int, holders []*requestHolder) []int {
	targets := make([]int, len(holders))
	for round, hasDemand := 0, true; hasDemand && limit > 0; round++ {
		hasDemand = false
		for index, h := range holders {
			if limit > 0 && h.reported.Demand > round {
				targets[index]++
				limit--
				hasDemand = true
			}
		}
	}
	for index := range targets {
		targets[index] += (limit + len(targets) - 1 - index) / len(targets)
	}
	return targets
}

// divideRequests moves the shares of holders towards their targets. A request goes to another
// process only once its holder has reported it free, so the requests in flight never exceed limit.
func divideRequests(limit int, holders []*requestHolder) {
	targets, freeCount := computeRequestTargets(limit, holders), limit
	for _, h := range holders {
		freeCount -= h.countHeld()
	}
	for index, h := range holders {
		// With two changes under way, a report from before both would seem to confirm the second.
		if h.reported.Share != h.share {
			continue
		}
		heldCount := h.countHeld()
		h.share = min(targets[index], heldCount+max(freeCount, 0))
		freeCount -= h.countHeld() - heldCount
	}
}

// addRequestShares sets, by URL, the requests that each of fetchers may have in flight at each source with a max_cluster_concurrency.
func (u *Meter) addRequestShares(now time.Time, shares []map[string]sourceShare, fetchers []*Fetcher, sources []protocol.MirrorConfig) {
	for _, source := range sources {
		if source.MaxClusterConcurrency == 0 {
			continue
		}
		name, order := nodesettings.GetMirrorName(source.URL), orderForTurn(now, fetchers)
		holders := make([]*requestHolder, len(order))
		for position, index := range order {
			f := fetchers[index]
			holders[position] = &requestHolder{share: f.shares[source.URL].requestCount, reported: u.last[statsKey{f.Name, name}].RequestUse}
		}
		divideRequests(source.MaxClusterConcurrency, holders)
		for position, index := range order {
			share := shares[index][source.URL]
			share.requestCount = holders[position].share
			shares[index][source.URL] = share
		}
	}
}

// orderForTurn returns the indexes of fetchers in an order that is drawn for each requestTurn.
// The stores come first, since many chunks wait for their buckets.
func orderForTurn(now time.Time, fetchers []*Fetcher) []int {
	order, ranks := make([]int, len(fetchers)), make([]uint64, len(fetchers))
	for index, f := range fetchers {
		digest := sha256.Sum256(fmt.Append(nil, f.Name, " ", now.UnixNano()/int64(requestTurn)))
		order[index] = index
		ranks[index] = uint64(binary.BigEndian.Uint32(digest[:]))
		if !strings.HasPrefix(f.Name, StorePrefix) {
			ranks[index] += 1 << 32
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	return order
}
