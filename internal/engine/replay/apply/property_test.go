package apply_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
)

var (
	testAccounts = []string{"A", "B", "C", "D", "gate"}
	testAssets   = []string{"XLM", "EUR:gate", "USD:gate", "LONGER:A"} // in ascending order
)

// scriptGenerator draws transactions among few accounts and assets, so that they often interact.
type scriptGenerator struct {
	*rand.Rand
	network *testNetwork
}

func pick[T any](g *scriptGenerator, values ...T) T { return values[g.IntN(len(values))] }

func (g *scriptGenerator) drawAmount() int64 {
	return 1 + g.Int64N(pick[int64](g, 10, 1000, 1000, 100_000, 1<<40))
}

func (g *scriptGenerator) drawPool() string {
	first := g.IntN(len(testAssets) - 1)
	return testAssets[first] + "~" + pick(g, testAssets[first+1:]...)
}

// listEntries decodes the state, in key order.
func (n *testNetwork) listEntries() (entries []xdr.LedgerEntry) {
	for _, key := range slices.Sorted(maps.Keys(n.entries)) {
		var entry xdr.LedgerEntry
		must(0, xdr.SafeUnmarshal(n.entries[key], &entry))
		entries = append(entries, entry)
	}
	return entries
}

func (g *scriptGenerator) drawOperation(source string, balanceIDs *[]string, index int) string {
	other, asset, credit := pick(g, testAccounts...), pick(g, testAssets...), pick(g, testAssets[1:]...)
	code, issuer, _ := strings.Cut(credit, ":")
	offerID := max(0, int64(g.network.state.IDPool)-g.Int64N(8)) * g.Int64N(2)
	offer := fmt.Sprintf("%s %s %d/%d %d", asset, pick(g, testAssets...), 1+g.IntN(5), 1+g.IntN(5), g.drawAmount()*pick[int64](g, 0, 1, 1, 1, 1))
	path := ""
	for range g.IntN(3) {
		path += " " + pick(g, testAssets...)
	}
	kindCount := 24
	if g.network.ledger.Version < 14 {
		kindCount = 17 // the later kinds do not exist yet
	}
	switch g.IntN(kindCount) {
	case 0:
		return pick(g, "create "+other+" 90000000000", "merge "+other, "bump 0", "inflation", "options inflation="+other)
	case 1, 2:
		return fmt.Sprintf("%s>pay %s %s %d", issuer, source, credit, g.drawAmount())
	case 3:
		return fmt.Sprintf("pay %s %s %d", other, asset, g.drawAmount())
	case 4, 5, 6, 7:
		return fmt.Sprintf("%s %s %d", pick(g, "sell", "sell", "buy"), offer, offerID)
	case 8:
		return "passive " + offer
	case 9, 10:
		return fmt.Sprintf("receive %s %s max %s %d%s", other, asset, pick(g, testAssets...), g.drawAmount(), path)
	case 11, 12:
		return fmt.Sprintf("send %s %s %d %s 1%s", other, asset, g.drawAmount(), pick(g, testAssets...), path)
	case 13, 14:
		return fmt.Sprintf("trust %s %s", pick(g, credit, g.drawPool()), pick(g, "max", "max", "max", "100000", "0"))
	case 15:
		return pick(g, fmt.Sprintf("%s>allow %s %s %d", issuer, other, code, pick(g, 0, 1, 1, 1, 2)), fmt.Sprintf("%s>flags %s %s 1 2", issuer, other, credit))
	case 16:
		return pick(g, "data name 01", "data name", fmt.Sprintf("options signer=key%d*%d", g.IntN(3), g.IntN(2)))
	case 17:
		if account := g.network.loadAccount("root"); account.Exists() {
			*balanceIDs = append(*balanceIDs, fmt.Sprintf("root#%d#%d", account.Sequence()+1, index))
		}
		return fmt.Sprintf("balance %s %d %s always root not before 5", asset, g.drawAmount(), other)
	case 18:
		return pick(g, "claim ", "claim ", issuer+">clawback-balance ", "revoke balance ") + pick(g, (*balanceIDs)[max(0, len(*balanceIDs)-3):]...)
	case 19:
		return "revoke " + pick(g, "account "+other, "line "+other+" "+credit, "data "+other+" name", "signer "+other+" key0", fmt.Sprintf("offer %s %d", other, offerID+1))
	case 20:
		return fmt.Sprintf("%s>clawback %s %s %d", issuer, other, credit, g.drawAmount())
	case 21, 22:
		return fmt.Sprintf("deposit %s %d %d 1/1000 1000/1", g.drawPool(), g.drawAmount(), g.drawAmount())
	}
	return fmt.Sprintf("withdraw %s %d 0 0", g.drawPool(), g.drawAmount())
}

