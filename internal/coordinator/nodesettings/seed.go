// Package nodesettings derives the settings of a node from the configuration and from the operator's commands. It keeps no state.
package nodesettings

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// Defaults of the settings.
const (
	DefaultTransientTimeout = mirror.DefaultTransientTimeout
	DefaultPublishGrace     = 5 * time.Minute
)

// Configuration is the settings in one coordinator's configuration file, without defaults.
type Configuration struct {
	protocol.NodeSettings
	// Name is that of the coordinator.
	Name string
	// MinRevision, unless it is 0, makes the configuration replace settings of a lower revision.
	MinRevision uint64
}

// Seed returns the configured settings, with the mirrors that commands have added to those of record.
func Seed(record *protocol.Record, options *Configuration) protocol.NodeSettings {
	stored := &record.Settings
	seeded := applyConfiguration(*stored, &options.NodeSettings)
	seeded.Revision = max(1, options.MinRevision)
	for _, config := range stored.Mirrors {
		if config.IsAdded && findMirror(seeded.Mirrors, config.URL) < 0 {
			seeded.Mirrors = append(slices.Clip(seeded.Mirrors), config)
		}
	}
	// A migrated record may have ledgers and only the effects of the mirror commands. The leader then estimates its replicas.
	if stored.Revision == 0 && options.MinRevision == 0 {
		for _, name := range stored.LastRemovals {
			seeded.Mirrors = WithoutMirror(seeded.Mirrors, name)
		}
		for _, config := range stored.Mirrors {
			seeded.Mirrors = append(WithoutMirror(seeded.Mirrors, config.URL), config)
		}
		if record.Watermark.Ledger > 0 {
			seeded.Replicas = 0
			return seeded
		}
	}
	seeded.Replicas = cmp.Or(seeded.Replicas, GetDefaultReplicas(record))
	return seeded
}

// GetDefaultReplicas returns 2, or 1 if record has fewer active stores.
func GetDefaultReplicas(record *protocol.Record) int {
	return min(2, max(1, CountActiveStores(record)))
}

// CountActiveStores returns the number of stores in record that are neither draining nor removed.
func CountActiveStores(record *protocol.Record) (count int) {
	for _, store := range record.Stores {
		if store.State == protocol.MemberActive {
			count++
		}
	}
	return count
}
