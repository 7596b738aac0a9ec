package model

import (
	"math"
	"sort"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Resource is a capacity that limits the sync.
type Resource string

// Resources, in the order of the elements of usage.
var resources = [...]Resource{"worker CPU", "worker network", "mirrors", "meta or clone sources", "store network", "store egress", "store disks", "store CPU", "machine CPU"}

const (
	workerCPU = iota
	workerNetwork
	mirrorBytes
	sourceBytes
	storeNetwork // inbound
	storeEgress
	storeDisk
	storeCPU
	hostCPU

	// firstShared is the first resource that all workers share.
	firstShared = mirrorBytes
)

// usage is an amount of each resource: seconds of CPU, or bytes.
type usage [len(resources)]float64

func (u *usage) add(other usage, factor float64) {
	for i := range u {
		u[i] += other[i] * factor
	}
}

// getPayloadShare returns the share of a link's bits that remains after the headers of Ethernet, IP, TCP and TLS.
func (p *Parameters) getPayloadShare() float64 {
	const ethernetBytes, ipAndTCPBytes, tlsRecordBytes, tlsOverheadBytes = 38, 52, 16384, 22
	return (p.MTUBytes - ipAndTCPBytes) / (p.MTUBytes + ethernetBytes) * tlsRecordBytes / (tlsRecordBytes + tlsOverheadBytes)
}

// getCapacity returns what one worker, or for shared resources the cluster, supplies a second.
func (p *Parameters) getCapacity() usage {
	const bytesPerMbit = 1e6 / 8
	stores, payloadBytesPerMbit := float64(p.Stores), bytesPerMbit*p.getPayloadShare()
	capacity := usage{
		workerCPU: p.WorkerCores, workerNetwork: p.WorkerMbit * payloadBytesPerMbit, mirrorBytes: p.getMirrorMbit() * bytesPerMbit,
		storeNetwork: stores * p.StoreMbit * payloadBytesPerMbit, storeEgress: stores * p.StoreMbit * payloadBytesPerMbit,
		storeDisk: stores * p.StoreDiskMB * 1e6, storeCPU: stores * p.StoreCores,
		sourceBytes: p.SourceMbit * bytesPerMbit, hostCPU: math.Inf(1),
	}
	if p.ReplayHours > 0 && p.Engine == engine.NameReplay {
		capacity[workerCPU] = min(p.WorkerCores, float64(p.countChunkSlots()))
	}
	if p.HostCores > 0 {
		capacity[hostCPU], capacity[storeDisk] = p.HostCores, p.StoreDiskMB*1e6
		capacity[storeNetwork], capacity[storeEgress], capacity[workerNetwork] = math.Inf(1), math.Inf(1), math.Inf(1)
	}
	return capacity
}

// loadCurve is the cumulative transaction count at each checkpoint.
type loadCurve []float64

func newLoadCurve(p *Parameters) loadCurve {
	description := scenario.Chain{Ledgers: chain.Sequence(p.Ledgers), Load: p.Load}
	curve := make(loadCurve, p.Ledgers/chain.CheckpointLedgers+2)
	for i := 1; i < len(curve); i++ {
		middle := chain.Sequence(i*chain.CheckpointLedgers - chain.CheckpointLedgers/2)
		curve[i] = curve[i-1] + chain.CheckpointLedgers*description.GetMeanLoad(middle)
	}
	return curve
}

func (c loadCurve) countThrough(ledger chain.Sequence) float64 {
	index := ledger.CheckpointIndex()
	return c[index] + (c[index+1]-c[index])*float64(ledger%chain.CheckpointLedgers)/chain.CheckpointLedgers
}

// The traffic of the lookups of one transaction.
const lookupRequestBytes, lookupReplyBytes = 110, 165

// costs converts ledgers to resource usage.
type costs struct {
	bucketSizes
	parameters       *Parameters
	transactionCount float64
	perLedger        usage
	// A transaction costs perExecuted through lastExecuted, and perProven after it.
	perExecuted, perProven usage
	lastExecuted           chain.Sequence
	// A chunk that starts after a ledger of shallow leaves the deep levels to the stores. Each transaction there also costs perLookup.
	shallow   chain.Range
	perLookup usage
}

func newCosts(p *Parameters) *costs {
	c := &costs{parameters: p, bucketSizes: newBucketSizes(p, newLoadCurve(p)), shallow: p.findShallowRange()}
	lookupSeconds := p.LookupMicroseconds * 1e-6
	c.perLookup = usage{storeNetwork: lookupRequestBytes, storeEgress: lookupReplyBytes, storeCPU: lookupSeconds, hostCPU: lookupSeconds}
	c.transactionCount = c.curve.countThrough(chain.Sequence(p.Ledgers))
	ledgers, replicas := float64(p.Ledgers), float64(p.getReplicas())
	newUsage := func(cpuSeconds, mirrorGB, metaGB, storedGB float64) usage {
		storeSeconds := storedGB * replicas * p.StoreSecondsPerGB
		return usage{
			workerCPU: cpuSeconds, workerNetwork: max(mirrorGB+metaGB, storedGB*replicas) * 1e9, mirrorBytes: mirrorGB * 1e9, sourceBytes: metaGB * 1e9,
			storeNetwork: storedGB * replicas * 1e9, storeDisk: storedGB * replicas * 1e9, storeCPU: storeSeconds, hostCPU: cpuSeconds + storeSeconds,
		}
	}
	c.perLedger.add(newUsage(p.LedgerMicroseconds*1e-6*ledgers, p.HeaderGB, 0, p.HeaderGB), 1/ledgers)
	// Each of these is the cost of the whole chain.
	storedGB := p.getStoredGB() - p.HeaderGB
	executed := newUsage(p.TransactionMicroseconds*1e-6*c.transactionCount, p.TransactionGB, 0, storedGB)
	proven := newUsage(p.MetaTransactionMicroseconds*1e-6*c.transactionCount, 0, p.MetaSourceGB, storedGB)
	c.lastExecuted = chain.Sequence(p.Ledgers)
	switch {
	case p.Engine == engine.NameNone:
		executed = newUsage(storedGB*p.VerifySecondsPerGB, storedGB, 0, storedGB)
	case p.Engine == engine.NameMeta:
		c.lastExecuted = 0
	case p.MetaFromLedger > 0:
		c.lastExecuted = chain.Sequence(p.MetaFromLedger - 1)
	}
	if p.ReplayHours > 0 && p.Engine == engine.NameReplay {
		executed[workerCPU] = p.ReplayHours * 3600
	}
	if c.transactionCount > 0 {
		c.perExecuted.add(executed, 1/c.transactionCount)
		c.perProven.add(proven, 1/c.transactionCount)
	}
	return c
}

// getReplayUsage returns the cost of the ledgers after from, through to.
func (c *costs) getReplayUsage(from, to chain.Sequence) (total usage) {
	boundaryCount := c.curve.countThrough(min(max(c.lastExecuted, from), to))
	total.add(c.perLedger, float64(to-from))
	total.add(c.perExecuted, boundaryCount-c.curve.countThrough(from))
	total.add(c.perProven, c.curve.countThrough(to)-boundaryCount)
	if from, to = max(from, c.shallow.First), min(to, c.shallow.Last); from < to {
		total.add(c.perLookup, c.curve.countThrough(to)-c.curve.countThrough(from))
	}
	return total
}

// getLastSegmentShare returns the share of the chain's transactions that its last segment has.
func (c *costs) getLastSegmentShare() float64 {
	if c.transactionCount == 0 {
		return 0
	}
	p := c.parameters
	return 1 - c.curve.countThrough(chain.Sequence(p.Ledgers-min(p.SegmentLedgers, p.Ledgers)))/c.transactionCount
}

// findShallowRange returns the ledgers after which a chunk can start without the deep levels. The range may be empty.
func (p *Parameters) findShallowRange() chain.Range {
	if p.RemoteLevel == bucketlist.LevelCount || p.Engine != engine.NameReplay {
		return chain.Range{First: 1}
	}
	description := scenario.Chain{Ledgers: chain.Sequence(p.Ledgers), Upgrades: p.Upgrades}
	first := chain.Sequence(sort.Search(int(p.Ledgers), func(ledger int) bool {
		return !bucketlist.HasShadows(description.GetProtocolAfter(chain.Sequence(ledger)))
	}))
	// The local levels lose their shadows with the second spill into the first deep one.
	first = bucketlist.GetNextDeepChange(bucketlist.GetNextDeepChange(first.Checkpoint(), p.RemoteLevel), p.RemoteLevel)
	if p.MetaFromLedger > 0 { // Ledgers that are closed from meta need a whole snapshot.
		return chain.Range{First: first, Last: chain.Sequence(max(p.MetaFromLedger, 2) - 2)}
	}
	return chain.Range{First: first, Last: chain.Sequence(p.Ledgers)}
}

// newEstimate returns what the coordinator learns from sampleCount headers.
func (c *costs) newEstimate(sampleCount int) scheduler.Estimate {
	samples := make([]scheduler.LoadSample, sampleCount)
	for i := range samples {
		ledger := chain.Sequence(uint64(c.parameters.Ledgers) * uint64(i+1) / uint64(sampleCount))
		samples[i] = scheduler.LoadSample{Ledger: ledger, Operations: c.parameters.OperationsPerTransaction * c.curve.countThrough(ledger)}
	}
	snapshots := make([]scheduler.SnapshotSample, sampleCount)
	for i, sample := range samples {
		snapshots[i] = scheduler.SnapshotSample{
			Ledger: sample.Ledger, SizeBytes: c.getSnapshotBytes(sample.Ledger), ShallowBytes: c.getShallowBytes(sample.Ledger, c.parameters.RemoteLevel),
		}
	}
	return scheduler.NewEstimate(samples).WithSnapshots(snapshots, c.shallow)
}
