package query_test

import (
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/testutil"
)

const contractWatermark = 700

var contractChain struct {
	once sync.Once
	*testChain
}

func startContractNode(t *testing.T, options nodeOptions) *testNode {
	contractChain.once.Do(func() {
		contractChain.testChain = generateChainFrom(t, generatortest.NewContractParameters(703, 10))
		for index := 1; index < len(contractChain.Ledgers); index++ { // The generator emits the meta of stellar-core.
			canonical, err := ledgermeta.Canonicalize(contractChain.Ledgers[index].Meta)
			require.NoError(t, err)
			contractChain.Ledgers[index].Meta = canonical.Meta
		}
	})
	options.source, options.watermark = contractChain.testChain, contractWatermark
	return startNode(t, options)
}

func newStateCheck(t *testing.T, node *testNode, limit int) *stateCheck {
	return &stateCheck{stateOracle: newStateOracle(t, node.testChain), node: node, limit: limit, counts: map[string]int{}}
}

func (c *stateCheck) requireStateAt(ledger chain.Sequence, hasTokens bool) {
	c.advanceTo(ledger)
	c.requireHoldings(hasTokens)
	c.requireOwnedEntries()
	c.requireEntries()
}

func requireCompared(t *testing.T, counts map[string]int, kinds string) {
	t.Helper()
	t.Log(counts)
	for kind := range strings.FieldsSeq(kinds) {
		if counts[kind] == 0 {
			t.Errorf("expected to compare some %s, actual counts %v", kind, counts)
		}
	}
}

const classicKinds = "trust_lines liquidity_pools claimable_balances offers data signers entries supplies"

func TestPastStateOfAClassicChain(t *testing.T) {
	runOnPublicNodes(t, func(t *testing.T, node *testNode) {
		check := newStateCheck(t, node, 40)
		check.requireStateAt(publicWatermark, false)
		requireCompared(t, check.counts, classicKinds)
	})
}

// The generated token also stores its balances, which must equal the sums of its events.
func TestPastStateOfAChainWithContracts(t *testing.T) {
	t.Parallel()
	check := newStateCheck(t, startContractNode(t, nodeOptions{}), 1000)
	check.requireStateAt(250, true) // at protocol 22
	check.limit = 7
	check.requireStateAt(contractWatermark, true)
	requireCompared(t, check.counts, "contracts tokens supplies")
}

// With an expired deadline, each page ends after its first batch.
func TestPastStateWithPagesThatEndByTime(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{hasExpiredPages: true})
	check := newStateCheck(t, node, 5)
	check.advanceTo(contractWatermark)
	check.requireHoldings(true)
	var page jsonObject
	for asset := range check.netMints {
		if node.getJSON("/v1/assets/"+asset+"/supply", &page); page["supply"] != nil || page["next_cursor"] == nil {
			t.Fatalf("expected a cursor without a supply, actual %v", page)
		}
	}
	check.requireContractStatements(chain.Range{First: 400, Last: contractWatermark}, 2)
}

// requireContractStatements checks the statements of the holders that have the most of each asset and token, and of sampleCount others.
func (c *stateCheck) requireContractStatements(ledgers chain.Range, sampleCount int) {
	getBalances := func(oracle *stateOracle) map[[2]string]*big.Int {
		balances := map[[2]string]*big.Int{}
		for _, held := range oracle.listHoldings() {
			if held.kind == "contracts" || held.kind == "tokens" {
				balances[[2]string{held.holder, held.asset}] = held.units
			}
		}
		return balances
	}
	previous := newStateOracle(c.t, c.source)
	previous.advanceTo(ledgers.First - 1)
	opening, closing, countsByAsset := getBalances(previous), getBalances(c.stateOracle), map[string]int{}
	for _, pair := range slices.SortedFunc(maps.Keys(closing), func(a, b [2]string) int { return closing[b].Cmp(closing[a]) }) {
		holder, asset := pair[0], pair[1]
		if countsByAsset[asset+holder[:1]]++; countsByAsset[asset+holder[:1]] > 1+sampleCount {
			continue
		}
		parameters := fmt.Sprintf("from=%d&to=%d", ledgers.First, ledgers.Last)
		rows := c.node.readStatementCSV(holder, parameters+"&asset="+asset)
		paged := c.node.readStatementPages(holder, fmt.Sprintf("%s&asset=%s&limit=%d", parameters, asset, c.limit))
		isToken := asset != "XLM" && !strings.Contains(asset, ":")
		for _, row := range paged {
			if isToken != (row["source"] == "events") {
				c.t.Fatalf("expected the source events for a token alone, actual %v", row)
			}
			delete(row, "source")
		}
		requireEqual(c.t, rows, paged)
		c.requireRunningBalance(rows, opening[pair], closing[pair])
		if !isToken {
			whole := c.node.readStatementCSV(holder, parameters)
			requireEqual(c.t, rows, slices.DeleteFunc(whole, func(row statementRow) bool { return row["asset"] != asset }))
		}
		c.requireHistoryHas(holder, parameters, asset, rows[1:len(rows)-1])
	}
}

