package scenario_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

func TestUpgradePastProtocol19SpendsOneLedgerThere(t *testing.T) {
	for _, test := range []struct {
		upgrades []scenario.Upgrade
		expected []uint32 // of ledgers 1 to 7
	}{
		{[]scenario.Upgrade{{0, 25}}, []uint32{0, 19, 25, 25, 25, 25, 25}},
		{[]scenario.Upgrade{{0, 5}, {0.061, 23}}, []uint32{0, 5, 5, 10, 19, 23, 23}},
		{[]scenario.Upgrade{{0, 19}, {0.041, 20}, {0.051, 30}}, []uint32{0, 19, 19, 20, 30, 30, 30}},
	} {
		parameters := scenario.Chain{Ledgers: 100, Mix: scenario.MixPublic, Upgrades: test.upgrades}
		var actual []uint32
		for ledger := range chain.Sequence(len(test.expected)) {
			actual = append(actual, parameters.GetProtocolAfter(ledger+1))
		}
		first := chain.Sequence(1 + slices.IndexFunc(test.expected, func(protocol uint32) bool { return protocol >= 20 }))
		if !slices.Equal(test.expected, actual) || parameters.FindContractUpgrade() != first {
			t.Errorf("upgrades %v: expected %v from %d, actual %v from %d",
				test.upgrades, test.expected, first, actual, parameters.FindContractUpgrade())
		}
	}
}

func TestContractFractionNeedsThePublicMixAndProtocol20(t *testing.T) {
	for _, parameters := range []scenario.Chain{{Mix: scenario.MixPublic}, {Upgrades: []scenario.Upgrade{{0, 20}}}} {
		parameters.Ledgers, parameters.Accounts, parameters.Load = 100, 1, []scenario.LoadPoint{{0, 1}}
		parameters.ContractFraction = 0.5
		if err := parameters.Validate(); err == nil || !strings.Contains(err.Error(), "chain.contract_fraction=0.5 expects") {
			t.Errorf("chain %+v: expected a refusal of contract_fraction, actual %v", parameters, err)
		}
	}
}

func TestMainnetScenariosHaveTheirStatedLoad(t *testing.T) {
	for name, expected := range map[string]float64{"mainnet-small": 1e5, "mainnet": 16e6, "mainnet-cluster": 120e6, "mainnet-large": 302e6} {
		description, err := scenario.ReadFile("../../../scenarios/" + name + ".json")
		if err != nil {
			t.Fatal(err)
		}
		var total, recent float64
		upgrade := description.Chain.FindContractUpgrade()
		for ledger := range description.Chain.Ledgers {
			load := description.Chain.GetMeanLoad(ledger + 1)
			total += load
			if ledger >= upgrade {
				recent += load
			}
		}
		if math.Abs(total/expected-1) > 0.01 || math.Abs(recent/total-0.42) > 0.005 {
			t.Errorf("%s: expected %v transactions with 0.42 from protocol 20, actual %.0f with %.3f", name, expected, total, recent/total)
		}
	}
}
