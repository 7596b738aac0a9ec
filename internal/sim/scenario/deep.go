package scenario

import (
	"cmp"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// IsHalting reports whether the file halts a sync. Replay recomputes the others.
func (f NoGoodCopy) IsHalting() bool {
	return f.Category != CategoryDeepState && f.Category != CategoryDeepBucket
}

// HasRemoteLevel reports whether the chunks leave deep levels to the stores.
func (c *Cluster) HasRemoteLevel() bool {
	isDeep := c.RemoteLevel >= bucketlist.MinDeepLevel && c.RemoteLevel < bucketlist.LevelCount
	return isDeep && engine.ComputesState(cmp.Or(c.Engine, engine.NameReplay))
}

// GetNoGoodCopyCheckpoint returns the checkpoint of file. For a deep file, that is the first one after file.At at which
// Cluster.RemoteLevel receives a curr that is stored. The file is the state file of that checkpoint, or that curr.
func (s *Scenario) GetNoGoodCopyCheckpoint(file NoGoodCopy) chain.Sequence {
	checkpoint := s.Chain.GetCheckpointAt(file.At)
	for isFound := file.IsHalting(); !isFound; isFound = segment.IsStoredMerge(s.Cluster.RemoteLevel, checkpoint) {
		checkpoint = bucketlist.GetNextDeepChange(checkpoint, s.Cluster.RemoteLevel)
	}
	return checkpoint
}

// validateDeepLevels requires a valid chain.
func (s *Scenario) validateDeepLevels(v *validator) {
	if s.Cluster.RemoteLevel != 0 {
		checkRange(v, "cluster.remote_level", s.Cluster.RemoteLevel, bucketlist.MinDeepLevel, bucketlist.LevelCount)
	}
	requireRemoteLevel := func(key, value string) {
		if !s.Cluster.HasRemoteLevel() {
			v.fail("%s=%q needs the replay or the meta engine, and a cluster.remote_level below %d", key, value, bucketlist.LevelCount)
		}
	}
	for index, file := range s.NoGoodCopy {
		if file.IsHalting() {
			continue
		}
		if requireRemoteLevel(fmt.Sprintf("no_good_copy[%d].category", index), file.Category); v.err == nil && s.GetNoGoodCopyCheckpoint(file) > s.Chain.Ledgers {
			v.fail("no_good_copy[%d].at=%v selects checkpoint %d, expected at most chain.ledgers=%d", index, file.At, s.GetNoGoodCopyCheckpoint(file), s.Chain.Ledgers)
		}
	}
	for index, fault := range s.ProcessFaults {
		prefix := fmt.Sprintf("process_faults[%d].", index)
		if fault.Stage == StageLookup {
			requireRemoteLevel(prefix+"stage", fault.Stage)
			checkChoice(v, prefix+"role", fault.Role, RoleStore)
		}
		if fault.IsStoreCacheFault() {
			requireRemoteLevel(prefix+"file", fault.File)
		}
	}
}

// IsStoreCacheFault reports whether f damages the buckets from which a store answers lookups.
func (f *ProcessFault) IsStoreCacheFault() bool { return f.File == FileCache && f.Role == RoleStore }
