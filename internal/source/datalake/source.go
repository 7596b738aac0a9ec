// Package datalake reads LedgerCloseMeta from SEP-54 data lakes and Stellar RPC endpoints, which are untrusted mirrors.
package datalake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/protocol"
)

const (
	// maxFetches bounds the fetches that wait in the pool, since a lake may have one object for each ledger.
	maxFetches = 512
	// defaultMaxConcurrency gives 5,000 ledgers a second from such a lake at 50 ms, about what one core proves of empty ones.
	defaultMaxConcurrency = 256
	// originCount is the number of recent ledgers whose origin is kept for blame. It exceeds a worker's prefetch window.
	originCount = 1 << 15
)

// Settings is the part of a Source that can change while it runs.
type Settings struct {
	Sources []protocol.MirrorConfig
	// NetworkURLs are the trusted endpoints. They supply the ledgers that Sources lack.
	NetworkURLs      []string
	TransientTimeout time.Duration
	// OnRejection is that of mirror.Config.
	OnRejection func()
}

// Source fetches meta through a mirror pool, with its failover, limits and
// blame. It is safe for concurrent use and implements engine.MetaSource.
type Source struct {
	passphrase string
	pool       *mirror.Pool
	members    atomic.Pointer[memberSet]
	fetches    *semaphore.Weighted
	// decoders keeps the objects that wait for a core compressed.
	decoders *semaphore.Weighted
	cache    batchCache

	mutex sync.Mutex
	// membersContext ends when members is replaced.
	membersContext context.Context
	cancelMembers  context.CancelFunc
	// origins holds the origin of each recent ledger, at its sequence modulo originCount.
	origins map[chain.Sequence]ledgerOrigin
	// downloads holds a channel for each batch that is larger than a checkpoint and in flight. It is closed when the fetch ends.
	downloads map[chain.Range]chan struct{}
}

var _ engine.MetaSource = (*Source)(nil)

// memberSet holds the sources by their name in the pool. It is immutable.
type memberSet map[string]*member

type ledgerOrigin struct {
	origin
	ledger chain.Sequence
}

// NewSource returns a source without members for the network with the given passphrase, which may be empty.
func NewSource(passphrase string) *Source {
	pool, _ := mirror.NewPool(mirror.Config{}) // An empty configuration is valid.
	s := &Source{
		passphrase: passphrase, pool: pool, fetches: semaphore.NewWeighted(maxFetches),
		decoders: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
		origins:  map[chain.Sequence]ledgerOrigin{}, downloads: map[chain.Range]chan struct{}{},
	}
	s.members.Store(&memberSet{})
	s.membersContext, s.cancelMembers = context.WithCancel(context.Background())
	return s
}

// Configure replaces the settings. It is not safe for concurrent use with itself. On error nothing changes.
func (s *Source) Configure(settings Settings) error {
	configs, networkURLs := slices.Clone(settings.Sources), map[string]*url.URL{}
	for _, networkURL := range settings.NetworkURLs {
		isSource := slices.ContainsFunc(settings.Sources, func(config protocol.MirrorConfig) bool { return config.URL == networkURL })
		if parsed, err := url.Parse(networkURL); err == nil && !isSource {
			// The pool takes URLs that differ only in credentials for one mirror. It sends no request to this one.
			poolURL := fmt.Sprintf("%s/%x", httpclient.GetOrigin(parsed), sha256.Sum256([]byte(networkURL)))
			configs, networkURLs[poolURL] = append(configs, protocol.MirrorConfig{URL: poolURL, MaxConcurrency: 2}), parsed
		}
	}
	previous, members := *s.members.Load(), memberSet{}
	for _, config := range configs {
		name, err := mirror.NormalizeURL(config.URL)
		if err != nil {
			return err
		}
		added := &member{config: config, name: name, reads: semaphore.NewWeighted(maxReads)}
		if address := networkURLs[config.URL]; address != nil {
			added.config.URL, added.name, added.isNetwork = address.String(), httpclient.GetOrigin(address), true
		}
		if known := previous[name]; known != nil && withoutCaps(known.config) == withoutCaps(added.config) && known.isNetwork == added.isNetwork {
			added = known
		}
		if members[name] == nil {
			members[name] = added
		}
	}
	for index := range configs {
		configs[index].MaxConcurrency = cmp.Or(configs[index].MaxConcurrency, defaultMaxConcurrency)
	}
	if err := s.pool.Configure(mirror.Config{Mirrors: configs, TransientTimeout: settings.TransientTimeout, OnRejection: settings.OnRejection}); err != nil {
		return err
	}
	if !maps.Equal(members, previous) {
		s.replaceMembers(members)
	}
	return nil
}

