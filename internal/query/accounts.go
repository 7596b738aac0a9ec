package query

import (
	"context"
	"fmt"
	"net/http"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
)

type accountReply struct {
	ID                 string         `json:"id"`
	Ledger             chain.Sequence `json:"ledger"`
	LastModifiedLedger chain.Sequence `json:"last_modified_ledger"`
	SequenceNumber     int64          `json:"sequence_number,string"`
	Entry              []byte         `json:"entry_xdr"`
	// Balances holds the native balance and then one element per trust line.
	Balances []balance `json:"balances"`
}

type balance struct {
	AssetType       string `json:"asset_type"`
	AssetCode       string `json:"asset_code,omitempty"`
	AssetIssuer     string `json:"asset_issuer,omitempty"`
	LiquidityPoolID string `json:"liquidity_pool_id,omitempty"`
	Balance         string `json:"balance"`
	Stroops         int64  `json:"balance_stroops,string"`
	Limit           string `json:"limit,omitempty"`
	IsAuthorized    *bool  `json:"is_authorized,omitempty"`
	Entry           []byte `json:"entry_xdr,omitempty"`
}

func (h *Handler) getAccount(ctx context.Context, request *http.Request) (any, error) {
	account, err := parseAccountID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	parameters, err := parseParameters(request, "ledger", "at")
	if err != nil {
		return nil, err
	}
	bound, err := parseLedgerBound(parameters, "ledger", "at")
	if err != nil {
		return nil, err
	}
	if err := h.requireMeta("the state of an account"); err != nil {
		return nil, err
	}
	reply := &accountReply{ID: request.PathValue("id")}
	if reply.Ledger, err = h.resolveUpperBound(ctx, bound); err != nil {
		return nil, err
	}
	if reply.Ledger == 0 {
		return nil, newNotFoundError("account %s does not exist at %s, which is before genesis", reply.ID, parameters.Get("at"))
	}

	var trustLines [][]byte
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		reply.Entry, err = h.findEntry(ctx, encodeOwnerKey(xdr.LedgerEntryTypeAccount, account), reply.Ledger)
		return err
	})
	group.Go(func() (err error) {
		trustLines, err = h.findTrustLines(ctx, account, reply.Ledger)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if reply.Entry == nil {
		return nil, newNotFoundError("account %s does not exist at ledger %d", reply.ID, reply.Ledger)
	}
	return reply, reply.decodeEntries(trustLines)
}

func (r *accountReply) decodeEntries(trustLines [][]byte) error {
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(r.Entry); err != nil {
		return fmt.Errorf("decode account %s: %w", r.ID, err)
	}
	account := entry.Data.MustAccount()
	r.LastModifiedLedger, r.SequenceNumber = chain.Sequence(entry.LastModifiedLedgerSeq), int64(account.SeqNum)
	r.Balances = []balance{{AssetType: "native", Balance: amount.String(account.Balance), Stroops: int64(account.Balance)}}
	for _, trustLine := range trustLines {
		decoded, err := decodeTrustLine(trustLine)
		if err != nil {
			return fmt.Errorf("decode a trust line of account %s: %w", r.ID, err)
		}
		r.Balances = append(r.Balances, decoded)
	}
	return nil
}

func decodeTrustLine(encoded []byte) (balance, error) {
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(encoded); err != nil {
		return balance{}, err
	}
	line := entry.Data.MustTrustLine()
	decoded := balance{
		Balance: amount.String(line.Balance), Stroops: int64(line.Balance), Limit: amount.String(line.Limit),
		IsAuthorized: new(xdr.TrustLineFlags(line.Flags).IsAuthorized()), Entry: encoded,
	}
	if pool, isPool := line.Asset.GetLiquidityPoolId(); isPool {
		decoded.AssetType, decoded.LiquidityPoolID = "liquidity_pool_shares", chain.Hash(pool).String()
		return decoded, nil
	}
	err := line.Asset.Extract(&decoded.AssetType, &decoded.AssetCode, &decoded.AssetIssuer)
	return decoded, err
}
