package runner

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const (
	// zoneFailoverTime is how long queries may fail after the fault of a zone.
	zoneFailoverTime = 5 * time.Second
	// zoneRecoveryTimeout is how long the fault of a zone waits for status to say that the node would survive it.
	zoneRecoveryTimeout = 20 * time.Second
)

// selectZone returns the processes of the zone that the fewest faults have hit, and among those of the leader's.
// It returns nil while a process of each has a fault. A fault with at_progress also waits until the node has recovered from earlier ones.
func (i *injector) selectZone(fault *plannedFault, status *protocol.Status) []*Process {
	ranks := map[string]int{} // by zone; the lowest is hit
	for _, other := range i.faults {
		if other.Role == scenario.RoleZone && other.targets != nil {
			ranks[other.targets[0].Zone] += 2
		}
	}
	processes := i.cluster.ListProcesses()
	if index := slices.IndexFunc(processes, func(process *Process) bool { return process.Name == status.Leader }); index >= 0 {
		ranks[processes[index].Zone]--
	}
	isBusy := map[string]bool{}
	for _, process := range processes {
		other := i.affected[process]
		isBusy[process.Zone] = isBusy[process.Zone] || other != nil && other.Role == scenario.RoleZone
	}
	candidates := slices.DeleteFunc(slices.Clone(processes), func(process *Process) bool {
		isExcluded := fault.Indexes != nil && process.Zone != cluster.FormatZone(fault.Indexes[0])
		return isExcluded || isBusy[process.Zone] || i.affected[process] != nil || !process.IsRunning()
	})
	if len(candidates) == 0 {
		return nil
	}
	zone := slices.MinFunc(candidates, func(a, b *Process) int { return ranks[a.Zone] - ranks[b.Zone] }).Zone
	if fault.previous == nil && !i.isReadyForZoneFault(zone, status) {
		return nil
	}
	return slices.DeleteFunc(candidates, func(process *Process) bool { return process.Zone != zone })
}

func (i *injector) isReadyForZoneFault(zone string, status *protocol.Status) bool {
	if slices.ContainsFunc(i.faults, (*plannedFault).isTemporarilyActive) {
		return false
	}
	if last := i.getLastDisturbanceTime(); last.IsZero() || time.Since(last) > zoneRecoveryTimeout {
		return true
	}
	return slices.ContainsFunc(status.Zones, func(listed protocol.ZoneStatus) bool { return listed.Name == zone && listed.SurvivesLoss })
}

func isPlaced(status *protocol.Status) bool {
	return status.Progress.SegmentsUnderReplicated == 0 && status.Placement.SegmentsMisplaced == 0
}

// measureRestoration records when status first shows that the copies of the zone of fault are replaced, or back.
func (i *injector) measureRestoration(fault *plannedFault, status *protocol.Status) {
	if fault.Role == scenario.RoleZone && fault.report.RestorationSeconds == 0 && isPlaced(status) && i.areStoresAsExpected(status) {
		fault.report.RestorationSeconds = time.Since(fault.firedAt).Seconds()
	}
}

// areStoresAsExpected reports whether status lists exactly the stores without a fault as connected.
func (i *injector) areStoresAsExpected(status *protocol.Status) bool {
	return !slices.ContainsFunc(selectRole(i.cluster, cluster.RoleStore), func(store *Process) bool {
		isConnected := slices.ContainsFunc(status.Stores, func(s protocol.StoreStatus) bool { return s.Name == store.Name && s.Connected })
		return isConnected != (i.affected[store] == nil)
	})
}

// expectsPlacement reports whether the node has zones and can place every segment: only whole zones are lost, and enough stores remain.
func (i *injector) expectsPlacement(status *protocol.Status) bool {
	storeCount := 0
	for _, store := range selectRole(i.cluster, cluster.RoleStore) {
		fault := i.affected[store]
		if store.Zone == "" || fault != nil && fault.Role != scenario.RoleZone {
			return false
		}
		if fault == nil {
			storeCount++
		}
	}
	return storeCount >= status.Replicas
}

func (i *injector) isPlacementRestored(status *protocol.Status) bool {
	return !i.expectsPlacement(status) || isPlaced(status) && i.areStoresAsExpected(status)
}

func listSegments(store *Process) (segments []chain.Range) {
	for _, path := range listFiles(store.GetFS(), filepath.Join(store.Directory, "segments"), segmentstore.FileSuffix) {
		segments = append(segments, parseSegmentPath(path))
	}
	return segments
}

// checkZoneCopies finds every ledger up to the watermark on the disks of as many running zones as there are replicas, or of all.
func (r *run) checkZoneCopies(status *protocol.Status) {
	if !r.injector.expectsPlacement(status) {
		return
	}
	ledgersByZone := map[string]*roaring.Bitmap{}
	for _, store := range selectRole(r.cluster, cluster.RoleStore) {
		if r.injector.affected[store] != nil {
			continue
		}
		if ledgersByZone[store.Zone] == nil {
			ledgersByZone[store.Zone] = roaring.New()
		}
		for _, ledgers := range listSegments(store) {
			ledgersByZone[store.Zone].AddRange(uint64(ledgers.First), uint64(ledgers.Last)+1)
		}
	}
	expectedCount := min(status.Replicas, len(ledgersByZone))
	for ledger := uint32(1); ledger <= uint32(status.Watermark); ledger++ {
		zoneCount := 0
		for _, ledgers := range ledgersByZone {
			if ledgers.Contains(ledger) {
				zoneCount++
			}
		}
		if zoneCount < expectedCount {
			r.report.addViolation(checker.ViolationWrongPlacement, "zones with ledger %d: expected %d, actual %d", ledger, expectedCount, zoneCount)
			return
		}
	}
}

func (f *plannedFault) isZonePartition() bool {
	return f.Role == scenario.RoleZone && f.Action == scenario.ActionPartition && f.targets != nil
}

func (f *plannedFault) recordIsolatedSegments() {
	for _, target := range f.targets {
		if f.isZonePartition() && target.Role == cluster.RoleStore {
			f.isolatedSegments = append(f.isolatedSegments, listSegments(target)...)
		}
	}
}

// checkIsolatedZones applies to three or more zones, since with fewer the isolated one may have the majority.
func (r *run) checkIsolatedZones(history []*checker.Operation) {
	for _, fault := range r.injector.faults {
		if fault.isZonePartition() && r.Scenario.Cluster.Zones >= 3 {
			violations := checker.CheckIsolation(history, fault.getDisturbance(), fault.isolatedSegments, zoneFailoverTime)
			r.report.Violations = append(r.report.Violations, violations...)
		}
	}
}
