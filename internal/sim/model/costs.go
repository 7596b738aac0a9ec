package model

import (
	"math"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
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
		capacity[workerCPU] = min(p.WorkerCores, 1)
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

// costs converts ledgers and snapshots to resource usage.
type costs struct {
	parameters       *Parameters
	curve            loadCurve
	transactionCount float64
	perLedger        usage
	// A transaction costs perExecuted through lastExecuted, and perProven after it.
	perExecuted, perProven usage
	lastExecuted           chain.Sequence
	// requestCounts holds each bucket that has left the mirrors.
	requestCounts map[bucketID]int
}

func newCosts(p *Parameters) *costs {
	c := &costs{parameters: p, curve: newLoadCurve(p), requestCounts: map[bucketID]int{}}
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
	return total
}

// getSnapshotBytes returns the size of the snapshot at ledger. State grows with the transactions.
func (c *costs) getSnapshotBytes(ledger chain.Sequence) float64 {
	if c.parameters.Engine == engine.NameNone || c.transactionCount == 0 {
		return 0
	}
	return c.parameters.SnapshotGB * 1e9 * c.curve.countThrough(ledger) / c.transactionCount
}

// listLevelWeights returns the relative size of each level of the snapshot at ledger,
// which must not be empty. A level holds the share of the state that the transactions of its span touch.
func (c *costs) listLevelWeights(ledger chain.Sequence) (weights []float64, totalWeight float64) {
	const changedBytesPerTransaction = 100
	for level, younger := 0, chain.Sequence(0); level < archive.LevelCount && younger < ledger; level++ {
		older := min(chain.Sequence(4)<<(2*level), ledger)
		if level == archive.LevelCount-1 {
			older = ledger
		}
		changedBytes := changedBytesPerTransaction * (c.curve.countThrough(ledger-younger) - c.curve.countThrough(ledger-older))
		weight := -math.Expm1(-changedBytes / c.getSnapshotBytes(ledger))
		weights, totalWeight, younger = append(weights, weight), totalWeight+weight, older
	}
	return weights, totalWeight
}

// takeSnapshotUsage returns the cost of loading the snapshot at ledger, and its downloads from the stores. Each bucket leaves the
// mirrors once and the stores requestsFromStores times; other workers supply it after that. cached holds those on the worker's disk.
func (c *costs) takeSnapshotUsage(ledger chain.Sequence, cached map[bucketID]bool) (usage, []*download) {
	p, sizeBytes := c.parameters, c.getSnapshotBytes(ledger)
	if sizeBytes == 0 {
		return usage{}, nil
	}
	var missingWeight, newWeight, sentWeight float64
	var downloads []*download
	weights, totalWeight := c.listLevelWeights(ledger)
	for level, weight := range weights {
		for _, isSnap := range []bool{false, true} {
			id := bucketID{level, int(ledger >> (2 * level)), isSnap}
			if cached[id] {
				continue
			}
			cached[id], missingWeight = true, missingWeight+weight/2
			if c.requestCounts[id] == 0 {
				newWeight += weight / 2
			}
			if c.requestCounts[id]++; c.requestCounts[id] <= requestsFromStores {
				sentWeight, downloads = sentWeight+weight/2, append(downloads, c.newDownload(id, weight/2))
			}
		}
	}
	newBytes, missingBytes := sizeBytes*newWeight/totalWeight, sizeBytes*missingWeight/totalWeight
	if p.HostCores > 0 {
		missingBytes = newBytes
	}
	cpuSeconds := missingBytes / 1e9 * p.SnapshotSecondsPerGB
	if p.HostCores > 0 {
		return usage{workerCPU: cpuSeconds, hostCPU: cpuSeconds, mirrorBytes: newBytes}, nil
	}
	receivedBytes, sentBytes := newBytes, sizeBytes*sentWeight/totalWeight
	for _, d := range downloads {
		d.remainingBytes *= sizeBytes / totalWeight
	}
	return usage{
		workerCPU: cpuSeconds, workerNetwork: missingBytes, mirrorBytes: newBytes,
		storeNetwork: receivedBytes, storeEgress: sentBytes, storeCPU: (receivedBytes + sentBytes) / 1e9 * p.StoreSecondsPerGB,
	}, downloads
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
		snapshots[i] = scheduler.SnapshotSample{Ledger: sample.Ledger, SizeBytes: c.getSnapshotBytes(sample.Ledger)}
	}
	return scheduler.NewEstimate(samples).WithSnapshots(snapshots, chain.Range{})
}
