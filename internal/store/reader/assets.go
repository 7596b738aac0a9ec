package reader

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

type heldAssetsRequest struct {
	Assets [][]byte
	AsOf   chain.Sequence
}

func (*heldAssetsRequest) getMinRulesVersion() uint32 { return 2 }

type heldAssetsReply struct{ Assets [][]byte }

var selectHeldAssetsOperation = operation[heldAssetsRequest, heldAssetsReply]{"SelectHeldAssets", execution.selectHeldAssets}

func (e execution) selectHeldAssets(request *heldAssetsRequest) (*heldAssetsReply, error) {
	reply := new(heldAssetsReply)
	for _, asset := range request.Assets {
		holders, err := e.snapshot.SearchHolders(ledgerview.Asset(asset), index.Holder{}, request.AsOf, 1)
		if err != nil {
			return nil, err
		} else if len(holders) > 0 {
			reply.Assets = append(reply.Assets, asset)
		}
	}
	return reply, nil
}

// SelectHeldAssets returns, in order, those of assets for which a ledger up to asOf created a trust line.
// It asks every store once for all of them.
func (r *Reader) SelectHeldAssets(ctx context.Context, assets []ledgerview.Asset, asOf chain.Sequence) (held []ledgerview.Asset, err error) {
	if err := r.CheckSynced(ctx, asOf); err != nil {
		return nil, err
	}
	within, request := chain.Range{First: 1, Last: asOf}, &heldAssetsRequest{AsOf: asOf}
	for _, asset := range assets {
		request.Assets = append(request.Assets, []byte(asset))
	}
	err = selectHeldAssetsOperation.search(ctx, r, within, request, func(_ *peer, reply *heldAssetsReply) chain.Range {
		for _, asset := range reply.Assets {
			held = append(held, ledgerview.Asset(asset))
		}
		return within
	})
	slices.Sort(held)
	return slices.Compact(held), err
}
