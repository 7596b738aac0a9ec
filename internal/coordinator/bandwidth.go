package coordinator

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

// idleShare is the part of a cap that is divided equally, so that an idle process can start a request and show its demand.
const idleShare = 0.01

// divideCap returns a share of limit for each demand. They sum to limit. Each process gets its
// demand or as much as any other, and what nobody demands is divided equally.
func divideCap(limit float64, demands []float64) []float64 {
	shares, order := make([]float64, len(demands)), make([]int, len(demands))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(demands[a], demands[b]) })
	remaining := (1 - idleShare) * limit
	for position, index := range order {
		shares[index] = min(demands[index], remaining/float64(len(order)-position))
		remaining -= shares[index]
	}
	for index := range shares {
		shares[index] += (remaining + idleShare*limit) / float64(len(shares))
	}
	return shares
}

// sumBandwidthCaps returns the bytes a second that mirrors may send, or 0 if one has no cap.
func sumBandwidthCaps(mirrors []protocol.MirrorConfig) (bytesPerSecond float64) {
	for _, config := range mirrors {
		if config.MaxMbitPerSecond == 0 {
			return 0
		}
		bytesPerSecond += config.MaxMbitPerSecond * 1e6 / 8
	}
	return bytesPerSecond
}

// sourceShare is the part of one process in the caps of a source.
type sourceShare struct {
	mbitPerSecond float64
	requestCount  int
}

// fetcher is a process that has a share of the sources' caps.
type fetcher struct {
	*session
	name string // in mirrorUse
}

// shareBandwidth divides each max_mbit_s and max_cluster_concurrency by the latest
// demands, once in a heartbeat and whenever a process has connected or got a lease.
func (l *leader) shareBandwidth(now time.Time) {
	isCapped := func(config protocol.MirrorConfig) bool {
		return config.MaxMbitPerSecond > 0 || config.MaxClusterConcurrency > 0
	}
	if !slices.ContainsFunc(l.settings.Mirrors, isCapped) && !slices.ContainsFunc(l.settings.MetaSources, isCapped) {
		return
	}
	var fetchers []fetcher
	for _, name := range slices.Sorted(maps.Keys(l.workers.sessions)) {
		fetchers = append(fetchers, fetcher{&l.workers.sessions[name].session, workerPrefix + name})
	}
	workerCount := len(fetchers)
	for _, name := range slices.Sorted(maps.Keys(l.stores.sessions)) {
		if l.settings.ReadThrough {
			fetchers = append(fetchers, fetcher{&l.stores.sessions[name].session, storePrefix + name})
		}
	}
	isOutdated := func(f fetcher) bool { return f.sharedSettings != l.settings || f.leaseTime.After(l.shareTime) }
	if now.Sub(l.shareTime) < protocol.HeartbeatInterval && !slices.ContainsFunc(fetchers, isOutdated) {
		return
	}
	l.shareTime = now
	shares := make([]map[string]sourceShare, len(fetchers))
	for index := range shares {
		shares[index] = map[string]sourceShare{}
	}
	l.mirrorUse.addShares(now, shares, fetchers, l.settings.Mirrors)
	l.mirrorUse.addShares(now, shares, fetchers[:workerCount], l.settings.MetaSources)
	l.mirrorUse.addRequestShares(now, shares, fetchers, l.settings.Mirrors)
	l.mirrorUse.addRequestShares(now, shares, fetchers[:workerCount], l.settings.MetaSources)
	for index, f := range fetchers {
		f.sharedSettings = l.settings
		if !maps.Equal(f.shares, shares[index]) {
			f.shares = shares[index]
			f.hasNewShares = true
			f.wake.Notify()
		}
	}
}

// addShares sets, by URL, the share of each of fetchers in each capped source.
func (u *mirrorUse) addShares(now time.Time, shares []map[string]sourceShare, fetchers []fetcher, sources []protocol.MirrorConfig) {
	demands := make([]float64, len(fetchers))
	for _, source := range sources {
		if source.MaxMbitPerSecond == 0 {
			continue
		}
		name := getMirrorName(source.URL)
		for index, f := range fetchers {
			demands[index] = u.last[statsKey{f.name, name}].DemandMbitPerSecond
			if now.Sub(f.leaseTime) < 2*protocol.HeartbeatInterval { // It cannot have reported the demand of its new lease.
				demands[index] = math.MaxFloat32
			}
		}
		for index, share := range divideCap(source.MaxMbitPerSecond, demands) {
			shares[index][source.URL] = sourceShare{mbitPerSecond: share}
		}
	}
}

// applyShares returns settings with the caps of the session's process. Until it has a share, it gets a negligible
// one of the bandwidth, and no request.
func (s *session) applyShares(settings protocol.Settings) *protocol.Settings {
	const initialShare = 1e-4
	for _, sources := range []*[]protocol.MirrorConfig{&settings.Mirrors, &settings.MetaSources} {
		*sources = slices.Clone(*sources)
		for index, source := range *sources {
			share := s.shares[source.URL]
			(*sources)[index].WithheldRequestCount = max(source.MaxClusterConcurrency-share.requestCount, 0)
			if source.MaxMbitPerSecond > 0 {
				(*sources)[index].MaxMbitPerSecond = cmp.Or(share.mbitPerSecond, initialShare*source.MaxMbitPerSecond)
			}
		}
	}
	return &settings
}
