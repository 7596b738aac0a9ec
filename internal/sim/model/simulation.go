package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// stepsPerFloor is the least number of time steps in a sync that runs at its floor.
	stepsPerFloor = 1000
	// Each rebase takes whole steps, and fewer workers have more rebases each. So below
	// fullStepWorkers, a step shrinks with the number of workers, down to minShrunkStepSeconds.
	fullStepWorkers      = 256
	minShrunkStepSeconds = 2
	// maxFloorMultiple ends a simulation that is far above its floor.
	maxFloorMultiple = 200
)

// Projection is the outcome of a simulated sync. Every figure is projected.
type Projection struct {
	Seconds float64 `json:"seconds_to_synced"`
	// FloorSeconds is the time that Limit needs for the work without snapshots or faults.
	FloorSeconds float64  `json:"floor_seconds"`
	Limit        Resource `json:"limiting_resource"`
	MirrorBytes  float64  `json:"mirror_bytes"`
	SourceBytes  float64  `json:"source_bytes"` // from meta or clone sources
	StoredBytes  float64  `json:"stored_bytes"` // of all replicas
	// BucketCacheBytes is what all stores write to their bucket caches.
	BucketCacheBytes float64 `json:"bucket_cache_bytes"`
	// LargestBucketBytes is the largest file in one of those caches.
	LargestBucketBytes float64 `json:"largest_bucket_bytes"`
	// StoreReceivedBytes and StoreSentBytes are the traffic on the links of all stores.
	StoreReceivedBytes float64 `json:"store_received_bytes"`
	StoreSentBytes     float64 `json:"store_sent_bytes"`
	CoreSeconds        float64 `json:"core_seconds"`
	Leases             int     `json:"leases"`
	Workers            int     `json:"workers"`
	Stores             int     `json:"stores"`
	// MirrorBucketBytes is the part of MirrorBytes that is buckets.
	MirrorBucketBytes float64 `json:"mirror_bucket_bytes"`
	MirrorRequests    float64 `json:"mirror_requests"`
	SourceRequests    float64 `json:"source_requests"`
	// ZoneBytes is the traffic between zones, without that of the mirrors and sources.
	ZoneBytes float64 `json:"zone_bytes"`
	// ColdLookupShare is the share of the lookups that miss the page cache.
	ColdLookupShare float64 `json:"cold_lookup_share"`
	Storage
	// Cost is nil without prices.
	Cost *Cost `json:"cost,omitempty"`
	ChainSizes
}

type lease struct {
	protocol.LeaseProgress
	// Before its next ledger, a lease loads its own levels, waits until the stores answer for awaited, and fetches
	// the resident entries. While it waits, it prepares its input. Each task may be nil.
	load, preparation, residents *task
	awaited                      []bucketlist.Position
	// prepared is the last ledger whose input is prepared, or while preparation runs the last that it can reach.
	prepared chain.Sequence
	// requested is the last ledger whose objects and scanned buckets the stores have been asked for.
	requested chain.Sequence
	// A shallow lease asks the stores for the deep buckets of baseLedger.
	isShallow  bool
	baseLedger chain.Sequence
	// credit is the time that the lease has saved toward its next ledger.
	credit float64
}

type worker struct {
	name           string
	leases         []*lease
	retainedLedger chain.Sequence
	cachedBuckets  map[bucket]bool // survives a crash; the workers of one machine share it
	downUntil      time.Time
	isConnected    bool
	isLost         bool // with its zone
}

type simulation struct {
	*costs
	size      chain.SegmentSize
	capacity  usage
	scheduler *scheduler.Scheduler
	workers   map[string]*worker
	ordered   []*worker
	now       time.Time
	used      usage
	committed []bool
	// missingCount is the number of aligned ranges that are not committed.
	missingCount int

	storeTasks  []*task // that are not done
	bucketLoads map[bucket]*task
	hasObject   map[bucket]bool
	scan        evictionScan
	// bucketCacheBytes is what the stores write to their caches, and mirrorInputBytes what the mirrors send besides buckets.
	bucketCacheBytes, mirrorInputBytes float64
	largestBucketBytes                 float64
	// storeCount is the number of stores that run.
	storeCount float64
	isZoneLost bool
}

