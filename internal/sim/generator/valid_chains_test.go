package generator_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
)

// listExtremeChains returns chains of one checkpoint at the limits of each option.
// With few accounts, many transactions are to their source.
func listExtremeChains(mix string, upgrades []scenario.Upgrade) []scenario.Chain {
	chains := []scenario.Chain{
		{Accounts: 1, FailedTxFraction: 0.5},
		{Accounts: 5, Zipf: scenario.MaxZipf, FailedTxFraction: 0.2},
		{Accounts: 250, Zipf: 1.1, FailedTxFraction: 1},
		{Accounts: 1000},
	}
	for index := range chains {
		chains[index].Seed, chains[index].Ledgers, chains[index].Load = int64(index), scenario.MinLedgers, []scenario.LoadPoint{{0, 8}}
		chains[index].Mix, chains[index].Upgrades = mix, upgrades
	}
	return chains
}

func TestEveryMixIsGeneratedAtEveryProtocol(t *testing.T) {
	versions := []float64{20, 23, scenario.MaxProtocol} // The others from 20 on generate the same kinds as one of these.
	for version := range scenario.MaxClassicProtocol {
		versions = append(versions, float64(version+1))
	}
	for _, version := range versions {
		for _, mix := range []string{scenario.MixPayments, scenario.MixPublic} {
			t.Run(fmt.Sprint(mix, " at ", version), func(t *testing.T) {
				t.Parallel()
				// The chain is at protocol 0 until its first upgrade.
				for _, parameters := range listExtremeChains(mix, []scenario.Upgrade{{0.3, version}}) {
					generated := generatortest.GenerateFrom(t, parameters)
					if generated.Manifest.TransactionCount == 0 {
						t.Errorf("chain %+v has no transactions", parameters)
					}
					if parameters.Accounts > 1 {
						continue
					}
					if err := generator.GenerateFork(t.Context(), generated.Directory, 0.1, filepath.Join(t.TempDir(), "fork"), nil); err != nil {
						t.Errorf("fork of chain %+v: %v", parameters, err)
					}
				}
			})
		}
	}
}
