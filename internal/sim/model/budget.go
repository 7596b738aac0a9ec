package model

import (
	"math"

	"ledgersync/internal/engine"
)

const (
	// ledgersPerYear is at one ledger every 5 s.
	ledgersPerYear = 365 * 24 * 3600 / 5
	hoursPerMonth  = 365.0 * 24 / 12
	// maxDiskUse leaves a fifth of each disk for index merges and for the copies of a lost store.
	maxDiskUse = 0.8
	// minShardedStores is the number of stores from which the node has one more copy of the index.
	minShardedStores = 10
)

// Prices are in any one currency.
type Prices struct {
	WorkerCoreHour, StoreCoreHour, DiskGBMonth float64
	// MirrorGB and SourceGB are for the bytes of the mirrors and of the meta or clone sources, and ZoneGB for those between zones.
	MirrorGB, SourceGB, ZoneGB float64
	// MillionRequests is for the requests to mirrors and sources.
	MillionRequests float64
}

// Storage describes the node after the sync.
type Storage struct {
	// ReplicaBytes is one copy of the segments, objects and index.
	ReplicaBytes float64 `json:"replica_bytes"`
	// RequiredStores is the fewest stores whose disks hold RequiredBytes: all replicas, and any index shards. Each zone has as many.
	RequiredStores int     `json:"required_stores"`
	RequiredBytes  float64 `json:"required_bytes"`
	// GrowthBytes is what all replicas grow in a year at the load of the tip.
	GrowthBytes float64 `json:"growth_bytes_per_year"`
}

// Cost is in the currency of Prices.
type Cost struct {
	// Sync is the sum of the next six. Machines are paid for the whole sync, and Stores includes their disks.
	Sync     float64 `json:"sync"`
	Workers  float64 `json:"workers"`
	Stores   float64 `json:"stores"`
	Mirrors  float64 `json:"mirrors"`
	Sources  float64 `json:"sources"`
	Requests float64 `json:"requests"`
	Zones    float64 `json:"zones"`
	// Month is for Storage.RequiredStores with their disks.
	Month float64 `json:"month"`
}

// addTotals completes projection, which has its time, from the usage of the whole sync.
func (c *costs) addTotals(projection *Projection, used usage) {
	p := c.parameters
	projection.MirrorBytes, projection.SourceBytes = used[mirrorBytes], used[sourceBytes]
	projection.MirrorRequests, projection.SourceRequests = math.Round(used[mirrorRequests]), math.Round(used[sourceRequests])
	projection.StoreReceivedBytes, projection.StoreSentBytes = used[storeNetwork], used[storeEgress]
	projection.CoreSeconds = used[workerCPU] + used[storeCPU]
	// The two ends of a transfer are in independent zones.
	projection.ZoneBytes = used[internalBytes] * float64(p.Zones-1) / float64(p.Zones)
	projection.Storage = c.computeStorage()
	if p.Prices != (Prices{}) {
		projection.Cost = p.computeCost(projection)
	}
}

func (c *costs) computeStorage() Storage {
	p := c.parameters
	replicas, before := float64(p.getReplicas()), c.getLedgerBeforeLastSegment()
	storage := Storage{
		ReplicaBytes: p.getStoredGB() * 1e9, RequiredBytes: p.getStoredGB() * 1e9 * replicas,
		GrowthBytes: c.getReplayUsage(before, c.tip)[storeDisk] / float64(c.tip-before) * ledgersPerYear,
	}
	storage.RequiredStores = p.countStores(storage.RequiredBytes)
	if storage.RequiredStores >= minShardedStores && p.Engine != engine.NameNone && c.countThrough(c.tip) > 0 {
		storage.RequiredBytes += p.DatabaseGB * 1e9 * c.sumGB((*Era).getIndexBytes) / c.sumGB((*Era).getDatabaseBytes)
		storage.RequiredStores = p.countStores(storage.RequiredBytes)
	}
	return storage
}

// countStores returns the fewest stores that hold sizeBytes, with at least one for each replica and equally many in each zone.
func (p *Parameters) countStores(sizeBytes float64) int {
	storeCount := max(sizeBytes/(maxDiskUse*p.StoreDiskGB*1e9), float64(p.getReplicas()))
	return p.Zones * int(math.Ceil(storeCount/float64(p.Zones)))
}

func (p *Parameters) computeCost(projection *Projection) *Cost {
	hours := projection.Seconds / 3600
	storeHour := p.StoreCores*p.Prices.StoreCoreHour + p.StoreDiskGB*p.Prices.DiskGBMonth/hoursPerMonth
	cost := &Cost{
		Workers: hours * float64(p.Workers) * p.WorkerCores * p.Prices.WorkerCoreHour, Stores: hours * float64(p.Stores) * storeHour,
		Mirrors: projection.MirrorBytes / 1e9 * p.Prices.MirrorGB, Sources: projection.SourceBytes / 1e9 * p.Prices.SourceGB,
		Requests: (projection.MirrorRequests + projection.SourceRequests) / 1e6 * p.Prices.MillionRequests,
		Zones:    projection.ZoneBytes / 1e9 * p.Prices.ZoneGB, Month: hoursPerMonth * float64(projection.RequiredStores) * storeHour,
	}
	cost.Sync = cost.Workers + cost.Stores + cost.Mirrors + cost.Sources + cost.Requests + cost.Zones
	return cost
}
