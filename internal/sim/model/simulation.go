package model

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// stepsPerFloor is the number of time steps in a sync that runs at its floor.
	stepsPerFloor = 1000
	// maxSteps ends a simulation that is far above its floor.
	maxSteps          = 200 * stepsPerFloor
	headerSampleCount = 256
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
	CoreSeconds  float64  `json:"core_seconds"`
	Leases       int      `json:"leases"`
	Workers      int      `json:"workers"`
	Stores       int      `json:"stores"`
	ChainSizes
}

type lease struct {
	protocol.LeaseProgress
	// snapshot is the cost of the start snapshot, and loadLeft the share of it that remains.
	snapshot usage
	loadLeft float64
	// downloads are the buckets of the snapshot that have not arrived.
	downloads []*download
	// credit is the time that the lease has saved toward its next ledger.
	credit float64
}

type worker struct {
	name           string
	leases         []*lease
	retainedLedger chain.Sequence
	cachedBuckets  map[bucketID]bool // survives a crash
	downUntil      time.Time
	isConnected    bool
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
	stepSeconds := projection.FloorSeconds / stepsPerFloor
	crashCount, crashed := int(p.CrashFraction*float64(p.Workers)+0.5), 0
	for step := 0; s.missingCount > 0; step++ {
		if step == maxSteps {
			return Projection{}, fmt.Errorf("the sync takes over %d times its floor of %.0f s", maxSteps/stepsPerFloor, projection.FloorSeconds)
		}
		if crashed < crashCount && step >= (crashed+1)*stepsPerFloor/(crashCount+1) {
			s.crashWorker(s.ordered[crashed*p.Workers/crashCount])
			crashed++
		}
		if err := errors.Join(ctx.Err(), s.step(stepSeconds)); err != nil {
			return Projection{}, err
		}
		projection.Seconds = p.StartupSeconds + float64(step)*stepSeconds
	}
	projection.MirrorBytes, projection.CoreSeconds = s.used[mirrorBytes], s.used[workerCPU]+s.used[storeCPU]
	projection.SourceBytes = s.used[sourceBytes]
	projection.Leases = s.scheduler.GetCounters().Leases
	return projection, nil
}

func newSimulation(p *Parameters) (*simulation, error) {
	s := &simulation{costs: newCosts(p), size: chain.SegmentSize(p.SegmentLedgers), capacity: p.getCapacity(), workers: map[string]*worker{}, now: time.Unix(0, 0)}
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
	s.scheduler.SetEstimate(s.newEstimate(headerSampleCount))
	for i := range p.Workers {
		w := &worker{name: fmt.Sprintf("%04d", i), cachedBuckets: map[bucketID]bool{}}
		s.workers[w.name], s.ordered = w, append(s.ordered, w)
	}
	return s, nil
}

// projectClone returns the floor of a clone and the start-up time. Stores take segments independently, so no
// schedule is simulated. One store takes and proves each segment, and the other replicas are copies of it.
func projectClone(p *Parameters) Projection {
	storedGB, replicas := p.getStoredGB(), float64(p.getReplicas())
	cpuSeconds := storedGB * (p.CloneSecondsPerGB + (replicas-1)*p.StoreSecondsPerGB)
	projection := p.computeFloor(usage{
		sourceBytes: storedGB * 1e9, storeNetwork: storedGB * replicas * 1e9, storeEgress: storedGB * (replicas - 1) * 1e9,
		storeDisk: storedGB * replicas * 1e9, storeCPU: cpuSeconds, hostCPU: cpuSeconds,
	})
	projection.Seconds, projection.SourceBytes, projection.CoreSeconds = p.StartupSeconds+projection.FloorSeconds, storedGB*1e9, cpuSeconds
	return projection
}

