package model

import (
	"math"
	"slices"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Resource is a capacity that limits the sync.
type Resource string

// Resources, in the order of the elements of usage. The last three are only counted.
var resources = [...]Resource{
	"worker CPU", "worker network", "latency of the meta sources", "mirrors", "meta or clone sources",
	"store network", "store egress", "store disks", "reads of the store disks", "store CPU", "machine CPU",
	"mirror requests", "source requests", "traffic within the node",
}

const (
	workerCPU = iota
	workerNetwork
	workerLatency // the time for which all connections of a worker to the meta sources wait
	mirrorBytes
	sourceBytes
	storeNetwork // inbound
	storeEgress
	storeDisk
	storeReads
	storeCPU
	hostCPU
	mirrorRequests
	sourceRequests
	internalBytes

	// firstShared is the first resource that all workers share, and firstUnlimited the first without a capacity.
	firstShared    = mirrorBytes
	firstUnlimited = mirrorRequests
)

// usage is an amount of each resource: seconds, bytes or requests.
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
		sourceBytes: p.SourceMbit * bytesPerMbit, hostCPU: math.Inf(1), workerLatency: 1, storeReads: stores * p.StoreDiskIOPS,
	}
	if p.ReplayHours > 0 && p.Engine == engine.NameReplay {
		capacity[workerCPU] = min(p.WorkerCores, float64(p.countChunkSlots()))
	}
	if p.HostCores > 0 {
		capacity[hostCPU], capacity[storeDisk], capacity[storeReads] = p.HostCores, p.StoreDiskMB*1e6, p.StoreDiskIOPS
		capacity[storeNetwork], capacity[storeEgress], capacity[workerNetwork] = math.Inf(1), math.Inf(1), math.Inf(1)
	}
	return capacity
}

const (
	// A lookup reads each deep version of an entry that the worker's own levels lack. So for each byte that reaches the first deep level,
	// the stores receive lookupRequestRatio bytes and send lookupReplyRatio, in entries of entryBytes.
	lookupRequestRatio, lookupReplyRatio, entryBytes = 1.1, 2.2, 60
	// checkpointRequests counts the header file and the transactions file.
	checkpointRequests = 2
	// sourceConcurrency is the requests that a worker has in flight at a meta source.
	sourceConcurrency = 256
	// pageCacheShare is the share of a store's memory that holds pages of deep buckets.
	pageCacheShare = 0.5
	// firstShadowlessProtocol is the first protocol whose merges have no shadows.
	firstShadowlessProtocol = 12
)

// span is the ledgers after from, through to, which have equal unit costs.
type span struct {
	from, to                  chain.Sequence
	perLedger, perTransaction usage
}

// costs converts ledgers to resource usage.
type costs struct {
	bucketSizes
	parameters *Parameters
	spans      []span
	// Later ledgers than lastExecuted are closed from proven meta.
	lastExecuted chain.Sequence
	// A chunk that starts after a ledger of shallow leaves the deep levels to the stores.
	shallow chain.Range
	// coldShare is the share of the lookups that miss the page cache.
	coldShare float64
}

func newCosts(p *Parameters) *costs {
	c := &costs{parameters: p, bucketSizes: newBucketSizes(p, newHistory(p)), shallow: p.findShallowRange()}
	c.lastExecuted = p.findLastExecuted()
	c.coldShare = c.computeColdShare()
	ends := append([]chain.Sequence{0, c.lastExecuted, min(c.shallow.First, c.tip)}, c.eraEnds...)
	slices.Sort(ends)
	ends = slices.Compact(ends)
	for index, end := range ends[1:] {
		c.spans = append(c.spans, span{ends[index], end, c.computeLedgerUsage(end), c.computeTransactionUsage(end)})
	}
	return c
}

func (p *Parameters) findLastExecuted() chain.Sequence {
	lastClassic := p.findLastLedgerBefore(scenario.MaxClassicProtocol + 1)
	switch {
	case p.Engine == engine.NameNone:
		return chain.Sequence(p.Ledgers)
	case p.Engine == engine.NameMeta:
		return 0
	case p.MetaFromLedger > 0:
		return min(chain.Sequence(p.MetaFromLedger-1), lastClassic)
	}
	return lastClassic
}