func (c *stateCheck) requireRunningBalance(rows []statementRow, opening, closing *big.Int) {
	running := new(big.Int)
	if opening != nil {
		running.Set(opening)
	}
	for index, row := range rows {
		isMovement := index > 0 && index < len(rows)-1
		if isMovement {
			running.Add(running, parseUnits(c.t, row["amount"]))
			c.counts[row["type"]]++
		}
		if parseUnits(c.t, row["balance"]).Cmp(running) != 0 || isMovement == strings.HasSuffix(row["type"], "_balance") ||
			row["type"] == "adjustment" {
			c.t.Fatalf("row %d of %d: expected the balance %d, actual %v", index, len(rows), running, row)
		}
	}
	if running.Cmp(closing) != 0 {
		c.t.Fatalf("expected the closing balance %d, actual %v", closing, rows[len(rows)-1])
	}
}

// requireHistoryHas compares the movements of asset in the history of holder with rows.
func (c *stateCheck) requireHistoryHas(holder, parameters, asset string, rows []statementRow) {
	if len(rows) == 0 || len(rows) > 200 { // The description validates every field of a transaction, which is slow.
		return
	}
	var expected, actual []string
	for _, row := range rows {
		expected = append(expected, fmt.Sprintln(row["transaction_hash"], row["type"], row["amount"]))
	}
	transactions, _ := c.node.readList("/v1/accounts/"+holder+"/transactions?limit=200&movements=true&"+parameters, "transactions")
	for _, transaction := range transactions {
		tokenMovements, _ := transaction["token_movements"].([]any)
		for _, element := range append(transaction["movements"].([]any), tokenMovements...) {
			if moved := element.(jsonObject); moved["asset"] == asset {
				actual = append(actual, fmt.Sprintln(transaction["hash"], moved["type"], moved["amount"]))
			}
		}
	}
	c.requireLines("history", holder, expected, actual)
}

func TestStatementsOfContractsAndTokens(t *testing.T) {
	t.Parallel()
	check := newStateCheck(t, startContractNode(t, nodeOptions{}), 13)
	check.advanceTo(contractWatermark)
	check.requireContractStatements(chain.Range{First: 2, Last: contractWatermark}, 100)
	check.requireContractStatements(chain.Range{First: 450, Last: contractWatermark}, 2)
	requireCompared(t, check.counts,
		"history contract_transfer contract_mint contract_burn contract_clawback token_transfer token_mint token_burn")
}

func TestPastStateOfTheChainsOfStellarCore(t *testing.T) {
	t.Parallel()
	const passphrase, last = "Core Oracle Network ; oracle-all", 959
	recorded := laketest.ReplayArchive(t, filepath.Join(testutil.GetReferenceDirectory(t), "core-chains/all/archive"), passphrase)
	producer, genesis, err := replay.NewProducer(replay.Options{Passphrase: passphrase})
	require.NoError(t, err)
	producer.Close()
	source := &testChain{passphrase: passphrase}
	source.Engine, source.NetworkID = engine.NameReplay, archive.ComputeNetworkID(passphrase)
	source.Ledgers, source.Snapshots = []chain.Ledger{genesis}, map[chain.Sequence]*chain.Snapshot{}
	for _, batch := range recorded.Extend(t, last) {
		source.Ledgers = append(source.Ledgers, batch.Ledgers...)
		source.Snapshots[source.GetRange().Last] = batch.Snapshot
	}
	check := newStateCheck(t, startNode(t, nodeOptions{source: source, watermark: last}), 9)
	for _, ledger := range []chain.Sequence{300, 700, last} {
		check.requireStateAt(ledger, false)
	}
	requireCompared(t, check.counts, classicKinds)
}

