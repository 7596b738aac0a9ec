package query

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/wire/protocol"
)

const (
	// feedPollInterval is how often the feed loads the store's watermark, which is one atomic read.
	feedPollInterval = 10 * time.Millisecond
	// feedQuorumInterval is how long the feed takes silence for the absence of a new ledger, before it asks a quorum.
	feedQuorumInterval = 8 * protocol.HeartbeatInterval
	// maxFeedLedgers bounds the ledgers that the feed keeps. After a larger step of the watermark, each stream reads its own records.
	maxFeedLedgers = 16
	// feedExpansion is the memory of a ledger with its decoded transactions and encoded records, over that of the ledger.
	feedExpansion = 4
)

// ledgerFeed reads each new ledger once for all open streams. It runs only while one is open.
type ledgerFeed struct {
	mutex       sync.Mutex
	streamCount int
	// current belongs to the goroutine that stop ends.
	current *atomic.Pointer[feedState]
	stop    context.CancelFunc
}

// feedState is immutable.
type feedState struct {
	latest chain.Sequence
	// recent is consecutive ledgers that end with latest. It may be empty.
	recent []*feedLedger
	// err is that of checkLedgersCanArrive.
	err error
	// replaced is closed when a newer state exists.
	replaced chan struct{}
}

type feedLedger struct {
	*horizon.Ledger
	// owners has the accounts of which the ledger changed an entry.
	owners      map[[32]byte]bool
	memoryBytes int64
}

// getLedgersFrom returns the ledgers from first to s.latest, or nil unless s has them all.
func (s *feedState) getLedgersFrom(first chain.Sequence) []*feedLedger {
	if len(s.recent) == 0 || first < s.recent[0].Sequence || first > s.latest {
		return nil
	}
	return s.recent[first-s.recent[0].Sequence:]
}

// subscribe returns the state of the feed, which is updated until the caller calls unsubscribe.
func (h *Handler) subscribe() *atomic.Pointer[feedState] {
	feed := &h.feed
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	feed.streamCount++
	if feed.streamCount == 1 {
		var ctx context.Context
		ctx, feed.stop = context.WithCancel(context.Background())
		feed.current = new(atomic.Pointer[feedState])
		feed.current.Store(&feedState{latest: h.backend.GetReportedLedger(), replaced: make(chan struct{})})
		go h.runFeed(ctx, feed.current)
	}
	return feed.current
}

func (h *Handler) unsubscribe() {
	feed := &h.feed
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	feed.streamCount--
	if feed.streamCount == 0 {
		feed.stop()
		feed.current = nil
	}
}

func (h *Handler) runFeed(ctx context.Context, current *atomic.Pointer[feedState]) {
	confirmedAt := time.Now()
	for wait.Sleep(ctx, feedPollInterval) {
		previous := current.Load()
		next := &feedState{latest: h.backend.GetReportedLedger(), recent: previous.recent}
		switch {
		case next.latest > previous.latest:
			next.recent = h.extendFeed(ctx, previous, next.latest)
		case time.Since(confirmedAt) >= feedQuorumInterval:
			next.err = h.checkLedgersCanArrive(ctx)
		default:
			continue
		}
		confirmedAt = time.Now()
		if next.latest > previous.latest || next.err != nil || previous.err != nil {
			next.replaced = make(chan struct{})
			current.Store(next)
			close(previous.replaced)
		}
	}
}

// checkLedgersCanArrive fails if the store has no quorum, or the node is halted. Silence would then hide the later records.
func (h *Handler) checkLedgersCanArrive(ctx context.Context) error {
	end, err := h.backend.FindHistoryEnd(ctx)
	if end.IsHalted {
		return horizon.NewStaleProblem(end.Doubt)
	}
	return err
}

// extendFeed returns the newest ledgers up to latest that fit in a quarter of the query memory, and at least one unless a read fails.
func (h *Handler) extendFeed(ctx context.Context, previous *feedState, latest chain.Sequence) []*feedLedger {
	if latest-previous.latest > maxFeedLedgers {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, h.options.RequestTimeout)
	defer cancel()
	recent := slices.Clone(previous.recent)
	var memoryBytes int64
	for _, ledger := range recent {
		memoryBytes += ledger.memoryBytes
	}
	for sequence := previous.latest + 1; sequence <= latest; sequence++ {
		ledger, err := h.readFeedLedger(ctx, sequence)
		if err != nil { // Each stream repeats the read, and gets its error.
			return nil
		}
		recent = append(recent, ledger)
		memoryBytes += ledger.memoryBytes
		for len(recent) > maxFeedLedgers || (len(recent) > 1 && memoryBytes > h.options.MemoryBytes/4) {
			memoryBytes -= recent[0].memoryBytes
			recent = slices.Delete(recent, 0, 1)
		}
	}
	return recent
}

func (h *Handler) readFeedLedger(ctx context.Context, sequence chain.Sequence) (*feedLedger, error) {
	stored, err := h.backend.ReadLedger(ctx, sequence)
	if err != nil {
		return nil, err
	}
	ledger := &feedLedger{owners: map[[32]byte]bool{}, memoryBytes: feedExpansion * stored.GetMemoryBytes()}
	if ledger.Ledger, err = h.convertLedger(stored); err != nil {
		return nil, err
	}
	if err := ledger.IndexAccounts(); err != nil {
		return nil, err
	}
	return ledger, ledgerview.VisitChangedKeys(stored.Meta, func(key []byte) {
		if owner, hasOwner := ledgerview.GetOwner(key); hasOwner {
			ledger.owners[owner] = true
		}
	})
}