// findShallowRange returns the ledgers after which a chunk can start without the deep levels. The range may be empty.
func (p *Parameters) findShallowRange() chain.Range {
	if p.RemoteLevel == bucketlist.LevelCount || p.Engine == engine.NameNone {
		return chain.Range{First: 1}
	}
	// The local levels lose their shadows with the second spill into the first deep one.
	first := (p.findLastLedgerBefore(firstShadowlessProtocol) + 1).Checkpoint()
	first = bucketlist.GetNextDeepChange(bucketlist.GetNextDeepChange(first, p.RemoteLevel), p.RemoteLevel)
	return chain.Range{First: first, Last: chain.Sequence(p.Ledgers)}
}

// computeColdShare compares the stores' page cache with the deep buckets that the first chunks query at once.
// It assumes uniform keys, since a worker has the busy ones in its own levels.
func (c *costs) computeColdShare() float64 {
	p := c.parameters
	queried := map[bucket]bool{}
	var cachedBytes float64
	for _, checkpoint := range c.newLoadEstimate(c.listSampleLedgers()).DivideWork(c.tip, p.Workers*p.countChunkSlots()+1) {
		if !c.shallow.Contains(checkpoint) {
			continue
		}
		for _, part := range bucketlist.ListDeepParts(checkpoint, p.RemoteLevel) {
			if b := getBucket(part); !queried[b] {
				queried[b] = true
				cachedBytes += c.getBucketBytes(b) / compressionRatio
			}
		}
	}
	pageCacheBytes := pageCacheShare * p.StoreMemoryGB * 1e9 * float64(p.Stores)
	if cachedBytes <= pageCacheBytes {
		return 0
	}
	return 1 - pageCacheBytes/cachedBytes
}

// newSegmentUsage returns the usage of a worker that fetches its input, computes, and uploads storedGB to each replica.
func (p *Parameters) newSegmentUsage(cpuSeconds, mirrorGB, sourceGB, storedGB float64) usage {
	uploadBytes := storedGB * 1e9 * float64(p.getReplicas())
	storeSeconds := uploadBytes / 1e9 * p.StoreSecondsPerGB
	return usage{
		workerCPU: cpuSeconds, workerNetwork: max((mirrorGB+sourceGB)*1e9, uploadBytes), mirrorBytes: mirrorGB * 1e9, sourceBytes: sourceGB * 1e9,
		storeNetwork: uploadBytes, storeDisk: uploadBytes, storeCPU: storeSeconds, hostCPU: cpuSeconds + storeSeconds, internalBytes: uploadBytes,
	}
}

// computeLedgerUsage returns the cost of ledger without its transactions.
func (c *costs) computeLedgerUsage(ledger chain.Sequence) usage {
	p := c.parameters
	headerGB := p.HeaderGB / float64(p.Ledgers)
	amount := p.newSegmentUsage(p.LedgerMicroseconds*1e-6, headerGB, 0, headerGB)
	amount[mirrorRequests] = float64(checkpointRequests) / chain.CheckpointLedgers
	if ledger > c.lastExecuted {
		amount[mirrorRequests] = 1.0 / chain.CheckpointLedgers
		amount[sourceRequests] = (1 + p.SourceRefetchFraction) / p.SourceBatchLedgers
		amount[workerLatency] = amount[sourceRequests] * p.SourceLatencyMilliseconds / 1000 / sourceConcurrency
	}
	return amount
}

// getStoredGBOfTransaction returns what one transaction of era adds to a replica.
func (c *costs) getStoredGBOfTransaction(era *Era) float64 {
	p := c.parameters
	return (p.getStoredGB() - p.HeaderGB) * c.getShare(era, (*Era).getDatabaseBytes)
}

