package query_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestTransactionsListTheMovementsOfTheStatement(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark})
	type transaction struct {
		Hash      string
		Movements []struct{ Type, Asset, Amount, Counterparty string }
	}
	tradeCount := 0
	for _, account := range listAccountsByActivity()[:20] {
		expected := map[string][]string{}
		for _, row := range node.readStatementCSV(account, "from=900") {
			expected[row["transaction_hash"]] = append(expected[row["transaction_hash"]], row["type"]+row["asset"]+row["amount"]+row["counterparty"])
		}
		var page struct{ Transactions []transaction }
		node.getJSON("/v1/accounts/"+account+"/transactions?from=900&movements=true", &page)
		for _, listed := range page.Transactions {
			var actual []string
			for _, current := range listed.Movements {
				actual = append(actual, current.Type+current.Asset+current.Amount+current.Counterparty)
				tradeCount += strings.Count(current.Type, "trade")
			}
			var single transaction
			if node.getJSON("/v1/transactions/"+listed.Hash+"?account="+account, &single); !reflect.DeepEqual(actual, expected[listed.Hash]) || !reflect.DeepEqual(single, listed) {
				t.Fatalf("account %s, transaction %s: expected %v, actual %v and %v", account, listed.Hash, expected[listed.Hash], actual, single)
			}
		}
	}
	if tradeCount == 0 {
		t.Error("expected some trades")
	}
	node.requireError("/v1/accounts/"+node.getRootAddress()+"/transactions?movements=yes", http.StatusBadRequest, "true or false")
}

func TestPoolHasTheAssetsOfItsIDAndTheSharesOfItsHolders(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark})
	totalShares := map[string]int64{}
	for account := range publicChain.changes {
		for asset, stroops := range getExpectedBalances(account, publicWatermark) {
			if strkey.IsValidLiquidityPool(asset) {
				totalShares[asset] += stroops
			}
		}
	}
	if len(totalShares) == 0 {
		t.Fatal("expected some pools")
	}
	for address, expected := range totalShares {
		var pool struct {
			ID          chain.Hash
			TotalShares string `json:"total_shares"`
			Reserves    [2]struct{ Asset string }
		}
		node.getJSON("/v1/liquidity_pools/"+address, &pool)
		assets, err := xdr.BuildAssets(pool.Reserves[0].Asset + "," + pool.Reserves[1].Asset)
		require.NoError(t, err)
		parameters, err := xdr.LiquidityPoolParameters{ConstantProduct: &xdr.LiquidityPoolConstantProductParameters{AssetA: assets[0], AssetB: assets[1], Fee: xdr.LiquidityPoolFeeV18}}.MarshalBinary()
		require.NoError(t, err)
		if pool.ID != sha256.Sum256(parameters) || int64(amount.MustParse(pool.TotalShares)) != expected {
			t.Errorf("pool %s: expected %d shares and the assets of its ID, actual %+v", address, expected, pool)
		}
		node.requireError(fmt.Sprintf("/v1/liquidity_pools/%s?ledger=5", pool.ID), http.StatusNotFound, "does not exist at ledger 5")
	}
	node.requireError("/v1/liquidity_pools/XLM", http.StatusBadRequest, "64 hex digits")
}

func TestMovementsAreRefusedWithoutMeta(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{hasNoMeta: true})
	root, hash := node.getRootAddress(), getSharedChain(t).listTransactions(t, 190, 190)[0].Hash.HexString()
	node.requireError("/v1/accounts/"+root+"/transactions?movements=true", http.StatusBadRequest, "needs ledger meta")
	node.requireError("/v1/transactions/"+hash+"?account="+root, http.StatusBadRequest, "needs ledger meta")
}
