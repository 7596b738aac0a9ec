package coordinator

import (
	"maps"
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
		storeList = l.prefix.table.ListStores()
	}
	if l.distribute(settings, storeList) {
		l.stores.wakeSessions()
		l.workers.wakeSessions()
	}
	l.shareBandwidth(now)
}

// shareBandwidth divides the sources' caps among the connected processes.
func (l *leader) shareBandwidth(now time.Time) {
	if !sourceuse.HasCaps(l.settings) {
		return
	}
	var workers, stores []*sourceuse.Fetcher
	for _, name := range slices.Sorted(maps.Keys(l.workers.sessions)) {
		workers = append(workers, &l.workers.sessions[name].fetcher)
	}
	for _, name := range slices.Sorted(maps.Keys(l.stores.sessions)) {
		stores = append(stores, &l.stores.sessions[name].fetcher)
	}
	l.sourceUse.DivideCaps(now, l.settings, workers, stores)
}
