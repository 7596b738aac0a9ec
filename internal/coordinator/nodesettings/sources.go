package nodesettings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// findMirror returns the index of url in mirrors, whatever its credentials, or -1.
func findMirror(mirrors []protocol.MirrorConfig, url string) int {
	name := GetMirrorName(url)
	return slices.IndexFunc(mirrors, func(config protocol.MirrorConfig) bool { return config.URL == url || GetMirrorName(config.URL) == name })
}

// WithoutMirror returns a copy of mirrors that lacks url, whatever its credentials.
func WithoutMirror(mirrors []protocol.MirrorConfig, url string) []protocol.MirrorConfig {
	name := GetMirrorName(url)
	return slices.DeleteFunc(slices.Clone(mirrors), func(config protocol.MirrorConfig) bool { return GetMirrorName(config.URL) == name })
}

// GetMirrorName returns the URL by which statistics name a mirror. It is empty for an invalid URL.
func GetMirrorName(url string) string {
	name, _ := mirror.NormalizeURL(url)
	return name
}

// setSource adds or changes a mirror, or restores the configured meta source that config names.
func setSource(settings, configured *protocol.NodeSettings, config protocol.MirrorConfig, isUnchecked bool) error {
	known := slices.Concat(settings.Mirrors, configured.Mirrors)
	index := findMirror(known, config.URL)
	if metaSources := slices.Concat(settings.MetaSources, configured.MetaSources); findMirror(metaSources, config.URL) >= 0 {
		source := metaSources[findMirror(metaSources, config.URL)]
		if findMirror(settings.MetaSources, config.URL) < 0 {
			settings.MetaSources = append(slices.Clip(settings.MetaSources), source)
		}
		if index < 0 {
			return checkRestoredMetaSource(source, config)
		}
	}
	name, err := mirror.NormalizeURL(config.URL)
	if err != nil {
		return err
	}
	if index >= 0 && mirror.IsName(config.URL) {
		config.IsCloneSource = known[index].IsCloneSource
		if isUnchecked || mirror.IsCapChange(config) {
			config.URL = known[index].URL
		}
	}
	if httpclient.HasHiddenPath(config.URL) {
		if index < 0 {
			return fmt.Errorf("%s has a hidden path and is not a mirror of this node; give the full URL", name)
		}
		config.URL = known[index].URL
		config.IsCloneSource = known[index].IsCloneSource
	}
	config.IsAdded = true
	settings.Mirrors = append(WithoutMirror(settings.Mirrors, name), config)
	return nil
}

// removeSource removes the mirror and the meta source with url, which may be the name in status.
func removeSource(settings, configured *protocol.NodeSettings, url string) error {
	name, err := mirror.NormalizeURL(url)
	if err != nil {
		return err
	}
	known := slices.Concat(settings.Mirrors, settings.MetaSources, configured.Mirrors, configured.MetaSources)
	if findMirror(known, name) < 0 && !slices.Contains(settings.LastRemovals, name) {
		return fmt.Errorf("%s is not a mirror of this node", name)
	}
	remaining := WithoutMirror(settings.Mirrors, name)
	if len(remaining) == 0 {
		return fmt.Errorf("%s is the only mirror; add another first", name)
	}
	if slices.ContainsFunc(settings.Mirrors, isArchive) && !slices.ContainsFunc(remaining, isArchive) {
		return fmt.Errorf("%s is the only mirror, since a backup has no transactions files; add another first", name)
	}
	settings.Mirrors = remaining
	settings.MetaSources = WithoutMirror(settings.MetaSources, name)
	settings.LastRemovals = []string{name}
	return nil
}

// isArchive reports false for a backup, which is a clone source that is not the query URL of a node.
func isArchive(config protocol.MirrorConfig) bool {
	return !config.IsCloneSource || strings.HasPrefix(GetMirrorName(config.URL), "http")
}

// checkRestoredMetaSource refuses caps or credentials in requested that source lacks, since only the configuration changes those.
func checkRestoredMetaSource(source, requested protocol.MirrorConfig) error {
	hasSameURL := requested.URL == source.URL || mirror.IsName(requested.URL)
	hasSameCaps := cmp.Or(requested.MaxConcurrency, source.MaxConcurrency) == source.MaxConcurrency &&
		cmp.Or(requested.MaxClusterConcurrency, source.MaxClusterConcurrency) == source.MaxClusterConcurrency &&
		cmp.Or(requested.MaxMbitPerSecond, source.MaxMbitPerSecond) == source.MaxMbitPerSecond
	if hasSameURL && hasSameCaps {
		return nil
	}
	return fmt.Errorf("%s is a meta source; change its caps or credentials in meta_source, and run 'ledgersync settings apply'",
		datalake.GetName(source.URL))
}

// CheckMetaSourceRemains refuses a change from previous to next that leaves engineName without the meta source that it requires.
// A halted node may drop it, since the source may be the cause of the halt.
func CheckMetaSourceRemains(engineName string, isHalted bool, previous, next *protocol.NodeSettings) error {
	sources := previous.MetaSources
	if isHalted || !engine.RequiresMetaSource(engineName) {
		return nil
	}
	if len(sources) > 0 && len(next.MetaSources) == 0 {
		return fmt.Errorf("%s is the only meta source, and the engine %s requires one; "+
			"replace it in meta_source, and run 'ledgersync settings apply'", datalake.GetName(sources[0].URL), engineName)
	}
	return nil
}
