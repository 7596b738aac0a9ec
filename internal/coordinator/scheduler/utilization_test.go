package scheduler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// timedLease is a chunk of a timedCluster.
type timedLease struct {
	protocol.LeaseProgress
	// loadSeconds is the CPU time that its start still needs, and credit the work that it has done towards its next ledger.
	loadSeconds, credit float64
	endTime             time.Time // of its last upload; zero while it replays
}

type timedWorker struct {
	name           string
	speed          float64
	leases         []*timedLease
	retainedLedger chain.Sequence
	isConnected    bool
	downUntil      time.Time
}

// timedCluster runs a Scheduler against workers whose time follows the work of each ledger.
type timedCluster struct {
	*Scheduler
	now, startTime time.Time
	workers        []*timedWorker
	// work holds the operations of each ledger, and committed the aligned ranges that are uploaded.
	work      []float64
	committed map[int]bool

	loadSeconds float64
	// uploadDelay is the time from a chunk's last ledger to its end.
	uploadDelay time.Duration
	// A chunk that starts after blockedLedger waits for the stores until blockedTime has passed.
	blockedLedger chain.Sequence
	blockedTime   time.Duration
	// capBytesPerSecond, unless it is 0, is shared equally by the chunks. A second of CPU time needs bytesPerCoreSecond.
	capBytesPerSecond, bytesPerCoreSecond, fetchedBytes float64
	// meanLifetime, unless it is 0, is the mean time until a worker is preempted for 5 s.
	meanLifetime time.Duration
	random       *rand.Rand
}

const (
	timedLedgerCount = 1 << 19
	timedWorkRate    = 20_000
	timedStep        = protocol.HeartbeatInterval
)

// newTimedCluster returns a chain of coreSeconds in the shape of getLoad, whose argument is from 0 to 1. The estimate has 256 samples.
func newTimedCluster(workerCount int, coreSeconds float64, getLoad func(position float64) float64) *timedCluster {
	h := newHarness(timedLedgerCount-1, workerCount)
	c := &timedCluster{
		Scheduler: h.Scheduler, now: h.now, startTime: h.now, work: make([]float64, timedLedgerCount), committed: map[int]bool{},
		loadSeconds: 3, bytesPerCoreSecond: timedWorkRate * inputBytesPerOperation, random: rand.New(rand.NewPCG(1, 2)),
	}
	var totalLoad, operations float64
	for ledger := range c.work {
		totalLoad += getLoad(float64(ledger) / timedLedgerCount)
	}
	var samples []LoadSample
	for ledger := range c.work {
		count := getLoad(float64(ledger)/timedLedgerCount) / totalLoad * (coreSeconds*timedWorkRate - ledgerWork*timedLedgerCount)
		c.work[ledger] = ledgerWork + count
		if operations += count; (ledger+1)%(timedLedgerCount/256) == 0 {
			samples = append(samples, LoadSample{Ledger: chain.Sequence(ledger), Operations: operations})
		}
	}
	c.SetEstimate(NewEstimate(samples))
	for index := range workerCount {
		c.workers = append(c.workers, &timedWorker{name: fmt.Sprintf("worker-%03d", index), speed: 1})
	}
	return c
}

// measureSync returns the seconds until every range is committed and every lease has ended.
func (c *timedCluster) measureSync(t *testing.T) float64 {
	hasLeases := func(w *timedWorker) bool { return len(w.leases) > 0 }
	for len(c.committed) < timedLedgerCount/int(testSize) || slices.ContainsFunc(c.workers, hasLeases) {
		if c.now = c.now.Add(timedStep); c.now.Sub(c.startTime) > time.Hour {
			t.Fatalf("expected a sync within an hour, actual workers %+v", c.ListWorkers())
		}
		share := c.getBandwidthShare()
		for _, w := range c.workers {
			if err := c.stepWorker(w, share); err != nil {
				t.Fatal(err)
			}
		}
		c.SetMirrorCap(c.now, c.capBytesPerSecond, uint64(c.fetchedBytes))
		for _, action := range c.Schedule(c.now) {
			c.applyAction(action)
		}
	}
	seconds := c.now.Sub(c.startTime).Seconds()
	t.Logf("%.1f s, %d leases", seconds, c.GetCounters().Leases)
	return seconds
}