// linkRecordedChain returns nil for a chain that does not fit into one segment, or has a legacy transaction set.
func linkRecordedChain(t *testing.T, recorded *laketest.Chain) *testChain {
	linked := &testChain{passphrase: recorded.Passphrase}
	linked.Engine, linked.NetworkID = engine.NameReplay, archive.ComputeNetworkID(linked.passphrase)
	var meta xdr.LedgerCloseMeta
	for _, ledger := range slices.Insert(recorded.Ledgers, 0, recorded.Ledgers[0]) { // The first copy stands for genesis.
		meta = xdr.LedgerCloseMeta{}
		if require.NoError(t, meta.UnmarshalBinary(ledger.Meta)); meta.V2 == nil || len(recorded.Ledgers) > int(segmentSize)-3 {
			return nil
		}
		linked.appendLinkedLedger(t, meta.V2)
	}
	linked.appendEmptyLedgers(t, meta.V2)
	return linked
}

// listAssetContracts maps the contracts of assets to the names in their instances.
func (o *stateOracle) listAssetContracts() map[string]string {
	assets := map[string]string{}
	for _, entry := range o.entries {
		if entry != nil && entry.Data.ContractData != nil && getInstanceAsset(entry.Data.ContractData.Val.Instance) != "" {
			assets[formatContract(*entry.Data.ContractData.Contract.ContractId)] = getInstanceAsset(entry.Data.ContractData.Val.Instance)
		}
	}
	return assets
}

func (c *stateCheck) requireAssetContracts() {
	for contract, expected := range c.listAssetContracts() {
		_, page := c.node.readList("/v1/assets/" + contract + "/holders?kinds=contracts")
		c.requireLines("asset_contracts", contract, []string{expected}, []string{page["asset"].(string)})
	}
}

func TestPastStateOfRecordedContractChains(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for chainIndex, recorded := range laketest.ReadChains(t, "meta-chains/unit-protocol-[23][03]-*.xdr.zst") {
		source := linkRecordedChain(t, recorded)
		if source == nil {
			continue
		}
		oracle := newStateOracle(t, source)
		if oracle.advanceTo(source.GetRange().Last); len(oracle.listHoldings())+len(oracle.listAssetContracts()) == 0 {
			continue
		}
		t.Run(strconv.Itoa(chainIndex), func(t *testing.T) {
			oracle.t = t
			check := &stateCheck{oracle, startNode(t, nodeOptions{source: source, watermark: oracle.ledger}), 3, counts}
			check.requireStateAt(oracle.ledger, false)
			check.requireAssetContracts()
		})
	}
	requireCompared(t, counts, "asset_contracts supplies offers claimable_balances")
}

// findHolding returns the largest holding of a kind, which is not of lumens.
func findHolding(t *testing.T, source *testChain, kind string) holding {
	oracle := newStateOracle(t, source)
	oracle.advanceTo(contractWatermark)
	holdings := slices.DeleteFunc(oracle.listHoldings(), func(held holding) bool { return held.kind != kind || held.asset == "XLM" })
	return slices.MaxFunc(holdings, func(a, b holding) int { return a.units.Cmp(b.units) })
}

func TestStateIsUnavailableBehindAGap(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{missingLedger: 200})
	balance, token, root := findHolding(t, node.testChain, "contracts"), findHolding(t, node.testChain, "tokens"), node.getRootAddress()
	var group sync.WaitGroup
	for _, path := range []string{
		"/v1/accounts/" + root + "/offers", "/v1/accounts/" + root + "/data", "/v1/accounts/" + root + "/claimable_balances",
		"/v1/accounts/" + root + "/tokens", "/v1/claimable_balances/" + strings.Repeat("0", 72),
		"/v1/assets/" + balance.asset + "/supply", "/v1/assets/" + balance.asset + "/holders?kinds=contracts",
		"/v1/assets/" + token.asset + "/holders",
		"/v1/accounts/" + balance.holder, "/v1/contracts/" + balance.holder + "/balances",
		"/v1/accounts/" + balance.holder + "/statement?from=600",
		"/v1/accounts/" + token.holder + "/statement?from=600&asset=" + token.asset, "/v1/accounts/" + token.holder + "/transactions?limit=200",
	} {
		group.Go(func() { node.requireError(path, http.StatusServiceUnavailable, "unavailable") })
	}
	group.Wait()
}

