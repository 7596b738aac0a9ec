package generator

import "ledgersync/internal/command/progress"

// ForwardProgress returns a callback for Generate or GenerateFork that updates reporter.
func ForwardProgress(reporter *progress.Reporter) func(Progress) {
	return func(state Progress) {
		reporter.Update(progress.State{Done: uint64(state.Ledger), Total: uint64(state.LedgerCount), Fraction: state.Fraction})
	}
}
