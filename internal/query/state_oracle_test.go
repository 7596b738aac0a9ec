package query_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/processors/token_transfer"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// This file computes the expected past state from all entries of a chain, with the SDK alone.

func formatContract(id xdr.ContractId) string {
	return strkey.MustEncode(strkey.VersionByteContract, id[:])
}

func formatAsset(asset xdr.Asset) string {
	return strings.Replace(asset.StringCanonical(), "native", "XLM", 1)
}

// parseUnits reads an amount of an asset as stroops, or one of a token.
func parseUnits(t testing.TB, text string) *big.Int {
	t.Helper()
	units, isValid := new(big.Int).SetString(strings.Replace(text, ".", "", 1), 10)
	if _, fraction, isDecimal := strings.Cut(text, "."); !isValid || (isDecimal && len(fraction) != 7) {
		t.Fatalf("amount is %q, expected an integer or 7 decimals", text)
	}
	return units
}

// stateOracle is the state of a chain after its ledger. Evicted entries stay in it, since the SDK reports no change for them.
type stateOracle struct {
	t       testing.TB
	source  *testChain
	ledger  chain.Sequence
	entries ledgerState
	// netMints has the mints less the burns and clawbacks of each issued asset.
	netMints map[string]*big.Int
}

func newStateOracle(t testing.TB, source *testChain) *stateOracle {
	return &stateOracle{t: t, source: source, ledger: 1, entries: ledgerState{}, netMints: map[string]*big.Int{}}
}

func addUnits(sums map[string]*big.Int, name string, units *big.Int) {
	if sums[name] == nil {
		sums[name] = new(big.Int)
	}
	sums[name].Add(sums[name], units)
}

func (o *stateOracle) advanceTo(last chain.Sequence) {
	processor := token_transfer.NewEventsProcessor(o.source.passphrase)
	for ; o.ledger < last; o.ledger++ {
		o.entries.applyChanges(o.t, o.source.listChanges(o.t, o.ledger+1))
		var meta xdr.LedgerCloseMeta // The processor tells the form of an event from the version of its meta.
		coreMeta, err := ledgermeta.ConvertToCoreForm(o.source.GetLedger(o.ledger + 1).Meta)
		require.NoError(o.t, errors.Join(err, meta.UnmarshalBinary(coreMeta)))
		events, err := processor.EventsFromLedger(meta)
		require.NoError(o.t, err)
		for _, event := range events {
			if event.GetAsset().GetIssuedAsset() == nil || event.GetTransfer() != nil {
				continue
			}
			units := parseUnits(o.t, event.GetAmount())
			if event.GetMint() == nil {
				units.Neg(units)
			}
			addUnits(o.netMints, formatAsset(event.GetAsset().ToXdrAsset()), units)
		}
	}
}

// holding is one row of a list of holders or balances.
type holding struct {
	kind, asset, holder string
	units               *big.Int
}

func getMapValue(structure *xdr.ScMap, name string) (value xdr.ScVal) {
	for index := 0; structure != nil && index < len(*structure); index++ {
		if entry := (*structure)[index]; entry.Key.String() == name {
			value = entry.Val
		}
	}
	return value
}

// getInstanceAsset returns an empty name unless instance is that of an asset's contract.
func getInstanceAsset(instance *xdr.ScContractInstance) string {
	if instance == nil || instance.Executable.Type != xdr.ContractExecutableTypeContractExecutableStellarAsset {
		return ""
	}
	return strings.Replace(getMapValue(*getMapValue(instance.Storage, "METADATA").Map, "name").String(), "native", "XLM", 1)
}

