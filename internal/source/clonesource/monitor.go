package clonesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	minPollInterval = protocol.HeartbeatInterval
	pollInterval    = stallTimeout / 2
	// maxDigestRetryDelay separates the reads of running digests that do not yield the content digest.
	maxDigestRetryDelay = 2 * stallTimeout
	// syncingPollInterval is that of a source whose watermark the node waits for.
	syncingPollInterval = 2 * minPollInterval
	// idleTimeout is how long a syncing source may show no progress before the node no longer waits for it.
	idleTimeout = 6 * stallTimeout
	// discoveryTimeout is how long a clone waits for the first answers of the other stores of a node.
	discoveryTimeout = stallTimeout / 5
	// maxDiscoveredStores limits the endpoints that the manifests may add.
	maxDiscoveredStores = 256
)

// MonitorOptions configures a Monitor.
type MonitorOptions struct {
	URLs     []string
	Identity protocol.Identity
	// ContentDigest, unless it is zero, is what a source's running digests must yield.
	ContentDigest chain.Anchor
	// GetAnchor, if not nil, asks the trusted network for the hash of a ledger.
	GetAnchor func(context.Context, chain.Sequence) (chain.Anchor, error)
	// Notify is called after each change of the view.
	Notify func()
}

// View is what the sources have answered. It is immutable.
type View struct {
	StartTime time.Time
	// Sources lists those whose manifest fits the node, and End is the last ledger that any of them has.
	Sources []protocol.CloneSource
	End     chain.Sequence
	// InputOnly lists the configured sources that only replay may read: those of another
	// segment size, and those that have given neither a manifest nor a definite answer.
	InputOnly []protocol.CloneSource
	// Digests is nil until a source has listed running digests that yield the content digest.
	Digests []chain.Hash
	// Anchors holds the trusted network's hashes of the sources' last checkpoints and of the content digest's ledger, as far as it retains them.
	Anchors  []chain.Anchor
	Failures []string
	// IsUndecided is true while a configured source has given no definite answer.
	IsUndecided bool
	// DiscoveringUntil is the time until which further stores of a node may join Sources. Without them, one would relay every file.
	DiscoveringUntil time.Time
	// SyncingUntil is the time until which a source counts as still syncing, without further news.
	SyncingUntil time.Time
}

// polledSource is the state of one URL.
type polledSource struct {
	Source
	url          string
	isDiscovered bool
	addedTime    time.Time

	manifest *Manifest      // the latest that fitted
	inputEnd chain.Sequence // of the latest manifest that fitted apart from its segment size
	anchors  []chain.Anchor
	err      error // of the latest poll
	// syncingUntil is that of View.
	syncingUntil time.Time
}

// Monitor polls the manifests of the sources, and of the other stores that they name.
type Monitor struct {
	options    MonitorOptions
	Stop       context.CancelFunc
	background *sync.WaitGroup
	view       atomic.Pointer[View]

	mutex   sync.Mutex
	sources []*polledSource
	digests []chain.Hash
	names   map[string]string // by node ID: the first of its URLs that answered
}

// StartMonitor polls in background until ctx ends or Stop is called.
func StartMonitor(ctx context.Context, background *sync.WaitGroup, options MonitorOptions) (*Monitor, error) {
	m := &Monitor{options: options, background: background, names: map[string]string{}}
	for _, url := range options.URLs {
		source, err := Open(url)
		if err != nil {
			return nil, err
		}
		m.sources = append(m.sources, &polledSource{Source: source, url: url})
	}
	m.view.Store(&View{StartTime: time.Now()})
	m.updateView()
	ctx, m.Stop = context.WithCancel(ctx)
	for _, source := range slices.Clone(m.sources) {
		background.Go(func() { m.pollSource(ctx, source) })
	}
	return m, nil
}

// GetView returns the latest view.
func (m *Monitor) GetView() *View { return m.view.Load() }

func isDefinite(err error) bool {
	return errors.Is(err, ErrWrongData) || errors.Is(err, fs.ErrNotExist)
}

