package reader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// localStore is the segments of this store.
type localStore struct {
	segments     *segmentstore.Store
	networkID    chain.Hash
	segmentSize  chain.SegmentSize
	identityHash uint64
	coverage     [index.PartCount]atomic.Pointer[encodedPart] // of the latest snapshot
}

type encodedPart struct {
	source *index.CoveragePart // only compared
	*coverage
}

// SetSegments supplies the segments of this store, once it has an identity.
func (r *Reader) SetSegments(segments *segmentstore.Store) {
	identity := segments.GetIdentity()
	r.local.Store(&localStore{
		segments: segments, networkID: archive.ComputeNetworkID(identity.Passphrase), segmentSize: identity.SegmentSize,
		identityHash: xxhash.Sum64String(fmt.Sprintf("%d %q %q %d", identity.FormatVersion, identity.Engine, identity.Passphrase, identity.SegmentSize)),
	})
}

// getCoverage encodes only the parts that have changed since the last call.
func (l *localStore) getCoverage(snapshot *index.Snapshot) (*storeCoverage, error) {
	var parts storeCoverage
	for i, source := range snapshot.GetCoverage() {
		cached := l.coverage[i].Load()
		if cached == nil || cached.source != source {
			parsed, err := parseCoverage(encodeRanges(source.Ranges), l.segmentSize)
			if err != nil {
				return nil, err
			}
			cached = &encodedPart{source, parsed}
			l.coverage[i].Store(cached)
		}
		parts[i] = cached.coverage
	}
	return &parts, nil
}

// mayHold reports false if this store has no segment with sequence, stitched or not.
func (l *localStore) mayHold(sequence chain.Sequence) bool {
	snapshot := l.segments.AcquireIndex()
	defer snapshot.Release()
	own, err := l.getCoverage(snapshot)
	return err != nil || own.contains(sequence)
}

// peer is another store.
type peer struct {
	protocol.Member
	pipeline    *transport.Pipeline
	isConnected atomic.Bool
	// coverage is that of its latest reply. It is a hint for routing.
	coverage atomic.Pointer[storeCoverage]
	// failedAt is when it last failed or was overtaken by a hedged request.
	failedAt atomic.Pointer[time.Time]
	probe    atomic.Pointer[probeResult]
	latency  peerLatency
}

// SetStores sets the members of the cluster, which may include this store.
func (r *Reader) SetStores(stores []protocol.StoreInfo) {
	previous := *r.peers.Load()
	var peers []*peer
	for _, store := range stores {
		if store.Name == r.options.Name {
			continue
		}
		current := &peer{Member: store.Member, pipeline: &transport.Pipeline{
			Context: r.ctx, Client: r.pipelineClient, Address: store.Address, Path: pipelinePath, SilenceTimeout: readTimeout,
		}}
		if i := slices.IndexFunc(previous, func(p *peer) bool { return p.Member == store.Member }); i >= 0 {
			current = previous[i]
		}
		current.isConnected.Store(store.Connected)
		peers = append(peers, current)
	}
	r.peers.Store(&peers)
}

// HasPeers reports whether the cluster has another store.
func (r *Reader) HasPeers() bool { return len(*r.peers.Load()) > 0 }

// execution is the context of an operation on one store's own data.
type execution struct {
	ctx    context.Context
	reader *Reader
	*localStore
	snapshot *index.Snapshot // nil in a local read that uses no index
}

// operation is a read of one store's own data, called in process or by a peer.
type operation[Request, Reply any] struct {
	name    string
	execute func(execution, *Request) (*Reply, error)
}

// outcome is one store's answer to an operation.
type outcome[Reply any] struct {
	peer     *peer // nil for this store
	reply    *Reply
	coverage *storeCoverage // of the index snapshot that gave the reply
	err      error
}

// callLocal executes the operation on an index snapshot of this store.
func (o operation[Request, Reply]) callLocal(ctx context.Context, r *Reader, local *localStore, request *Request) (result outcome[Reply]) {
	startTime := time.Now()
	snapshot := local.segments.AcquireIndex()
	defer snapshot.Release()
	r.logSlowStep("index_snapshot", o.name, "", startTime, nil)
	if result.coverage, result.err = local.getCoverage(snapshot); result.err == nil {
		result.reply, result.err = o.execute(execution{ctx, r, local, snapshot}, request)
	}
	r.logSlowStep("execution", o.name, "", startTime, result.err)
	return result
}
