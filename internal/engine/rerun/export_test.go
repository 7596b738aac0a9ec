package rerun

import (
	"github.com/stellar/go-stellar-sdk/xdr"
)

// AddChainAfterMismatch is AddChain as if ledger 2 had diverged, so that each later transaction is executed alone on the recorded state.
func (r *Report) AddChainAfterMismatch(input *Chain) error {
	run := &chainRun{Chain: input, report: r, known: newKnownEntries()}
	run.known.isComplete = true
	for _, entry := range input.GenesisEntries {
		if err := run.known.addEntry(entry); err != nil {
			return err
		}
	}
	var previous *xdr.LedgerHeader
	for index := range input.Ledgers {
		l, err := parseLedger(&input.Ledgers[index], previous, input.Passphrase)
		if err == nil {
			err = run.rerunLedger(l)
		}
		if err != nil {
			return err
		}
		previous = &l.header
	}
	return nil
}
