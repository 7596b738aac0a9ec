package horizon

import (
	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/support/render/hal"
)

// supportedProtocolVersion is the newest protocol whose resources this package gives.
const supportedProtocolVersion = 30

// NewRoot returns the root resource without the state of the node. Like other resources, it also links to routes that are not served.
func NewRoot(base BaseURL) *sdk.Root {
	const pair = "?base_asset_type={base_asset_type}&base_asset_code={base_asset_code}&base_asset_issuer={base_asset_issuer}" +
		"&counter_asset_type={counter_asset_type}&counter_asset_code={counter_asset_code}&counter_asset_issuer={counter_asset_issuer}"
	newLink := func(path string) hal.Link { return hal.NewLink(string(base) + path) }
	root := &sdk.Root{SupportedProtocolVersion: supportedProtocolVersion, CoreSupportedProtocolVersion: supportedProtocolVersion}
	links := &root.Links
	links.Self = newLink("/")
	links.Account = newLink("/accounts/{account_id}")
	links.AccountTransactions = newLink("/accounts/{account_id}/transactions" + hal.StandardPagingOptions)
	links.FeeStats = newLink("/fee_stats")
	links.Ledger = newLink("/ledgers/{sequence}")
	links.Ledgers = newLink("/ledgers" + hal.StandardPagingOptions)
	links.Operation = newLink("/operations/{id}")
	links.Operations = newLink("/operations{?cursor,limit,order,include_failed}")
	links.Payments = newLink("/payments{?cursor,limit,order,include_failed}")
	links.Transaction = newLink("/transactions/{hash}")
	links.Transactions = newLink("/transactions" + hal.StandardPagingOptions)

	links.Accounts = new(newLink("/accounts{?signer,sponsor,asset,liquidity_pool,cursor,limit,order}"))
	links.Assets = newLink("/assets{?asset_code,asset_issuer,cursor,limit,order}")
	links.ClaimableBalances = new(newLink("/claimable_balances{?asset,sponsor,claimant,cursor,limit,order}"))
	links.Effects = newLink("/effects" + hal.StandardPagingOptions)
	links.LiquidityPools = new(newLink("/liquidity_pools{?reserves,account,cursor,limit,order}"))
	links.Offer = new(newLink("/offers/{offer_id}"))
	links.Offers = new(newLink("/offers{?selling,buying,seller,sponsor,cursor,limit,order}"))
	links.OrderBook = newLink("/order_book{?selling_asset_type,selling_asset_code,selling_asset_issuer," +
		"buying_asset_type,buying_asset_code,buying_asset_issuer,limit}")
	links.StrictReceivePaths = new(newLink("/paths/strict-receive{?source_assets,source_account,destination_account," +
		"destination_asset_type,destination_asset_issuer,destination_asset_code,destination_amount}"))
	links.StrictSendPaths = new(newLink("/paths/strict-send{?destination_account,destination_assets," +
		"source_asset_type,source_asset_issuer,source_asset_code,source_amount}"))
	links.TradeAggregations = newLink("/trade_aggregations" + pair)
	links.Trades = newLink("/trades" + pair)
	return root
}