// drawTransaction returns a transaction of root whose operations have other sources, sometimes within a sponsorship.
func (g *scriptGenerator) drawTransaction(balanceIDs *[]string) string {
	source, sponsor := pick(g, testAccounts...), pick(g, testAccounts...)
	var operations []string
	isSponsored := g.network.ledger.Version >= 14 && g.IntN(3) == 0 && source != sponsor
	if isSponsored {
		operations = append(operations, sponsor+">begin "+source)
	}
	for range pick(g, 1, 1, 1, 2, 3) {
		operation := g.drawOperation(source, balanceIDs, len(operations))
		if !strings.Contains(operation, ">") {
			operation = source + ">" + operation
		}
		operations = append(operations, operation)
	}
	if isSponsored {
		operations = append(operations, source+">end")
	}
	signers := map[string]bool{"root": true}
	for _, operation := range operations {
		signer, _, _ := strings.Cut(operation, ">")
		signers[signer] = true
	}
	return fmt.Sprintf("root signers=%s: %s", strings.Join(slices.Sorted(maps.Keys(signers)), ","), strings.Join(operations, ", "))
}

// findViolation compares every stored counter with what the entries add up to, and returns the first difference or "".
func findViolation(n *testNetwork) string {
	sums, lumens := map[string]int64{}, n.state.FeePool
	count := func(counter string, owner xdr.AccountId, asset string, amount int64) {
		sums[counter+" of "+owner.Address()+" "+asset] += amount
	}
	for _, entry := range n.listEntries() {
		var owner *xdr.AccountId
		reserveCount := int64(1)
		switch data := entry.Data; data.Type {
		case xdr.LedgerEntryTypeAccount:
			a := data.Account
			owner, reserveCount, lumens = &a.AccountId, 2, lumens+int64(a.Balance)
			count("subentries", a.AccountId, "", int64(len(a.Signers))-int64(a.NumSubEntries)-reserveCount)
			count("buying", a.AccountId, "native", -int64(a.Liabilities().Buying))
			count("selling", a.AccountId, "native", -int64(a.Liabilities().Selling))
			count("sponsored", a.AccountId, "", -int64(a.NumSponsored()))
			count("sponsoring", a.AccountId, "", -int64(a.NumSponsoring()))
			for _, sponsor := range a.SponsorPerSigner() {
				count("sponsoring", sponsor, "", 1)
				count("sponsored", a.AccountId, "", 1)
			}
		case xdr.LedgerEntryTypeTrustline:
			line := data.TrustLine
			if owner = &line.AccountId; line.Balance < line.Liabilities().Selling || line.Limit-line.Balance < line.Liabilities().Buying {
				return fmt.Sprintf("trust line %+v is outside its limits", line)
			}
			if id := line.Asset.LiquidityPoolId; id != nil {
				reserveCount = 2
				sums[fmt.Sprint("shares of ", *id)] += int64(line.Balance)
				sums[fmt.Sprint("lines of ", *id)]++
			} else {
				count("buying", *owner, line.Asset.ToAsset().StringCanonical(), -int64(line.Liabilities().Buying))
				count("selling", *owner, line.Asset.ToAsset().StringCanonical(), -int64(line.Liabilities().Selling))
			}
		case xdr.LedgerEntryTypeOffer:
			offer := data.Offer
			owner = &offer.SellerId
			if n.ledger.Version >= 10 && offer.Selling.GetIssuer() != owner.Address() {
				count("selling", *owner, offer.Selling.StringCanonical(), int64(offer.Amount))
			}
			if n.ledger.Version >= 10 && offer.Buying.GetIssuer() != owner.Address() {
				count("buying", *owner, offer.Buying.StringCanonical(), int64(offer.Amount)*int64(offer.Price.N)/int64(offer.Price.D))
			}
		case xdr.LedgerEntryTypeData:
			owner = &data.Data.AccountId
		case xdr.LedgerEntryTypeClaimableBalance:
			if reserveCount = int64(len(data.ClaimableBalance.Claimants)); data.ClaimableBalance.Asset.IsNative() {
				lumens += int64(data.ClaimableBalance.Amount)
			}
		case xdr.LedgerEntryTypeLiquidityPool:
			pool := data.LiquidityPool.Body.ConstantProduct
			sums[fmt.Sprint("shares of ", data.LiquidityPool.LiquidityPoolId)] -= int64(pool.TotalPoolShares)
			sums[fmt.Sprint("lines of ", data.LiquidityPool.LiquidityPoolId)] -= int64(pool.PoolSharesTrustLineCount)
			if pool.Params.AssetA.IsNative() {
				lumens += int64(pool.ReserveA)
			}
		}
		if owner != nil {
			count("subentries", *owner, "", reserveCount)
		}
		if sponsor := entry.SponsoringID(); sponsor != nil {
			if count("sponsoring", *sponsor, "", reserveCount); owner != nil {
				count("sponsored", *owner, "", reserveCount)
			}
		}
	}
	if n.ledger.Version >= 8 {
		sums["lumens"] = lumens - n.state.TotalCoins
	}
	for name, difference := range sums {
		if difference != 0 {
			return fmt.Sprintf("%s: the entries differ from the counter by %d", name, difference)
		}
	}
	return ""
}

