package query_test

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"net/http"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/index"
)

func newSymbolValue(name string) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvSymbol, Sym: new(xdr.ScSymbol(name))}
}

func newStringValue(text string) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvString, Str: new(xdr.ScString(text))}
}

func newAmountValue(high xdr.Int64, low xdr.Uint64) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvI128, I128: &xdr.Int128Parts{Hi: high, Lo: low}}
}

func newMapValue(entries ...xdr.ScMapEntry) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvMap, Map: new(new(xdr.ScMap(entries)))}
}

func newField(name string, value xdr.ScVal) xdr.ScMapEntry {
	return xdr.ScMapEntry{Key: newSymbolValue(name), Val: value}
}

func newContractValue(id xdr.ContractId) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &id}}
}

func newContractEvent(contractID xdr.ContractId, name string, data xdr.ScVal, topics ...xdr.ScVal) xdr.ContractEvent {
	return xdr.ContractEvent{ContractId: &contractID, Type: xdr.ContractEventTypeContract, Body: xdr.ContractEventBody{
		V0: &xdr.ContractEventV0{Topics: append([]xdr.ScVal{newSymbolValue(name)}, topics...), Data: data},
	}}
}

func newContractDataEntry(contractID xdr.ContractId, key, value xdr.ScVal) *xdr.LedgerEntry {
	return &xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.ContractDataEntry{
		Contract: *newContractValue(contractID).Address, Key: key, Val: value, Durability: xdr.ContractDataDurabilityPersistent,
	}}}
}

// newInstanceEntry returns the instance of a contract with name in its metadata.
func newInstanceEntry(contractID xdr.ContractId, name string) *xdr.LedgerEntry {
	return newContractDataEntry(contractID, xdr.ScVal{Type: xdr.ScValTypeScvLedgerKeyContractInstance}, xdr.ScVal{
		Type: xdr.ScValTypeScvContractInstance, Instance: &xdr.ScContractInstance{
			Executable: xdr.ContractExecutable{WasmHash: new(xdr.Hash)},
			Storage:    *newMapValue(newField("METADATA", newMapValue(newField("name", newStringValue(name))))).Map,
		},
	})
}

// findCollidingContracts returns two contracts that share a member in the holders of a token.
func findCollidingContracts() (first, second xdr.ContractId) {
	contracts := map[uint64]xdr.ContractId{}
	for number, isFound := uint64(0), false; !isFound; number++ {
		binary.BigEndian.PutUint64(second[:], number)
		first, isFound = contracts[index.ComputeMember(second)]
		contracts[index.ComputeMember(second)] = second
	}
	return first, second
}

func summarizeRows(rows []statementRow) (lines []string) {
	for _, row := range rows {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(row["type"], row["amount"], row["balance"], row["muxed_id"])), " "))
	}
	return lines
}

