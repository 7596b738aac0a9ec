package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/wire/protocol"
)

// updateSettings replaces what the sessions distribute if it is out of date, and then wakes them.
func (l *leader) updateSettings(now time.Time) {
	if !l.hasIdentity() {
		return
	}
	node := &l.nodeSettings
	settings := &protocol.Settings{
		Identity: l.identity, Replicas: node.Replicas, NetworkURLs: node.NetworkURLs,
		Mirrors: l.selectMirrors(slices.Clone(node.Mirrors)), MetaSources: slices.Clone(node.MetaSources), CloneSources: l.listCloneSourceURLs(),
		TransientTimeout: node.TransientTimeout, ReadThrough: l.options.ReadThrough, RemoteLevel: l.options.getRemoteLevel(),
	}
	// Until the stores have connected, the processes keep their last list. Each connection would otherwise cost
	// a plan of the replica groups, and a message to every worker that stops its uploads to the other stores.
	var storeList []protocol.StoreInfo
	if l.isWorking {
		storeList = l.prefix.Table.ListStores()
	}
	if l.distribution.Update(settings, storeList) {
		l.stores.Distribute(l.distribution)
		l.workers.Distribute(l.distribution)
	}
	if current := l.distribution.Settings; sourceuse.HasCaps(current) {
		l.sourceUse.DivideCaps(now, current, l.workers.ListFetchers(), l.stores.ListFetchers())
	}
}
