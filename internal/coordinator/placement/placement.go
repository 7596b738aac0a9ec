// Package placement divides stores into replica groups. The copies of a segment are on the stores of one group, so that
// most pairs of stores share nothing. See journal/placement.md.
package placement

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

const (
	// MedianWeight is the Store.Weight of a store of the median capacity.
	MedianWeight = 5040
	// toleratedWaste is the unused weight that is not worth the dissolution of a group.
	toleratedWaste = MedianWeight / 8
	// minGroupFraction is the inverse of the least share of its smallest store that a new group takes.
	minGroupFraction = 32
)

// Store is a store that may hold copies.
type Store struct {
	Name string
	// Zone may be empty. The store then shares a zone with no other.
	Zone string
	// Weight is positive, and proportional to the capacity.
	Weight int
}

// Group is the stores that hold the same segments.
type Group struct {
	Names []string // ascending
	// Weight is the part of each of its stores' weights that the group takes.
	Weight int
}

// PlanGroups returns groups of replicaCount stores that use the stores in proportion to their weights, as far as the
// zones allow. It keeps as many of previous as it can. The result is empty with fewer stores than replicaCount.
func PlanGroups(stores []Store, replicaCount int, previous []Group) []Group {
	if len(stores) < replicaCount || replicaCount < 1 {
		return nil
	}
	l := newLayout(stores, replicaCount)
	groups := l.scaleGroups(slices.DeleteFunc(slices.Clone(previous), func(group Group) bool { return !l.isValid(group) }))
	groups = l.dissolveGroups(groups)
	for _, added := range l.foldStores(l.computeUnused(groups)) {
		if index := slices.IndexFunc(groups, func(group Group) bool { return slices.Equal(group.Names, added.Names) }); index >= 0 {
			groups[index].Weight += added.Weight
		} else {
			groups = append(groups, added)
		}
	}
	slices.SortFunc(groups, func(a, b Group) int { return slices.Compare(a.Names, b.Names) })
	return groups
}

// layout is the stores, ordered by zone. A slice of weights has one element for each.
type layout struct {
	stores  []Store
	indexes map[string]int // by name
	weights []int
	// usable is the part of weights that groups without a history would take. A zone may be too large for the others to match.
	usable []int
	// zoneEnds holds the index after the last store of each zone.
	zoneEnds     []int
	replicaCount int
	// zoneLimit is the most stores that a group has in one zone. It is 1 unless there are fewer zones than replicas.
	zoneLimit int
}

func newLayout(stores []Store, replicaCount int) *layout {
	l := &layout{stores: slices.Clone(stores), indexes: map[string]int{}, replicaCount: replicaCount}
	slices.SortFunc(l.stores, func(a, b Store) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Name, b.Name)) })
	for index, store := range l.stores {
		l.indexes[store.Name] = index
		l.weights = append(l.weights, store.Weight)
		if index+1 == len(l.stores) || store.Zone == "" || l.stores[index+1].Zone != store.Zone {
			l.zoneEnds = append(l.zoneEnds, index+1)
		}
	}
	l.zoneLimit = 1
	for !l.canFill(l.weights, 1) {
		l.zoneLimit++
	}
	l.usable = l.limitWeights(l.weights, l.findLength(l.weights))
	return l
}

// splitZones returns the part of weights of each zone.
func (l *layout) splitZones(weights []int) [][]int {
	zones := make([][]int, len(l.zoneEnds))
	start := 0
	for index, end := range l.zoneEnds {
		zones[index] = weights[start:end]
		start = end
	}
	return zones
}

func sumWeights(weights []int, limit int) (sum int) {
	for _, weight := range weights {
		sum += min(weight, limit)
	}
	return sum
}

// canFill reports whether weights suffices for groups whose weights sum to length.
func (l *layout) canFill(weights []int, length int) bool {
	sum := 0
	for _, zone := range l.splitZones(weights) {
		sum += min(sumWeights(zone, length), l.zoneLimit*length)
	}
	return sum >= l.replicaCount*length
}

// findLength returns the highest length that weights can fill.
func (l *layout) findLength(weights []int) int {
	return sort.Search(sumWeights(weights, slices.Max(weights)), func(length int) bool { return !l.canFill(weights, length+1) })
}

