package inventory

import (
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/coordinator/placement"
	"ledgersync/internal/wire/protocol"
)

// A store's weight is a power of 2^(1/levelsPerDoubling) times the median, so that nearly equal disks form equal groups.
const (
	levelsPerDoubling = 3
	maxLevel          = 6 * levelsPerDoubling
	// levelHysteresis is how far the capacity must be from the present level to change it. Free space fluctuates.
	levelHysteresis = 0.8
	// ampleCapacityFactor times the bytes of all stores is a capacity beyond which more gains a store no
	// weight. Nearly empty disks then share the work equally, whatever their sizes.
	ampleCapacityFactor = 8
)

// group is a replica group. It is a home group, in which segments stay, or a temporary one, which takes new
// segments while a store of a home group is not writable.
type group struct {
	stores []*Store
	// weight is 0 for a temporary group, and uploadWeight for a home group with a store that is not writable.
	weight, uploadWeight int
	// load is the sum of the loads of the segments whose Segment.group this is.
	load int64
}

// groupPlan is the result of placement.PlanGroups, with its input.
type groupPlan struct {
	stores   []placement.Store
	replicas int
	groups   []placement.Group
}

// RestoreGroups sets the home groups to those of an earlier leader. It must precede the first inventory.
func (t *Table) RestoreGroups(groups []placement.Group) { t.home = groupPlan{groups: groups} }

// GetHomeGroups returns the groups to which segments move. The result must not be modified.
func (t *Table) GetHomeGroups() []placement.Group { return t.home.groups }

// SetZone sets the zone of store.
func (t *Table) SetZone(store *Store, zone string) {
	if store.Zone != zone {
		store.Zone = zone
		t.markStore(store)
	}
}

// ListStores returns the members as other processes see them.
func (t *Table) ListStores() []protocol.StoreInfo {
	t.updateGroups()
	list := make([]protocol.StoreInfo, len(t.stores))
	for i, store := range t.stores {
		list[i] = protocol.StoreInfo{
			Member: store.Member, Connected: store.Condition == Connected, Writable: store.isWritable(), HasSlowDisk: store.HasSlowDisk,
			Zone: store.Zone,
		}
	}
	for index, g := range t.groups {
		for _, store := range g.stores {
			info := &list[slices.Index(t.stores, store)]
			info.Groups = append(info.Groups, protocol.GroupMembership{Index: index, Weight: g.uploadWeight})
		}
	}
	return list
}

// updateGroups plans the groups again if a store has come or gone, or has changed its zone, its capacity or its writability.
func (t *Table) updateGroups() {
	t.updateLevels()
	homeStores := t.listPlacementStores(func(store *Store) bool { return store.hasConnected && store.Condition != Lost && !store.Draining })
	// The capacity of an Unknown store is not known, so the groups of the last leader stand.
	hasHomeChanged := !t.HasUnknownStore() && !t.home.hasInput(homeStores, t.replicas)
	if hasHomeChanged {
		t.home = groupPlan{homeStores, t.replicas, t.planHomeGroups(homeStores)}
	}
	writableStores := t.listPlacementStores((*Store).isWritable)
	if !hasHomeChanged && !t.hasStoreListChanged && t.upload.hasInput(writableStores, t.replicas) {
		return
	}
	t.hasStoreListChanged = false
	t.upload = t.home
	if !t.home.hasInput(writableStores, t.replicas) {
		t.upload = groupPlan{writableStores, t.replicas, placement.PlanGroups(writableStores, t.replicas, t.home.groups)}
	}
	t.rebuildGroups()
}

// planHomeGroups derives groups from the present ones, and from those that the latest changes of the stores started from. It
// returns the ones that move fewer segments. Stores that come or go in quick succession thus get the groups of a single change.
func (t *Table) planHomeGroups(stores []placement.Store) []placement.Group {
	planned := placement.PlanGroups(stores, t.replicas, t.home.groups)
	if t.baseGroups != nil {
		if direct := placement.PlanGroups(stores, t.replicas, t.baseGroups); t.countHeld(direct) >= t.countHeld(planned) {
			return direct
		}
	}
	t.baseGroups = t.home.groups
	return planned
}

// countHeld returns the number of aligned ranges that groups hold already, each up to its share.
func (t *Table) countHeld(groups []placement.Group) (count int) {
	totalWeight := 0
	for _, g := range groups {
		totalWeight += g.Weight
	}
	for _, g := range groups {
		var indexes []*roaring.Bitmap
		for _, store := range t.stores {
			if slices.Contains(g.Names, store.Name) {
				indexes = append(indexes, &store.indexes)
			}
		}
		count += min(int(roaring.FastAnd(indexes...).GetCardinality()), t.fullCount*g.Weight/totalWeight)
	}
	return count
}

func (p *groupPlan) hasInput(stores []placement.Store, replicas int) bool {
	return p.replicas == replicas && slices.Equal(p.stores, stores)
}

// updateLevels follows the capacities of the connected stores.
func (t *Table) updateLevels() {
	var ampleBytes float64
	for _, store := range t.stores {
		ampleBytes += ampleCapacityFactor * float64(store.StoredBytes)
	}
	getCapacity := func(store *Store) float64 {
		return min(float64(store.StoredBytes)+float64(store.FreeBytes), ampleBytes)
	}
	var capacities []float64
	for _, store := range t.stores {
		if store.hasConnected && getCapacity(store) > 0 {
			capacities = append(capacities, getCapacity(store))
		}
	}
	slices.Sort(capacities)
	for _, store := range t.stores {
		if store.Condition != Connected || getCapacity(store) == 0 {
			continue
		}
		level := levelsPerDoubling * math.Log2(getCapacity(store)/capacities[len(capacities)/2])
		if math.Abs(level-store.level) > levelHysteresis {
			store.level = min(max(math.Round(level), -maxLevel), maxLevel)
		}
	}
}

