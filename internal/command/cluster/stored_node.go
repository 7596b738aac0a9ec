package cluster

import (
	"fmt"
	"slices"

	"ledgersync/internal/migration"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// ListStoreDirectories returns the directories of the stores of the previous run.
func (d *Directory) ListStoreDirectories() []string {
	var paths []string
	for _, index := range listStoreIndexes(d.Layout.StoreIndexes, d.Layout.Stores) {
		paths = append(paths, d.getPath(getProcessName(RoleStore, index)))
	}
	return paths
}

// ReadRecord returns the newest record of the members of the previous run, in any format, and modifies nothing. It fails with
// nodestate.ErrOtherNode if a member is another node's. It also refuses a coordinatorCount that omits every copy of the watermark.
func (d *Directory) ReadRecord(coordinatorCount int) (*protocol.Record, error) {
	paths := d.ListStoreDirectories()
	var retiredPaths []string
	d.retiredCoordinators = nil
	for index := range maxCoordinators {
		name := getProcessName(RoleCoordinator, index)
		if index < coordinatorCount {
			paths = append(paths, d.getPath(name))
		} else if index < d.Layout.Coordinators || slices.Contains(d.listIndexes(RoleCoordinator), index) {
			retiredPaths = append(retiredPaths, d.getPath(name))
			d.retiredCoordinators = append(d.retiredCoordinators, name)
		}
	}
	node, err := migration.InspectNode(vfs.OS{}, paths)
	if err != nil {
		return nil, err
	}
	isStated := d.Layout.NodeID != "" && node.NodeID != "" && !node.IsGenerated
	if isStated && node.NodeID != d.Layout.NodeID {
		return nil, fmt.Errorf("%w: its members have the node_id %q, but %s has %q",
			nodestate.ErrOtherNode, node.NodeID, layoutFileName, d.Layout.NodeID)
	}
	d.nodeID = node.NodeID
	d.settingsRevision = node.Record.Settings.Revision
	retired, err := migration.InspectNode(vfs.OS{}, retiredPaths)
	if err != nil {
		return nil, err
	}
	if ledger := retired.Record.Watermark.Ledger; ledger > node.Record.Watermark.Ledger {
		return nil, fmt.Errorf("--coordinators is %d, but only the other coordinators have the watermark %d; run once with --coordinators %d",
			coordinatorCount, ledger, maxCoordinators)
	}
	return &node.Record, nil
}

// migrateMembers converts the directories that an earlier release wrote. The layout already has the node's ID.
func (c *Cluster) migrateMembers() error {
	var storeNames []string
	for _, process := range c.ListProcesses(RoleStore) {
		storeNames = append(storeNames, process.Name)
	}
	for _, process := range slices.Concat(c.ListProcesses(RoleStore), c.ListProcesses(RoleCoordinator)) {
		if err := migration.AdoptDirectory(vfs.OS{}, process.Directory, c.directory.Layout.NodeID, storeNames); err != nil {
			return fmt.Errorf("%s: %w", process.Name, err)
		}
	}
	return nil
}
