package query_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func formatMuxedAddress(t *testing.T, account string, id uint64) string {
	muxed, err := xdr.MuxedAccountFromAccountId(account, id)
	require.NoError(t, err)
	return muxed.Address()
}

// newDepositChain returns a chain in which the root account sends deposits to an exchange, which issues USD. Customer 1000
// has the amounts 1 (by memo), 2 (in USD), 3 (by muxed ID), 4 and 99,999 (failed), and 6 and 7 (claimable balances).
func newDepositChain(t *testing.T) (c *scriptedChain, exchange *keypair.Full) {
	c, root, exchange := newHolderChain(t)
	lumens, dollars := txnbuild.NativeAsset{}, txnbuild.CreditAsset{Code: "USD", Issuer: exchange.Address()}
	muxed := formatMuxedAddress(t, exchange.Address(), 1000)
	c.applyOperations(root, &txnbuild.ChangeTrust{Line: dollars.MustToChangeTrustAsset()})
	c.applyOperations(exchange, &txnbuild.Payment{Destination: root.Address(), Asset: dollars, Amount: "100"})
	c.memo = txnbuild.MemoID(1000)
	c.applyOperations(root, &txnbuild.Payment{Destination: exchange.Address(), Asset: lumens, Amount: "1"})
	c.applyOperations(root, &txnbuild.Payment{Destination: exchange.Address(), Asset: dollars, Amount: "2"})
	c.closeLedger(c.buildTransaction(root, &txnbuild.Payment{Destination: exchange.Address(), Asset: lumens, Amount: "4"},
		&txnbuild.Payment{Destination: keypair.Root("absent").Address(), Asset: lumens, Amount: "50"}).ToXDR())
	claimants := []txnbuild.Claimant{txnbuild.NewClaimant(root.Address(), nil), txnbuild.NewClaimant(exchange.Address(), nil)}
	c.applyOperations(root, &txnbuild.CreateClaimableBalance{Destinations: claimants, Asset: lumens, Amount: "6"})
	claimed := c.buildTransaction(root, &txnbuild.CreateClaimableBalance{Destinations: claimants, Asset: lumens, Amount: "7"})
	c.closeLedger(claimed.ToXDR())
	balanceID, err := claimed.ClaimableBalanceID(0)
	require.NoError(t, err)
	c.memo = nil
	c.applyOperations(exchange, &txnbuild.ClaimClaimableBalance{BalanceID: balanceID})
	c.applyOperations(root, &txnbuild.Payment{Destination: muxed, Asset: lumens, Amount: "3"},
		&txnbuild.Payment{Destination: formatMuxedAddress(t, exchange.Address(), 1001), Asset: lumens, Amount: "51"})
	c.closeLedger(c.buildTransaction(root, &txnbuild.Payment{Destination: muxed, Asset: dollars, Amount: "99999"}).ToXDR())
	c.memo = txnbuild.MemoText("reclaimed")
	reclaimed := c.buildTransaction(root, &txnbuild.CreateClaimableBalance{Destinations: claimants, Asset: lumens, Amount: "8"})
	c.closeLedger(reclaimed.ToXDR())
	balanceID, err = reclaimed.ClaimableBalanceID(0)
	require.NoError(t, err)
	c.applyOperations(root, &txnbuild.ClaimClaimableBalance{BalanceID: balanceID})
	c.memo = txnbuild.MemoText("only failed")
	c.closeLedger(c.buildTransaction(root, &txnbuild.Payment{Destination: exchange.Address(), Asset: dollars, Amount: "5555"}).ToXDR())
	c.memo = nil
	return c, exchange
}

func (c *scriptedChain) startNode() *testNode {
	if !c.GetRange().Last.IsCheckpoint() {
		c.finishSegment()
	}
	return startNode(c.t, nodeOptions{source: &c.testChain, watermark: c.GetRange().Last})
}

// summarizeStatement returns "type amount" for each movement and each other payment, and the notes of all pages.
func (n *testNode) summarizeStatement(account, parameters string) (movements, otherPayments []string, notes string) {
	for cursor := new(string); cursor != nil; {
		var page struct {
			Movements     []struct{ Type, Amount string }
			OtherPayments []struct{ Type, Amount string } `json:"other_payments"`
			Notes         []string
			NextCursor    *string `json:"next_cursor"`
		}
		n.getJSON(fmt.Sprintf("/v1/accounts/%s/statement?%s&cursor=%s", account, parameters, *cursor), &page)
		for _, row := range page.Movements {
			movements = append(movements, row.Type+" "+strings.TrimSuffix(row.Amount, ".0000000"))
		}
		for _, row := range page.OtherPayments {
			otherPayments = append(otherPayments, row.Type+" "+strings.TrimSuffix(row.Amount, ".0000000"))
		}
		cursor = page.NextCursor
		notes += strings.Join(page.Notes, " ")
	}
	return movements, otherPayments, notes
}

