package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/wire/protocol"
)

// The stores index their own ledgers, so a search of all history asks most of them. In a large node each store therefore also
// keeps a shard: the entries of all stores for one slice of the keys. A search asks the shards of its keys, and only the holders
// of later ledgers. A shard is a cache: without it, the search asks the holders of all ledgers. See journal/search-fan-out.md.
const (
	// MinShardedStores is the number of stores from which they keep shards. Fewer are asked at little more cost than a shard.
	MinShardedStores = 10
	// maxAskedShards bounds the stores that get all keys of a search.
	maxAskedShards = 4
	// minShardedSegments is the length of the shortest range that has more holders than a search has shards.
	minShardedSegments = 4

	shardDirectory   = "index-shard"
	shardInterval    = time.Second
	maxShardInterval = time.Hour // after failures
)

// listShardOwners returns the names of the stores by the index of their slice, or nil if there are too few.
func listShardOwners(record *protocol.Record) (names []string) {
	for _, store := range record.Stores {
		if store.State != protocol.MemberRemoved {
			names = append(names, store.Name)
		}
	}
	if slices.Sort(names); len(names) < MinShardedStores {
		return nil
	}
	return names
}

// shardID is what makes the files of a shard valid, besides the node.
type shardID struct {
	_     struct{} `cbor:",toarray"`
	Slice index.Slice
	// Generation is that of GetContentGeneration. No segment vouches for the entries of a shard, so they go with their generation.
	Generation uint64
}

type ownShard struct {
	*index.Shard
	id shardID
}

// getOwnShardID returns the ID of the shard that this store should have. Its slice is empty if that is none.
func (r *Reader) getOwnShardID() shardID {
	id, owners := shardID{Generation: r.GetContentGeneration()}, *r.shardOwners.Load()
	if i, isOwner := slices.BinarySearch(owners, r.options.Name); isOwner {
		id.Slice = index.Slice{Index: i, Count: len(owners)}
	}
	return id
}

// MaintainShard keeps the shard of this store up to date until ctx ends.
func (r *Reader) MaintainShard(ctx context.Context, logger *slog.Logger) {
	defer r.closeShard()
	for failureCount := 0; wait.Sleep(ctx, wait.ComputeBackoff(shardInterval, maxShardInterval, failureCount+1)); {
		err := r.openShard(logger)
		if err == nil {
			err = r.extendShard(ctx)
		}
		if failureCount++; err == nil {
			failureCount = 0
		} else if ctx.Err() == nil {
			logger.Warn("the index shard is behind, so searches ask more stores", "error", err)
		}
	}
}

func (r *Reader) closeShard() {
	if shard := r.shard.Swap(nil); shard != nil {
		_ = shard.Close() // never fails
	}
}

// openShard replaces a shard with another ID. For the empty slice, it deletes any files and leaves no shard.
func (r *Reader) openShard(logger *slog.Logger) error {
	id, directory := r.getOwnShardID(), filepath.Join(r.options.Directory, shardDirectory)
	if r.openedShard != nil && *r.openedShard == id {
		return nil
	}
	r.closeShard()
	r.openedShard = nil
	if names, _ := r.options.FS.List(directory); id.Slice.Count > 0 || len(names) > 0 { // The directory need not exist.
		options := index.Options{FS: r.options.FS, Directory: directory, Logger: logger}
		shard, err := index.OpenShard(options, id.Slice, fmt.Sprint(r.getNodeID(), "/", id.Generation))
		if err != nil {
			return err
		}
		if r.shard.Store(&ownShard{shard, id}); id.Slice.Count == 0 {
			r.closeShard()
		}
	}
	r.openedShard = &id
	return nil
}

// extendShard copies the entries of the full segments that the shard lacks. It waits for the end of a sync, which needs the stores' time.
func (r *Reader) extendShard(ctx context.Context) error {
	shard, local, condition := r.shard.Load(), r.local.Load(), r.condition.Load()
	if shard == nil || local == nil || condition == nil || condition.State != protocol.StateSynced {
		return nil
	}
	snapshot := shard.Acquire()
	within := chain.Range{First: snapshot.GetLastContiguous() + 1}
	snapshot.Release()
	if within.Last = local.segmentSize.Range(local.segmentSize.Index(r.GetReportedLedger()+1)).First - 1; within.Count() == 0 {
		return nil
	}
	initialSpareBytes, resumeTime := r.GetSpareBytes(), time.Now()
	err := shard.AddLedgers(within, func(request *index.PageRequest) (pages []*index.EntryPage, err error) {
		wait.Sleep(ctx, time.Since(resumeTime)) // Queries keep half of the time.
		switch resumeTime = time.Now(); {
		case ctx.Err() != nil, r.getOwnShardID() != shard.id:
			return nil, errShardReplaced
		case r.GetSpareBytes() <= initialSpareBytes/2:
			return nil, fmt.Errorf("it needs more than half of the %d spare bytes of the disk", initialSpareBytes)
		}
		err = readPageOperation.search(ctx, r, within, request, func(_ *peer, page *index.EntryPage) chain.Range {
			pages = append(pages, page)
			return within
		})
		return pages, err
	})
	if errors.Is(err, errShardReplaced) {
		return nil
	}
	return err
}

