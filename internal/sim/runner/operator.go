package runner

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

const (
	// drainTimeout bounds one attempt of a drain, during which no fault ends.
	drainTimeout = 500 * time.Millisecond
	// rejoinDuration is how long a coordinator may take to vote again after status lists it as connected.
	rejoinDuration = 3 * time.Second
)

// coordinatorOutage lasts from a fault of a coordinator until it votes again.
type coordinatorOutage struct {
	isRestart   bool
	connectedAt time.Time // zero until status lists the coordinator as connected after the fault
}

// recordOutages starts an outage for each coordinator that fault has hit, and for each that is still copying the catalog.
func (i *injector) recordOutages(fault *plannedFault, coordinators []*cluster.Process) {
	for _, coordinator := range coordinators {
		_, err := os.Stat(filepath.Join(coordinator.Directory, "etcd", "learner"))
		if isLearner := err == nil; isLearner || i.affected[coordinator] == fault {
			isRestart := isLearner || fault.IsKilling() || fault.Action == scenario.ActionFillDisk
			i.outages[coordinator] = coordinatorOutage{isRestart: isRestart || i.outages[coordinator].isRestart}
		}
	}
}

// endOutages removes the outages of the coordinators that have been connected for rejoinDuration.
func (i *injector) endOutages(statuses []protocol.CoordinatorStatus, now time.Time) {
	isConnected := map[string]bool{}
	for _, status := range statuses {
		isConnected[status.Name] = status.Connected
	}
	for coordinator, outage := range i.outages {
		switch {
		case i.affected[coordinator] != nil || !isConnected[coordinator.Name]:
		case outage.connectedAt.IsZero():
			outage.connectedAt = now
			i.outages[coordinator] = outage
		case now.Sub(outage.connectedAt) >= rejoinDuration:
			delete(i.outages, coordinator)
		}
	}
}

// isColdStartAllowed reports whether docs/guarantees.md lets the present outages cause
// a cold start: they include a restart, and leave no majority of the coordinators.
func (i *injector) isColdStartAllowed(coordinatorCount int) bool {
	for _, outage := range i.outages {
		if outage.isRestart {
			return 2*len(i.outages) > coordinatorCount
		}
	}
	return false
}

// drainLostStores does what an operator must when a cold start waits for a store that never returns. cause is why
// status is withheld. It drains nothing after other faults, so that a needless cold start stalls the run.
func (i *injector) drainLostStores(ctx context.Context, cause string) {
	if !strings.HasPrefix(cause, "waiting for stores:") || !i.isColdStartAllowed(len(i.cluster.ListProcesses(cluster.RoleCoordinator))) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for _, store := range i.cluster.ListProcesses(cluster.RoleStore) {
		fault := i.affected[store]
		isLost := fault != nil && fault.DurationMilliseconds == nil && fault.IsDisconnecting()
		if isLost && strings.Contains(cause, store.Name) && i.cluster.DrainStore(ctx, store.Name) == nil {
			fault.report.DrainedStores = append(fault.report.DrainedStores, store.Name)
			i.printf("drained %s, for which a cold start waited", store.Name)
		}
	}
}
