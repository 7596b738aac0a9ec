// Package model projects a sync from stated hardware. It steps the real
// scheduler through simulated time, against workers whose rates follow from unit
// costs and from the capacity of the CPUs, mirrors, network and store disks that
// they share. docs/sizing.md describes its assumptions, and journal/model.md its validation.
package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Limits of Parameters.
const (
	MaxWorkers = 4096
	MaxStores  = 1024
)

// Parameters describes a chain, its costs and the hardware. Sizes are as
// transferred or stored, that is, compressed.
type Parameters struct {
	Ledgers uint32
	// Load is the mean transactions of a ledger, by fraction of the chain.
	Load []scenario.LoadPoint
	// Upgrades are the protocols, by fraction of the chain.
	Upgrades []scenario.Upgrade
	// Eras are in ascending order, and the first has protocol 0.
	Eras []Era
	// OperationsPerTransaction converts Load to the unit of the scheduler's estimate.
	OperationsPerTransaction float64
	// HeaderGB, TransactionGB and ArchiveGB are the header files, the
	// transactions files and the whole archive. DatabaseGB is meta and indexes.
	HeaderGB, TransactionGB, ArchiveGB, DatabaseGB float64
	// StoredArchiveFraction is the share of the other archive files that a store cannot derive.
	StoredArchiveFraction float64
	// MetaSourceGB is the whole chain in a meta source.
	MetaSourceGB float64
	// SnapshotGB is the snapshot at the tip.
	SnapshotGB float64

	Engine string
	// MetaFromLedger, if not zero, is the first ledger that is closed from proven meta and not executed.
	// Ledgers from protocol 20 are in any case.
	MetaFromLedger uint32
	// RemoteLevel is the first level that chunks leave to the stores, or bucketlist.LevelCount for none.
	RemoteLevel int
	// IsClone takes every segment from another node.
	IsClone bool
	// MetaTransactionMicroseconds is the CPU time of a worker to prove and store the meta of a transaction.
	MetaTransactionMicroseconds float64
	// CloneSecondsPerGB is the CPU time of a worker to prove and index cloned segments.
	CloneSecondsPerGB float64
	// The CPU time of a worker. ReplayHours, if not zero, replaces the first
	// two by a total that is spread by transaction count and uses one core.
	TransactionMicroseconds, LedgerMicroseconds, ReplayHours float64
	// VerifySecondsPerGB is the CPU time to inflate, hash and rewrite fetched archive files.
	VerifySecondsPerGB float64
	// SnapshotSecondsPerGB is the CPU time of a worker to inflate, hash and index the buckets that it loads.
	SnapshotSecondsPerGB float64
	// ResidentSecondsPerGB is the CPU time of a worker to get the offers, pools and their owners from the stores, for each GB of state.
	ResidentSecondsPerGB float64
	// The CPU time of a store to receive segments, to load or merge a deep bucket, and to compress one into an object.
	StoreSecondsPerGB, BucketSecondsPerGB, ObjectSecondsPerGB float64
	// LookupMicroseconds is the CPU time of the stores to answer the lookups of a transaction.
	LookupMicroseconds float64
	// ColdLookupMicroseconds is their further CPU time for each entry that is not in the page cache.
	ColdLookupMicroseconds float64
	// StartupSeconds is the time from the start of the processes to the first lease.
	StartupSeconds float64

	Workers     int
	WorkerCores float64
	WorkerMbit  float64
	// HostCores, if not zero, is the cores of one machine that runs every role.
	// Its workers share snapshot buckets, and its stores one disk.
	HostCores        float64
	Stores, Replicas int
	StoreCores       float64
	StoreMbit        float64
	StoreDiskMB      float64 // a second
	// StoreDiskIOPS is the random reads of a store's disk a second, and StoreDiskGB its capacity.
	StoreDiskIOPS, StoreDiskGB float64
	StoreMemoryGB              float64
	// Zones is the number of zones over which the workers and the stores are evenly spread.
	Zones int
	// MTUBytes is the largest IP packet on the links of workers and stores.
	MTUBytes float64
	// MirrorMbit is the usable bandwidth of each mirror.
	MirrorMbit []float64
	// SourceMbit is the bandwidth of all meta or clone sources.
	SourceMbit float64
	// A meta source answers after SourceLatencyMilliseconds, and has SourceBatchLedgers in an object.
	SourceLatencyMilliseconds, SourceBatchLedgers float64
	// SourceRefetchFraction is the share of its objects that are fetched again because of its faults.
	SourceRefetchFraction float64
	// CrashFraction of the workers die, evenly spread over the sync, and restart after RestartSeconds.
	CrashFraction, RestartSeconds float64
	// ZoneLossFraction, if not zero, is the share of the transactions that are committed when one zone fails permanently.
	ZoneLossFraction float64
	SegmentLedgers   uint32
	Prices           Prices
}

