package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

var errCancelled = errors.New("the lease was cancelled")

// worker is the state of the process. It outlives the sessions with coordinators.
type worker struct {
	options     Options
	memory      *memoryPlan
	buckets     *bucketlist.Directory
	spooler     *spooler
	cloner      *cloner
	storeClient *storeclient.Client
	problems    problemSet
	metrics     *metrics
	// leaseContext is the parent of every lease; ending it makes the worker leave.
	leaseContext context.Context
	leave        context.CancelFunc
	leaseGroup   sync.WaitGroup
	// hasNewRejection is set from the rejection of a file until the next report.
	hasNewRejection atomic.Bool
	// reportDue asks for a report before the next heartbeat.
	reportDue      wait.Signal
	lateStores     lateStores
	creditRequests creditRequests
	// closedLedgerCount grows whenever any lease closes ledgers.
	closedLedgerCount atomic.Uint64

	mutex         sync.Mutex
	node          *node // nil until the first settings
	replicaCount  int
	remoteLevel   int
	stores        []protocol.StoreInfo
	storesChanged chan struct{} // closed and replaced when stores changes
	leases        map[protocol.LeaseID]*lease
	// endedIDs holds recent leases, whose late updates must not start them again.
	endedIDs  []protocol.LeaseID
	results   []protocol.LeaseResult // not yet sent
	retained  *replayer
	waits     protocol.WorkerWaits
	waitsTime time.Time
}

// Run runs a worker until ctx ends, or with Options.ExitWhenIdle until no work
// is left. It then hands back its leases and returns nil. A
// *transport.RefusedError means that the coordinator belongs to another node or version.
func Run(ctx context.Context, options Options) error {
	budgetBytes, err := resolveMemoryBudget(options.MemoryBytes)
	if err != nil {
		return err
	}
	chunkSlots := countChunkSlots(&options, runtime.GOMAXPROCS(0), budgetBytes)
	memory := newMemoryPlan(budgetBytes, chunkSlots)
	if options.BucketDirectory == "" { // Workers that share their buckets load whole snapshots by default.
		memory.allowPreparedInput()
	}
	if !options.SharesProcess {
		// A page fault in a bucket file blocks its thread without the runtime starting another.
		if runtime.GOMAXPROCS(0) == 1 {
			runtime.GOMAXPROCS(2)
		}
		configureCollector(memory.heapBytes + memory.preparedInput.capacityBytes)
	}
	w, err := newWorker(options, memory, cmp.Or[vfs.FS](options.FS, vfs.OS{}))
	if err != nil {
		return err
	}
	return w.run(ctx)
}

func newWorker(options Options, memory *memoryPlan, fs vfs.FS) (*worker, error) {
	if options.Name == "" || len(options.Coordinators) == 0 {
		return nil, fmt.Errorf("a worker needs a name and coordinator addresses, but has name %q and addresses %v", options.Name, options.Coordinators)
	}
	w := &worker{
		options: options, memory: memory, storeClient: storeclient.New(options.Credentials),
		problems: problemSet{source: options.Name}, metrics: newMetrics(options.Registerer),
		reportDue: wait.NewSignal(), storesChanged: make(chan struct{}), leases: map[protocol.LeaseID]*lease{},
	}
	w.spooler = &spooler{fs: fs, directory: options.Directory, budget: memory.spool, problems: &w.problems}
	w.cloner = newCloner(w)
	cacheBytes := options.MaxBucketCacheBytes
	if cacheBytes == 0 {
		cacheBytes = getDefaultBucketCacheBytes(fs, cmp.Or(options.BucketDirectory, options.Directory))
	}
	var err error
	w.buckets, err = bucketlist.OpenDirectory(cmp.Or(options.BucketDirectory, filepath.Join(options.Directory, "buckets")), bucketlist.DirectoryOptions{
		MaxUnreferencedBytes: cacheBytes,
		MaxMemoryBucketBytes: memory.memoryBucketBytes,
		MaxFilterBytes:       memory.filterBytes,
		ArenaBytes:           int(memory.arenaBytes),
		ReportDamage:         func(err error) { w.problems.raiseProblem(problemDamage, err) },
	})
	if err != nil {
		return nil, fmt.Errorf("open the bucket directory: %w", err)
	}
	return w, nil
}

func (w *worker) run(ctx context.Context) error {
	w.leaseContext, w.leave = context.WithCancel(ctx)
	// The session outlasts ctx, to report that the worker is leaving.
	sessionContext, endSessions := context.WithCancel(context.WithoutCancel(ctx))
	defer endSessions()
	var isConnected atomic.Bool
	context.AfterFunc(w.leaseContext, func() {
		if !isConnected.Load() {
			endSessions()
		}
	})
	client := transport.NewLeaderClient(w.options.Credentials, w.options.Coordinators)
	defer client.Close()
	err := transport.RunSessions(sessionContext, client, protocol.WorkerSessionProcedure, func() transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand] {
		return transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand]{
			SendReports: func(ctx context.Context, send func(*protocol.WorkerReport) error) error {
				isConnected.Store(true)
				err := w.sendReports(ctx, send)
				isConnected.Store(false)
				if w.leaseContext.Err() != nil {
					endSessions()
				}
				return err
			},
			ApplyCommand: w.applyCommand,
		}
	})
	w.leave()
	w.leaseGroup.Wait()
	w.retained.close()
	w.node.close()
	w.storeClient.Close()
	w.cloner.sources.relayClient.CloseIdleConnections()
	return err
}

