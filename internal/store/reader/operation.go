package reader

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

// peer is another store.
type peer struct {
	protocol.Member
	isConnected atomic.Bool
	// coverage is that of its latest reply. It is a hint for routing.
	coverage atomic.Pointer[storeCoverage]
	// failedAt is when it last failed or was overtaken by a hedged request.
	failedAt atomic.Pointer[time.Time]
	probe    atomic.Pointer[probeResult]
}

// SetStores sets the members of the cluster, which may include this store.
func (r *Reader) SetStores(stores []protocol.StoreInfo) {
	previous := *r.peers.Load()
	var peers []*peer
	for _, store := range stores {
		if store.Name == r.options.Name {
			continue
		}
		current := &peer{Member: store.Member}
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

type peerRequest[Request any] struct {
	_                struct{} `cbor:",toarray"`
	IdentityHash     uint64
	NodeID           string
	StoreName        string                  // of the store that the caller expects at this address
	CoverageVersions [index.PartCount]uint64 // of the parts that the caller has cached
	Request          *Request
}

type peerReply[Reply any] struct {
	_                struct{} `cbor:",toarray"`
	CoverageVersions [index.PartCount]uint64
	Coverage         [index.PartCount][]byte // a part is empty if the caller has its version
	Reply            *Reply                  // nil if the store does not hold the segment
}

// outcome is one store's answer to an operation.
type outcome[Reply any] struct {
	peer     *peer // nil for this store
	reply    *Reply
	coverage *storeCoverage // of the index snapshot that gave the reply
	err      error
}

func (o operation[Request, Reply]) getProcedure() string { return "/ledgersync.Store/" + o.name }

// callLocal executes the operation on an index snapshot of this store.
func (o operation[Request, Reply]) callLocal(ctx context.Context, r *Reader, local *localStore, request *Request) (result outcome[Reply]) {
	snapshot := local.segments.AcquireIndex()
	defer snapshot.Release()
	if result.coverage, result.err = local.getCoverage(snapshot); result.err == nil {
		result.reply, result.err = o.execute(execution{ctx, r, local, snapshot}, request)
	}
	return result
}

func (o operation[Request, Reply]) register(mux *http.ServeMux, r *Reader) {
	transport.HandleCall(mux, o.getProcedure(), func(ctx context.Context, request *peerRequest[Request]) (*peerReply[Reply], error) {
		local, err := r.getLocal()
		if err != nil {
			return nil, err
		}
		if request.IdentityHash != local.identityHash || request.NodeID != r.getNodeID() {
			return nil, fmt.Errorf("store %s holds data of another node, chain, engine or format", r.options.Name)
		}
		if request.StoreName != r.options.Name {
			return nil, fmt.Errorf("its address now belongs to store %s", r.options.Name)
		}
		if request.Request == nil {
			return nil, errors.New("the request is empty")
		}
		endRead, err := r.reservePeerMemory(ctx, local, request.Request)
		if err != nil {
			return nil, err
		}
		defer endRead()
		result := o.callLocal(ctx, r, local, request.Request)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if result.err != nil && !errors.Is(result.err, segmentstore.ErrNotHeld) {
			return nil, result.err
		}
		reply := &peerReply[Reply]{CoverageVersions: result.coverage.getVersions()}
		if result.err == nil {
			reply.Reply = result.reply
		}
		for i, part := range result.coverage {
			if request.CoverageVersions[i] != part.version {
				reply.Coverage[i] = part.encoded
			}
		}
		return reply, nil
	})
}

// callPeer makes one attempt. The outcome has an error or both a reply and a coverage.
func (o operation[Request, Reply]) callPeer(ctx context.Context, r *Reader, local *localStore, target *peer, request *Request) outcome[Reply] {
	envelope := peerRequest[Request]{IdentityHash: local.identityHash, NodeID: r.getNodeID(), StoreName: target.Name, Request: request}
	covered := target.coverage.Load()
	if covered != nil {
		envelope.CoverageVersions = covered.getVersions()
	}
	reply, err := transport.Call[peerRequest[Request], peerReply[Reply]](ctx, r.httpClient, target.Address, o.getProcedure(), &envelope)
	if err == nil && (covered == nil || reply.CoverageVersions != envelope.CoverageVersions) {
		if covered, err = covered.update(reply.CoverageVersions, reply.Coverage, local.segmentSize); err == nil {
			target.coverage.Store(covered)
		}
	}
	switch {
	case err != nil && !errors.Is(ctx.Err(), context.Canceled):
		target.markFailed()
	case err == nil && reply.Reply == nil:
		err = segmentstore.ErrNotHeld
	}
	if err != nil {
		return outcome[Reply]{peer: target, err: fmt.Errorf("store %s: %w", target.Name, err)}
	}
	return outcome[Reply]{peer: target, reply: reply.Reply, coverage: covered}
}

func (p *peer) markFailed() { p.failedAt.Store(new(time.Now())) }