// Project simulates one sync.
func Project(ctx context.Context, p Parameters) (Projection, error) {
	if err := p.Validate(); err != nil {
		return Projection{}, err
	}
	if p.IsClone {
		return projectClone(&p), nil
	}
	s, err := newSimulation(&p)
	if err != nil {
		return Projection{}, err
	}
	projection := p.computeFloor(s.getReplayUsage(0, chain.Sequence(p.Ledgers)))
	// One worker closes a whole segment, which in a short chain takes longer than the floor.
	leastSeconds := max(projection.FloorSeconds, s.getSeconds(s.getReplayUsage(s.getLedgerBeforeLastSegment(), s.tip)))
	stepSeconds := leastSeconds / stepsPerFloor
	stepSeconds = min(stepSeconds, max(stepSeconds*float64(p.Workers)/fullStepWorkers, minShrunkStepSeconds))
	// After its last ledger, a segment is compressed, uploaded and indexed, in about the time of its execution.
	lastCount := s.countBetween(s.getLedgerBeforeLastSegment(), s.tip)
	tailSeconds := lastCount * p.TransactionMicroseconds * 1e-6 * float64(p.countChunkSlots()) / p.WorkerCores
	crashCount, crashed := int(p.CrashFraction*float64(p.Workers)+0.5), 0
	for step := 0; s.missingCount > 0 || len(s.storeTasks) > 0; step++ {
		floorMultiple := float64(step) * stepSeconds / leastSeconds
		if floorMultiple > maxFloorMultiple {
			return Projection{}, fmt.Errorf("the sync takes over %d times its floor of %.0f s", maxFloorMultiple, leastSeconds)
		}
		if crashed < crashCount && floorMultiple >= float64(crashed+1)/float64(crashCount+1) {
			s.crashWorker(s.ordered[crashed*p.Workers/crashCount])
			crashed++
		}
		s.loseZoneIfDue()
		if err := errors.Join(ctx.Err(), s.step(stepSeconds)); err != nil {
			return Projection{}, err
		}
		projection.Seconds = p.StartupSeconds + float64(step)*stepSeconds + tailSeconds
	}
	s.addTotals(&projection, s.used)
	projection.MirrorBucketBytes = s.used[mirrorBytes] - s.mirrorInputBytes
	projection.BucketCacheBytes, projection.LargestBucketBytes = s.bucketCacheBytes, s.largestBucketBytes
	projection.ColdLookupShare = s.coldShare
	projection.Leases = s.scheduler.GetCounters().Leases
	return projection, nil
}

func newSimulation(p *Parameters) (*simulation, error) {
	s := &simulation{costs: newCosts(p), size: chain.SegmentSize(p.SegmentLedgers), capacity: p.getCapacity(), workers: map[string]*worker{}, now: time.Unix(0, 0)}
	s.bucketLoads, s.hasObject = map[bucket]*task{}, map[bucket]bool{}
	s.scan, s.storeCount = s.simulateEvictionScan(), float64(p.Stores)
	target := chain.Sequence(p.Ledgers).LastCheckpoint()
	anchors := new(trust.Anchors)
	for ledger := target; ledger > 0; ledger = (ledger - 1).LastCheckpoint() {
		if err := anchors.Add(chain.Anchor{Ledger: ledger, Hash: chain.Hash{1}}); err != nil {
			return nil, err
		}
	}
	s.missingCount = s.size.Index(target) + 1
	s.committed = make([]bool, s.missingCount)
	s.scheduler = scheduler.New(scheduler.Config{SegmentSize: s.size, ExpectedWorkers: p.Workers, WholeCheckpoints: p.Engine == engine.NameNone, Anchors: anchors})
	s.scheduler.SetEstimate(s.newEstimate())
	for i := range p.Workers {
		w := &worker{name: fmt.Sprintf("%04d", i), cachedBuckets: map[bucket]bool{}}
		if p.HostCores > 0 && i > 0 {
			w.cachedBuckets = s.ordered[0].cachedBuckets
		}
		s.workers[w.name], s.ordered = w, append(s.ordered, w)
	}
	return s, nil
}

