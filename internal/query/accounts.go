package query

import (
	"context"
	"math/big"
	"net/http"
	"net/url"

	sdkhorizon "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/query/horizon"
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
	// Signers includes the master key, even with the weight 0.
	Signers              []sdkhorizon.Signer          `json:"signers"`
	Thresholds           sdkhorizon.AccountThresholds `json:"thresholds"`
	Flags                sdkhorizon.AccountFlags      `json:"flags"`
	HomeDomain           string                       `json:"home_domain,omitempty"`
	InflationDestination string                       `json:"inflation_destination,omitempty"`
	Sponsor              string                       `json:"sponsor,omitempty"`
}

type balance struct {
	AssetType       string `json:"asset_type"`
	AssetCode       string `json:"asset_code,omitempty"`
	AssetIssuer     string `json:"asset_issuer,omitempty"`
	LiquidityPoolID string `json:"liquidity_pool_id,omitempty"`
	ContractID      string `json:"contract_id,omitempty"`
	Balance         string `json:"balance"`
	// Stroops is nil for a token.
	Stroops *decimalInteger `json:"balance_stroops,omitempty"`
	// Source is statement.SourceEvents for a token, and empty for a balance in the state.
	Source       string `json:"source,omitempty"`
	Limit        string `json:"limit,omitempty"`
	IsAuthorized *bool  `json:"is_authorized,omitempty"`
	Entry        []byte `json:"entry_xdr,omitempty"`
}

// decimalInteger is a string in JSON.
type decimalInteger big.Int

func (i *decimalInteger) MarshalText() ([]byte, error) { return (*big.Int)(i).MarshalText() }

// newBalance describes stroops of asset.
func newBalance(asset ledgerview.Asset, stroops *big.Int) balance {
	described := balance{
		AssetType: decoded.GetAssetType(asset), Balance: movement.FormatLargeAmount(stroops), Stroops: (*decimalInteger)(stroops),
	}
	if asset.IsIssued() {
		described.AssetCode, described.AssetIssuer = asset.GetCode(), movement.NewAccountAddress(asset.GetKey()).String()
	} else if asset != ledgerview.NativeAsset {
		described.LiquidityPoolID = chain.Hash(asset.GetKey()).String()
	}
	return described
}

// parseHolderID reads the address of an account or of a contract.
func parseHolderID(text string) (movement.Address, error) {
	if contract, err := movement.ParseContractAddress(text); err == nil {
		return contract, nil
	}
	account, err := parseAccountID(text)
	if err != nil {
		return movement.Address{}, newArgumentError("%v, or a contract ID that starts with C", err)
	}
	return movement.NewAccountAddress(account), nil
}

func (h *Handler) getAccount(ctx context.Context, request *http.Request) (any, error) {
	holder, err := parseHolderID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	account, reply := holder.Key, &accountReply{ID: request.PathValue("id")}
	if reply.Ledger, err = h.resolveStateLedger(ctx, request.Form); err != nil {
		return nil, err
	}
	if holder.IsContract() {
		return h.getContractAccount(ctx, holder, reply.Ledger)
	}
	found, err := h.findBalanceEntries(ctx, [][32]byte{account}, reply.Ledger)
	if err != nil {
		return nil, err
	}
	if reply.Entry = found[account][0].Entry; reply.Entry == nil {
		return nil, newNotFoundError("account %s does not exist at ledger %d", reply.ID, reply.Ledger)
	}
	resource, err := horizon.DescribeAccount("", reply.Entry, nil, nil)
	if err != nil {
		return nil, err
	}
	reply.LastModifiedLedger, reply.SequenceNumber = chain.Sequence(resource.LastModifiedLedger), resource.Sequence
	reply.Signers, reply.Thresholds, reply.Flags = resource.Signers, resource.Thresholds, resource.Flags
	reply.HomeDomain, reply.InflationDestination, reply.Sponsor = resource.HomeDomain, resource.InflationDestination, resource.Sponsor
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
		asset := ledgerview.GetBalanceAsset(version.Key)
		described := newBalance(asset, big.NewInt(ledgerview.GetBalance(version.Key, version.Entry)))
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
