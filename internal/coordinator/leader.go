package coordinator

import (
	"context"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	tickInterval = 50 * time.Millisecond
	// idleFactor is the pause after a step as a multiple of its duration. It
	// bounds the share of a core that steps take, whatever the rate of events.
	idleFactor = 2
)

// leader is the state of one leadership. mutex guards every field below it.
type leader struct {
	*server
	term      *catalog.Term
	ctx       context.Context
	end       context.CancelCauseFunc
	size      chain.SegmentSize
	startTime time.Time
	wakeStep  wait.Signal
	wakeSave  wait.Signal
	// ready is closed once the watermark may be reported.
	ready chan struct{}

	mutex sync.Mutex

	// metadata is what the catalog should hold, and saved what it does hold.
	metadata, saved   metadata
	savedReceiptCount int
	unsavedAnchors    [][]chain.Anchor
	// hasEpoch is true once metadata.Record.Epoch is this leadership's.
	hasEpoch bool
	// reported is the highest watermark that the catalog and a majority of stores have persisted.
	reported chain.Watermark

	anchors   *trust.Anchors
	scheduler *scheduler.Scheduler
	table     *inventory.Table
	stitcher  *stitcher.Stitcher
	// unavailable holds the aligned ranges with stitched ledgers that no connected store has.
	unavailable *roaring.Bitmap
	// hasCheckedInventories is true once all stores have been connected at the same time.
	hasCheckedInventories bool

	workers map[string]*workerSession
	stores  map[string]*member
	// settings and storeList are replaced when they change, never modified.
	settings  *protocol.Settings
	storeList []protocol.StoreInfo

	network      networkState
	isScheduling bool
	condition    condition
	mirrorUse    mirrorUse
	counters     counterState
	problems     problemLog
	timeline     timeline
}

func newLeader(ctx context.Context, s *server, term *catalog.Term) (*leader, error) {
	size := s.options.SegmentSize
	l := &leader{
		server: s, term: term, size: size, wakeStep: wait.NewSignal(), wakeSave: wait.NewSignal(), ready: make(chan struct{}),
		anchors: new(trust.Anchors), table: inventory.NewTable(size, s.options.Replicas), unavailable: roaring.New(),
		workers: map[string]*workerSession{}, stores: map[string]*member{},
	}
	l.stitcher = stitcher.New(size, l.anchors.Check)
	l.scheduler = scheduler.New(scheduler.Config{
		SegmentSize: size, FirstLeaseID: protocol.LeaseID(rand.Uint64() >> 1), ExpectedWorkers: s.options.Workers,
		WholeCheckpoints: s.options.Engine == engine.NameNone, Anchors: l.anchors,
	})
	if err := l.anchors.Add(s.options.TrustedHashes...); err != nil {
		return nil, err
	}
	if err := l.loadCatalog(ctx); err != nil {
		return nil, err
	}
	l.startTime = time.Now()
	for _, stored := range l.metadata.Record.Members {
		l.addMember(l.startTime, stored)
	}
	l.updateSettings()
	l.ctx, l.end = context.WithCancelCause(ctx)
	return l, nil
}

// run leads until the term or the leadership ends.
func (l *leader) run() error {
	l.logger.Info("leading", "watermark", l.metadata.Record.Watermark.Ledger, "cold_start", l.term.IsColdStart())
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { l.end(l.saveCatalog()) })
	if len(l.options.NetworkURLs) > 0 {
		background.Go(l.pollNetwork)
	}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	surveyDone := l.survey.done
	for {
		select {
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		case <-surveyDone:
			surveyDone = nil
		case <-ticker.C:
		case <-l.wakeStep:
		}
		l.mutex.Lock()
		now := time.Now()
		l.step(now)
		l.mutex.Unlock()
		l.metrics.stepSeconds.Observe(time.Since(now).Seconds())
		time.Sleep(min(idleFactor*time.Since(now), tickInterval))
	}
}

// step advances every state machine and queues the resulting messages.
func (l *leader) step(now time.Time) {
	l.updateMembers(now)
	if !l.hasEpoch && !l.chooseEpoch(now) {
		return
	}
	l.stitchSegments(now)
	l.updateReported(now)
	if l.isReady() {
		l.blameLostSegments(now)
		l.executeRepairs(now)
		l.scheduleWorkers(now)
	}
	l.updateCondition(now)
	if l.isReady() {
		l.timeline.addSample(l.sampleProgress(now))
	}
	l.updateSettings()
	l.unsavedAnchors = append(l.unsavedAnchors, l.scheduler.GetWalker().TakeProven()...)
	l.wakeSave.Notify()
}

func (l *leader) isReady() bool { return isClosed(l.ready) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// updateSettings replaces settings and storeList if they are out of date, and then wakes every session.
func (l *leader) updateSettings() {
	settings := &protocol.Settings{
		Identity: l.metadata.Identity, Replicas: l.options.Replicas, Mirrors: l.listMirrors(), NetworkURLs: l.options.NetworkURLs,
		TransientTimeout: l.options.TransientTimeout, ReadThrough: l.options.ReadThrough,
	}
	fetcherCount := max(1, len(l.workers))
	if l.options.ReadThrough {
		fetcherCount += len(l.stores)
	}
	for i := range settings.Mirrors {
		settings.Mirrors[i].MaxMbitPerSecond /= float64(fetcherCount)
	}
	storeList := l.table.ListStores()
	settingsChanged, storesChanged := !reflect.DeepEqual(settings, l.settings), !reflect.DeepEqual(storeList, l.storeList)
	if settingsChanged {
		l.settings = settings
	}
	if storesChanged {
		l.storeList = storeList
	}
	if settingsChanged || storesChanged {
		l.wakeStores()
		for _, session := range l.workers {
			session.wake.Notify()
		}
	}
}

// awaitLinearizable returns nil once the leader's state may be reported: no
// later leadership had begun at some moment after the call started.
func (l *leader) awaitLinearizable(ctx context.Context) error {
	select {
	case <-l.ready:
	case <-l.ctx.Done():
		return errNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := l.term.Confirm(ctx); err != nil {
		return err
	}
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	return nil
}
