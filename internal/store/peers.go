package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// storePieceCount is the number of pieces of one bucket that a store sends at once. A worker sends one.
const storePieceCount = 4

// peer is the store, or a worker that has asked for a bucket.
type peer struct {
	address     string // empty for the store
	heldBytes   int64  // from the start of the file
	requestTime time.Time
	// source sends it a piece, since sourceTime. It is nil between pieces.
	source     *peer
	sourceTime time.Time
	freeCount  int // further pieces that it may send; valid within assignSources
}

type pieceRequest struct {
	peer   *peer
	end    int64
	source chan string
}

// swarm is the workers that receive one bucket.
type swarm struct {
	store peer
	peers []*peer
	queue []*pieceRequest
}

type swarmKey struct {
	hash    chain.Hash
	attempt int
}

// peerTable makes the workers that need one bucket pass its pieces to each other. The deepest buckets belong
// to most snapshots, and the stores' links cannot send each to every worker. Each piece comes from a
// source that is free, so a slow worker sends few. It is safe for concurrent use. See journal/large-state.md.
type peerTable struct {
	mutex  sync.Mutex
	swarms map[swarmKey]*swarm
}

// chooseSource waits for a source of piece, and returns the address of that worker, or "" for the store.
func (t *peerTable) chooseSource(ctx context.Context, hash chain.Hash, piece storeclient.Piece) (string, error) {
	request := &pieceRequest{end: piece.GetEnd(), source: make(chan string, 1)}
	t.update(hash, piece, func(s *swarm, p *peer) {
		if piece.HasFailed && p.source != nil {
			p.source.heldBytes = 0 // until its next request
		}
		p.heldBytes, p.source, request.peer = piece.Offset, nil, p
		if piece.Offset == storeclient.CompleteOffset {
			request.source <- ""
		} else {
			s.queue = append(s.queue, request)
		}
	})
	for {
		select {
		case address := <-request.source:
			return address, nil
		case <-time.After(storeclient.KeepAliveInterval):
			t.update(hash, piece, func(*swarm, *peer) {}) // a transfer may have timed out
		case <-ctx.Done():
			t.update(hash, piece, func(s *swarm, _ *peer) {
				s.queue = slices.DeleteFunc(s.queue, func(other *pieceRequest) bool { return other == request })
			})
			return "", context.Cause(ctx)
		}
	}
}

// update calls modify under the mutex with the swarm and the peer of piece, and then assigns the free sources.
func (t *peerTable) update(hash chain.Hash, piece storeclient.Piece, modify func(*swarm, *peer)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, key := time.Now(), swarmKey{hash, piece.Attempt}
	isExpired := func(p *peer) bool { return now.Sub(p.requestTime) > storeclient.PeerRetention }
	if t.swarms[key] == nil {
		if t.swarms == nil {
			t.swarms = map[swarmKey]*swarm{}
		}
		maps.DeleteFunc(t.swarms, func(_ swarmKey, s *swarm) bool { return isExpired(&s.store) })
		t.swarms[key] = &swarm{}
	}
	s := t.swarms[key]
	s.peers = slices.DeleteFunc(s.peers, isExpired)
	index := slices.IndexFunc(s.peers, func(p *peer) bool { return p.address == piece.PeerAddress })
	if index < 0 {
		index, s.peers = len(s.peers), append(s.peers, &peer{address: piece.PeerAddress})
	}
	s.peers[index].requestTime, s.store.requestTime = now, now
	modify(s, s.peers[index])
	s.assignSources(now)
}

func (s *swarm) assignSources(now time.Time) {
	s.store.freeCount = storePieceCount
	for _, p := range s.peers {
		p.freeCount = 1
	}
	for _, p := range s.peers {
		// A receiver that has died or hangs must not occupy its source.
		if p.source != nil && now.Sub(p.sourceTime) < storeclient.DefaultStallTimeout {
			p.source.freeCount--
		}
	}
	free := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return p.freeCount <= 0 || p.heldBytes == 0 })
	rand.Shuffle(len(free), func(a, b int) { free[a], free[b] = free[b], free[a] })
	// The newest pieces go first, and each from the source with the fewest, so that the others stay free for later pieces.
	slices.SortStableFunc(free, func(a, b *peer) int { return cmp.Compare(a.heldBytes, b.heldBytes) })
	slices.SortStableFunc(s.queue, func(a, b *pieceRequest) int { return cmp.Compare(b.end, a.end) })
	s.queue = slices.DeleteFunc(s.queue, func(request *pieceRequest) bool {
		source := &s.store
		if source.freeCount <= 0 {
			index := slices.IndexFunc(free, func(p *peer) bool { return p.freeCount > 0 && p.heldBytes >= request.end })
			if index < 0 {
				return false
			}
			source = free[index]
		}
		source.freeCount--
		request.peer.source, request.peer.sourceTime = source, now
		request.source <- source.address
		return true
	})
}

// handlePiece sends a piece of a bucket from the cache, or redirects to a worker that has it.
func (s *server) handlePiece(response http.ResponseWriter, request *http.Request) error {
	hash, piece, err := storeclient.ParsePieceRequest(request)
	if err != nil {
		return err
	}
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // each transfer in the queue times out
	source, err := s.peers.chooseSource(request.Context(), hash, piece)
	switch keepAlive.Stop(); {
	case err != nil || piece.Offset == storeclient.CompleteOffset:
		return err
	case source != "":
		http.Redirect(response, request, "https://"+source+request.URL.RequestURI(), http.StatusTemporaryRedirect)
		return nil
	}
	return storeclient.ServePiece(response, request, piece, func() (io.ReadCloser, error) {
		content, err := s.bucketCache.OpenReader(request.Context(), hash, piece.Offset)
		if err != nil {
			return nil, fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
		}
		return content, nil
	})
}