// computeFloor returns a projection with the floor of total.
func (p *Parameters) computeFloor(total usage) Projection {
	capacity := p.getCapacity()
	projection := Projection{StoredBytes: total[storeDisk], Workers: p.Workers, Stores: p.Stores, ChainSizes: computeChainSizes(*p)}
	for resource, amount := range total[:firstUnlimited] {
		seconds := amount / capacity[resource]
		if resource < firstShared {
			seconds /= float64(p.Workers)
		}
		if seconds > projection.FloorSeconds {
			projection.FloorSeconds, projection.Limit = seconds, resources[resource]
		}
	}
	return projection
}

func (s *simulation) crashWorker(w *worker) {
	for _, l := range w.leases {
		s.abandonStart(w, l)
	}
	w.leases, w.retainedLedger, w.isConnected = nil, 0, false
	w.downUntil = s.now.Add(time.Duration(s.parameters.RestartSeconds * float64(time.Second)))
	s.scheduler.DisconnectWorker(s.now, w.name)
}

// abandonStart forgets the buckets of w if l ends while it loads them. On one machine, another worker finishes the load.
func (s *simulation) abandonStart(w *worker, l *lease) {
	if l.Loading && s.parameters.HostCores == 0 {
		clear(w.cachedBuckets)
	}
}

// getSeconds returns the time that a worker needs for an amount when nothing else limits it.
func (s *simulation) getSeconds(amount usage) float64 {
	return max(amount[workerCPU]/s.capacity[workerCPU], amount[workerNetwork]/s.capacity[workerNetwork], amount[workerLatency], 1e-12)
}

// consumer is a running task, or a lease that replays.
type consumer struct {
	task  *task
	lease *lease
	// demand is what it uses a second at speed 1.
	demand usage
	speed  float64
	// connectionCount is its weight at a full mirror.
	connectionCount float64
}

// listConsumers returns what runs in the next seconds, each at the speed that its own machine allows.
func (s *simulation) listConsumers(seconds float64) []consumer {
	consumers := s.listStoreConsumers(seconds)
	for _, w := range s.ordered {
		speed := 1 / float64(max(len(w.leases), s.parameters.countChunkSlots()))
		for _, l := range w.leases {
			if t := l.getRunningTask(); t != nil {
				c := consumer{task: t, demand: t.getDemand(), speed: speed, connectionCount: streamConnections}
				if t == l.preparation {
					c.connectionCount = preparationConnections
				}
				consumers = append(consumers, c)
			} else if !l.isStarting() {
				var demand usage
				next := s.getLeaseUsage(l, max(s.findReach(l, l.credit+seconds*speed), min(l.Replayed+1, l.Range.Last)))
				demand.add(next, 1/s.getSeconds(next))
				consumers = append(consumers, consumer{lease: l, demand: demand, speed: speed, connectionCount: streamConnections})
			}
		}
	}
	return consumers
}

// claim is the rate at which a consumer would use a resource, for each unit of its weight.
type claim struct{ rate, weight float64 }

// shareCapacity lowers the speeds of consumers to what the shared resources supply. Each is divided max-min
// fairly, so that a consumer that needs little of it is not slowed. The mirrors are divided by connection.
func (s *simulation) shareCapacity(consumers []consumer) {
	claims := make([]claim, len(consumers))
	for resource := firstShared; resource < firstUnlimited; resource++ {
		for i := range consumers {
			weight := 1.0
			if resource == mirrorBytes {
				weight = consumers[i].connectionCount
			}
			claims[i] = claim{consumers[i].demand[resource] * consumers[i].speed / weight, weight}
		}
		limit := findFairShare(claims, s.capacity[resource])
		for i := range consumers {
			if claims[i].rate > limit {
				consumers[i].speed *= limit / claims[i].rate
			}
		}
	}
}

// findFairShare returns the cap on the rates of claims under which their weighted sum is at most capacity.
func findFairShare(claims []claim, capacity float64) float64 {
	var totalWeight, totalRate float64
	for _, c := range claims {
		totalWeight, totalRate = totalWeight+c.weight, totalRate+c.rate*c.weight
	}
	if totalRate <= capacity {
		return math.Inf(1)
	}
	for _, c := range slices.SortedFunc(slices.Values(claims), func(a, b claim) int { return cmp.Compare(a.rate, b.rate) }) {
		if share := capacity / totalWeight; c.rate > share {
			return share
		}
		capacity, totalWeight = capacity-c.rate*c.weight, totalWeight-c.weight
	}
	return math.Inf(1)
}

