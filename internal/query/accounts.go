package query

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/url"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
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
	reply := &accountReply{ID: request.PathValue("id")}
	if reply.Ledger, err = h.resolveStateLedger(ctx, request.Form); err != nil {
		return nil, err
	}
	found, err := h.findBalanceEntries(ctx, [][32]byte{account}, reply.Ledger)
	if err != nil {
		return nil, err
	}
	if reply.Entry = found[account][0].Entry; reply.Entry == nil {
		return nil, newNotFoundError("account %s does not exist at ledger %d", reply.ID, reply.Ledger)
	}
	// ledgerview has parsed each entry, so its Must accessors succeed.
	entry := xdr.LedgerEntryView(reply.Entry)
	reply.LastModifiedLedger, reply.SequenceNumber = getLastModified(entry), int64(binary.BigEndian.Uint64(entry.MustData().MustAccount().MustSeqNum()))
	reply.Balances = describeBalances(found[account], true)
	return reply, nil
}

// resolveStateLedger returns the ledger that the parameters ledger and at select for a query of past state.
func (h *Handler) resolveStateLedger(ctx context.Context, parameters url.Values) (chain.Sequence, error) {
	bound, err := parseLedgerBound(parameters, "ledger", "at")
	if err != nil {
		return 0, err
	}
	if err := h.requireMeta("the state of an account"); err != nil {
		return 0, err
	}
	return h.resolveLedger(ctx, bound)
}

func getLastModified(entry xdr.LedgerEntryView) chain.Sequence {
	return chain.Sequence(entry.MustLastModifiedLedgerSeq().MustValue())
}

// describeBalances describes the entries that exist. hasXDR adds that of trust lines.
func describeBalances(versions []entryVersion, hasXDR bool) []balance {
	balances := make([]balance, 0, len(versions))
	for _, version := range versions {
		if version.Entry == nil {
			continue
		}
		asset, stroops := ledgerview.GetBalanceAsset(version.Key), ledgerview.GetBalance(version.Key, version.Entry)
		described := balance{AssetType: decoded.GetAssetType(asset), Balance: movement.FormatAmount(stroops), Stroops: stroops}
		if asset.IsIssued() {
			described.AssetCode, described.AssetIssuer = asset.GetCode(), movement.NewAccountAddress(asset.GetKey()).String()
		} else if asset != ledgerview.NativeAsset {
			described.LiquidityPoolID = chain.Hash(asset.GetKey()).String()
		}
		if asset != ledgerview.NativeAsset {
			line := xdr.LedgerEntryView(version.Entry).MustData().MustTrustLine()
			described.Limit = movement.FormatAmount(line.MustLimit().MustValue())
			// A pool's trust line has no flags. It exists only while both issuers allow it, since a revocation removes it.
			described.IsAuthorized = new(!asset.IsIssued() || xdr.TrustLineFlags(line.MustFlags().MustValue()).IsAuthorized())
			if hasXDR {
				described.Entry = version.Entry
			}
		}
		balances = append(balances, described)
	}
	return balances
}
