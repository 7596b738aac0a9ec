package reader

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// planLifetime is how long searches share one selection of peers, which takes a millisecond at full size.
const planLifetime = 100 * time.Millisecond

// searchPlan is the peers that a search asks first: together with this store they covered, when they last replied,
// whatever the connected peers did. It is a hint. Only the coverage in the replies to a search proves its result.
type searchPlan struct {
	peers   []*peer
	endTime time.Time
}

type planCache struct {
	mutex   sync.Mutex // held to replace current
	current atomic.Pointer[searchPlan]
}

// planSearch returns all peers in stages: those that are expected
// to complete a search of required, its other connected holders, and the rest.
func (r *Reader) planSearch(local *localStore, peers []*peer, own *storeCoverage, required chain.Range) [][]*peer {
	plan := r.plans.current.Load()
	if (plan == nil || time.Now().After(plan.endTime)) && r.plans.mutex.TryLock() {
		plan = &searchPlan{peers: selectCover(own, peers, r.options.Name, local.segmentSize), endTime: time.Now().Add(planLifetime)}
		r.plans.current.Store(plan)
		r.plans.mutex.Unlock()
	}
	var planned, spare, others []*peer
	hasGap := false
	for _, current := range peers {
		switch covered := current.coverage.Load(); {
		case !current.isConnected.Load(), covered != nil && !covered.overlaps(required):
			others = append(others, current)
		case plan == nil || slices.Contains(plan.peers, current):
			planned = append(planned, current)
			hasGap = hasGap || !current.isHealthy() // It has failed since the plan was made, or has the only known copies.
		default:
			spare = append(spare, current)
		}
	}
	if hasGap {
		planned, spare = append(planned, spare...), nil
	}
	return [][]*peer{planned, spare, others}
}

// planStages returns each connected peer that is known to hold sequence as a stage of its own, with those that have failed
// last, and all the other peers. Unless one is much faster, the order of the healthy ones
// depends on sequence, so that replicas share the load and each caches different ledgers.
func planStages(peers []*peer, sequence chain.Sequence) (stages [][]*peer, others []*peer) {
	var failedStages [][]*peer
	for _, current := range peers {
		switch {
		case !current.isConnected.Load(), !current.isKnownToHold(sequence):
			others = append(others, current)
		case current.isHealthy():
			stages = append(stages, []*peer{current})
		default: // It may have the only copy, which the others would be asked for in vain.
			failedStages = append(failedStages, []*peer{current})
		}
	}
	if len(stages) > 1 {
		first := sequence.CheckpointIndex() % len(stages)
		lowestCost := stages[first][0].latency.computeCost(0)
		for i, stage := range stages {
			if cost := stage[0].latency.computeCost(1); cost < lowestCost {
				first, lowestCost = i, cost
			}
		}
		stages[0], stages[first] = stages[first], stages[0]
	}
	return append(stages, failedStages...), others
}

// selectCover returns connected peers, none of which is redundant, that with own cover what all connected peers do. own may be nil.
// It drops the peers that have failed first, and then slow ones.
// Among similar ones the order depends on storeName, so that replicas share the searches of different stores.
func selectCover(own *storeCoverage, peers []*peer, storeName string, size chain.SegmentSize) (selected []*peer) {
	type candidate struct {
		*peer
		parts []*coverage
		cost  float64
	}
	var candidates []candidate
	var counts copyCounts
	if own != nil {
		counts.addParts(own[:index.PartUnstitched], 1)
	}
	for _, current := range peers {
		switch covered := current.coverage.Load(); {
		case !current.isConnected.Load(), covered == nil && !current.isHealthy():
		case covered == nil:
			selected = append(selected, current)
		default:
			penalty := float64(xxhash.Sum64String(storeName+"/"+current.Name)) / math.MaxUint64
			if !current.isHealthy() {
				penalty = math.Inf(1)
			}
			candidates = append(candidates, candidate{current, covered[:index.PartUnstitched], current.latency.computeCost(penalty)})
			counts.addParts(covered[:index.PartUnstitched], 1)
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.cost, a.cost) })
	for _, current := range candidates {
		if counts.addParts(current.parts, -1); !counts.coversParts(current.parts, size) {
			counts.addParts(current.parts, 1)
			selected = append(selected, current.peer)
		}
	}
	return selected
}

// copyCounts counts the copies in a set of coverages.
type copyCounts struct {
	full    []int16             // by the index of an aligned range
	partial map[chain.Range]int // of the coverage.partialRanges
}

// visitFullRanges calls visit with the index of each aligned range that c covers entirely, until it returns false.
func (c *coverage) visitFullRanges(visit func(int) bool) bool {
	for i, word := range c.fullWords {
		for ; word != 0; word &= word - 1 {
			if !visit((c.firstWord+i)*wordBits + bits.TrailingZeros64(word)) {
				return false
			}
		}
	}
	return true
}

func (c *copyCounts) addParts(parts []*coverage, change int16) {
	if c.partial == nil {
		c.partial = map[chain.Range]int{}
	}
	for _, part := range parts {
		c.full = append(c.full, make([]int16, max((part.firstWord+len(part.fullWords))*wordBits-len(c.full), 0))...)
		part.visitFullRanges(func(i int) bool {
			c.full[i] += change
			return true
		})
		for _, ledgers := range part.partialRanges {
			c.partial[ledgers] += int(change)
		}
	}
}

// coversParts reports whether every range of parts, which were added before, has a copy. It may miss one that is split differently.
func (c *copyCounts) coversParts(parts []*coverage, size chain.SegmentSize) bool {
	isCovered := func(ledgers chain.Range) bool {
		i := size.Index(ledgers.First)
		return c.partial[ledgers] > 0 || (i < len(c.full) && c.full[i] > 0)
	}
	return !slices.ContainsFunc(parts, func(part *coverage) bool {
		return !part.visitFullRanges(func(i int) bool { return c.full[i] > 0 }) ||
			slices.ContainsFunc(part.partialRanges, func(ledgers chain.Range) bool { return !isCovered(ledgers) })
	})
}

func (c *storeCoverage) overlaps(ledgers chain.Range) bool {
	return slices.ContainsFunc(c[:], func(part *coverage) bool {
		i := sort.Search(len(part.ranges), func(i int) bool { return part.ranges[i].Last >= ledgers.First })
		return i < len(part.ranges) && part.ranges[i].First <= ledgers.Last
	})
}

// isHealthy reports whether the peer is connected and has not failed recently.
func (p *peer) isHealthy() bool {
	failedAt := p.failedAt.Load()
	return p.isConnected.Load() && (failedAt == nil || time.Since(*failedAt) > avoidDuration)
}

// isKnownToHold reports whether the latest reply of the peer had a segment with sequence, which need not be stitched or indexed.
func (p *peer) isKnownToHold(sequence chain.Sequence) bool {
	covered := p.coverage.Load()
	return covered != nil && covered.contains(sequence)
}
