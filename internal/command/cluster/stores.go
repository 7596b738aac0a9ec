package cluster

import (
	"fmt"
	"slices"
	"strconv"

	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/wire/protocol"
)

// SelectStores sets the stores that s runs: the members and draining stores of record, then those of the previous run with the drained ones last, then new ones.
func (s *Spec) SelectStores(previous Layout, record *protocol.Record) error {
	var indexes []int
	for _, store := range record.Stores {
		if store.State == protocol.MemberRemoved {
			s.drainedStores = append(s.drainedStores, store.Name)
		} else if index, isProcess := parseProcessName(RoleStore, store.Name); isProcess {
			indexes = append(indexes, index)
		}
	}
	if slices.Sort(indexes); len(indexes) > s.Node.Stores {
		return fmt.Errorf("--stores is %d, but %s holds part of the node; remove it first with 'ledgersync store drain'",
			s.Node.Stores, getProcessName(RoleStore, indexes[s.Node.Stores]))
	}
	earlier := listStoreIndexes(previous.StoreIndexes, previous.Stores)
	candidates := listStoreIndexes(nil, s.Node.Stores+len(s.drainedStores))
	activeEarlier := slices.DeleteFunc(slices.Clone(earlier), s.isDrained)
	for _, index := range slices.Concat(activeEarlier, earlier, slices.DeleteFunc(candidates, s.isDrained)) {
		if len(indexes) < s.Node.Stores && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	if slices.Sort(indexes); !slices.Equal(indexes, listStoreIndexes(nil, s.Node.Stores)) {
		s.storeIndexes = indexes
	}
	return nil
}

func (s *Spec) isDrained(index int) bool {
	return slices.Contains(s.drainedStores, getProcessName(RoleStore, index))
}

// CheckReplicas returns an error if the stores of SelectStores cannot hold the replicas. A drained store runs, but takes no segments.
func (s *Spec) CheckReplicas() error {
	activeCount := len(slices.DeleteFunc(listStoreIndexes(s.storeIndexes, s.Node.Stores), s.isDrained))
	if activeCount >= s.Node.Replicas {
		return nil
	}
	return fmt.Errorf("--replicas is %d, but only %d of the %d stores are not drained; raise --stores, or lower --replicas",
		s.Node.Replicas, activeCount, s.Node.Stores)
}

// listStoreIndexes returns a copy of indexes, or 0 to count-1 if that is empty.
func listStoreIndexes(indexes []int, count int) []int {
	if indexes = slices.Clone(indexes); len(indexes) == 0 {
		for index := range count {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ShareQueryPort leaves the shared query port to the stores that status lists, since a drained
// store is never ready. It restarts each store that must leave or join the port.
func (c *Cluster) ShareQueryPort(status *protocol.Status) {
	for _, process := range c.ListProcesses(RoleStore) {
		isListed := slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Name == process.Name })
		if c.setPortSharing(process, isListed) {
			process.Stop(stopGracePeriod)
			process.Start()
		}
	}
}

// setPortSharing makes the next run of a store serve on the shared port, or else on a free loopback port. It reports whether that is a change.
func (c *Cluster) setPortSharing(process *Process, isShared bool) bool {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	files, address := c.files[:1], "127.0.0.1:0"
	if isShared {
		files, address = c.files, endpoint.DescriptorPrefix+strconv.Itoa(queryDescriptor)
	}
	variable := config.GetVariableName("listen") + "=" + address
	hasChanged := process.listenVariable != variable
	process.files, process.listenVariable = files, variable
	return hasChanged
}