// listHoldings includes the entries in which a token keeps its balances as the SDK's example token does, with the kind tokens.
func (o *stateOracle) listHoldings() (holdings []holding) {
	add := func(kind string, asset xdr.Asset, holder string, stroops xdr.Int64) {
		holdings = append(holdings, holding{kind, formatAsset(asset), holder, big.NewInt(int64(stroops))})
	}
	for _, entry := range o.entries {
		if entry == nil {
			continue
		}
		switch data := entry.Data; {
		case data.TrustLine != nil && data.TrustLine.Asset.LiquidityPoolId == nil:
			add("trust_lines", data.TrustLine.Asset.ToAsset(), data.TrustLine.AccountId.Address(), data.TrustLine.Balance)
		case data.ClaimableBalance != nil:
			add("claimable_balances", data.ClaimableBalance.Asset, data.ClaimableBalance.BalanceId.MustEncodeToStrkey(),
				data.ClaimableBalance.Amount)
		case data.LiquidityPool != nil:
			pool := data.LiquidityPool.Body.ConstantProduct
			address := strkey.MustEncode(strkey.VersionByteLiquidityPool, data.LiquidityPool.LiquidityPoolId[:])
			add("liquidity_pools", pool.Params.AssetA, address, pool.ReserveA)
			add("liquidity_pools", pool.Params.AssetB, address, pool.ReserveB)
		case data.ContractData != nil:
			holdings = append(holdings, o.listContractHoldings(data.ContractData)...)
		}
	}
	return holdings
}

func (o *stateOracle) listContractHoldings(data *xdr.ContractDataEntry) []holding {
	key, _ := data.Key.GetVec()
	if key == nil || len(*key) != 2 || (*key)[0].String() != "Balance" || (*key)[1].Address == nil {
		return nil
	}
	instanceKey := xdr.LedgerKey{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.LedgerKeyContractData{
		Contract: data.Contract, Key: xdr.ScVal{Type: xdr.ScValTypeScvLedgerKeyContractInstance},
		Durability: xdr.ContractDataDurabilityPersistent,
	}}
	instance, holder := o.entries[encodeBase64(o.t, instanceKey)].Data.ContractData.Val.Instance, (*key)[1].String()
	if asset := getInstanceAsset(instance); asset != "" {
		return []holding{{"contracts", asset, holder, parseUnits(o.t, amount.String128Raw(*getMapValue(*data.Val.Map, "amount").I128))}}
	} else if data.Val.I128 == nil {
		return nil
	}
	return []holding{{"tokens", formatContract(*data.Contract.ContractId), holder, parseUnits(o.t, amount.String128Raw(*data.Val.I128))}}
}

type jsonObject = map[string]any

// readList returns the elements of fields on all pages of path, and the last page.
func (n *testNode) readList(path string, fields ...string) (elements []jsonObject, page jsonObject) {
	n.t.Helper()
	for cursor := any(""); cursor != nil; cursor = page["next_cursor"] {
		page = nil
		n.getJSON(fmt.Sprint(path, "&cursor=", cursor), &page)
		for _, field := range fields {
			for _, element := range page[field].([]any) {
				elements = append(elements, element.(jsonObject))
			}
		}
	}
	return elements, page
}

// stateCheck compares the replies of a node with an oracle.
type stateCheck struct {
	*stateOracle
	node  *testNode
	limit int
	// counts has the number of compared values of each kind.
	counts map[string]int
}

func (c *stateCheck) getQuery() string { return fmt.Sprintf("?ledger=%d&limit=%d", c.ledger, c.limit) }

func (c *stateCheck) requireLines(kind, subject string, expected, actual []string) {
	c.t.Helper()
	slices.Sort(expected)
	if slices.Sort(actual); !slices.Equal(expected, actual) {
		c.t.Fatalf("%s of %s at ledger %d: expected %.2000q, actual %.2000q", kind, subject, c.ledger, fmt.Sprint(expected), fmt.Sprint(actual))
	}
	c.counts[kind] += len(expected)
}

func getBalanceAsset(balance jsonObject) string {
	switch balance["asset_type"] {
	case "native":
		return "XLM"
	case "contract_token":
		return fmt.Sprint(balance["contract_id"])
	}
	return fmt.Sprint(balance["asset_code"], ":", balance["asset_issuer"])
}

func (c *stateCheck) formatBalances(holder any, balances []jsonObject) (lines []string) {
	for _, balance := range balances {
		if balance["account_id"] != nil {
			holder = balance["account_id"]
		}
		if isToken := balance["asset_type"] == "contract_token"; isToken != (balance["source"] == "events") {
			c.t.Fatalf("expected the source events for a token alone, actual %v", balance)
		}
		lines = append(lines, fmt.Sprint(getBalanceAsset(balance), " ", holder, " ", parseUnits(c.t, balance["balance"].(string))))
	}
	return lines
}