// computeFloor returns a projection with the floor of total.
func (p *Parameters) computeFloor(total usage) Projection {
	capacity := p.getCapacity()
	projection := Projection{StoredBytes: total[storeDisk], Workers: p.Workers, Stores: p.Stores, ChainSizes: computeChainSizes(*p)}
	for resource, amount := range total {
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
	if slices.ContainsFunc(w.leases, func(l *lease) bool { return l.Loading }) {
		clear(w.cachedBuckets)
	}
	w.leases, w.retainedLedger, w.isConnected = nil, 0, false
	w.downUntil = s.now.Add(time.Duration(s.parameters.RestartSeconds * float64(time.Second)))
	s.scheduler.DisconnectWorker(s.now, w.name)
}

// getUnitUsage returns the cost of the lease's whole snapshot while it loads, and else of its next ledger.
func (s *simulation) getUnitUsage(l *lease) usage {
	if l.Loading && l.loadLeft == 0 { // it only waits for downloads
		return usage{}
	}
	if l.Loading {
		return l.snapshot
	}
	return s.getReplayUsage(l.Replayed, min(l.Replayed+1, l.Range.Last))
}

// getSeconds returns the time that a worker needs for an amount when nothing else limits it.
func (s *simulation) getSeconds(amount usage) float64 {
	return max(amount[workerCPU]/s.capacity[workerCPU], amount[workerNetwork]/s.capacity[workerNetwork], 1e-12)
}

// shareCapacity returns the share of its own speed at which each lease runs. The
// leases of one worker split it; each shared resource is then divided max-min
// fairly, so that a lease that needs little of it is not slowed.
func (s *simulation) shareCapacity() map[*lease]float64 {
	speeds, demands := map[*lease]float64{}, map[*lease]usage{}
	var leases []*lease
	for _, w := range s.ordered {
		for _, l := range w.leases {
			var demand usage
			unit := s.getUnitUsage(l)
			demand.add(unit, 1/s.getSeconds(unit))
			speeds[l], demands[l], leases = 1/float64(len(w.leases)), demand, append(leases, l)
		}
	}
	for resource := firstShared; resource < len(resources); resource++ {
		rates := make([]float64, len(leases))
		for i, l := range leases {
			rates[i] = demands[l][resource] * speeds[l]
		}
		limit := findFairShare(slices.Sorted(slices.Values(rates)), s.capacity[resource])
		for i, l := range leases {
			if rates[i] > limit {
				speeds[l] *= limit / rates[i]
			}
		}
	}
	return speeds
}

// findFairShare returns the cap on ascending demands under which they sum to at most capacity.
func findFairShare(demands []float64, capacity float64) float64 {
	for i, demand := range demands {
		if share := capacity / float64(len(demands)-i); demand > share {
			return share
		}
		capacity -= demand
	}
	return slices.Max(append(demands, 0))
}

func (s *simulation) step(seconds float64) error {
	s.now = s.now.Add(time.Duration(seconds * float64(time.Second)))
	speeds := s.shareCapacity()
	s.advanceDownloads(seconds)
	for _, w := range s.ordered {
		if s.now.Before(w.downUntil) {
			continue
		}
		report := &protocol.WorkerReport{}
		if !w.isConnected {
			report.Hello, w.isConnected = &protocol.Hello{}, true
		}
		w.leases = slices.DeleteFunc(w.leases, func(l *lease) bool {
			s.advanceLease(l, seconds*speeds[l])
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

// advanceLease runs a lease for the given time at its worker's own speed.
func (s *simulation) advanceLease(l *lease, seconds float64) {
	l.Activity++
	if l.Loading {
		share := min(l.loadLeft, seconds/s.getSeconds(l.snapshot))
		s.used.add(l.snapshot, share)
		l.loadLeft -= share
		l.Loading = l.loadLeft > 0 || len(l.downloads) > 0
		return
	}
	l.credit += seconds
	count := sort.Search(int(l.Range.Last)-int(l.Replayed), func(extra int) bool {
		return s.getSeconds(s.getReplayUsage(l.Replayed, l.Replayed+chain.Sequence(extra)+1)) > l.credit
	})
	// The step's shares of the resources were those of executed ledgers.
	endsExecution := l.Replayed < s.lastExecuted && l.Replayed+chain.Sequence(count) >= s.lastExecuted
	if endsExecution {
		count = int(s.lastExecuted - l.Replayed)
	}
	amount := s.getReplayUsage(l.Replayed, l.Replayed+chain.Sequence(count))
	s.used.add(amount, 1)
	if l.credit -= s.getSeconds(amount); endsExecution {
		l.credit = 0
	}
	for l.Replayed += chain.Sequence(count); l.Uploaded < l.Range.Last; {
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
		if w.leases[leaseIndex].Loading {
			clear(w.cachedBuckets)
		}
		w.leases = slices.Delete(w.leases, leaseIndex, leaseIndex+1)
	case leaseIndex >= 0:
		w.leases[leaseIndex].Range.Last = message.Range.Last
	default:
		before := message.Range.First - 1
		l := &lease{LeaseProgress: protocol.LeaseProgress{ID: message.ID, Kind: message.Kind, Range: message.Range, Replayed: before, Uploaded: before}}
		if before != w.retainedLedger {
			l.snapshot, l.downloads = s.takeSnapshotUsage(before, w.cachedBuckets)
			l.loadLeft, l.Loading = 1, true
		}
		w.leases, w.retainedLedger = append(w.leases, l), 0
	}
}