func (m *Monitor) pollSource(ctx context.Context, source *polledSource) {
	var anchor, digestAnchor chain.Anchor
	var inputEnd chain.Sequence
	var digestError error // a definite one, which stands until digestRetryTime
	var digestRetryTime time.Time
	var digestFailureCount int
	var progress syncProgress
	for interval := minPollInterval; ; interval = min(2*interval, pollInterval) {
		if node, isNode := source.Source.(*Node); isNode && !source.isDiscovered {
			progress.update(ctx, node) // before the manifest, which then has every ledger of a sync that has ended
		}
		manifest, err := source.GetManifest(ctx)
		var sizeError error
		if err == nil {
			resized := m.options.Identity
			resized.SegmentSize = manifest.Identity.SegmentSize
			if err = manifest.CheckIdentity(resized); err == nil {
				inputEnd, sizeError = manifest.End.Ledger, manifest.CheckIdentity(m.options.Identity)
			}
		}
		if time.Now().After(digestRetryTime) && m.GetView().Digests == nil { // The source may have been repaired.
			digestError = nil
		}
		var digests []chain.Hash
		if err != nil {
			manifest = nil
		} else if err = digestError; err == nil && !source.isDiscovered && m.GetView().Digests == nil {
			if digests, err = m.fetchDigests(ctx, source, manifest); errors.Is(err, ErrWrongData) {
				digestFailureCount++
				digestError, digestRetryTime = err, time.Now().Add(wait.ComputeBackoff(minPollInterval, maxDigestRetryDelay, digestFailureCount))
			}
		}
		if sizeError != nil { // Replay still needs the digests.
			manifest, err = nil, cmp.Or(err, sizeError)
		}
		if manifest != nil && m.options.GetAnchor != nil && !source.isDiscovered {
			callContext, cancel := context.WithTimeout(ctx, pollInterval)
			checkpoint := manifest.End.Ledger.LastCheckpoint()
			hasAnswered := m.advanceAnchor(callContext, &anchor, checkpoint) // otherwise a header walk anchors it
			if hasAnswered && anchor.Ledger < checkpoint {
				// If the network's window starts in the source's last checkpoint, neither has all the headers that link them.
				m.advanceAnchor(callContext, &anchor, manifest.End.Ledger)
			}
			// A walk anchors only checkpoints, so the clone would end below this ledger.
			if ledger := m.options.ContentDigest.Ledger; ledger <= manifest.End.Ledger && !ledger.IsCheckpoint() {
				// Followers would replay the last ledgers once the view lacks this anchor.
				wait.Retry(callContext, wait.Constant(minPollInterval), func() bool { return m.advanceAnchor(callContext, &digestAnchor, ledger) })
			}
			cancel()
		}
		if ctx.Err() != nil {
			return
		}
		m.mutex.Lock()
		if source.anchors, source.inputEnd, source.err = []chain.Anchor{anchor, digestAnchor}, inputEnd, err; manifest != nil {
			source.manifest, source.syncingUntil = manifest, progress.syncingUntil
			m.addStores(ctx, source)
		}
		isSyncing := time.Now().Before(source.syncingUntil)
		if isSyncing && errors.Is(err, errTooShort) {
			source.err = nil
		} else if errors.Is(err, ErrWrongData) {
			source.syncingUntil = time.Time{}
		}
		if digests != nil {
			m.digests = digests
		}
		m.updateView()
		m.mutex.Unlock()
		m.options.Notify()
		if isSyncing {
			interval = syncingPollInterval
		} else if err == nil {
			interval = pollInterval
		}
		if !wait.Sleep(ctx, interval) {
			return
		}
	}
}

// advanceAnchor replaces anchor by that of ledger, if ledger is higher and the trusted network has it. It reports whether the result is definite.
func (m *Monitor) advanceAnchor(ctx context.Context, anchor *chain.Anchor, ledger chain.Sequence) bool {
	if ledger <= anchor.Ledger {
		return true
	}
	trusted, err := m.options.GetAnchor(ctx, ledger)
	if err == nil {
		*anchor = trusted
	}
	_, isOutOfWindow := errors.AsType[*tip.OutOfWindowError](err)
	return err == nil || isOutOfWindow
}

// syncProgress tells from a node's status whether it is syncing and advances.
type syncProgress struct {
	total        uint64 // of the counters that grow during a sync
	advanceTime  time.Time
	syncingUntil time.Time
}

