package query_test

import (
	"encoding/binary"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

func newAddressValue(address xdr.ScAddress) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &address}
}

// SEP-41 specifies plain addresses as topics, but a contract can emit any.
func TestTokenEventsWithOtherKindsOfAddress(t *testing.T) {
	c, _, holder := newHolderChain(t)
	token, administrator := xdr.ContractId{1}, newContractValue(xdr.ContractId{2})
	muxedAccount := newAddressValue(xdr.ScAddress{
		Type:         xdr.ScAddressTypeScAddressTypeMuxedAccount,
		MuxedAccount: &xdr.MuxedEd25519Account{Id: 1 << 60, Ed25519: *xdr.MustAddress(holder.Address()).Ed25519},
	})
	muxedContract := newAddressValue(xdr.ScAddress{
		Type: xdr.ScAddressTypeScAddressTypeMuxedContract, MuxedContract: &xdr.MuxedContract{Id: 7, ContractId: xdr.ContractId{3}},
	})
	c.finishWithContractCall(*administrator.Address, []xdr.ContractEvent{
		newContractEvent(token, "mint", newAmountValue(-1<<63, 0), muxedAccount),
		newContractEvent(token, "mint", newAmountValue(-1<<63, 0), administrator, muxedAccount),
		// Neither changes the balance of the administrator.
		newContractEvent(token, "mint", newAmountValue(0, 5), administrator, muxedContract),
		newContractEvent(token, "clawback", newAmountValue(0, 3), administrator, muxedContract),
	})
	node, name, address := c.startNode(), formatContract(token), holder.Address()
	check := newStateCheck(t, node, 1)
	holders, _ := node.readList("/v1/assets/"+name+"/holders?limit=1", "holders")
	check.requireLines("holders", name, []string{name + " " + address + " -340282366920938463463374607431768211456"},
		check.formatBalances(nil, holders))
	history, _ := node.readList("/v1/accounts/"+address+"/transactions?movements=true", "transactions")
	if movements, _ := history[len(history)-1]["token_movements"].([]any); len(movements) != 2 {
		t.Errorf("expected the contract call with 2 token movements, actual %v", history[len(history)-1])
	}
}

// findCollidingBalances returns an asset and another contract whose entries for the balance of holder share a member.
func findCollidingBalances(c *scriptedChain, issuer *keypair.Full, holder xdr.ContractId) (asset string, assetID, otherID xdr.ContractId) {
	getMember := func(contractID xdr.ContractId) uint64 {
		return index.GetEntryMember(ledgerview.EncodeContractBalanceKey(chain.Hash(contractID), chain.Hash(holder)))
	}
	issuerKey, assets := *xdr.MustAddress(issuer.Address()).Ed25519, map[uint64]ledgerview.Asset{}
	for number := range 1 << 16 {
		code := xdr.AssetCode4{'A' + byte(number&15), 'A' + byte(number>>4&15), 'A' + byte(number>>8&15), 'A' + byte(number>>12)}
		current := ledgerview.NewIssuedAsset(xdr.AssetCode{Type: xdr.AssetTypeAssetTypeCreditAlphanum4, AssetCode4: &code}, issuerKey)
		assets[getMember(xdr.ContractId(current.ComputeContractID(c.NetworkID)))] = current
	}
	for number := uint64(0); ; number++ {
		binary.BigEndian.PutUint64(otherID[:], number)
		if found, isFound := assets[getMember(otherID)]; isFound {
			return found.String(), xdr.ContractId(found.ComputeContractID(c.NetworkID)), otherID
		}
	}
}

func TestAnotherContractCannotHideABalance(t *testing.T) {
	c, _, issuer := newHolderChain(t)
	walletID := xdr.ContractId{1}
	asset, assetID, otherID := findCollidingBalances(c, issuer, walletID)
	balanceKey := xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{newSymbolValue("Balance"), newContractValue(walletID)})}
	balance := newMapValue(newField("amount", newAmountValue(0, 5)), newField("authorized", xdr.ScVal{B: new(true)}))
	otherEntry := newContractDataEntry(otherID, balanceKey, balance)
	otherKey, err := otherEntry.LedgerKey()
	require.NoError(t, err)
	// The other contract has created its entry with a value that is not a map, which no list has.
	c.callChanges = xdr.LedgerEntryChanges{
		{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: otherEntry},
		{Type: xdr.LedgerEntryChangeTypeLedgerEntryRemoved, Removed: &otherKey},
		{Created: newInstanceEntry(assetID, asset)}, {Created: newContractDataEntry(assetID, balanceKey, balance)},
	}
	c.finishWithContractCall(*newContractValue(otherID).Address, nil)
	balances, _ := c.startNode().readList("/v1/contracts/"+formatContract(walletID)+"/balances?limit=1", "balances")
	if len(balances) != 1 || balances[0]["balance_stroops"] != "5" {
		t.Errorf("expected one balance of 5 stroops, actual %v", balances)
	}
}

func TestCursorWithASumIsRefusedIfChangedOrOfAnotherSubject(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{hasExpiredPages: true})
	check := newStateCheck(t, node, 5)
	check.advanceTo(contractWatermark)
	var supplyPaths, statementPaths []string
	for asset := range check.netMints {
		supplyPaths = append(supplyPaths, "/v1/assets/"+asset+"/supply?")
	}
	token := findHolding(t, node.testChain, "tokens")
	listPaths := []string{"/v1/assets/" + token.asset + "/holders?limit=1", "/v1/accounts/" + token.holder + "/tokens?limit=1"}
	for _, holder := range []string{token.holder, node.getRootAddress()} {
		statementPaths = append(statementPaths, "/v1/accounts/"+holder+"/statement?limit=1&asset="+token.asset)
	}
	for _, paths := range [][]string{supplyPaths, listPaths, statementPaths} {
		var page struct {
			NextCursor string `json:"next_cursor"`
		}
		node.getJSON(paths[0], &page)
		cursor := page.NextCursor
		node.getJSON(paths[0]+"&cursor="+url.QueryEscape(cursor), &page)
		node.requireError(paths[1]+"&cursor="+url.QueryEscape(cursor), http.StatusBadRequest, "cursor is")
		separator := strings.LastIndexByte(cursor, '-')
		for _, changed := range []string{cursor[:len(cursor)-1], cursor[:separator], cursor[:separator] + "0" + cursor[separator:]} {
			node.requireError(paths[0]+"&cursor="+url.QueryEscape(changed), http.StatusBadRequest, "cursor is")
		}
	}
}