// requireHoldings checks holders, supplies, the balances of contracts and, if hasTokens, tokens.
func (c *stateCheck) requireHoldings(hasTokens bool) {
	byAsset, byContract, byTokenHolder, sums := map[string][]string{}, map[string][]string{}, map[string][]string{}, map[string]*big.Int{}
	for _, held := range c.listHoldings() {
		line := fmt.Sprint(held.asset, " ", held.holder, " ", held.units)
		switch {
		case held.kind == "tokens" && !hasTokens:
			continue
		case held.kind == "tokens":
			byTokenHolder[held.holder] = append(byTokenHolder[held.holder], line)
		case held.kind == "contracts":
			byContract[held.holder] = append(byContract[held.holder], line)
		}
		byAsset[held.asset] = append(byAsset[held.asset], line)
		addUnits(sums, held.asset+held.kind, held.units)
		c.counts[held.kind]++
	}
	for asset, expected := range byAsset {
		kinds := "&kinds=all"
		if asset == "XLM" {
			kinds = "&kinds=contracts,liquidity_pools,claimable_balances"
		} else if !strings.Contains(asset, ":") {
			kinds = ""
		}
		holders, _ := c.node.readList("/v1/assets/"+asset+"/holders"+c.getQuery()+kinds, "holders", "other_holders")
		c.requireLines("holders", asset, expected, c.formatBalances(nil, holders))
	}
	for contract, expected := range byContract {
		balances, _ := c.node.readList("/v1/contracts/"+contract+"/balances"+c.getQuery(), "balances")
		c.requireLines("balances", contract, expected, c.formatBalances(contract, balances))
		balances, _ = c.node.readList(fmt.Sprintf("/v1/accounts/%s?ledger=%d#", contract, c.ledger), "balances")
		c.requireLines("balances", contract, expected, c.formatBalances(contract, balances))
	}
	for holder, expected := range byTokenHolder {
		tokens, _ := c.node.readList("/v1/accounts/"+holder+"/tokens"+c.getQuery(), "tokens")
		c.requireLines("token balances", holder, expected, c.formatBalances(holder, tokens))
	}
	c.requireSupplies(sums)
}

func (c *stateCheck) requireSupplies(sums map[string]*big.Int) {
	for asset, netMints := range c.netMints {
		_, page := c.node.readList(fmt.Sprintf("/v1/assets/%s/supply?ledger=%d", asset, c.ledger))
		sums[asset+"total"] = netMints
		for kind, part := range page["supply"].(jsonObject) {
			addUnits(sums, asset+kind, new(big.Int))
			if actual := parseUnits(c.t, part.(jsonObject)["amount"].(string)); actual.Cmp(sums[asset+kind]) != 0 {
				c.t.Fatalf("%s of %s at ledger %d: expected %d, actual %d", kind, asset, c.ledger, sums[asset+kind], actual)
			}
		}
		c.counts["supplies"]++
	}
}

func formatSponsor(entry *xdr.LedgerEntry) any {
	if sponsor := entry.SponsoringID(); sponsor != nil {
		return sponsor.Address()
	}
	return nil
}

// listOwnedLines returns the expected fields of offers, data entries and claimable balances by their route.
func (c *stateCheck) listOwnedLines() map[string][]string {
	lines := map[string][]string{}
	for _, entry := range c.entries {
		add := func(owner xdr.AccountId, name string, fields ...any) {
			path := "/v1/accounts/" + owner.Address() + "/" + name
			lines[path] = append(lines[path], fmt.Sprintln(append(fields, formatSponsor(entry))...))
		}
		if entry == nil {
			continue
		}
		switch data := entry.Data; {
		case data.Offer != nil:
			offer := data.Offer
			add(offer.SellerId, "offers", offer.OfferId, formatAsset(offer.Selling), formatAsset(offer.Buying), amount.String(offer.Amount),
				offer.Price.String(), offer.Flags == 1)
		case data.Data != nil:
			add(data.Data.AccountId, "data", string([]rune(data.Data.DataName)), base64.StdEncoding.EncodeToString(data.Data.DataValue))
		case data.ClaimableBalance != nil:
			balance := data.ClaimableBalance
			id, err := xdr.MarshalHex(balance.BalanceId)
			require.NoError(c.t, err)
			for _, claimant := range balance.Claimants {
				add(claimant.V0.Destination, "claimable_balances", id, balance.BalanceId.MustEncodeToStrkey(), formatAsset(balance.Asset),
					amount.String(balance.Amount))
			}
		}
	}
	return lines
}