// replaceMembers also restarts the running fetches, which would keep asking only the previous members.
func (s *Source) replaceMembers(members memberSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members.Store(&members)
	s.cancelMembers()
	s.membersContext, s.cancelMembers = context.WithCancel(context.Background())
}

func withoutCaps(config protocol.MirrorConfig) protocol.MirrorConfig {
	config.MaxConcurrency, config.MaxMbitPerSecond = 0, 0
	config.MaxClusterConcurrency, config.WithheldRequestCount = 0, 0
	return config
}

// Close closes idle connections.
func (s *Source) Close() {
	s.pool.Close()
	for _, m := range *s.members.Load() {
		m.layout.Load().close()
	}
}

// GetStats returns the cumulative statistics of Settings.Sources, under the names that GetName gives.
func (s *Source) GetStats() (stats []protocol.MirrorStats) {
	members := *s.members.Load()
	for _, current := range s.pool.GetStats() {
		if m := members[current.URL]; m != nil && !m.isNetwork {
			current.URL, current.Kind = m.name, protocol.KindMetaSource
			stats = append(stats, current)
		}
	}
	return stats
}

// HasSources implements engine.MetaSource.
func (s *Source) HasSources() (hasAny, hasTrusted bool) {
	for _, m := range *s.members.Load() {
		hasAny, hasTrusted = hasAny || !m.isNetwork, hasTrusted || m.config.IsTrusted
	}
	return hasAny, hasTrusted
}

// HasNetwork implements engine.MetaSource.
func (s *Source) HasNetwork() bool {
	for _, m := range *s.members.Load() {
		if m.isNetwork {
			return true
		}
	}
	return false
}

// GetMeta sets Meta in ledgers, consecutive anchored ledgers of one checkpoint. It is
// well-formed and states the anchored hash; the engine checks the rest.
// The error is a *mirror.NoGoodCopyError, an *archive.UnreadableLedgerError, or the cause of ctx.
// If only the network could have the ledgers and does not retain them, it is an *engine.UnsupportedError,
// which asks for a source.
func (s *Source) GetMeta(ctx context.Context, ledgers []chain.Ledger) error {
	if ledgers[0].Sequence < sep54.FirstLedger {
		ledgers = ledgers[1:]
	}
	var largest uint32
	for _, m := range *s.members.Load() {
		if !m.isNetwork {
			largest = max(largest, m.getBatchSize())
		}
	}
	err := s.fillLedgers(ctx, ledgers, largest, "", nil)
	if err == nil {
		s.reduceSourceChanges(ctx, ledgers, largest)
	}
	failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](err)
	if hasSources, _ := s.HasSources(); isFailure && !hasSources && failure.IsMissing() && !mirror.IsTransientFailure(err) {
		missing := &ledgers[max(0, slices.IndexFunc(ledgers, func(ledger chain.Ledger) bool { return ledger.Meta == nil }))]
		header, _ := archive.ParseHeader(missing.Header) // An anchored header parses.
		return &engine.UnsupportedError{Ledger: missing.Sequence, Feature: fmt.Sprintf("protocol %d", header.Version)}
	}
	return err
}

