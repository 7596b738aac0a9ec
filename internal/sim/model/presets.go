package model

import (
	"cmp"
	"math"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// journal/model.md has the measurement behind each figure of this file.

const (
	// DefaultRemoteLevel is the remote level of a node whose workers are separate processes.
	DefaultRemoteLevel = 7
	// PublicLedgers is the length of the chain for which the archive of 30 TB is stated.
	PublicLedgers = 48_000_000
	// MainnetLedgers is the length of the chain for which the counts of today's public network are stated.
	MainnetLedgers = 66_000_000

	// The bytes of one ledger in the header files, and in the segments without its transactions.
	headerBytes, emptyLedgerBytes = 151, 300
	// unlimitedMbit stands for a mirror without a cap: about what a loopback connection carries.
	unlimitedMbit = 12_000
)

// mixCosts holds what was measured on the generated chains of one mix.
type mixCosts struct {
	transactionMicroseconds, operationCount, storedArchiveFraction float64
	// The bytes of one classic transaction in the whole archive and in the last snapshot, and those of one account in that snapshot.
	archiveBytes, snapshotBytes, accountBytes float64
	eras                                      []Era
}

// generatedContractEra has a contract_fraction of 0.35.
var generatedContractEra = Era{20, 280, 580, 345, 28, 155}

var (
	paymentsCosts = mixCosts{42, 1.3, 0.13, 850, 9.4, 77, []Era{{0, 164, 266, 225, 22, 85}, generatedContractEra}}
	publicCosts   = mixCosts{59, 2.2, 0.31, 747, 13, 55, []Era{{0, 191, 406, 270, 35, 85}, generatedContractEra}}
)

// recordedEras is measured on recorded ledgers of the public network; TestRecordedErasMatchTheRecordedLedgers repeats that.
var recordedEras = []Era{{0, 225, 437, 303, 41, 101}, {20, 248, 588, 421, 68, 137}, {23, 242, 557, 390, 46, 106}}

// newMeasuredParameters returns the measured unit costs, and default hardware.
func newMeasuredParameters(mix *mixCosts) Parameters {
	return Parameters{
		Engine: engine.NameReplay, Eras: mix.eras, StoredArchiveFraction: mix.storedArchiveFraction, OperationsPerTransaction: mix.operationCount,
		TransactionMicroseconds: mix.transactionMicroseconds, MetaTransactionMicroseconds: 79, LedgerMicroseconds: 20,
		VerifySecondsPerGB: 80, SnapshotSecondsPerGB: 17, StoreSecondsPerGB: 4.5, CloneSecondsPerGB: 42, StartupSeconds: 0.4,
		ResidentSecondsPerGB: 0.3, BucketSecondsPerGB: 21, ObjectSecondsPerGB: 6, LookupMicroseconds: 4, ColdLookupMicroseconds: 11,
		WorkerCores: 2, WorkerMbit: 10_000, MTUBytes: 1500, Zones: 1,
		StoreCores: 16, StoreMbit: 10_000, StoreDiskMB: 1200, StoreDiskIOPS: 100_000, StoreDiskGB: 2000, StoreMemoryGB: 64,
		SourceMbit: 80_000, SourceLatencyMilliseconds: 50, SourceBatchLedgers: 1, SegmentLedgers: uint32(chain.DefaultSegmentSize),
	}
}

// NewPublicParameters describes a classic chain with an archive of 30 TB on 256 workers, with six mirrors of 2 Gbit/s of which
// one is slow and one useless. Meta is as large against the transactions files as in the public mix. The load curve is
// stretched over ledgers, so the transactions, and with them every size, are proportional to ledgers.
func NewPublicParameters(ledgers uint32) Parameters {
	p := newMeasuredParameters(&publicCosts)
	p.Ledgers, p.Upgrades, p.RemoteLevel = ledgers, scenario.PublicUpgrades, DefaultRemoteLevel
	p.Load = []scenario.LoadPoint{{0, 0}, {0.2, 0.1}, {0.42, 12}, {0.62, 110}, {0.795, 330}, {0.8, 820}, {0.806, 820}, {0.81, 330}, {1, 320}}
	p.HeaderGB, p.TransactionGB, p.ArchiveGB, p.SnapshotGB = 60, 8400, 30_000, 12
	era := &p.Eras[0]
	scale := p.TransactionGB / era.TransactionBytes
	p.DatabaseGB, p.MetaSourceGB = math.Round(scale*era.getDatabaseBytes()), math.Round(scale*era.MetaSourceBytes)
	for _, sizeGB := range []*float64{&p.HeaderGB, &p.TransactionGB, &p.ArchiveGB, &p.SnapshotGB, &p.DatabaseGB, &p.MetaSourceGB} {
		*sizeGB *= float64(ledgers) / PublicLedgers
	}
	p.Workers, p.Stores, p.MirrorMbit = 256, 16, []float64{2000, 2000, 2000, 2000, 200, 0}
	p.CrashFraction, p.RestartSeconds = 0.05, 120
	return p
}

// NewMainnetParameters describes today's public network, from published counts and recorded ledgers, on 512 workers and
// 32 stores in three zones. As in NewPublicParameters, every size is proportional to ledgers.
func NewMainnetParameters(ledgers uint32) Parameters {
	const (
		// Recorded classic transactions have 0.56 more signatures than the public mix.
		extraSignatureMicroseconds = 8
		// transactionShare is the share of the transactions files in one operator's copy of the archive.
		transactionShare = 0.28
		stateGB          = 13
	)
	p := newMeasuredParameters(&publicCosts)
	p.Ledgers, p.Eras, p.RemoteLevel = ledgers, recordedEras, DefaultRemoteLevel
	p.Upgrades = []scenario.Upgrade{{0, 1}, {0.4, 12}, {50_457_424.0 / MainnetLedgers, 20}, {58_762_517.0 / MainnetLedgers, 23}}
	p.Load = []scenario.LoadPoint{
		{0, 0}, {0.145, 0.1}, {0.305, 11.5}, {0.45, 105}, {0.578, 313}, {0.582, 780}, {0.586, 780}, {0.589, 313}, {0.765, 300}, {1, 292},
	}
	p.TransactionMicroseconds += extraSignatureMicroseconds
	if ledgers < scenario.MinLedgers || ledgers > scenario.MaxLedgers {
		return p // Validate refuses it.
	}
	p.setSizesFromEras()
	p.ArchiveGB, p.SnapshotGB = p.HeaderGB+p.TransactionGB/transactionShare, stateGB*float64(ledgers)/MainnetLedgers
	p.DeriveStoredArchiveFraction()
	p.Workers, p.Stores, p.Zones = 512, 32, 3
	p.MirrorMbit, p.SourceMbit = []float64{2000, 2000, 2000, 2000}, 20_000
	p.CrashFraction, p.RestartSeconds = 0.05, 120
	return p
}

// DeriveStoredArchiveFraction sets p.StoredArchiveFraction from the sizes of the buckets that a node stores. p.Ledgers must be valid.
func (p *Parameters) DeriveStoredArchiveFraction() {
	if otherGB := p.ArchiveGB - p.HeaderGB - p.TransactionGB; otherGB > 0 {
		p.StoredArchiveFraction = min(newBucketSizes(p, newHistory(p)).sumStoredBytes()/1e9/otherGB, 1)
	}
}

// setSizesFromEras sets the totals that follow from p.Eras and the load.
func (p *Parameters) setSizesFromEras() *history {
	h := newHistory(p)
	p.HeaderGB = headerBytes * float64(p.Ledgers) / 1e9
	p.TransactionGB = h.sumGB((*Era).getTransactionBytes)
	p.MetaSourceGB = h.sumGB((*Era).getMetaSourceBytes)
	p.DatabaseGB = emptyLedgerBytes*float64(p.Ledgers)/1e9 + h.sumGB((*Era).getDatabaseBytes)
	return h
}

// NewScenarioParameters describes a scenario on one machine with hostCores
// cores. The sizes are those of generated chains.
func NewScenarioParameters(description *scenario.Scenario, hostCores int) Parameters {
	const (
		emptyLedgerArchiveBytes = 215
		// faultyLakeRefetchFraction was measured with the faults of the standard mirrors.
		faultyLakeRefetchFraction = 0.09
	)
	mix := &paymentsCosts
	if description.Chain.Mix == scenario.MixPublic {
		mix = &publicCosts
	}
	p := newMeasuredParameters(mix)
	p.Ledgers, p.Load = uint32(description.Chain.Ledgers), description.Chain.Load
	p.Upgrades, p.RemoteLevel = description.Chain.Upgrades, cmp.Or(description.Cluster.RemoteLevel, bucketlist.LevelCount)
	h := p.setSizesFromEras()
	ledgerCount := float64(p.Ledgers)
	// A transaction with contracts counts as several classic ones, by the bytes that it changes.
	classicCount := h.sumBetween(0, h.tip, (*Era).getChangedBytes) / p.Eras[0].ChangedBytes
	p.ArchiveGB = 1e-9 * (emptyLedgerArchiveBytes*ledgerCount + mix.archiveBytes*classicCount)
	p.SnapshotGB = 1e-9 * (mix.accountBytes*min(float64(description.Chain.Accounts), h.countThrough(h.tip)) + mix.snapshotBytes*classicCount)
	p.Workers, p.Stores, p.HostCores = description.Cluster.Workers, description.Cluster.Stores, float64(hostCores)
	p.Zones = max(description.Cluster.Zones, 1)
	p.ReplayHours = description.Cluster.EmulatedReplayMillisecondsPerLedger * ledgerCount / 3.6e6
	p.SourceBatchLedgers, p.SourceLatencyMilliseconds = float64(max(description.GetLakeBatchSize(), 1)), 0
	if description.Lake != nil {
		p.SourceLatencyMilliseconds = description.Lake.LatencyMilliseconds
	}
	for _, mirror := range description.Mirrors {
		p.MirrorMbit = append(p.MirrorMbit, cmp.Or(mirror.MegabitsPerSecond, unlimitedMbit))
		if len(mirror.Faults) > 0 {
			p.SourceRefetchFraction = faultyLakeRefetchFraction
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