func (w *worker) applyCommand(_ context.Context, command *protocol.WorkerCommand) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if command.Settings != nil {
		if err := w.applySettings(command.Settings); err != nil {
			return &transport.RefusedError{Reason: "the coordinator's settings are unusable: " + err.Error()}
		}
	}
	w.node.announceLedgers(command)
	if command.Stores != nil {
		w.stores = command.Stores
		close(w.storesChanged)
		w.storesChanged = make(chan struct{})
	}
	for _, assignment := range command.Leases {
		switch l := w.leases[assignment.ID]; {
		case l != nil:
			l.last.Store(min(l.last.Load(), uint32(assignment.Range.Last)))
		case w.node == nil:
			return fmt.Errorf("lease %d arrived before the settings", assignment.ID)
		case !slices.Contains(w.endedIDs, assignment.ID) && w.leaseContext.Err() == nil:
			w.startLease(assignment)
		}
	}
	w.cloner.startLeases(command.Clone)
	for _, id := range command.Cancel {
		if l := w.leases[id]; l != nil {
			l.abort(errCancelled)
			w.removeLease(id)
		}
	}
	if command.NoWorkLeft && w.options.ExitWhenIdle && len(w.leases) == 0 && len(w.results) == 0 && w.leaseContext.Err() == nil {
		slog.Info("no work is left; exiting")
		w.leave()
	}
	return nil
}

func (w *worker) applySettings(settings *protocol.Settings) error {
	if w.node == nil {
		created, err := newNode(w, settings)
		if err != nil {
			return err
		}
		w.node = created
	}
	w.replicaCount, w.remoteLevel = settings.Replicas, settings.RemoteLevel
	return w.node.applySettings(settings)
}

// startLease requires w.mutex.
func (w *worker) startLease(assignment protocol.Lease) {
	l := newLease(w.leaseContext, w, assignment)
	w.leases[l.ID] = l
	w.metrics.runningLeases.Set(float64(len(w.leases)))
	slog.Debug("lease started", "id", l.ID, "kind", l.Kind, "range", l.Range)
	w.leaseGroup.Go(func() {
		for running := l; running != nil; {
			running = w.runLease(running)
		}
	})
}

// runLease runs l to its end. It returns the lease that takes its place, or nil.
func (w *worker) runLease(l *lease) (fallback *lease) {
	result, unused, err := l.run()
	l.abort(errCancelled)
	defer func() { unused.close() }()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.leases[l.ID] != l || w.leaseContext.Err() != nil {
		return nil
	}
	if fallback = w.replaceWithFallback(l, err); fallback == nil {
		w.removeLease(l.ID)
		w.recordResult(result)
		if unused != nil {
			w.retained, unused = unused, w.retained
		}
	}
	return fallback
}

// removeLease requires w.mutex.
func (w *worker) removeLease(id protocol.LeaseID) {
	const maxEndedIDs = 256
	delete(w.leases, id)
	w.endedIDs = append(w.endedIDs[max(0, len(w.endedIDs)-maxEndedIDs+1):], id)
	w.metrics.runningLeases.Set(float64(len(w.leases)))
}

// recordResult requires w.mutex.
func (w *worker) recordResult(result protocol.LeaseResult) {
	w.results = append(w.results, result)
	w.metrics.endedLeases.WithLabelValues(string(result.Kind), string(result.Outcome)).Inc()
	if result.Outcome == protocol.OutcomeLocalError {
		w.problems.recordLeaseFailure(&result)
	}
	level := slog.LevelWarn
	if result.Outcome == protocol.OutcomeDone {
		level = slog.LevelDebug
		if result.Kind == protocol.LeaseReplay {
			w.problems.clearProblem(problemDiskFull)
		}
	}
	slog.Log(w.leaseContext, level, "lease ended", "id", result.ID, "kind", result.Kind, "range", result.Range, "outcome", result.Outcome, "error", result.Message)
	w.reportDue.Notify()
}

// takeRetainedReplayer returns the retained replayer if it stands at start, and holds
// every level unless mayBeShallow. Any other is closed to free its memory.
func (w *worker) takeRetainedReplayer(start chain.Anchor, mayBeShallow bool) *replayer {
	w.mutex.Lock()
	r := w.retained
	w.retained = nil
	w.mutex.Unlock()
	if r != nil && r.ledger == start.Ledger && r.boundary.HeaderHash == start.Hash && (mayBeShallow || r.deep == nil) {
		return r
	}
	r.close()
	return nil
}

// getStores returns the stores, the number of replicas, and a channel that is closed when the stores change.
func (w *worker) getStores() ([]protocol.StoreInfo, int, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stores, w.replicaCount, w.storesChanged
}