func (t *Table) listPlacementStores(isListed func(*Store) bool) (stores []placement.Store) {
	for _, store := range t.stores {
		if isListed(store) {
			weight := int(placement.MedianWeight * math.Exp2(store.level/levelsPerDoubling))
			stores = append(stores, placement.Store{Name: store.Name, Zone: store.Zone, Weight: weight})
		}
	}
	return stores
}

// rebuildGroups makes t.groups and the segments' groups agree with the two plans. A group that remains keeps its segments.
func (t *Table) rebuildGroups() {
	storesByName := map[string]*Store{}
	for _, store := range t.stores {
		storesByName[store.Name] = store
		store.groups = nil
	}
	previous := t.groupsByKey
	t.groups = nil
	t.groupsByKey = map[string]*group{}
	for index, planned := range slices.Concat(t.home.groups, t.upload.groups) {
		stores := make([]*Store, len(planned.Names))
		for offset, name := range planned.Names {
			stores[offset] = storesByName[name]
		}
		// The groups of the last leader may be out of date.
		if len(stores) != t.replicas || slices.Contains(stores, nil) {
			continue
		}
		g := t.addGroup(strings.Join(planned.Names, "\x00"), stores, previous)
		if index < len(t.home.groups) {
			g.weight = planned.Weight
		} else {
			g.uploadWeight = planned.Weight
		}
	}
	for key, g := range previous {
		if t.groupsByKey[key] != g {
			g.stores = nil
		}
	}
	t.partlyHeld.Clear()
	for index, segments := range t.ranges {
		for _, segment := range segments {
			// The shares have changed, so a segment whose copies have not begun chooses again.
			if segment.mustChooseGroup() {
				t.setGroup(segment, nil)
				segment.hasLostGroup = true
			}
			t.preferHeldGroup(segment)
			if segment.hasLostGroup && slices.ContainsFunc(segment.holders, (*Store).isWritable) {
				t.partlyHeld.AddInt(index)
			}
		}
	}
	t.unsettled.AddRange(0, uint64(len(t.ranges)))
}

// addGroup returns the group of stores, which it takes from previous if it is there.
func (t *Table) addGroup(key string, stores []*Store, previous map[string]*group) *group {
	if g := t.groupsByKey[key]; g != nil {
		return g
	}
	g := previous[key]
	if g == nil {
		g = new(group)
	}
	*g = group{stores: stores, load: g.load}
	t.groups = append(t.groups, g)
	t.groupsByKey[key] = g
	for _, store := range stores {
		store.groups = append(store.groups, g)
	}
	return g
}

// setGroup sets the group in which segment is or will be. g may be nil.
func (t *Table) setGroup(segment *Segment, g *group) {
	segment.hasLostGroup = false
	if segment.group == g {
		return
	}
	if segment.group != nil {
		segment.group.load -= segment.load
	}
	if g != nil {
		g.load += segment.load
	}
	segment.group = g
	t.uncounted.AddInt(t.size.Index(segment.Range.First))
}

// preferHeldGroup ends the move or the repair of segment if another group holds it already.
func (t *Table) preferHeldGroup(segment *Segment) {
	if segment.isPlaced() {
		return
	}
	if held := segment.findHeldGroup(); held != nil {
		t.setGroup(segment, held)
	}
}

// findHeldGroup returns a group whose stores all hold the segment, a home group if there is one, or nil.
func (s *Segment) findHeldGroup() (held *group) {
	for _, store := range s.holders {
		for _, g := range store.groups {
			if g.countMissing(s) == 0 && (held == nil || held.weight == 0) {
				held = g
			}
		}
	}
	return held
}

// countMissing returns the number of the group's stores that lack segment.
func (g *group) countMissing(segment *Segment) (count int) {
	for _, store := range g.stores {
		if !slices.Contains(segment.holders, store) {
			count++
		}
	}
	return count
}

func (g *group) isCopying(segment *Segment) bool {
	return slices.ContainsFunc(g.stores, func(store *Store) bool { return store.isCopying(segment.Range) })
}

// hasStore is false for a nil g.
func (g *group) hasStore(store *Store) bool { return g != nil && slices.Contains(g.stores, store) }

// isPlaced reports whether every store of the segment's group holds it.
func (s *Segment) isPlaced() bool { return s.group != nil && s.group.countMissing(s) == 0 }

// sharesZone reports whether one of others is in the zone of s. A store without a zone shares none.
func (s *Store) sharesZone(others []*Store) bool {
	return s.Zone != "" && slices.ContainsFunc(others, func(other *Store) bool { return other != s && other.Zone == s.Zone })
}

// areInOneZone reports whether the loss of one zone would take all of stores.
func areInOneZone(stores []*Store) bool {
	return len(stores) > 0 && stores[0].Zone != "" && !slices.ContainsFunc(stores, func(s *Store) bool { return s.Zone != stores[0].Zone })
}

// mustChooseGroup reports whether s has a group that no longer exists, or to which no copy has begun.
func (s *Segment) mustChooseGroup() bool {
	if s.group == nil {
		return false
	}
	if s.group.stores == nil {
		return true
	}
	return !s.isPlaced() && !s.group.isCopying(s)
}
