package reader

import (
	"context"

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

// SearchNewest returns the newest ledger at or below asOf that created, modified
// or removed the entry with each key in keySets. It asks every store once for all of them.
func (r *Reader) SearchNewest(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (map[index.Key]chain.Sequence, error) {
	if err := r.CheckSynced(ctx, asOf); err != nil {
		return nil, err
	}
	within, newest := chain.Range{First: 1, Last: asOf}, map[index.Key]chain.Sequence{}
	return newest, searchNewestOperation.search(ctx, r, within, &newestRequest{keySets, asOf}, func(_ *peer, reply *newestReply) chain.Range {
		for _, entry := range reply.Entries {
			newest[entry.Key] = max(newest[entry.Key], entry.Ledger)
		}
		return within
	})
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
