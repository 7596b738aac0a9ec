// Package generatortest generates small chains for tests.
package generatortest

import (
	"testing"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// Chain is a generated chain in a directory that is removed when the test ends.
type Chain struct {
	Directory         string
	ArchiveDirectory  string
	TrustedHashesPath string
	// LakeDirectory has one ledger an object from generator.GetFirstLakeLedger on. It exists only if the chain reaches protocol 20.
	LakeDirectory string
	Manifest      *generator.Manifest
}

// Generate generates a chain with a constant mean load. Equal arguments give the same chain.
func Generate(t testing.TB, ledgers chain.Sequence, transactionsPerLedger float64) *Chain {
	t.Helper()
	return GenerateFrom(t, scenario.Chain{
		Seed: 1, Ledgers: ledgers, Accounts: 10 + int(float64(ledgers)*transactionsPerLedger/10),
		Zipf: 1.1, FailedTxFraction: 0.16, Load: []scenario.LoadPoint{{0, transactionsPerLedger}},
	})
}

// NewPublicParameters returns a chain with the public mix, every protocol of the public network and a constant mean load.
func NewPublicParameters(ledgers chain.Sequence, transactionsPerLedger float64) scenario.Chain {
	return scenario.Chain{
		Seed: 1, Ledgers: ledgers, Accounts: 10 + int(float64(ledgers)*transactionsPerLedger/10), Zipf: 1.1, FailedTxFraction: 0.35,
		Load: []scenario.LoadPoint{{0, transactionsPerLedger}}, Mix: scenario.MixPublic, Upgrades: scenario.PublicUpgrades,
	}
}

// NewContractParameters returns a chain with the public mix that is at protocol 19 for its first tenth, and then passes
// through protocols 20 to 30 with 35% contract calls. With 700 ledgers of 10 transactions it has evictions and restorations.
func NewContractParameters(ledgers chain.Sequence, transactionsPerLedger float64) scenario.Chain {
	parameters := NewPublicParameters(ledgers, transactionsPerLedger)
	parameters.ContractFraction = 0.35
	parameters.Upgrades = []scenario.Upgrade{
		{0, 19}, {0.1, 20}, {0.2, 21}, {0.3, 22}, {0.4, 23}, {0.55, 24}, {0.65, 25}, {0.7, 26}, {0.75, 27}, {0.8, 28}, {0.85, 29}, {0.9, 30},
	}
	return parameters
}

// GenerateFrom generates the chain with the given parameters.
func GenerateFrom(t testing.TB, parameters scenario.Chain) *Chain {
	t.Helper()
	directory := t.TempDir()
	manifest, err := generator.Generate(t.Context(), parameters, directory, nil)
	if err != nil {
		t.Fatalf("generate chain %+v: %v", parameters, err)
	}
	return &Chain{
		Directory:         directory,
		ArchiveDirectory:  generator.GetArchiveDirectory(directory),
		TrustedHashesPath: generator.GetTrustedHashesPath(directory),
		LakeDirectory:     generator.GetContractLakeDirectory(directory),
		Manifest:          manifest,
	}
}
