package query_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// falseHitBackend names the requested ledger as the newest change of each entry, while isEnabled.
type falseHitBackend struct {
	query.Backend
	isEnabled atomic.Bool
}

func (b *falseHitBackend) falsifyHits(newest map[index.Key]chain.Sequence, asOf chain.Sequence) map[index.Key]chain.Sequence {
	for key := range newest {
		if b.isEnabled.Load() {
			newest[key] = asOf
		}
	}
	return newest
}

func (b *falseHitBackend) SearchNewest(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (
	map[index.Key]chain.Sequence, error,
) {
	newest, err := b.Backend.SearchNewest(ctx, keySets, asOf)
	return b.falsifyHits(newest, asOf), err
}

func (b *falseHitBackend) SearchNewestAfterGap(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (
	map[index.Key]chain.Sequence, chain.Sequence, error,
) {
	newest, gap, err := b.Backend.SearchNewestAfterGap(ctx, keySets, asOf)
	return b.falsifyHits(newest, asOf), gap, err
}

func TestFalseHitsChangeNoBalanceOrHolder(t *testing.T) {
	t.Parallel()
	backend := new(falseHitBackend)
	options := nodeOptions{source: getPublicChain(t), watermark: publicWatermark}
	options.wrapBackend = func(store query.Backend) query.Backend {
		backend.Backend = store
		return backend
	}
	node := startNode(t, options)
	paths, assetCount := map[string]bool{}, 0
	for _, account := range listAccountsByActivity()[:20] {
		path := "/v1/accounts/" + account
		paths[path] = true
		var reply struct {
			Balances []struct {
				Code   string `json:"asset_code"`
				Issuer string `json:"asset_issuer"`
			}
		}
		node.getJSON(path, &reply)
		for _, balance := range reply.Balances {
			if balance.Code != "" {
				paths["/v1/assets/"+balance.Code+":"+balance.Issuer+"/holders"] = true
				assetCount++
			}
		}
	}
	require.NotZero(t, assetCount)
	for path := range paths {
		backend.isEnabled.Store(false)
		var expected, actual any
		node.getJSON(path, &expected)
		backend.isEnabled.Store(true)
		node.getJSON(path, &actual)
		require.Equal(t, expected, actual, path)
	}
}

// emptyPageBackend starts each list of addresses with an empty page, as a store does that has scanned only later members.
type emptyPageBackend struct{ query.Backend }

func (b emptyPageBackend) SearchMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit int) (
	[]index.Candidate, uint64, error,
) {
	if after == 0 {
		return nil, 1, nil
	}
	return b.Backend.SearchMembers(ctx, list, after, asOf, limit)
}

func TestEmptyPageOfHoldersDoesNotProveThatATokenExists(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{wrapBackend: func(store query.Backend) query.Backend { return emptyPageBackend{store} }})
	token := findHolding(t, node.testChain, "tokens")
	node.requireError("/v1/assets/"+token.asset+"/holders?ledger=2", http.StatusNotFound, "does not exist at ledger 2")
	node.requireError("/v1/accounts/"+token.asset+"?ledger=2", http.StatusNotFound, "does not exist at ledger 2")
	holders, _ := node.readList("/v1/assets/"+token.asset+"/holders?limit=100", "holders")
	require.NotEmpty(t, holders)
}

func TestEntriesOfOtherContractsDoNotCountAsBalances(t *testing.T) {
	c, _, issuer := newHolderChain(t)
	walletID, asset := xdr.ContractId{1}, "USD:"+issuer.Address()
	parsed, err := xdr.NewCreditAsset("USD", issuer.Address())
	require.NoError(t, err)
	assetID, err := parsed.ContractID(c.passphrase)
	require.NoError(t, err)
	balanceKey := xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{newSymbolValue("Balance"), newContractValue(walletID)})}
	balance := newMapValue(newField("amount", newAmountValue(0, 5)), newField("authorized", xdr.ScVal{B: new(true)}))
	c.callChanges = xdr.LedgerEntryChanges{
		{Created: newInstanceEntry(assetID, asset)}, {Created: newContractDataEntry(assetID, balanceKey, balance)},
	}
	for number := range uint32(1001) {
		otherID := xdr.ContractId{2}
		binary.BigEndian.PutUint32(otherID[1:], number)
		c.callChanges = append(c.callChanges, xdr.LedgerEntryChange{Created: newContractDataEntry(otherID, balanceKey, balance)})
	}
	c.finishWithContractCall(*newContractValue(walletID).Address, nil)
	var reply struct {
		Balances []struct {
			Stroops string `json:"balance_stroops"`
		}
	}
	c.startNode().getJSON("/v1/accounts/"+formatContract(walletID), &reply)
	require.Equal(t, "[{5}]", fmt.Sprint(reply.Balances))
}
