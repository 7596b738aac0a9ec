package runner

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// syncOtherNode syncs the generated archive without faults, into the directory name. The caller must call Stop.
func (r *run) syncOtherNode(ctx context.Context, name string, coordinatorCount, storeCount int) (Cluster, *protocol.Status, error) {
	spec, err := r.newSpec()
	if err != nil {
		return nil, nil, err
	}
	archiveDirectory := r.environment.reference.ArchiveDirectory
	spec.Directory = filepath.Join(r.WorkDirectory, name)
	spec.Emulation = EmulationSettings{}
	spec.Coordinators = coordinatorCount
	spec.Node.Stores = storeCount
	spec.Node.Replicas = 0
	spec.Node.Mirrors = []string{archiveDirectory}
	spec.Node.NetworkURLs = nil
	spec.Anchors, err = archive.LoadAnchors(generator.GetTrustedHashesPath(filepath.Dir(archiveDirectory)), nil)
	if err = cmp.Or(err, spec.Node.ResolveCounts()); err != nil {
		return nil, nil, err
	}
	node, err := r.Backend.NewCluster(ctx, spec)
	if err != nil {
		return nil, nil, err
	}
	fmt.Fprintf(r.Diagnostics, "Syncing the %s node, with %d stores.\n", name, storeCount)
	node.Start()
	status, err := waitUntilSynced(ctx, node, r.StallTimeout)
	if err != nil {
		node.Stop()
		return nil, nil, err
	}
	return node, status, nil
}

func waitUntilSynced(ctx context.Context, node Cluster, stallTimeout time.Duration) (status *protocol.Status, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	observations := node.WatchStatus(ctx)
	stalled := time.NewTimer(stallTimeout)
	defer stalled.Stop()
	for status == nil || status.State != protocol.StateSynced {
		select {
		case observation := <-observations:
			if status == nil || observation.Progress.LedgersCommitted > status.Progress.LedgersCommitted {
				stalled.Reset(stallTimeout)
			}
			status = observation.Status
		case exit := <-node.GetExits():
			return nil, fmt.Errorf("%s ended: %w", exit.Name, exit.Err)
		case <-stalled.C:
			return nil, fmt.Errorf("it has stalled: %s", describeStatus(status))
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return status, nil
}
