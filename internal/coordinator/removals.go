package coordinator

import (
	"encoding/json"
	"slices"

	"ledgersync/internal/wire/protocol"
)

// maxUnconfiguredRemovalBytes is the share of maxSettingsBytes that each list of removals may use for sources that no known configuration has.
const maxUnconfiguredRemovalBytes = maxSettingsBytes / 8

// pruneRemovals returns settings without the oldest removals of sources that are not configured. The recent
// ones stay for a repeated command, and for a configuration that no leader has applied yet.
// settings does not tell which endpoints are configured, so configuredNetworkURLs holds those of the leader.
func pruneRemovals(settings protocol.NodeSettings, configuredNetworkURLs []string) protocol.NodeSettings {
	settings.RemovedMirrors = pruneRemovalList(settings.RemovedMirrors, func(removed string) bool {
		return findMirror(settings.Mirrors, removed) >= 0 ||
			slices.ContainsFunc(settings.MetaSources, func(config protocol.MirrorConfig) bool { return isRemovalOf(removed, config.URL) })
	})
	settings.RemovedNetworkURLs = pruneRemovalList(settings.RemovedNetworkURLs, func(removed string) bool { return slices.Contains(configuredNetworkURLs, removed) })
	return settings
}

// pruneRemovalList returns a copy of removals, which is in the order of the commands. It keeps the configured and the last elements.
func pruneRemovalList(removals []string, isConfigured func(string) bool) []string {
	pruned, sizeBytes := slices.Clone(removals), 0
	for index, removed := range slices.Backward(removals) {
		if isConfigured(removed) {
			continue
		}
		if sizeBytes > maxUnconfiguredRemovalBytes {
			pruned = slices.Delete(pruned, index, index+1)
		}
		encoded, _ := json.Marshal(removed)
		sizeBytes += len(encoded)
	}
	return pruned
}