func TestAssetIsAlsoNamedByItsContract(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{})
	held := findHolding(t, node.testChain, "contracts")
	code, issuer, _ := strings.Cut(held.asset, ":")
	contractID, err := xdr.MustNewCreditAsset(code, issuer).ContractID(node.passphrase)
	require.NoError(t, err)
	for _, format := range []string{
		"/v1/assets/%s/supply", "/v1/assets/%s/holders?limit=10000", "/v1/accounts/" + held.holder + "/statement?asset=%s",
		"/v1/accounts/" + issuer + "/statement?asset=%s", "/v1/contracts/" + held.holder + "/balances/%s",
	} {
		var expected, actual jsonObject
		node.getJSON(fmt.Sprintf(format, held.asset), &expected)
		node.getJSON(fmt.Sprintf(format, formatContract(contractID)), &actual)
		requireEqual(t, expected, actual)
	}
	node.requireError("/v1/accounts/"+held.holder+"/tokens?token="+formatContract(contractID), http.StatusBadRequest, held.asset)
	node.requireError("/v1/assets/"+formatContract(contractID)+"/supply?ledger=10", http.StatusNotFound, "does not exist at ledger 10")
	var single struct{ Balances []assetBalance }
	node.getJSON("/v1/accounts/"+held.holder, &single)
	bulk := node.postBalances(jsonObject{"accounts": []string{held.holder, issuer, formatContract(xdr.ContractId{}), held.holder}}).Accounts
	if requireEqual(t, single.Balances, bulk[0].Balances); !bulk[0].Exists || !bulk[1].Exists || bulk[2].Exists {
		t.Errorf("expected only the third account to be absent, actual %+v", bulk)
	}
	requireEqual(t, bulk[0], bulk[3])
}

func TestStateQueriesRefuseBadInput(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{})
	token, root := findHolding(t, node.testChain, "tokens"), "/v1/accounts/"+node.getRootAddress()
	asset, absent := "/v1/assets/USD:"+node.getRootAddress(), formatContract(xdr.ContractId{})
	for path, expected := range map[string]string{
		root + "/offers?limit=1001": "limit is", root + "/offers?cursor=5": "cursor is", root + "/data?cursor=5-zz": "cursor is",
		root + "/data?cursor=5-1&ledger=6": "cursor is", root + "/tokens?token=USD": "contract ID is",
		root + "/tokens?cursor=5-1-0_G7":                           "cursor is",
		root + "/statement?cursor=700-5-0-v2&asset=" + token.asset: "cursor is", root + "/statement?asset=CABC": "C... address",
		"/v1/accounts/" + absent + "/offers": "start with G", "/v1/accounts/" + absent[:55] + "/tokens": "starts with C",
		"/v1/claimable_balances/" + strings.Repeat("1", 72): "claimable balance ID is", "/v1/entries": "key is", "/v1/entries?key=AAAA": "key is",
		"/v1/assets/XLM/supply": "no issuer", "/v1/assets/" + token.asset + "/supply": "no issuer", asset + "/supply?cursor=5-0-0-0": "cursor is",
		asset + "/holders?kinds=pools": "liquidity_pools", asset + "/holders?kinds=": "kinds has", asset + "/holders?cursor=5-0-0-3": "cursor is",
		asset + "/holders?cursor=5-0-0-9": "cursor is", "/v1/assets/" + token.asset + "/holders?kinds=all": "is a token",
		"/v1/contracts/" + absent + "/balances/" + token.asset: "is a token",
	} {
		node.requireError(path, http.StatusBadRequest, expected)
	}
	stranger := keypair.Root("absent").Address()
	for _, path := range []string{
		"/v1/accounts/" + absent, "/v1/accounts/" + absent + "/statement", "/v1/assets/" + absent + "/holders",
		root + "/statement?asset=" + absent,
		"/v1/accounts/" + stranger + "/offers", "/v1/accounts/" + stranger + "/data", "/v1/assets/USD:" + stranger + "/supply",
	} {
		node.requireError(path, http.StatusNotFound, "does not exist")
	}
	node.requireError(root+"/offers?ledger=701", http.StatusConflict, "not_synced")
	startNode(t, nodeOptions{hasNoMeta: true}).requireError("/v1/accounts/"+absent+"/transactions", http.StatusBadRequest, "needs ledger meta")
}