func (c *timedCluster) isBlocked(l *timedLease) bool {
	return l.Loading && l.Range.First > c.blockedLedger && c.now.Sub(c.startTime) < c.blockedTime
}

func (c *timedCluster) listRunning(w *timedWorker) []*timedLease {
	return slices.DeleteFunc(slices.Clone(w.leases), func(l *timedLease) bool { return !l.endTime.IsZero() || c.isBlocked(l) })
}

// getBandwidthShare returns the share of their speed that the cap leaves to the workers.
func (c *timedCluster) getBandwidthShare() float64 {
	var demand float64
	for _, w := range c.workers {
		if len(c.listRunning(w)) > 0 {
			demand += w.speed * c.bytesPerCoreSecond
		}
	}
	share := 1.0
	if c.capBytesPerSecond > 0 {
		share = min(1, c.capBytesPerSecond/demand)
	}
	c.fetchedBytes += share * demand * timedStep.Seconds()
	return share
}

func (c *timedCluster) stepWorker(w *timedWorker, share float64) error {
	if w.isConnected && c.meanLifetime > 0 && c.random.Float64() < timedStep.Seconds()/c.meanLifetime.Seconds() {
		*w = timedWorker{name: w.name, speed: w.speed, downUntil: c.now.Add(5 * time.Second)}
		c.DisconnectWorker(c.now, w.name)
	}
	if c.now.Before(w.downUntil) {
		return nil
	}
	report := &protocol.WorkerReport{}
	if !w.isConnected {
		report.Hello = &protocol.Hello{}
		w.isConnected = true
	}
	running := c.listRunning(w)
	for _, l := range running {
		c.advanceLease(l, share*w.speed*timedStep.Seconds()/float64(len(running)))
	}
	w.leases = slices.DeleteFunc(w.leases, func(l *timedLease) bool {
		l.Activity++
		l.HasUnusualStart = l.HasUnusualStart || c.isBlocked(l)
		if l.endTime.IsZero() || c.now.Before(l.endTime) {
			report.Leases = append(report.Leases, l.LeaseProgress)
			return false
		}
		report.Results = append(report.Results, protocol.LeaseResult{LeaseProgress: l.LeaseProgress, Outcome: protocol.OutcomeDone})
		w.retainedLedger = l.Replayed
		return true
	})
	report.RetainedLedger = w.retainedLedger
	return c.ApplyReport(c.now, w.name, report)
}

func (c *timedCluster) advanceLease(l *timedLease, seconds float64) {
	if l.loadSeconds -= seconds; l.loadSeconds > 0 {
		return
	}
	l.Loading = false
	l.credit -= l.loadSeconds * timedWorkRate
	l.loadSeconds = 0
	for l.endTime.IsZero() && l.credit >= c.work[l.Replayed+1] {
		l.Replayed++
		l.credit -= c.work[l.Replayed]
		if index := testSize.Index(l.Replayed); l.Replayed == testSize.Range(index).Last {
			l.Uploaded = l.Replayed
			c.committed[index] = true
			c.SetCoverage(index, l.Replayed, true)
			if l.Replayed >= l.Range.Last {
				l.endTime = c.now.Add(c.uploadDelay)
			}
		}
	}
}

func (c *timedCluster) applyAction(action Action) {
	w := c.workers[slices.IndexFunc(c.workers, func(w *timedWorker) bool { return w.name == action.Worker })]
	message := action.Lease
	index := slices.IndexFunc(w.leases, func(l *timedLease) bool { return l.ID == message.ID })
	switch {
	case !w.isConnected:
	case action.Cancel:
		w.leases = slices.DeleteFunc(w.leases, func(l *timedLease) bool { return l.ID == message.ID })
	case index >= 0:
		w.leases[index].Range.Last = message.Range.Last
	default:
		before := message.Range.First - 1
		l := &timedLease{LeaseProgress: protocol.LeaseProgress{ID: message.ID, Kind: message.Kind, Range: message.Range}}
		l.Replayed = before
		l.Uploaded = before
		if l.Loading = before != w.retainedLedger && before > 0; l.Loading {
			l.loadSeconds = c.loadSeconds
		}
		w.leases = append(w.leases, l)
		w.retainedLedger = 0
	}
}