// limitWeights returns the part of weights that groups of the given length can use. The stores of a zone lose the same share.
func (l *layout) limitWeights(weights []int, length int) []int {
	limited := slices.Clone(weights)
	for _, zone := range l.splitZones(limited) {
		sum := sumWeights(zone, length)
		limit := min(sum, l.zoneLimit*length)
		for index, weight := range zone {
			weight = min(weight, length)
			zone[index] = weight * limit / max(sum, 1)
			// The later stores take the remainder of the division.
			sum -= weight
			limit -= zone[index]
		}
	}
	return limited
}

func (l *layout) isValid(group Group) bool {
	zoneCounts := map[string]int{"": 0}
	for _, name := range group.Names {
		index, isPresent := l.indexes[name]
		if !isPresent {
			return false
		}
		if zone := l.stores[index].Zone; zone != "" {
			zoneCounts[zone]++
		}
	}
	return len(group.Names) == l.replicaCount && slices.Max(slices.Collect(maps.Values(zoneCounts))) <= l.zoneLimit
}

// computeUnused returns the weight of each store that groups leaves.
func (l *layout) computeUnused(groups []Group) []int {
	unused := slices.Clone(l.weights)
	for _, group := range groups {
		for _, name := range group.Names {
			unused[l.indexes[name]] -= group.Weight
		}
	}
	return unused
}

// scaleGroups fits the weights of groups to those of their stores, which may have changed.
func (l *layout) scaleGroups(groups []Group) []Group {
	unused := l.computeUnused(groups)
	for groupIndex, group := range groups {
		scaled := make([]int, len(group.Names))
		for offset, name := range group.Names {
			index := l.indexes[name]
			scaled[offset] = group.Weight * l.weights[index] / max(l.weights[index]-unused[index], 1)
		}
		groups[groupIndex].Weight = slices.Min(scaled)
	}
	return slices.DeleteFunc(groups, func(group Group) bool { return group.Weight == 0 })
}

// computeWaste returns the usable weight that neither groups nor any further group takes.
// It adds a penalty for each store that gets far less than its part, as one that is added to the largest zone would.
func (l *layout) computeWaste(groups []Group) (waste int) {
	unused := l.computeUnused(groups)
	for index, added := range l.limitWeights(unused, l.findLength(unused)) {
		used := l.weights[index] - unused[index] + added
		waste += l.usable[index] - used + max(0, l.usable[index]-5*used/2)
	}
	return waste
}

// dissolveGroups removes the smallest groups whose stores are needed as partners for the unused weight, such as that
// of an added store. It also removes those that changes have accumulated beyond two for each store.
func (l *layout) dissolveGroups(groups []Group) []Group {
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Compare(a.Weight, b.Weight) })
	if len(groups) > 2*len(l.stores) {
		groups = groups[len(groups)-len(l.stores)/2:]
	}
	waste := l.computeWaste(groups)
	for index := 0; index < len(groups) && waste > toleratedWaste; {
		remaining := slices.Delete(slices.Clone(groups), index, index+1)
		remainingWaste := l.computeWaste(remaining)
		if remainingWaste >= waste-l.replicaCount { // Rounding gains up to that much.
			index++
			continue
		}
		groups = remaining
		waste = remainingWaste
	}
	return groups
}

// foldStores is McNaughton's wrap-around rule. It lays the stores end to end, each as long as its weight, and cuts that line into
// replicaCount rows. The stores above one another are a group. No store is longer than a row, and no zone than zoneLimit rows.
func (l *layout) foldStores(weights []int) (groups []Group) {
	length := l.findLength(weights)
	if length == 0 {
		return nil
	}
	var ends []int
	cuts := []int{0, length}
	end := 0
	for _, weight := range l.limitWeights(weights, length) {
		end += weight
		ends = append(ends, end)
		cuts = append(cuts, end%length)
	}
	slices.Sort(cuts)
	for index, cut := range cuts[1:] {
		group := Group{Weight: cut - cuts[index]}
		minWeight := MedianWeight
		for row := 0; row < l.replicaCount && group.Weight > 0; row++ {
			storeIndex := sort.SearchInts(ends, row*length+cut)
			group.Names = append(group.Names, l.stores[storeIndex].Name)
			minWeight = min(minWeight, l.weights[storeIndex])
		}
		if group.Weight > minWeight/minGroupFraction {
			slices.Sort(group.Names)
			groups = append(groups, group)
		}
	}
	return groups
}