// findFallingProduct returns a pool whose product of reserves has fallen, per squared share, or "".
func findFallingProduct(meta *xdr.TransactionMetaV2) string {
	computeProduct := func(pool, other *xdr.LiquidityPoolEntryConstantProduct) *big.Int {
		product := big.NewInt(1)
		for _, factor := range []xdr.Int64{pool.ReserveA, pool.ReserveB, other.TotalPoolShares, other.TotalPoolShares} {
			product.Mul(product, big.NewInt(int64(factor)))
		}
		return product
	}
	for _, operation := range meta.Operations {
		for index, change := range operation.Changes {
			if change.Updated != nil && change.Updated.Data.LiquidityPool != nil {
				before, after := operation.Changes[index-1].State.Data.LiquidityPool.Body.ConstantProduct, change.Updated.Data.LiquidityPool.Body.ConstantProduct
				if computeProduct(after, before).Cmp(computeProduct(before, after)) < 0 {
					return fmt.Sprintf("the product fell from %+v to %+v", before, after)
				}
			}
		}
	}
	return ""
}

// TestRandomTransactionsKeepInvariants also repeats each transaction on a state without
// cache, order book and tally, as a chunk has it at its start, and expects the same output.
func TestRandomTransactionsKeepInvariants(t *testing.T) {
	for seed, versions := range [][]uint32{{2, 7}, {8, 9, 10, 11}, {9, 10, 13}, {14, 16, 17}, {18}, {19}, {19}, {19}} {
		t.Run(fmt.Sprint("seed ", seed, " at ", versions), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(versions[0])
			g, balanceIDs, successCount := &scriptGenerator{rand.New(rand.NewPCG(uint64(seed), 0)), n}, []string{"root#0#0"}, 0
			n.runCommand("!close 1500000000")
			for _, account := range testAccounts {
				n.runCommand("root: create " + account + " 100000000000000000")
			}
			n.runCommand(fmt.Sprint("gate: options set=", map[bool]int{true: 10, false: 2}[versions[0] >= 17]))
			for _, account := range testAccounts {
				for _, asset := range testAssets[1:] {
					_, issuer, _ := strings.Cut(asset, ":")
					n.runCommand(account + ": trust " + asset + " max")
					n.runCommand(issuer + ": pay " + account + " " + asset + " 10000000")
				}
				for range 5 {
					n.runCommand(account + ": trust " + g.drawPool() + " max")
				}
			}
			const stepCount = 700
			for step := range stepCount {
				if version := versions[step*len(versions)/stepCount]; version != n.ledger.Version {
					n.runCommand(fmt.Sprint("!upgrade protocol ", version))
				}
				command := g.drawTransaction(&balanceIDs)
				expected, actual := n.clone().runCommand(command), n.runCommand(command)
				var meta xdr.TransactionMeta
				must(0, xdr.SafeUnmarshal(actual.meta, &meta))
				must(0, xdr.SafeUnmarshal(actual.result, new(xdr.TransactionResult)))
				code, violation := actual.formatCodes()[0], findViolation(n)+findFallingProduct(meta.V2)
				switch isMerge := strings.Contains(command, "merge"); {
				case !bytes.Equal(expected.result, actual.result) || !bytes.Equal(expected.meta, actual.meta):
					violation = "the output depends on the cache"
				case code == "TxInternalError" && n.ledger.Version >= 8 && !isMerge:
					violation = "internal error"
				case code == "TxSuccess":
					successCount++
				}
				if violation != "" {
					t.Fatalf("step %d at protocol %d, %q: %s", step, n.ledger.Version, command, violation)
				}
			}
			if successCount < stepCount/5 {
				t.Errorf("only %d of %d transactions succeeded", successCount, stepCount)
			}
		})
	}
}