// FindMeta implements engine.MetaSource.
func (s *Source) FindMeta(ctx context.Context, metaRequest engine.MetaRequest) error {
	ledger := metaRequest.Ledger.Sequence
	r := request{ledgers: []chain.Ledger{*metaRequest.Ledger}, onlyTrusted: metaRequest.OnlyTrusted, isUnproven: metaRequest.IsUnproven}
	r.accept = func(extracted []chain.Ledger) error { return metaRequest.Accept(&extracted[0]) }
	s.mutex.Lock()
	previous := s.origins[ledger%originCount]
	s.mutex.Unlock()
	if metaRequest.Rejection != nil && previous.ledger == ledger {
		s.reject(&r, previous.origin, metaRequest.Rejection)
	}
	_, err := s.fetch(ctx, r)
	return err
}

// reject blames the origin of a batch, and makes r avoid it.
func (s *Source) reject(r *request, from origin, cause error) {
	s.cache.remove(from)
	if r.avoided = from.mirrorURL; !r.isUnproven {
		s.pool.RejectObject(from.mirrorURL, from.path, cause.Error())
	}
}

// request asks for one batch that has the first of ledgers.
type request struct {
	ledgers []chain.Ledger
	// batchSize, unless it is 0, makes sources with larger batches a last resort. So is avoided.
	batchSize               uint32
	avoided                 string
	onlyTrusted, isUnproven bool
	// only, unless it is empty, is the one member to ask. Its copy is for comparison, so it does not become the ledgers' origin.
	only string
	// preferred, unless it is nil, makes every other member a last resort.
	preferred *member
	// accept receives the leading ledgers that a batch has. It rejects them with an *engine.InvalidMetaError.
	accept func(extracted []chain.Ledger) error
}

// includes reports whether the member m with the given name may be asked. m is nil for a name that is not a member's.
func (r *request) includes(name string, m *member) bool {
	return m != nil && (m.config.IsTrusted || !r.onlyTrusted) && (r.only == "" || r.only == name)
}

// isLastResort reports whether the member m with the given name is asked only if the others fail.
func (r *request) isLastResort(name string, m *member) bool {
	if m.isNetwork || name == r.avoided || r.batchSize > 0 && m.getBatchSize() > r.batchSize {
		return true
	}
	if r.preferred != nil {
		return m != r.preferred
	}
	return m.hasRecentGap()
}

// fetch serves r from the cache or the pool, and returns the member whose batch was accepted. It starts again if the members change.
func (s *Source) fetch(ctx context.Context, r request) (*member, error) {
	accept, hasResult := r.accept, false
	r.accept = func(extracted []chain.Ledger) error {
		err := accept(extracted)
		_, isInvalid := errors.AsType[*engine.InvalidMetaError](err)
		hasResult = !isInvalid
		return err
	}
	for {
		s.mutex.Lock()
		members, membersContext := *s.members.Load(), s.membersContext
		s.mutex.Unlock()
		served, err := s.fetchFromMembers(ctx, membersContext, members, r)
		if isOutdated := membersContext.Err() != nil && ctx.Err() == nil; err == nil || hasResult || !isOutdated {
			return served, err
		}
	}
}