func TestSearchFindsEveryKindOfDeposit(t *testing.T) {
	c, exchange := newDepositChain(t)
	node, account := c.startNode(), exchange.Address()
	for _, test := range []struct{ address, parameters, movements, otherPayments, note string }{
		{account, "memo=1000", "[payment 1 payment 2 payment 3]",
			"[failed_payment 4 unclaimed_balance 6 claimed_balance 7 failed_payment 99999]", "own storage"},
		{account, "memo=1000&from=9&to=10", "[]", "[unclaimed_balance 6 unclaimed_balance 7]", ""},
		{account, "memo=1000&asset=USD:" + account, "[payment 2]", "[failed_payment 99999]", ""},
		{account, "memo=reclaimed", "[]", "[balance_taken_by_another 8]", ""},
		{account, "memo=01000", "[]", "[]", ""},
		{account, "memo=only+failed", "[]", "[failed_payment 5555]", ""},
		{formatMuxedAddress(t, account, 1000), "", "[payment 3]", "[failed_payment 99999]", "1000 as their memo were not searched"},
		{account, "asset=USD:" + account, "[payment -100 payment 2]", "[]", "no balance of its own asset"},
		{account, "from=5&to=5", "[opening_balance  fee -0.0000100 closing_balance ]", "[]", "itself issues is listed only if it is selected"},
	} {
		for _, limit := range []string{"&limit=1", "&limit=2", ""} {
			movements, otherPayments, notes := node.summarizeStatement(test.address, test.parameters+limit)
			if fmt.Sprint(movements) != test.movements || fmt.Sprint(otherPayments) != test.otherPayments || !strings.Contains(notes, test.note) {
				t.Errorf("%s: expected %+v, actual %s and %s with notes %q", limit, test, movements, otherPayments, notes)
			}
		}
	}
	rows := node.readStatementCSV(account, "memo=1000")
	requireEqual(t, []string{"", "2.0000000", "1000"}, []string{rows[1]["balance"], rows[1]["amount"], rows[2]["muxed_id"]})
	header := node.sendRequest(http.MethodGet, "/v1/accounts/"+account+"/statement?format=csv&memo=1000", "").header
	if notes := strings.Join(header.Values("Ledgersync-Note"), " "); !strings.Contains(notes, "Failed payments") {
		t.Errorf("expected a header that says what the CSV omits, actual %q", notes)
	}
}

func TestSearchFindsAFailedContractCall(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	root, exchange := keypair.Root(c.passphrase), keypair.Root("exchange")
	c.applyOperations(root, &txnbuild.CreateAccount{Destination: exchange.Address(), Amount: "1000"})
	recipient := xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeMuxedAccount, MuxedAccount: &xdr.MuxedEd25519Account{
		Id: 1000, Ed25519: *xdr.MustAddress(exchange.Address()).Ed25519,
	}}
	c.finishWithInvocation(&xdr.InvokeContractArgs{
		ContractAddress: xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId)},
		FunctionName:    "transfer", Args: []xdr.ScVal{{Type: xdr.ScValTypeScvAddress, Address: &recipient}},
	}, nil, false)
	node := c.startNode()
	for parameters, expected := range map[string]string{
		"memo=1000": "[failed_contract_call ]", "memo=1000&asset=XLM": "[failed_contract_call ]", "memo=1001": "[]",
	} {
		movements, otherPayments, _ := node.summarizeStatement(exchange.Address(), parameters)
		requireEqual(t, "[] "+expected, fmt.Sprint(movements, otherPayments))
	}
}

// The events of an asset's contract need not name the issuer, and may exceed 63 bits.
func TestIssuerStatementHasTheMintsOfTheContract(t *testing.T) {
	c, _, issuer := newHolderChain(t)
	asset := xdr.MustNewCreditAsset("USD", issuer.Address())
	contract := xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId)}
	var events []xdr.ContractEvent
	for _, name := range []xdr.ScSymbol{"mint", "burn", "clawback", "mint"} {
		event := c.newTransferEvent(asset, contract, contract)
		event.Body.V0.Topics = slices.Delete(event.Body.V0.Topics, 1, 2)
		event.Body.V0.Topics[0].Sym = &name
		events = append(events, event)
	}
	events[3].Body.V0.Data.I128 = &xdr.Int128Parts{Hi: 1}
	c.finishWithContractCall(contract, append(events, c.newTransferEvent(asset, contract, contract)))
	movements, _, _ := c.startNode().summarizeStatement(issuer.Address(), "asset="+asset.StringCanonical())
	expected := []string{"contract_mint -500", "contract_burn 500", "contract_clawback 500", "contract_mint -1844674407370.9551616"}
	requireEqual(t, expected, movements)
}