var errShardReplaced = errors.New("the store needs another shard, or is stopping")

// GetShardedLedger returns the last ledger up to which the shard of this store is complete, or 0.
func (r *Reader) GetShardedLedger() chain.Sequence {
	shard := r.shard.Load()
	if shard == nil || shard.id != r.getOwnShardID() {
		return 0
	}
	snapshot := shard.Acquire()
	defer snapshot.Release()
	return snapshot.GetLastContiguous()
}

var readPageOperation = operation[index.PageRequest, index.EntryPage]{"ReadIndexPage",
	func(e execution, request *index.PageRequest) (*index.EntryPage, error) {
		return e.snapshot.ReadPage(request)
	},
}

// shardReply answers for the keys in the slice of ID and the ledgers up to Last.
type shardReply[Reply any] struct {
	_     struct{} `cbor:",toarray"`
	ID    shardID
	Last  chain.Sequence
	Reply *Reply // nil if the store has no shard
}

// shardOperation is a search that reads the shard of a store in place of its own index.
type shardOperation[Request, Reply any] struct {
	operation[Request, shardReply[Reply]]
}

func newShardOperation[Request, Reply any](search operation[Request, Reply]) shardOperation[Request, Reply] {
	execute := func(e execution, request *Request) (_ *shardReply[Reply], err error) {
		shard := e.reader.shard.Load()
		if shard == nil {
			return &shardReply[Reply]{}, nil
		}
		e.snapshot = shard.Acquire()
		defer e.snapshot.Release()
		reply := &shardReply[Reply]{ID: shard.id, Last: e.snapshot.GetLastContiguous()}
		reply.Reply, err = search.execute(e, request)
		return reply, err
	}
	return shardOperation[Request, Reply]{operation[Request, shardReply[Reply]]{search.name + "InShard", execute}}
}

var (
	searchShardOperation = newShardOperation(searchOperation)
	newestShardOperation = newShardOperation(searchNewestOperation)
)

// selectShards returns the slice of each store that has one of keys, with nil for this store. It returns nil unless all are healthy.
func (r *Reader) selectShards(keys iter.Seq[index.Key]) map[*peer]index.Slice {
	owners, peers := *r.shardOwners.Load(), *r.peers.Load()
	if owners == nil {
		return nil
	}
	selected := map[*peer]index.Slice{}
	for key := range keys {
		slice := index.FindSlice(key, len(owners))
		switch i := slices.IndexFunc(peers, func(p *peer) bool { return p.Name == owners[slice.Index] }); {
		case slice.Count == 0 || len(selected) > maxAskedShards:
			return nil
		case owners[slice.Index] == r.options.Name:
			selected[nil] = slice
		case i >= 0 && peers[i].isHealthy():
			selected[peers[i]] = slice
		default:
			return nil
		}
	}
	return selected
}

// narrow asks the shards of keys, and passes their replies to merge. It returns the part of
// required that they have not answered, and a merge that requires no more than that.
func (o shardOperation[Request, Reply]) narrow(ctx context.Context, r *Reader, keys iter.Seq[index.Key], required chain.Range,
	request *Request, merge mergeFunc[Reply],
) (chain.Range, mergeFunc[Reply]) {
	local := r.local.Load()
	if local == nil || required.Count() < minShardedSegments*int(local.segmentSize) {
		return required, merge
	}
	shards := r.selectShards(keys)
	if len(shards) == 0 {
		return required, merge
	}
	last := required.Last
	for result := range o.callShards(ctx, r, local, shards, request) {
		expectedID := shardID{Slice: shards[result.peer], Generation: r.GetContentGeneration()}
		if result.err != nil || result.reply.Reply == nil || result.reply.ID != expectedID {
			return required, merge
		}
		required, last = merge(result.peer, result.reply.Reply), min(last, result.reply.Last)
	}
	required.First = max(required.First, last+1)
	return required, func(source *peer, reply *Reply) chain.Range {
		remaining := merge(source, reply)
		remaining.First = max(remaining.First, last+1)
		return remaining
	}
}

// callShards yields the outcome of each of shards, or an error once one is late.
func (o shardOperation[Request, Reply]) callShards(ctx context.Context, r *Reader, local *localStore, shards map[*peer]index.Slice,
	request *Request,
) iter.Seq[outcome[shardReply[Reply]]] {
	return func(yield func(outcome[shardReply[Reply]]) bool) {
		calls := o.prepareCalls(r, local, time.Now().Add(r.smallCallLatency.getHedgeDelay()), len(shards), request)
		defer calls.finish()
		if _, isLocal := shards[nil]; isLocal && !yield(o.callLocal(ctx, r, local, request)) {
			return
		}
		for target := range shards {
			if target != nil {
				calls.start([]*peer{target})
			}
		}
		for len(calls.pending) > 0 {
			result, isReceived := calls.receive(ctx, calls.deadline)
			if result.err = cmp.Or(result.err, ctx.Err()); !isReceived && result.err == nil {
				result = calls.abandonCall(calls.pending[0])
			}
			if !yield(result) || !isReceived {
				return
			}
		}
	}
}
