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

// checkMetaSourceRemains refuses a change from previous to next that leaves engineName without the meta source that it requires.
// A halted node may drop it, since the source may be the cause of the halt.
func checkMetaSourceRemains(engineName string, isHalted bool, previous, next *protocol.NodeSettings) error {
	sources := previous.MetaSources
	if engine.RequiresMetaSource(engineName) && !isHalted && len(sources) > 0 && len(next.MetaSources) == 0 {
		return fmt.Errorf("%s is the only meta source, and the engine %s requires one; "+
			"replace it in meta_source, and run 'ledgersync settings apply'", datalake.GetName(sources[0].URL), engineName)
	}
	return nil
}

// listMetaStatus returns the use of the meta sources, which status lists after the mirrors.
func (u *mirrorUse) listMetaStatus(settings *protocol.NodeSettings) []protocol.MirrorStatus {
	sources := slices.Clone(settings.MetaSources)
	for index := range sources {
		sources[index].URL = datalake.GetName(sources[index].URL)
	}
	list := u.listStatus(sources)
	for index := range list {
		list[index].Kind = protocol.KindMetaSource
	}
	return list
}
