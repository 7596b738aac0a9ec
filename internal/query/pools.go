package query

import (
	"context"
	"encoding/binary"
	"net/http"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// poolReply describes a liquidity pool with Horizon's field names.
type poolReply struct {
	ID          chain.Hash     `json:"id"`
	Ledger      chain.Sequence `json:"ledger"`
	TotalShares string         `json:"total_shares"`
	Reserves    [2]poolReserve `json:"reserves"`
}

type poolReserve struct {
	Asset  string `json:"asset"`
	Amount string `json:"amount"`
}

func newPoolReserve(asset xdr.Asset, stroops xdr.Int64) poolReserve {
	return poolReserve{ledgerview.NewAsset(asset).FormatCanonical(), movement.FormatAmount(int64(stroops))}
}

func encodePoolKey(id [32]byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeLiquidityPool)), id[:]...)
}

func (h *Handler) getPool(ctx context.Context, request *http.Request) (any, error) {
	shares, err := ledgerview.ParseAsset(request.PathValue("id"))
	if err != nil || shares.GetType() != xdr.AssetTypeAssetTypePoolShare {
		return nil, newArgumentError("pool ID is %.80q, expected 64 hex digits or an L... address", request.PathValue("id"))
	}
	reply := &poolReply{ID: shares.GetKey()}
	if reply.Ledger, err = h.resolveStateLedger(ctx, request.Form); err != nil {
		return nil, err
	}
	encoded, err := h.findEntry(ctx, encodePoolKey(reply.ID), reply.Ledger)
	if err != nil {
		return nil, err
	} else if encoded == nil {
		return nil, newNotFoundError("liquidity pool %s does not exist at ledger %d", reply.ID, reply.Ledger)
	}
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(encoded); err != nil {
		return nil, err
	}
	pool := entry.Data.MustLiquidityPool().Body.MustConstantProduct()
	reply.TotalShares = movement.FormatAmount(int64(pool.TotalPoolShares))
	reply.Reserves = [2]poolReserve{newPoolReserve(pool.Params.AssetA, pool.ReserveA), newPoolReserve(pool.Params.AssetB, pool.ReserveB)}
	return reply, nil
}