func (p *Parameters) getReplicas() int {
	if p.Replicas == 0 {
		return min(2, p.Stores)
	}
	return p.Replicas
}

// countChunkSlots returns the number of chunks that a worker runs at once.
func (p *Parameters) countChunkSlots() int {
	const coresPerChunk = 2
	if p.HostCores > 0 {
		return 1
	}
	return int(math.Ceil(p.WorkerCores / coresPerChunk))
}

// getStoredGB returns the size of one replica. With meta, the transactions files and most others are derived.
func (p *Parameters) getStoredGB() float64 {
	if p.Engine == engine.NameNone {
		return p.ArchiveGB
	}
	return p.HeaderGB + p.DatabaseGB + p.StoredArchiveFraction*(p.ArchiveGB-p.HeaderGB-p.TransactionGB)
}

func (p *Parameters) getMirrorMbit() (total float64) {
	for _, mbit := range p.MirrorMbit {
		total += mbit
	}
	return total
}

// Validate returns an error that names the flag of the first invalid parameter.
func (p *Parameters) Validate() error {
	for _, rule := range []struct {
		flag             string
		value, low, high float64
	}{
		{"ledgers", float64(p.Ledgers), scenario.MinLedgers, scenario.MaxLedgers},
		{"header-gb", p.HeaderGB, 0, 1e6}, {"transaction-gb", p.TransactionGB, 0, 1e7},
		{"archive-gb", p.ArchiveGB, p.HeaderGB + p.TransactionGB, 1e8}, {"database-gb", p.DatabaseGB, 0, 1e8}, {"snapshot-gb", p.SnapshotGB, 0, 1e4},
		{"transaction-us", p.TransactionMicroseconds, 0, 1e7}, {"ledger-us", p.LedgerMicroseconds, 0.001, 1e8}, {"replay-hours", p.ReplayHours, 0, 1e6},
		{"verify-seconds-per-gb", p.VerifySecondsPerGB, 0.001, 1e4}, {"snapshot-seconds-per-gb", p.SnapshotSecondsPerGB, 0.001, 1e4},
		{"store-seconds-per-gb", p.StoreSecondsPerGB, 0.001, 1e4}, {"startup-seconds", p.StartupSeconds, 0, 1e5},
		{"workers", float64(p.Workers), 1, MaxWorkers}, {"worker-cores", p.WorkerCores, 0.01, 1024}, {"worker-mbit-s", p.WorkerMbit, 1, 1e7},
		{"host-cores", p.HostCores, 0, 4096}, {"stores", float64(p.Stores), 1, MaxStores}, {"replicas", float64(p.Replicas), 0, float64(p.Stores)},
		{"store-cores", p.StoreCores, 0.01, 1024}, {"store-mbit-s", p.StoreMbit, 1, 1e7}, {"store-disk-mb-s", p.StoreDiskMB, 1, 1e6},
		{"mirror-mbit-s (sum)", p.getMirrorMbit(), 1, 1e8}, {"mirror-mbit-s", slices.Min(append([]float64{0}, p.MirrorMbit...)), 0, 0},
		{"stored-archive-fraction", p.StoredArchiveFraction, 0, 1}, {"meta-source-gb", p.MetaSourceGB, 0, 1e8}, {"source-mbit-s", p.SourceMbit, 1, 1e8},
		{"meta-from-ledger", float64(p.MetaFromLedger), 0, float64(p.Ledgers)}, {"meta-transaction-us", p.MetaTransactionMicroseconds, 0, 1e7},
		{"clone-seconds-per-gb", p.CloneSecondsPerGB, 0.001, 1e4},
		{"remote-level", float64(p.RemoteLevel), bucketlist.MinDeepLevel, bucketlist.LevelCount},
		{"resident-seconds-per-gb", p.ResidentSecondsPerGB, 0, 1e4}, {"lookup-us", p.LookupMicroseconds, 0, 1e7},
		{"bucket-seconds-per-gb", p.BucketSecondsPerGB, 0.001, 1e4}, {"object-seconds-per-gb", p.ObjectSecondsPerGB, 0.001, 1e4},
		{"cold-lookup-us", p.ColdLookupMicroseconds, 0, 1e7}, {"zones", float64(p.Zones), 1, MaxStores},
		{"store-disk-iops", p.StoreDiskIOPS, 1, 1e9}, {"store-disk-gb", p.StoreDiskGB, 1, 1e8}, {"store-memory-gb", p.StoreMemoryGB, 0, 1e6},
		{"source-latency-ms", p.SourceLatencyMilliseconds, 0, 1e5}, {"source-batch-ledgers", p.SourceBatchLedgers, 1, 1e6},
		{"source-refetch-fraction", p.SourceRefetchFraction, 0, 100},
		{"price-worker-core-hour", p.Prices.WorkerCoreHour, 0, 1e9}, {"price-store-core-hour", p.Prices.StoreCoreHour, 0, 1e9},
		{"price-disk-gb-month", p.Prices.DiskGBMonth, 0, 1e9}, {"price-zone-gb", p.Prices.ZoneGB, 0, 1e9},
		{"price-mirror-gb", p.Prices.MirrorGB, 0, 1e9}, {"price-source-gb", p.Prices.SourceGB, 0, 1e9},
		{"price-million-requests", p.Prices.MillionRequests, 0, 1e9},
		{"mtu-bytes", p.MTUBytes, 576, 65535}, {"zone-loss-fraction", p.ZoneLossFraction, 0, 1},
		{"crash-fraction", p.CrashFraction, 0, 1}, {"restart-seconds", p.RestartSeconds, 0, 1e6},
		{"segment-ledgers", float64(p.SegmentLedgers), chain.CheckpointLedgers, 4096},
	} {
		if math.IsNaN(rule.value) || rule.value < rule.low || rule.value > rule.high {
			return fmt.Errorf("--%s is %v, expected %v to %v", rule.flag, rule.value, rule.low, rule.high)
		}
	}
	if p.SegmentLedgers%chain.CheckpointLedgers != 0 {
		return fmt.Errorf("--segment-ledgers is %d, expected a multiple of %d", p.SegmentLedgers, chain.CheckpointLedgers)
	}
	if !slices.Contains([]string{engine.NameReplay, engine.NameMeta, engine.NameNone}, p.Engine) {
		return fmt.Errorf("--engine is %q, expected %s, %s or %s", p.Engine, engine.NameReplay, engine.NameMeta, engine.NameNone)
	}
	return p.validateZoneLoss()
}

// validateZoneLoss refuses the loss of a zone that the node would not survive, or that is not simulated.
func (p *Parameters) validateZoneLoss() error {
	const minZones = 3
	switch {
	case p.ZoneLossFraction == 0:
	case p.IsClone:
		return errors.New("--zone-loss-fraction is not supported with --clone")
	case p.Zones < minZones:
		return fmt.Errorf("--zones is %d, expected at least %d with --zone-loss-fraction", p.Zones, minZones)
	case p.getReplicas() < 2:
		return fmt.Errorf("--replicas is %d, expected at least 2 with --zone-loss-fraction", p.getReplicas())
	}
	return nil
}
