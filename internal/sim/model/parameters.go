// Package model projects a sync from stated hardware. It steps the real
// scheduler through simulated time, against workers whose rates follow from unit
// costs and from the capacity of the CPUs, mirrors, network and store disks that
// they share. docs/sizing.md describes its assumptions and its validation.
package model

import (
	"fmt"
	"math"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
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
	// HeaderGB, TransactionGB and ArchiveGB are the header files, the
	// transactions files and the whole archive. DatabaseGB is meta and indexes.
	HeaderGB, TransactionGB, ArchiveGB, DatabaseGB float64
	// SnapshotGB is the snapshot at the tip.
	SnapshotGB float64

	Engine string
	// The CPU time of a worker. ReplayHours, if not zero, replaces the first
	// two by a total that is spread by transaction count and uses one core.
	TransactionMicroseconds, LedgerMicroseconds, ReplayHours float64
	// VerifySecondsPerGB is the CPU time to inflate, hash and rewrite fetched archive files.
	VerifySecondsPerGB float64
	// SnapshotSecondsPerGB is the CPU time to inflate, hash and index a snapshot.
	SnapshotSecondsPerGB float64
	StoreSecondsPerGB    float64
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
	// MTUBytes is the largest IP packet on the links of workers and stores.
	MTUBytes float64
	// MirrorMbit is the usable bandwidth of each mirror.
	MirrorMbit []float64
	// CrashFraction of the workers die, evenly spread over the sync, and restart after RestartSeconds.
	CrashFraction, RestartSeconds float64
	SegmentLedgers                uint32
}

// newMeasuredParameters returns the unit costs that docs/sizing.md reports, and default hardware.
func newMeasuredParameters() Parameters {
	return Parameters{
		Engine: engine.NameReplay, TransactionMicroseconds: 42, LedgerMicroseconds: 20,
		VerifySecondsPerGB: 80, SnapshotSecondsPerGB: 17, StoreSecondsPerGB: 4.5, StartupSeconds: 0.4,
		WorkerCores: 2, WorkerMbit: 10_000, StoreCores: 16, StoreMbit: 10_000, StoreDiskMB: 1200, MTUBytes: 1500,
		SegmentLedgers: uint32(chain.DefaultSegmentSize),
	}
}

// NewPublicParameters describes 48M ledgers of Stellar's public network on 256
// workers, with six mirrors of 2 Gbit/s of which one is slow and one useless.
func NewPublicParameters() Parameters {
	p := newMeasuredParameters()
	p.Ledgers = 48_000_000
	p.Load = []scenario.LoadPoint{{0, 0}, {0.2, 0.1}, {0.42, 12}, {0.62, 110}, {0.795, 330}, {0.8, 820}, {0.806, 820}, {0.81, 330}, {1, 320}}
	p.HeaderGB, p.TransactionGB, p.ArchiveGB, p.DatabaseGB, p.SnapshotGB = 60, 8400, 30_000, 30_000, 12
	p.Workers, p.Stores, p.MirrorMbit = 256, 16, []float64{2000, 2000, 2000, 2000, 200, 0}
	p.CrashFraction, p.RestartSeconds = 0.05, 120
	return p
}

// unlimitedMbit stands for a mirror without a cap: about what a loopback connection carries.
const unlimitedMbit = 12_000

// NewScenarioParameters describes a scenario on one machine with hostCores
// cores. The sizes are those of generated chains.
func NewScenarioParameters(description *scenario.Scenario, hostCores int) Parameters {
	p := newMeasuredParameters()
	p.Ledgers, p.Load = uint32(description.Chain.Ledgers), description.Chain.Load
	ledgers, transactions := float64(p.Ledgers), newLoadCurve(&p).countThrough(chain.Sequence(p.Ledgers))
	p.HeaderGB, p.TransactionGB = 151e-9*ledgers, 164e-9*transactions
	p.ArchiveGB, p.DatabaseGB = 215e-9*ledgers+850e-9*transactions, 300e-9*ledgers+453e-9*transactions
	p.SnapshotGB = 77e-9*min(float64(description.Chain.Accounts), transactions) + 9.4e-9*transactions
	p.Workers, p.Stores, p.HostCores = description.Cluster.Workers, description.Cluster.Stores, float64(hostCores)
	p.ReplayHours = description.Cluster.EmulatedReplayMillisecondsPerLedger * ledgers / 3.6e6
	for _, mirror := range description.Mirrors {
		p.MirrorMbit = append(p.MirrorMbit, mirror.MegabitsPerSecond)
		if mirror.MegabitsPerSecond == 0 {
			p.MirrorMbit[len(p.MirrorMbit)-1] = unlimitedMbit
		}
	}
	for _, fault := range description.ProcessFaults {
		if fault.Role == scenario.RoleWorker {
			p.CrashFraction += float64(fault.Count) / float64(p.Workers)
		}
	}
	p.CrashFraction, p.RestartSeconds = min(p.CrashFraction, 1), 2
	return p
}

func (p *Parameters) getReplicas() int {
	if p.Replicas == 0 {
		return min(2, p.Stores)
	}
	return p.Replicas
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
		{"mtu-bytes", p.MTUBytes, 576, 65535},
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
	if p.Engine != engine.NameReplay && p.Engine != engine.NameNone {
		return fmt.Errorf("--engine is %q, expected %s or %s", p.Engine, engine.NameReplay, engine.NameNone)
	}
	return nil
}
