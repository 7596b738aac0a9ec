package worker

import (
	"cmp"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

const (
	// cloneBytesPerCore holds the blocks and index entries of one check, and the segments before and after it.
	cloneBytesPerCore = 128 << 20
	// threadsPerSharedCore is how far the sync command oversubscribes the cores that its workers share.
	threadsPerSharedCore = 4
)

// cloner runs the leases that take ledgers from a clone source. It is safe for concurrent use.
type cloner struct {
	worker *worker
	// cores admits the checks of segments and of objects.
	cores     *semaphore.Weighted
	coreCount int
	// borrowedBytes is what the heap takes from the arena of replay while leases run.
	borrowedBytes int64
	// spooler has the memory that replay does not use meanwhile.
	spooler      *spooler
	sources      cloneSources
	shadows      segment.ShadowCache
	commits      clonesource.CommitCache
	fetchedBytes atomic.Uint64

	mutex   sync.Mutex
	running map[chain.Range]*lease
	results []protocol.CloneResult // not yet sent
	// endedActivity is the activity of the leases that have ended.
	endedActivity uint64
	sampleTime    time.Time
	waits         protocol.WorkerWaits
}

// countCloneCores returns how many segments a worker checks at once.
func countCloneCores(options *Options, budgetBytes int64) int {
	coreCount := runtime.GOMAXPROCS(0)
	if options.BucketDirectory != "" && coreCount < runtime.NumCPU() {
		coreCount /= threadsPerSharedCore
	}
	return max(1, min(coreCount, int(budgetBytes/cloneBytesPerCore)))
}

func newCloner(w *worker) *cloner {
	coreCount := countCloneCores(&w.options, w.memory.heapBytes+w.memory.arenaBytes)
	heapBytes := max(w.memory.heapBytes, int64(coreCount)*cloneBytesPerCore)
	return &cloner{
		worker: w, cores: semaphore.NewWeighted(int64(coreCount)), coreCount: coreCount, borrowedBytes: heapBytes - w.memory.heapBytes,
		spooler: &spooler{fs: w.spooler.fs, directory: w.spooler.directory, budget: newByteBudget(heapBytes / 3), problems: &w.problems},
		sources: newCloneSources(w), running: map[chain.Range]*lease{},
	}
}

// addToMemoryLimit changes the limit of configureCollector, unless that is the user's or absent.
func addToMemoryLimit(sizeBytes int64) {
	if limitBytes := debug.SetMemoryLimit(-1); limitBytes != math.MaxInt64 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes + sizeBytes)
	}
}

// startLeases requires the worker's mutex.
func (c *cloner) startLeases(requests []protocol.CloneRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range requests {
		if c.running[request.Range] != nil || c.worker.node == nil || c.worker.leaseContext.Err() != nil {
			continue
		}
		l := newLease(c.worker.leaseContext, c.worker, protocol.Lease{Kind: protocol.LeaseClone, Range: request.Range})
		if c.running[request.Range] = l; len(c.running) == 1 {
			addToMemoryLimit(c.borrowedBytes)
		}
		c.worker.leaseGroup.Go(func() { c.runLease(l, &request) })
	}
}

func (c *cloner) runLease(l *lease, request *protocol.CloneRequest) {
	result := (&cloneJob{lease: l, cloner: c, request: request}).run()
	isCancelled := l.ctx.Err() != nil
	l.abort(errCancelled)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delete(c.running, request.Range); len(c.running) == 0 {
		addToMemoryLimit(-c.borrowedBytes)
	}
	if c.endedActivity += l.activity.Load(); !isCancelled {
		c.results = append(c.results, result)
		c.worker.reportDue.Notify()
	}
}

// addToReport hands over the results. If the report is lost, so is the session, and the coordinator leases those ranges again.
func (c *cloner) addToReport(report *protocol.WorkerReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report.Clone = protocol.CloneReport{
		Cores: c.coreCount, Results: c.results, Activity: c.endedActivity, FetchedBytes: c.fetchedBytes.Load(),
		Running: slices.SortedFunc(maps.Keys(c.running), func(a, b chain.Range) int { return cmp.Compare(a.First, b.First) }),
	}
	elapsed := min(time.Since(c.sampleTime), protocol.HeartbeatInterval)
	c.results, c.sampleTime = nil, time.Now()
	for _, l := range c.running {
		report.Clone.Activity += l.activity.Load()
		switch l.getStage() {
		case stageEngine:
			c.waits.Replay += elapsed
		case stageOutput:
			c.waits.Uploads += elapsed
		default:
			c.waits.Mirrors += elapsed
		}
	}
	report.Waits.Mirrors += c.waits.Mirrors
	report.Waits.Replay += c.waits.Replay
	report.Waits.Uploads += c.waits.Uploads
}