// computeTransactionUsage returns the cost of one transaction of ledger.
func (c *costs) computeTransactionUsage(ledger chain.Sequence) (amount usage) {
	p, era := c.parameters, c.getEra(ledger)
	storedGB := c.getStoredGBOfTransaction(era)
	switch {
	case c.countThrough(c.tip) == 0:
	case p.Engine == engine.NameNone:
		amount = p.newSegmentUsage(storedGB*p.VerifySecondsPerGB, storedGB, 0, storedGB)
	case ledger > c.lastExecuted:
		sourceGB := p.MetaSourceGB * c.getShare(era, (*Era).getMetaSourceBytes) * (1 + p.SourceRefetchFraction)
		amount = p.newSegmentUsage(p.MetaTransactionMicroseconds*1e-6, 0, sourceGB, storedGB)
	default:
		amount = p.newSegmentUsage(p.TransactionMicroseconds*1e-6, p.TransactionGB*c.getShare(era, (*Era).getTransactionBytes), 0, storedGB)
		if p.ReplayHours > 0 {
			amount[workerCPU] = p.ReplayHours * 3600 / c.countThrough(c.tip)
		}
	}
	if c.shallow.Contains(ledger - 1) {
		amount.add(c.computeLookupUsage(ledger), 1)
	}
	return amount
}

// computeLookupUsage returns the cost of the lookups of one transaction of ledger.
func (c *costs) computeLookupUsage(ledger chain.Sequence) usage {
	p := c.parameters
	spill := newBucket(int(ledger)-getSpillInterval(p.RemoteLevel-1), int(ledger))
	spilledBytes := c.getBucketBytes(spill) / max(c.countBetween(spill.from, spill.to), 1)
	requestBytes, replyBytes := lookupRequestRatio*spilledBytes, lookupReplyRatio*spilledBytes
	readCount := replyBytes / entryBytes * c.coldShare
	cpuSeconds := (p.LookupMicroseconds*c.getEra(ledger).ChangedBytes/c.eras[0].ChangedBytes + readCount*p.ColdLookupMicroseconds) * 1e-6
	return usage{
		storeNetwork: requestBytes, storeEgress: replyBytes, internalBytes: requestBytes + replyBytes,
		storeReads: readCount, storeCPU: cpuSeconds, hostCPU: cpuSeconds,
	}
}

// getReplayUsage returns the cost of the ledgers after from, through to.
func (c *costs) getReplayUsage(from, to chain.Sequence) (total usage) {
	for index := range c.spans {
		s := &c.spans[index]
		if low, high := max(from, s.from), min(to, s.to); low < high {
			total.add(s.perLedger, float64(high-low))
			total.add(s.perTransaction, c.countBetween(low, high))
		}
	}
	return total
}

func (c *costs) getLedgerBeforeLastSegment() chain.Sequence {
	return c.tip - min(chain.Sequence(c.parameters.SegmentLedgers), c.tip)
}

// listSampleLedgers returns the ledgers whose headers the coordinator samples.
func (c *costs) listSampleLedgers() []chain.Sequence {
	const sampleCount = 256
	ledgers := make([]chain.Sequence, sampleCount)
	for i := range ledgers {
		ledgers[i] = chain.Sequence(uint64(c.tip) * uint64(i+1) / sampleCount)
	}
	return ledgers
}

// newLoadEstimate returns the work that the coordinator infers. From protocol 20 it follows the size of the transactions files.
func (c *costs) newLoadEstimate(ledgers []chain.Sequence) scheduler.Estimate {
	operationsPerByte := c.parameters.OperationsPerTransaction / c.eras[0].TransactionBytes
	var samples []scheduler.LoadSample
	for _, ledger := range ledgers {
		operationCount := operationsPerByte * c.sumBetween(0, ledger, (*Era).getTransactionBytes)
		samples = append(samples, scheduler.LoadSample{Ledger: ledger, Operations: operationCount})
	}
	return scheduler.NewEstimate(samples)
}

// newEstimate returns what the coordinator learns from its survey.
func (c *costs) newEstimate() scheduler.Estimate {
	ledgers := c.listSampleLedgers()
	var snapshots []scheduler.SnapshotSample
	for _, ledger := range ledgers {
		snapshots = append(snapshots, scheduler.SnapshotSample{
			Ledger: ledger, SizeBytes: c.getSnapshotBytes(ledger), ShallowBytes: c.getShallowBytes(ledger, c.parameters.RemoteLevel),
		})
	}
	return c.newLoadEstimate(ledgers).WithSnapshots(snapshots, c.shallow)
}