func (s *simulation) step(seconds float64) error {
	s.now = s.now.Add(time.Duration(seconds * float64(time.Second)))
	consumers := s.listConsumers(seconds)
	s.shareCapacity(consumers)
	for _, c := range consumers {
		if c.task != nil {
			s.advanceTask(c.task, seconds*c.speed)
		} else {
			s.advanceLease(c.lease, seconds*c.speed)
			s.requestAhead(c.lease)
			s.rebaseIfLarge(c.lease)
		}
	}
	s.storeTasks = slices.DeleteFunc(s.storeTasks, (*task).isDone)
	for _, w := range s.ordered {
		if w.isLost || s.now.Before(w.downUntil) {
			continue
		}
		report := &protocol.WorkerReport{ChunkSlots: s.parameters.countChunkSlots()}
		if !w.isConnected {
			report.Hello, w.isConnected = &protocol.Hello{}, true
		}
		w.leases = slices.DeleteFunc(w.leases, func(l *lease) bool {
			l.Activity++
			s.pollStores(l)
			l.Loading = l.Loading && l.isStarting()
			if l.Replayed < l.Range.Last {
				report.Leases = append(report.Leases, l.LeaseProgress)
				return false
			}
			report.Results = append(report.Results, protocol.LeaseResult{LeaseProgress: l.LeaseProgress, Outcome: protocol.OutcomeDone})
			w.retainedLedger = l.Replayed
			return true
		})
		report.RetainedLedger = w.retainedLedger
		if err := s.scheduler.ApplyReport(s.now, w.name, report); err != nil {
			return err
		}
	}
	for _, action := range s.scheduler.Schedule(s.now) {
		s.applyAction(s.workers[action.Worker], action)
	}
	return nil
}

// findReach returns the last ledger that l closes in the given time at its worker's own
// speed. It stops at the last executed ledger, since proven ledgers use other resources.
func (s *simulation) findReach(l *lease, seconds float64) chain.Sequence {
	last := l.Range.Last
	if l.Replayed < s.lastExecuted {
		last = min(last, s.lastExecuted)
	}
	return l.Replayed + chain.Sequence(sort.Search(int(last)-int(l.Replayed), func(extra int) bool {
		return s.getSeconds(s.getLeaseUsage(l, l.Replayed+chain.Sequence(extra)+1)) > seconds
	}))
}

// advanceLease runs a lease for the given time at its worker's own speed.
func (s *simulation) advanceLease(l *lease, seconds float64) {
	l.credit += seconds
	reach := s.findReach(l, l.credit)
	amount := s.getLeaseUsage(l, reach)
	s.used.add(amount, 1)
	s.mirrorInputBytes += amount[mirrorBytes]
	if l.credit -= s.getSeconds(amount); reach == s.lastExecuted && reach > l.Replayed {
		l.credit = 0
	}
	for l.Replayed = reach; l.Uploaded < l.Range.Last; {
		index := s.size.Index(l.Uploaded + 1)
		aligned := s.size.Range(index)
		last := min(aligned.Last, l.Range.Last)
		if last > l.Replayed {
			break
		}
		l.Uploaded = last
		s.scheduler.SetCoverage(index, last, last == aligned.Last)
		if !s.committed[index] {
			s.committed[index] = true
			s.missingCount--
		}
	}
}

func (s *simulation) applyAction(w *worker, action scheduler.Action) {
	message := action.Lease
	leaseIndex := slices.IndexFunc(w.leases, func(l *lease) bool { return l.ID == message.ID })
	switch {
	case !w.isConnected:
	case action.Cancel:
		s.abandonStart(w, w.leases[leaseIndex])
		w.leases = slices.Delete(w.leases, leaseIndex, leaseIndex+1)
	case leaseIndex >= 0:
		w.leases[leaseIndex].Range.Last = message.Range.Last
	default:
		before := message.Range.First - 1
		l := &lease{LeaseProgress: protocol.LeaseProgress{ID: message.ID, Kind: message.Kind, Range: message.Range, Replayed: before, Uploaded: before}}
		s.startChunk(w, l)
		w.leases, w.retainedLedger = append(w.leases, l), 0
	}
}