func (p *syncProgress) update(ctx context.Context, node *Node) {
	var status protocol.Status
	if node.getJSON(ctx, "/v1/status", &status) != nil {
		return // The request for the manifest names the cause.
	}
	total := uint64(status.Watermark) + status.Progress.LedgersCommitted + uint64(status.Progress.LedgersAnchored)
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			if lease.Kind == protocol.LeaseReplay {
				total += uint64(lease.Replayed)
			}
		}
	}
	if total != p.total || p.advanceTime.IsZero() {
		p.total, p.advanceTime = total, time.Now()
	}
	p.syncingUntil = time.Time{}
	if isSyncing := status.State == protocol.StateSyncing || status.State == protocol.StateStarting; isSyncing && status.Watermark < status.Target && time.Since(p.advanceTime) < idleTimeout {
		p.syncingUntil = time.Now().Add(stallTimeout)
	}
}

// errTooShort reports a source that ends before the ledger of the content digest.
var errTooShort = fmt.Errorf("%w", fs.ErrNotExist)

// fetchDigests returns nil if no content digest is configured.
func (m *Monitor) fetchDigests(ctx context.Context, source Source, manifest *Manifest) ([]chain.Hash, error) {
	expected := m.options.ContentDigest
	if expected.Ledger == 0 {
		return nil, nil
	}
	if manifest.End.Ledger < expected.Ledger {
		return nil, fmt.Errorf("it ends at ledger %d, so --content-digest at ledger %d cannot prove its meta: %w", manifest.End.Ledger, expected.Ledger, errTooShort)
	}
	digests, err := source.ListRunningDigests(ctx, chain.Range{First: 1, Last: expected.Ledger})
	if err == nil {
		err = CheckRunningDigests(digests, expected)
	}
	if err != nil {
		return nil, fmt.Errorf("--content-digest does not prove its meta: %w", err)
	}
	return digests, nil
}

// addStores starts to poll the other stores of a configured node. It requires the mutex.
func (m *Monitor) addStores(ctx context.Context, source *polledSource) {
	node, isNode := source.Source.(*Node)
	if !isNode || source.isDiscovered || len(source.manifest.Stores) < 2 {
		return
	}
	for _, address := range source.manifest.Stores {
		url := node.GetStoreURL(address)
		store, err := Open(url)
		if err != nil || len(m.sources) >= len(m.options.URLs)+maxDiscoveredStores || slices.ContainsFunc(m.sources, func(known *polledSource) bool { return known.String() == store.String() }) {
			continue
		}
		added := &polledSource{Source: store, url: url, isDiscovered: true, addedTime: time.Now()}
		m.sources = append(m.sources, added)
		m.background.Go(func() { m.pollSource(ctx, added) })
	}
}

// updateView requires the mutex.
func (m *Monitor) updateView() {
	view := &View{StartTime: m.GetView().StartTime, Digests: m.digests}
	for _, source := range m.sources {
		if !source.isDiscovered {
			view.IsUndecided = view.IsUndecided || !isDefinite(source.err) && (source.manifest == nil || source.err != nil)
			if source.err != nil {
				view.Failures = append(view.Failures, fmt.Sprintf("clone source %s: %v", source, source.err))
			}
		}
		if source.isDiscovered && source.manifest == nil && source.err == nil {
			view.DiscoveringUntil = source.addedTime.Add(discoveryTimeout)
		}
		if source.manifest == nil {
			if !source.isDiscovered && (source.inputEnd > 0 || !isDefinite(source.err)) {
				view.InputOnly = append(view.InputOnly, protocol.CloneSource{URL: source.url, Name: source.String(), End: source.inputEnd})
			}
			continue
		}
		name := source.String()
		if id := source.manifest.NodeID; m.names[id] != "" {
			name = m.names[id]
		} else if id != "" {
			m.names[id] = name
		}
		view.Sources, view.End = append(view.Sources, protocol.CloneSource{URL: source.url, Name: name, Store: source.manifest.StoreName, End: source.manifest.End.Ledger}), max(view.End, source.manifest.End.Ledger)
		if source.syncingUntil.After(view.SyncingUntil) {
			view.SyncingUntil = source.syncingUntil
		}
		for _, anchor := range source.anchors {
			if anchor.Ledger > 0 {
				view.Anchors = append(view.Anchors, anchor)
			}
		}
	}
	m.view.Store(view)
}