// computeSupplies returns the stroops of each issued asset in trust lines, pools and claimable balances after ledger last.
func (c *testChain) computeSupplies(t *testing.T, last chain.Sequence) map[string]xdr.Int64 {
	supplies := map[string]xdr.Int64{}
	addEntry := func(entry *xdr.LedgerEntry, sign xdr.Int64) {
		switch {
		case entry == nil:
		case entry.Data.TrustLine != nil && entry.Data.TrustLine.Asset.LiquidityPoolId == nil:
			supplies[entry.Data.TrustLine.Asset.ToAsset().StringCanonical()] += sign * entry.Data.TrustLine.Balance
		case entry.Data.ClaimableBalance != nil:
			supplies[entry.Data.ClaimableBalance.Asset.StringCanonical()] += sign * entry.Data.ClaimableBalance.Amount
		case entry.Data.LiquidityPool != nil:
			pool := entry.Data.LiquidityPool.Body.ConstantProduct
			supplies[pool.Params.AssetA.StringCanonical()] += sign * pool.ReserveA
			supplies[pool.Params.AssetB.StringCanonical()] += sign * pool.ReserveB
		}
	}
	for sequence := chain.Sequence(2); sequence <= last; sequence++ {
		for _, change := range c.listChanges(t, sequence) {
			addEntry(change.Pre, -1)
			addEntry(change.Post, 1)
		}
	}
	delete(supplies, "native")
	return supplies
}

// requireIssuerStatementsAddUp compares the sum of each issuer's statement of its asset with the supply.
func (n *testNode) requireIssuerStatementsAddUp(t *testing.T, last chain.Sequence) {
	supplies := n.computeSupplies(t, last)
	for asset, expected := range supplies {
		var actual xdr.Int64
		for _, row := range n.readStatementPages(asset[len(asset)-56:], "limit=97&asset="+asset) {
			actual -= amount.MustParse(row["amount"])
		}
		if actual != expected {
			t.Errorf("%s: expected the supply %d, actual %d", asset, expected, actual)
		}
	}
	if len(supplies) < 2 {
		t.Errorf("expected several assets, actual %v", supplies)
	}
}

func TestIssuerStatementsAddUpToTheSupply(t *testing.T) {
	runOnPublicNodes(t, func(t *testing.T, node *testNode) { node.requireIssuerStatementsAddUp(t, publicWatermark) })
}

func TestStatementBeforeTheCreationOfItsAccountIsEmpty(t *testing.T) {
	c, _, holder := newHolderChain(t) // created in ledger 3
	node, absent := c.startNode(), keypair.Root("absent").Address()
	for _, filter := range []string{"", "&memo=1", "&asset=XLM", "&asset=USD:" + holder.Address()} {
		movements, _, notes := node.summarizeStatement(holder.Address(), "to=2"+filter)
		rowCount := len(movements) + len(node.readStatementCSV(holder.Address(), "to=2"+filter))
		if rowCount > 0 || !strings.Contains(notes, "created after ledger 2") {
			t.Errorf("%s: expected an empty statement and its cause, actual %s with notes %q", filter, movements, notes)
		}
		for _, format := range []string{"json", "csv"} {
			node.requireError("/v1/accounts/"+absent+"/statement?to=2&format="+format+filter, http.StatusNotFound, absent+" does not exist")
		}
	}
	node.requireError("/v1/accounts/"+formatMuxedAddress(t, absent, 1)+"/statement", http.StatusNotFound, absent+" does not exist")
}

func TestAssetThatCannotHaveExistedIsNotFound(t *testing.T) {
	c, root, holder := newHolderChain(t)
	node, absent := c.startNode(), keypair.Root("absent").Address()
	for asset, expected := range map[string]string{
		"USD:" + absent: "issuer " + absent + " does not exist", strings.Repeat("ab", 32): "liquidity pool abab",
	} {
		node.requireError("/v1/assets/"+asset+"/holders", http.StatusNotFound, expected)
		node.requireError("/v1/accounts/"+root.Address()+"/statement?asset="+asset, http.StatusNotFound, expected)
	}
	var page struct {
		Holders []any
		Notes   []string
	}
	node.getJSON("/v1/assets/USD:"+holder.Address()+"/holders?ledger=2", &page) // before its issuer's creation
	if len(page.Holders) > 0 || !strings.Contains(fmt.Sprint(page.Notes), "pools and claimable balances") {
		t.Errorf("expected no holder and a note on other holders, actual %+v", page)
	}
}

func TestPoolSharesAreAuthorized(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark})
	account, row := node.findStatementRow(func(row statementRow) bool {
		return row["type"] == "closing_balance" && !strings.Contains(row["asset"], ":") && row["asset"] != "XLM" && row["balance"] != "0.0000000"
	})
	type line struct {
		AssetType    string `json:"asset_type"`
		IsAuthorized bool   `json:"is_authorized"`
	}
	var reply struct{ Balances, Holders []line }
	node.getJSON("/v1/accounts/"+account, &reply)
	node.getJSON("/v1/assets/"+row["asset"]+"/holders", &reply)
	for _, lines := range [][]line{reply.Balances, reply.Holders} {
		if !slices.Contains(lines, line{"liquidity_pool_shares", true}) || slices.Contains(lines, line{"liquidity_pool_shares", false}) {
			t.Errorf("expected only authorized pool shares, actual %v", lines)
		}
	}
}