// fetchFromMembers is one attempt of fetch, which stops waiting for members when membersContext ends.
func (s *Source) fetchFromMembers(ctx, membersContext context.Context, members memberSet, r request) (served *member, err error) {
	needed := chain.Range{First: r.ledgers[0].Sequence, Last: r.ledgers[len(r.ledgers)-1].Sequence}
	includes := func(name string) bool { return r.includes(name, members[name]) }
	if r.batchSize > chain.CheckpointLedgers && !mirror.IsProbe(ctx) {
		release, err := s.lockDownload(ctx, sep54.AlignRange(needed.First, r.batchSize))
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if cached := s.cache.find(func(b *batch) bool { return b.Ledgers.Contains(needed.First) && includes(b.mirrorURL) }); cached != nil {
		contentErr, localErr := s.offerBatch(ctx, cached, r)
		if contentErr == nil {
			return members[cached.mirrorURL], localErr
		}
		s.reject(&r, cached.origin, contentErr)
	}
	var isAccepted bool
	var acceptErr error // is the caller's own, even if it is the failure of another pool
	object := mirror.ObjectRequest{
		Name: fmt.Sprintf("the meta of ledger %d", needed.First), Checkpoint: needed.First.Checkpoint(), Includes: includes, IsUnproven: r.isUnproven,
		IsDue: func(name string) bool { return members[name].isDue(needed.First) },
		Locate: func(ctx context.Context, endpoint mirror.Endpoint) (string, []byte, error) {
			return members[endpoint.URL].locate(ctx, endpoint, s.passphrase, needed)
		},
		Verify: func(name, path string, content io.Reader) error {
			served = members[name]
			decoded, err := s.readBatch(ctx, content, served.getBatchSize(), r.ledgers)
			if err != nil {
				return err
			}
			if last := decoded.Ledgers.Last; last < needed.First && sep54.AlignRange(needed.First, served.getBatchSize()).Contains(last) {
				return mirror.NewMissingError(fmt.Sprintf("missing (the batch ends at ledger %d)", last)) // as the last one of a lake may
			}
			received := &batch{origin{name, path}, decoded}
			contentErr, localErr := s.offerBatch(ctx, received, r)
			if acceptErr = localErr; acceptErr != nil {
				return mirror.NewLocalError(acceptErr)
			}
			isAccepted = contentErr == nil
			if served.noteServed(needed.First); isAccepted && !needed.Covers(received.Ledgers) {
				s.cache.add(received)
			}
			return contentErr
		},
	}
	for name, m := range members {
		if r.isLastResort(name, m) {
			object.AvoidMirrors = append(object.AvoidMirrors, name)
		}
	}
	if !mirror.IsProbe(ctx) { // A probe waits for no other fetch.
		if err := s.fetches.Acquire(ctx, 1); err != nil {
			return nil, context.Cause(ctx)
		}
		defer s.fetches.Release(1)
	}
	poolContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(membersContext, cancel)()
	err = s.pool.FetchObject(poolContext, object)
	if isAccepted || acceptErr != nil {
		return served, acceptErr
	}
	members.attributeFailure(ctx, err)
	return served, err
}

// attributeFailure names the members in err, the result of a fetch from their pool, and doubts their layouts.
func (members memberSet) attributeFailure(ctx context.Context, err error) {
	// The cause of ctx may be the failure of a parallel fetch, which has named its members already.
	if failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](err); isFailure && !errors.Is(context.Cause(ctx), failure) {
		for index := range failure.Failure.Answers {
			answer := &failure.Failure.Answers[index]
			members[answer.URL].isLayoutInDoubt.Store(true)
			answer.URL = members[answer.URL].name
		}
	}
}

// offerBatch passes the ledgers of offered to r.accept. It tells an error of the content from any other.
func (s *Source) offerBatch(ctx context.Context, offered *batch, r request) (contentErr, localErr error) {
	extracted, err := offered.extractLedgers(ctx, r.ledgers)
	if err != nil {
		return err, nil
	}
	if err := r.accept(extracted); err != nil {
		if _, isInvalid := errors.AsType[*engine.InvalidMetaError](err); isInvalid {
			return err, nil
		}
		return nil, err
	}
	if activity.Note(ctx); r.only != "" {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range extracted {
		ledger := extracted[index].Sequence
		s.origins[ledger%originCount] = ledgerOrigin{offered.origin, ledger}
	}
	return nil, nil
}

// lockDownload waits until no other call holds ledgers, so that the checkpoints of one batch share a download.
func (s *Source) lockDownload(ctx context.Context, ledgers chain.Range) (release func(), err error) {
	for {
		s.mutex.Lock()
		done, isHeld := s.downloads[ledgers]
		if !isHeld {
			done = make(chan struct{})
			s.downloads[ledgers] = done
		}
		s.mutex.Unlock()
		if !isHeld {
			return func() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				delete(s.downloads, ledgers)
				close(done)
			}, nil
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