var ownedFields = map[string][]string{
	"offers": {"id", "selling", "buying", "amount", "price", "is_passive", "sponsor"}, "data": {"name", "value", "sponsor"},
	"claimable_balances": {"id", "address", "asset", "amount", "sponsor"},
}

func formatFields(element jsonObject, names []string) string {
	values := make([]any, len(names))
	for index, name := range names {
		values[index] = element[name]
	}
	return fmt.Sprintln(values...)
}

func (c *stateCheck) requireOwnedEntries() {
	for path, expected := range c.listOwnedLines() {
		name := path[strings.LastIndexByte(path, '/')+1:]
		elements, _ := c.node.readList(path+c.getQuery(), name)
		var actual []string
		for _, element := range elements {
			actual = append(actual, formatFields(element, ownedFields[name]))
		}
		if c.requireLines(name, path, expected, actual); name != "claimable_balances" {
			continue
		}
		for _, id := range []any{elements[0]["id"], elements[0]["address"], elements[0]["id"].(string)[8:]} {
			var single jsonObject
			c.node.getJSON(fmt.Sprintf("/v1/claimable_balances/%s?ledger=%d", id, c.ledger), &single)
			delete(single, "ledger")
			requireEqual(c.t, elements[0], single)
		}
	}
}

// requireEntries checks the signers of accounts, and one in 16 of all entries by its key.
func (c *stateCheck) requireEntries() {
	for keyIndex, key := range slices.Sorted(maps.Keys(c.entries)) {
		var ledgerKey xdr.LedgerKey
		require.NoError(c.t, xdr.SafeUnmarshalBase64(key, &ledgerKey))
		entry := c.entries[key]
		if entry != nil && entry.Data.Account != nil && (len(entry.Data.Account.Signers) > 0 || keyIndex%16 == 0) {
			c.requireSigners(entry.Data.Account)
		}
		if ledgerKey.ClaimableBalance != nil && entry == nil && keyIndex%4 == 0 {
			path := fmt.Sprintf("/v1/claimable_balances/%s?ledger=%d", ledgerKey.ClaimableBalance.BalanceId.MustEncodeToStrkey(), c.ledger)
			c.node.requireError(path, http.StatusNotFound, "does not exist")
		}
		isTemporary := ledgerKey.ContractData != nil && ledgerKey.ContractData.Durability == xdr.ContractDataDurabilityTemporary
		if keyIndex%16 != 0 || isTemporary || ledgerKey.Ttl != nil || ledgerKey.ConfigSetting != nil {
			continue
		}
		var reply struct {
			Exists bool
			Entry  string `json:"entry_xdr"`
		}
		if c.node.getJSON(fmt.Sprintf("/v1/entries?ledger=%d&key=%s", c.ledger, url.QueryEscape(key)), &reply); reply.Exists != (entry != nil) {
			c.t.Fatalf("entry %s at ledger %d: expected %v, actual %+v", key, c.ledger, entry, reply)
		} else if reply.Exists {
			var actual xdr.LedgerEntry
			require.NoError(c.t, xdr.SafeUnmarshalBase64(reply.Entry, &actual))
			c.requireLines("entries", key, []string{encodeBase64(c.t, entry.Data)}, []string{encodeBase64(c.t, actual.Data)})
		}
	}
}

func (c *stateCheck) requireSigners(account *xdr.AccountEntry) {
	address := account.AccountId.Address()
	expected := []string{fmt.Sprintln(address, account.Thresholds[0]),
		fmt.Sprintln(account.Thresholds[1], account.Thresholds[2], account.Thresholds[3])}
	for _, signer := range account.Signers {
		key, err := signer.Key.GetAddress()
		if err != nil { // A signed payload without bytes has no address.
			key = encodeBase64(c.t, signer.Key)
		}
		expected = append(expected, fmt.Sprintln(key, signer.Weight))
	}
	signers, reply := c.node.readList(fmt.Sprintf("/v1/accounts/%s?ledger=%d#", address, c.ledger), "signers")
	actual := []string{formatFields(reply["thresholds"].(jsonObject), []string{"low_threshold", "med_threshold", "high_threshold"})}
	for _, signer := range signers {
		actual = append(actual, formatFields(signer, []string{"key", "weight"}))
	}
	c.requireLines("signers", address, expected, actual)
}