func TestTokenBalancesFollowEveryFormOfEvent(t *testing.T) {
	c, holder, issuer := newHolderChain(t)
	token, administrator := xdr.ContractId{1}, newContractValue(xdr.ContractId{2})
	firstID, secondID := findCollidingContracts()
	first, second := newContractValue(firstID), newContractValue(secondID)
	account := xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &xdr.ScAddress{AccountId: xdr.MustAddressPtr(holder.Address())}}
	muxedID := newField("to_muxed_id", xdr.ScVal{Type: xdr.ScValTypeScvU64, U64: new(xdr.Uint64(77))})
	c.finishWithContractCall(*administrator.Address, []xdr.ContractEvent{
		newContractEvent(token, "mint", newAmountValue(1, 0), first),
		newContractEvent(token, "mint", newAmountValue(0, 50), administrator, account),
		newContractEvent(token, "transfer", newMapValue(newField("amount", newAmountValue(0, 9)), muxedID), first, account),
		newContractEvent(token, "transfer", newAmountValue(0, 4), account, account),
		// The name of an asset does not make it that asset's contract.
		newContractEvent(token, "transfer", newAmountValue(0, 20), second, account, newStringValue("USD:"+issuer.Address())),
		newContractEvent(token, "clawback", newAmountValue(0, 1), administrator, account),
		newContractEvent(token, "clawback", newAmountValue(0, 2), account),
		newContractEvent(token, "burn", newAmountValue(0, 3), account),
		// None of these moves the token.
		newContractEvent(token, "transfer", xdr.ScVal{Type: xdr.ScValTypeScvU32, U32: new(xdr.Uint32(5))}, first, account),
		newContractEvent(token, "transfer", newAmountValue(0, 6), account),
		newContractEvent(token, "approve", newAmountValue(0, 7), account, first),
		newContractEvent(xdr.ContractId{3}, "mint", newAmountValue(0, 8), account),
	})
	node, name, address := c.startNode(), formatContract(token), holder.Address()
	check := newStateCheck(t, node, 1)
	holders, _ := node.readList("/v1/assets/"+name+"/holders?limit=1", "holders")
	check.requireLines("holders", name, []string{
		name + " " + address + " 73", name + " " + formatContract(firstID) + " 18446744073709551607",
		name + " " + formatContract(secondID) + " -20",
	}, check.formatBalances(nil, holders))
	tokens, _ := node.readList("/v1/accounts/"+address+"/tokens?token="+name, "tokens")
	check.requireLines("tokens", address, []string{name + " " + address + " 73"}, check.formatBalances(address, tokens))
	requireEqual(t, []string{
		"opening_balance 0", "token_mint 50 50", "token_transfer 9 59 77", "token_transfer -4 55", "token_transfer 4 59", "token_transfer 20 79",
		"token_clawback -1 78", "token_clawback -2 76", "token_burn -3 73", "closing_balance 73",
	}, summarizeRows(node.readStatementPages(address, "limit=1&asset="+name)))
	deposit := []string{"token_transfer 9 59 77"}
	requireEqual(t, deposit, summarizeRows(node.readStatementCSV(address, "memo=77&asset="+name)))
	requireEqual(t, deposit, summarizeRows(node.readStatementCSV(formatMuxedAddress(t, address, 77), "asset="+name)))
	if _, _, notes := node.summarizeStatement(address, "limit=100"); !strings.Contains(notes, name) {
		t.Errorf("expected a note on the token %s, actual %q", name, notes)
	}
	// The envelope does not name the account.
	history, _ := node.readList("/v1/accounts/"+address+"/transactions?movements=true", "transactions")
	if history[len(history)-1]["token_movements"] == nil {
		t.Errorf("expected the contract call with its token movements, actual %v", history[len(history)-1])
	}
}

func TestContractBalanceHas128BitsAndOnlyAnAssetsContractWritesIt(t *testing.T) {
	c, _, issuer := newHolderChain(t)
	asset, wallet, impostorID := "EUR:"+issuer.Address(), newContractValue(xdr.ContractId{1}), xdr.ContractId{2}
	assetID, err := xdr.MustNewCreditAsset("EUR", issuer.Address()).ContractID(c.passphrase)
	require.NoError(t, err)
	balanceKey := xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{newSymbolValue("Balance"), wallet})}
	balance := newMapValue(newField("amount", newAmountValue(1, 5)), newField("authorized", xdr.ScVal{B: new(true)}))
	for _, contractID := range []xdr.ContractId{assetID, impostorID} {
		c.callChanges = append(c.callChanges, xdr.LedgerEntryChange{Created: newInstanceEntry(contractID, asset)},
			xdr.LedgerEntryChange{Created: newContractDataEntry(contractID, balanceKey, balance)})
	}
	// The entry has 5 stroops that no event explains, as after a restoration at protocol 23.
	c.finishWithContractCall(*wallet.Address, []xdr.ContractEvent{newContractEvent(assetID, "mint", newAmountValue(1, 0), wallet,
		newStringValue(asset))})
	node, address := c.startNode(), formatContract(xdr.ContractId{1})
	const expected = "1844674407370.9551621"
	requireEqual(t, []string{
		"opening_balance 0.0000000", "contract_mint 1844674407370.9551616 1844674407370.9551616", "adjustment 0.0000005 " + expected,
		"closing_balance " + expected,
	}, summarizeRows(node.readStatementCSV(address, "")))
	balances, _ := node.readList("/v1/contracts/"+address+"/balances?limit=1", "balances")
	if len(balances) != 1 || balances[0]["balance"] != expected || balances[0]["balance_stroops"] != "18446744073709551621" {
		t.Errorf("expected one balance of %s, actual %v", expected, balances)
	}
	_, page := node.readList("/v1/assets/" + asset + "/supply?") // The asset has no trust line.
	requireEqual(t, jsonObject{"amount": expected, "entry_count": 1.0}, page["supply"].(jsonObject)["total"])
	if _, _, notes := node.summarizeStatement(address, "to=2"); !strings.Contains(notes, "created after ledger 2") {
		t.Errorf("expected a note on the later creation, actual %q", notes)
	}
	node.requireError("/v1/accounts/"+address+"?ledger=2", http.StatusNotFound, "does not exist")
}

