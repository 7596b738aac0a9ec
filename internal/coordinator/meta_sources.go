package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// listProvenance returns how the first reported ledgers were obtained, in at most limit elements.
func (l *leader) listProvenance(limit int) []chain.Provenance {
	defaultMethod := chain.MethodFiles
	if engine.GetCapabilities(l.identity.Engine).Has(chain.CapabilityMeta) {
		defaultMethod = chain.MethodExecuted
	}
	runs := l.prefix.stitcher.ListProvenance(l.reported.Ledger, limit, defaultMethod)
	return l.prefix.stitcher.AppendFloorProvenance(runs, l.reported.Ledger, limit, func(index int) []*chain.Receipt {
		return collectReceipts(l.prefix.findReadableChain(index))
	})
}

// mergeMetaSources returns stored with each of configured added, or replacing the source with its URL.
func mergeMetaSources(stored, configured []protocol.MirrorConfig) []protocol.MirrorConfig {
	merged := slices.Clone(stored)
	for _, config := range configured {
		if index := findMirror(merged, config.URL); index >= 0 {
			merged[index] = config
		} else {
			merged = append(merged, config)
		}
	}
	return merged
}

// listMetaSources returns the meta sources that no command has removed.
func listMetaSources(settings *protocol.NodeSettings) []protocol.MirrorConfig {
	return slices.DeleteFunc(slices.Clone(settings.MetaSources), func(config protocol.MirrorConfig) bool {
		return slices.ContainsFunc(settings.RemovedMirrors, func(removed string) bool { return isRemovalOf(removed, config.URL) })
	})
}

// isRemovalOf reports whether removed, an element of RemovedMirrors, names the meta source url.
func isRemovalOf(removed, url string) bool {
	return datalake.GetName(removed) == datalake.GetName(url) || removed == mirror.GetLegacyName(url)
}

func isMetaSource(settings *protocol.NodeSettings, name string) bool {
	return slices.ContainsFunc(settings.MetaSources, func(config protocol.MirrorConfig) bool { return datalake.GetName(config.URL) == name })
}

// restoreMetaSource undoes the removal of the meta source url, and reports whether url is only that and no mirror.
func restoreMetaSource(settings *protocol.NodeSettings, url string) bool {
	name := datalake.GetName(url)
	for _, config := range settings.MetaSources {
		if datalake.GetName(config.URL) == name {
			settings.RemovedMirrors = slices.DeleteFunc(slices.Clone(settings.RemovedMirrors), func(removed string) bool { return isRemovalOf(removed, config.URL) })
		}
	}
	return isMetaSource(settings, name) && findMirror(slices.Concat(settings.Mirrors, settings.SetMirrors), url) < 0
}

// checkRestoredMetaSource refuses caps or credentials in requested that its meta source lacks, since only the configuration changes those.
func checkRestoredMetaSource(settings *protocol.NodeSettings, requested protocol.MirrorConfig) error {
	name := datalake.GetName(requested.URL)
	if slices.ContainsFunc(settings.MetaSources, func(config protocol.MirrorConfig) bool {
		return datalake.GetName(config.URL) == name && (requested.URL == config.URL || mirror.IsName(requested.URL)) &&
			cmp.Or(requested.MaxConcurrency, config.MaxConcurrency) == config.MaxConcurrency && cmp.Or(requested.MaxMbitPerSecond, config.MaxMbitPerSecond) == config.MaxMbitPerSecond
	}) {
		return nil
	}
	return fmt.Errorf("%s is a meta source; change its caps or credentials in meta_source, and restart the coordinators", name)
}

// checkMetaSourceRemains refuses a change from previous to next that leaves engineName without the meta source that it requires.
// A halted node may drop it, since the source may be the cause of the halt.
func checkMetaSourceRemains(engineName string, isHalted bool, previous, next *protocol.NodeSettings) error {
	if sources := listMetaSources(previous); engine.RequiresMetaSource(engineName) && !isHalted && len(sources) > 0 && len(listMetaSources(next)) == 0 {
		return fmt.Errorf("%s is the only meta source, and the engine %s requires one; add another to meta_source first", datalake.GetName(sources[0].URL), engineName)
	}
	return nil
}

// removeMetaSource reports whether url, which may be the name in status, is a meta source. If so it removes it.
func removeMetaSource(settings *protocol.NodeSettings, url string) bool {
	name := datalake.GetName(url)
	isKnown := isMetaSource(settings, name)
	if isKnown {
		settings.RemovedMirrors = append(withoutName(settings.RemovedMirrors, name), name)
	}
	return isKnown
}

// listMetaStatus returns the use of the meta sources, which status lists after the mirrors.
func (u *mirrorUse) listMetaStatus(settings *protocol.NodeSettings) []protocol.MirrorStatus {
	sources := listMetaSources(settings)
	for index := range sources {
		sources[index].URL = datalake.GetName(sources[index].URL)
	}
	list := u.listStatus(sources)
	for index := range list {
		list[index].Kind = protocol.KindMetaSource
	}
	return list
}
