package reader

import (
	"context"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

type newestRequest struct {
	KeySets []index.KeySet
	AsOf    chain.Sequence
}

func (*newestRequest) getMinRulesVersion() uint32 { return 1 }

type newestReply struct{ Entries []index.Entry }

var searchNewestOperation = operation[newestRequest, newestReply]{"SearchNewest", execution.searchNewest}

func (e execution) searchNewest(request *newestRequest) (*newestReply, error) {
	newest, err := e.snapshot.SearchNewest(request.KeySets, request.AsOf)
	if err != nil {
		return nil, err
	}
	reply := &newestReply{make([]index.Entry, 0, len(newest))}
	for key, ledger := range newest {
		reply.Entries = append(reply.Entries, index.Entry{Key: key, Ledger: ledger})
	}
	return reply, nil
}

// SearchNewest returns the newest ledger at or below asOf that created, modified or removed the entry with each
// key in keySets. If each set is a single key that has one, it needs no ledger before the oldest of them.
func (r *Reader) SearchNewest(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (map[index.Key]chain.Sequence, error) {
	if err := r.CheckSynced(ctx, asOf); err != nil {
		return nil, err
	}
	request, newest := &newestRequest{keySets, asOf}, map[index.Key]chain.Sequence{}
	required, merge := request.askShards(ctx, r, newest)
	return newest, searchNewestOperation.search(ctx, r, required, request, merge)
}

// SearchNewestAfterGap is SearchNewest for the ledgers that the healthy stores cover at present:
// those after gap, which is 0 if that is all. A result at or below gap may be outdated.
func (r *Reader) SearchNewestAfterGap(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (
	newest map[index.Key]chain.Sequence, gap chain.Sequence, err error,
) {
	if err := r.CheckSynced(ctx, asOf); err != nil {
		return nil, 0, err
	}
	if _, err := r.getLocal(); err != nil {
		return nil, 0, err
	}
	request := &newestRequest{keySets, asOf}
	newest = map[index.Key]chain.Sequence{}
	within, merge := request.askShards(ctx, r, newest)
	if within.Count() == 0 {
		return newest, 0, nil
	}
	// A segment that its store is about to mark as stitched or to index is no gap. If that takes too long, gap has the result.
	_ = r.runAttempts(ctx, searchNewestOperation.name, func(local *localStore, _ time.Time) error {
		attempt := searchAttempt[newestRequest, newestReply]{
			operation: searchNewestOperation, request: request, merge: merge, required: within, isAwaited: awaitIfHealthy,
		}
		gap = 0
		if err := attempt.run(ctx, r, local, time.Now().Add(firstAttemptTimeout)); err == nil {
			return nil
		}
		gap = attempt.covered.findLastGap(within)
		if slices.ContainsFunc(attempt.replies, func(covered *storeCoverage) bool { return covered.explainDelay(gap) != nil }) {
			return errDelayed
		}
		return nil
	})
	return newest, gap, nil
}

// askShards is shardOperation.narrow for a search that fills newest.
func (r *newestRequest) askShards(ctx context.Context, reader *Reader, newest map[index.Key]chain.Sequence,
) (chain.Range, mergeFunc[newestReply]) {
	keys := func(yield func(index.Key) bool) {
		for i := 0; i < len(r.KeySets) && yield(r.KeySets[i].Key); {
			i++
		}
	}
	return newestShardOperation.narrow(ctx, reader, keys, chain.Range{First: 1, Last: r.AsOf}, r, r.newMerge(newest))
}

func (r *newestRequest) newMerge(newest map[index.Key]chain.Sequence) mergeFunc[newestReply] {
	return func(_ *peer, reply *newestReply) chain.Range {
		for _, entry := range reply.Entries {
			newest[entry.Key] = max(newest[entry.Key], entry.Ledger)
		}
		required := chain.Range{First: r.AsOf, Last: r.AsOf}
		for i := 0; i < len(r.KeySets) && required.First > 1; i++ {
			if keys := r.KeySets[i]; keys.FixedWords < len(keys.Key.Suffix) {
				required.First = 1
			} else {
				required.First = min(required.First, max(newest[keys.Key], 1))
			}
		}
		return required
	}
}

type holdersRequest struct {
	Asset []byte
	After index.Holder
	AsOf  chain.Sequence
	Limit int
}

func (*holdersRequest) getMinRulesVersion() uint32 { return 2 }

type holdersReply struct{ Holders []index.Holder }

var searchHoldersOperation = operation[holdersRequest, holdersReply]{"SearchHolders", execution.searchHolders}

func (e execution) searchHolders(request *holdersRequest) (*holdersReply, error) {
	holders, err := e.snapshot.SearchHolders(ledgerview.Asset(request.Asset), request.After, request.AsOf, max(request.Limit, 1))
	return &holdersReply{holders}, err
}

// SearchHolders is index.Snapshot.SearchHolders over every ledger up to asOf.
func (r *Reader) SearchHolders(ctx context.Context, asset ledgerview.Asset, after index.Holder, asOf chain.Sequence, limit int) (holders []index.Holder, err error) {
	if err := r.CheckSynced(ctx, asOf); err != nil {
		return nil, err
	}
	within := chain.Range{First: 1, Last: asOf}
	err = searchHoldersOperation.search(ctx, r, within, &holdersRequest{[]byte(asset), after, asOf, limit}, func(_ *peer, reply *holdersReply) chain.Range {
		holders = index.MergeHolders(holders, reply.Holders, limit)
		return within
	})
	return holders, err
}
