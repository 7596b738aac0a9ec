package generator_test

import (
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
)

// BenchmarkGenerate generates a chain of 200,000 ledgers and about 1M
// transactions whose load curve resembles the public network's.
func BenchmarkGenerate(b *testing.B) {
	for b.Loop() {
		generatortest.GenerateFrom(b, scenario.Chain{
			Seed: 1, Ledgers: 200_000, Accounts: 50_000, Zipf: 1.1, FailedTxFraction: 0.16,
			Load: []scenario.LoadPoint{{0.2, 0}, {0.42, 0.5}, {0.62, 4.4}, {0.8, 13.3}},
		})
	}
}

// BenchmarkGeneratePublic generates about 1M transactions of the public mix at the public network's density.
func BenchmarkGeneratePublic(b *testing.B) {
	for b.Loop() {
		parameters := generatortest.NewPublicParameters(8_000, 125)
		parameters.Upgrades = nil
		generatortest.GenerateFrom(b, parameters)
	}
}
