package sourceuse

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/platform/wait"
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

// SumBandwidthCaps returns the bytes a second that mirrors may send, or 0 if one has no cap.
func SumBandwidthCaps(mirrors []protocol.MirrorConfig) (bytesPerSecond float64) {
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

// Fetcher is a process that has a share of the sources' caps.
type Fetcher struct {
	// Name is that of the process in its statistics.
	Name string
	// LeaseTime is when the process last got a new lease.
	LeaseTime time.Time
	// Wake is notified when the shares change.
	Wake wait.Signal
	// shares holds, by URL, the process's part of each cap of sharedSettings.
	shares         map[string]sourceShare
	sharedSettings *protocol.Settings
	// HasNewShares is true from a change of shares until the next ApplyShares.
	HasNewShares bool
}

// HasCaps reports whether a source of settings has a cap that the processes share.
func HasCaps(settings *protocol.Settings) bool {
	isCapped := func(config protocol.MirrorConfig) bool {
		return config.MaxMbitPerSecond > 0 || config.MaxClusterConcurrency > 0
	}
	return slices.ContainsFunc(settings.Mirrors, isCapped) || slices.ContainsFunc(settings.MetaSources, isCapped)
}

// DivideCaps divides each max_mbit_s and max_cluster_concurrency by the latest
// demands, once in a heartbeat and whenever a process has connected or got a lease.
func (u *Meter) DivideCaps(now time.Time, settings *protocol.Settings, workers, stores []*Fetcher) {
	fetchers := workers
	if settings.ReadThrough {
		fetchers = slices.Concat(workers, stores)
	}
	isOutdated := func(f *Fetcher) bool { return f.sharedSettings != settings || f.LeaseTime.After(u.shareTime) }
	if now.Sub(u.shareTime) < protocol.HeartbeatInterval && !slices.ContainsFunc(fetchers, isOutdated) {
		return
	}
	u.shareTime = now
	shares := make([]map[string]sourceShare, len(fetchers))
	for index := range shares {
		shares[index] = map[string]sourceShare{}
	}
	u.addShares(now, shares, fetchers, settings.Mirrors)
	u.addShares(now, shares, workers, settings.MetaSources)
	u.addRequestShares(now, shares, fetchers, settings.Mirrors)
	u.addRequestShares(now, shares, workers, settings.MetaSources)
	for index, f := range fetchers {
		f.sharedSettings = settings
		if !maps.Equal(f.shares, shares[index]) {
			f.shares = shares[index]
			f.HasNewShares = true
			f.Wake.Notify()
		}
	}
}

// addShares sets, by URL, the share of each of fetchers in each capped source.
func (u *Meter) addShares(now time.Time, shares []map[string]sourceShare, fetchers []*Fetcher, sources []protocol.MirrorConfig) {
	demands := make([]float64, len(fetchers))
	for _, source := range sources {
		if source.MaxMbitPerSecond == 0 {
			continue
		}
		name := nodesettings.GetMirrorName(source.URL)
		for index, f := range fetchers {
			demands[index] = u.last[statsKey{f.Name, name}].DemandMbitPerSecond
			if now.Sub(f.LeaseTime) < 2*protocol.HeartbeatInterval { // It cannot have reported the demand of its new lease.
				demands[index] = math.MaxFloat32
			}
		}
		for index, share := range divideCap(source.MaxMbitPerSecond, demands) {
			shares[index][source.URL] = sourceShare{mbitPerSecond: share}
		}
	}
}

// ApplyShares returns settings with the caps of the process. Until it has a share, it gets a negligible
// one of the bandwidth, and no request.
func (f *Fetcher) ApplyShares(settings protocol.Settings) *protocol.Settings {
	const initialShare = 1e-4
	for _, sources := range []*[]protocol.MirrorConfig{&settings.Mirrors, &settings.MetaSources} {
		*sources = slices.Clone(*sources)
		for index, source := range *sources {
			share := f.shares[source.URL]
			(*sources)[index].WithheldRequestCount = max(source.MaxClusterConcurrency-share.requestCount, 0)
			if source.MaxMbitPerSecond > 0 {
				(*sources)[index].MaxMbitPerSecond = cmp.Or(share.mbitPerSecond, initialShare*source.MaxMbitPerSecond)
			}
		}
	}
	f.HasNewShares = false
	return &settings
}