// getStoredBalance returns the holder and the amount of an entry in the layout of an asset's contract or of the SDK's example token.
func getStoredBalance(t *testing.T, entry *xdr.LedgerEntry) (holder string, units *big.Int) {
	if entry == nil || entry.Data.ContractData == nil {
		return "", nil
	}
	key, _ := entry.Data.ContractData.Key.GetVec()
	value := entry.Data.ContractData.Val
	if value.Map != nil {
		value = getMapValue(*value.Map, "amount")
	}
	if key == nil || len(*key) != 2 || (*key)[0].String() != "Balance" || (*key)[1].Address == nil || value.I128 == nil {
		return "", nil
	}
	return (*key)[1].String(), parseUnits(t, amount.String128Raw(*value.I128))
}

// These ledgers lack the earlier state, so the movements of each holder are compared with the changes of its entries.
func TestMovementsOfRealContractsEqualTheChangesOfTheirEntries(t *testing.T) {
	t.Parallel()
	linked, last := linkRealLedgers(t)
	node := startNode(t, nodeOptions{source: linked, watermark: last})
	expectedByHolder, counts := map[string]map[string]*big.Int{}, map[string]int{}
	for sequence := linked.GetRange().First; sequence <= last; sequence++ {
		for _, change := range linked.listChanges(t, sequence) {
			holder, units := getStoredBalance(t, change.Post)
			if units == nil || change.ChangeType == xdr.LedgerEntryChangeTypeLedgerEntryRestored {
				continue
			}
			if _, before := getStoredBalance(t, change.Pre); before != nil {
				units.Sub(units, before)
			}
			if expectedByHolder[holder] == nil {
				expectedByHolder[holder] = map[string]*big.Int{}
			}
			addUnits(expectedByHolder[holder], formatContract(*change.Post.Data.ContractData.Contract.ContractId), units)
		}
	}
	for holder, expected := range expectedByHolder {
		actual := map[string]*big.Int{}
		transactions, _ := node.readList("/v1/accounts/"+holder+"/transactions?movements=true", "transactions")
		for _, transaction := range transactions {
			for _, field := range []string{"movements", "token_movements"} {
				movements, _ := transaction[field].([]any)
				for _, element := range movements {
					moved := element.(jsonObject)
					addUnits(actual, getContractOfAsset(t, linked, moved["asset"].(string)), parseUnits(t, moved["amount"].(string)))
					counts[field]++
				}
			}
		}
		for contract, units := range expected {
			if addUnits(actual, contract, new(big.Int)); actual[contract].Cmp(units) != 0 {
				t.Errorf("%s of %s: expected movements of %d, actual %d", contract, holder, units, actual[contract])
			}
		}
	}
	requireCompared(t, counts, "movements token_movements")
}

// getContractOfAsset returns the name of a token or of a pool unchanged.
func getContractOfAsset(t *testing.T, source *testChain, name string) string {
	asset := xdr.MustNewNativeAsset()
	if code, issuer, isIssued := strings.Cut(name, ":"); isIssued {
		asset = xdr.MustNewCreditAsset(code, issuer)
	} else if name != "XLM" {
		return name
	}
	contractID, err := asset.ContractID(source.passphrase)
	require.NoError(t, err)
	return formatContract(contractID)
}