func getUniformLoad(float64) float64 { return 1 }

func newBurst(first, last, height float64) func(float64) float64 {
	return func(position float64) float64 {
		if first <= position && position < last {
			return height
		}
		return 1
	}
}

func requireAtMost(t *testing.T, name string, limit, actual float64) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s: expected at most %.1f, actual %.1f", name, limit, actual)
	}
}

func TestSyncTimeDoesNotDependOnTheLoadCurve(t *testing.T) {
	const workerCount, idealSeconds = 48, 60
	for name, getLoad := range map[string]func(float64) float64{
		"uniform":         getUniformLoad,
		"ramp":            func(position float64) float64 { return math.Pow(position, 4) },
		"decline":         func(position float64) float64 { return math.Pow(1-position, 4) },
		"early burst":     newBurst(0.01, 0.06, 20),
		"narrow burst":    newBurst(0.501, 0.503, 25),
		"repeated bursts": func(position float64) float64 { return newBurst(0, 0.1, 30)(math.Mod(position*37, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireAtMost(t, "seconds", 1.25*idealSeconds, newTimedCluster(workerCount, workerCount*idealSeconds, getLoad).measureSync(t))
		})
	}
}

func TestWrongEstimateAndSlowWorkersCostLittle(t *testing.T) {
	c := newTimedCluster(48, 36*60, getUniformLoad)
	// Contract calls pay hundreds of times the fee of an operation.
	c.SetEstimate(NewEstimate([]LoadSample{{Ledger: timedLedgerCount * 3 / 4, Operations: 3e7}, {Ledger: timedLedgerCount, Operations: 3e9}}))
	for _, w := range c.workers[:24] {
		w.speed = 0.5
	}
	requireAtMost(t, "seconds", 1.5*60, c.measureSync(t))
}

func TestWorkersArePreemptedThroughout(t *testing.T) {
	c := newTimedCluster(48, 48*60, getUniformLoad)
	c.meanLifetime = time.Minute
	requireAtMost(t, "seconds", 1.6*60, c.measureSync(t))
}

func TestWorkBehindALateBucketIsSharedOnceItArrives(t *testing.T) {
	c := newTimedCluster(48, 36*60, getUniformLoad)
	for index := 0; index < len(c.workers); index += 2 {
		c.workers[index].speed = 0.5
	}
	c.blockedLedger = timedLedgerCount * 9 / 10
	c.blockedTime = 70 * time.Second
	requireAtMost(t, "seconds", 90, c.measureSync(t))
}

func TestWorkerStartsAChunkWhileItsUploadsWait(t *testing.T) {
	c := newTimedCluster(48, 36*60, getUniformLoad)
	for _, w := range c.workers[:24] {
		w.speed = 0.5
	}
	c.uploadDelay = 15 * time.Second
	requireAtMost(t, "seconds", 90, c.measureSync(t))
}

func TestMoreWorkersAreNotSlowerUnderAMirrorCap(t *testing.T) {
	// In the second case the estimate of the bytes is ten times too high, so the limit on the chunks must grow.
	for _, bytesPerOperation := range []float64{inputBytesPerOperation, inputBytesPerOperation / 10} {
		bestSeconds := math.Inf(1)
		for _, workerCount := range []int{4, 16, 64, 128} {
			c := newTimedCluster(workerCount, 1000, getUniformLoad)
			c.bytesPerCoreSecond = timedWorkRate * bytesPerOperation
			c.capBytesPerSecond = 10 * c.bytesPerCoreSecond
			seconds := c.measureSync(t)
			requireAtMost(t, fmt.Sprintf("seconds with %d workers", workerCount), 1.03*bestSeconds, seconds)
			bestSeconds = min(bestSeconds, seconds)
		}
		requireAtMost(t, "seconds", 1.25*1000/10, bestSeconds)
	}
}
