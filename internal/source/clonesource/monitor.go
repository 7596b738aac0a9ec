package clonesource

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	minPollInterval = 250 * time.Millisecond
	pollInterval    = 5 * time.Second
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
	// Digests is nil until a source has listed running digests that yield the content digest.
	Digests []chain.Hash
	// Anchors holds the trusted network's hashes of the sources' last checkpoints, as far as it retains them.
	Anchors  []chain.Anchor
	Failures []string
	// IsUndecided is true while a configured source has given no definite answer.
	IsUndecided bool
}

// polledSource is the state of one URL.
type polledSource struct {
	Source
	url          string
	isDiscovered bool

	manifest *Manifest // the latest that fitted
	anchor   chain.Anchor
	err      error // of the latest poll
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
	m.view.Store(&View{StartTime: time.Now(), IsUndecided: true})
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
	var anchor chain.Anchor
	var digestError error // a definite one, which a repetition would not change
	for interval := minPollInterval; ; interval = min(2*interval, pollInterval) {
		manifest, err := source.GetManifest(ctx)
		if err == nil {
			err = manifest.CheckIdentity(m.options.Identity)
		}
		var digests []chain.Hash
		if err != nil {
			manifest = nil
		} else if err = digestError; err == nil && !source.isDiscovered && m.GetView().Digests == nil {
			if digests, err = m.fetchDigests(ctx, source, manifest); errors.Is(err, ErrWrongData) {
				digestError = err
			}
		}
		if manifest != nil && m.options.GetAnchor != nil && !source.isDiscovered && manifest.End.Ledger.LastCheckpoint() > anchor.Ledger {
			callContext, cancel := context.WithTimeout(ctx, pollInterval)
			if trusted, err := m.options.GetAnchor(callContext, manifest.End.Ledger.LastCheckpoint()); err == nil { // otherwise a header walk anchors it
				anchor = trusted
			}
			cancel()
		}
		if ctx.Err() != nil {
			return
		}
		m.mutex.Lock()
		if source.anchor, source.err = anchor, err; manifest != nil {
			source.manifest = manifest
			m.addStores(ctx, source)
		}
		if digests != nil {
			m.digests = digests
		}
		m.updateView()
		m.mutex.Unlock()
		m.options.Notify()
		if err == nil {
			interval = pollInterval
		}
		if !wait.Sleep(ctx, interval) {
			return
		}
	}
}

// fetchDigests returns nil if no content digest is configured.
func (m *Monitor) fetchDigests(ctx context.Context, source Source, manifest *Manifest) ([]chain.Hash, error) {
	expected := m.options.ContentDigest
	if expected.Ledger == 0 {
		return nil, nil
	}
	if manifest.End.Ledger < expected.Ledger {
		return nil, fmt.Errorf("it ends at ledger %d, so --content-digest at ledger %d cannot prove its meta: %w", manifest.End.Ledger, expected.Ledger, fs.ErrNotExist)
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
		added := &polledSource{Source: store, url: url, isDiscovered: true}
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
		if source.manifest == nil {
			continue
		}
		name := source.String()
		if id := source.manifest.NodeID; m.names[id] != "" {
			name = m.names[id]
		} else if id != "" {
			m.names[id] = name
		}
		view.Sources, view.End = append(view.Sources, protocol.CloneSource{URL: source.url, Name: name}), max(view.End, source.manifest.End.Ledger)
		if source.anchor.Ledger > 0 {
			view.Anchors = append(view.Anchors, source.anchor)
		}
	}
	m.view.Store(view)
}
