package rerun_test

import (
	"testing"

	"ledgersync/internal/engine/rerun"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/testutil"
)

func TestChainsOfStellarCoreHaveNoMismatch(t *testing.T) {
	t.Parallel()
	for _, source := range testutil.ListCoreChains(t) {
		t.Run(source.Name, func(t *testing.T) {
			t.Parallel()
			chains, err := recording.Read(source.MetaPath)
			if err != nil {
				t.Fatal(err)
			}
			genesis, err := chains[0].FindGenesis(source.Passphrase, "")
			if err != nil {
				t.Fatal(err)
			}
			input := &rerun.Chain{Passphrase: source.Passphrase, Ledgers: chains[0].Ledgers, GenesisEntries: genesis.Entries}
			whole, single := rerun.NewReport(), rerun.NewReport()
			if err := whole.AddChain(t.Context(), input); err != nil || whole.HeaderHashesMatched != len(input.Ledgers) {
				t.Errorf("expected %d header hashes, actual %d and error %v", len(input.Ledgers), whole.HeaderHashesMatched, err)
			}
			if err := single.AddChainAfterMismatch(input); err != nil || single.TransactionsSkipped != single.SkipReasons[rerun.SkipPreviousHeader] {
				t.Errorf("expected no skip after ledger 2, actual %v and error %v", single.SkipReasons, err)
			}
			for _, report := range []*rerun.Report{whole, single} {
				if len(report.Mismatches) > 0 || len(report.Deviations) > 0 {
					t.Errorf("expected no mismatch and no development build, actual %+v and %+v", report.Mismatches, report.Deviations)
				}
			}
		})
	}
}
