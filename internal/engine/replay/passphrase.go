package replay

import (
	"cmp"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ListPublicPassphrases returns the candidates for an archive whose state files name no passphrase.
func ListPublicPassphrases() []string {
	return []string{network.PublicNetworkPassphrase, network.TestNetworkPassphrase, network.FutureNetworkPassphrase}
}

// NewPassphraseMatcher returns a function that accepts only the passphrase of ledger, or nil if no hash of ledger depends on that.
// The caller has proven the header. The transactions and results are verified here.
func NewPassphraseMatcher(ledger *chain.Ledger) func(passphrase string) bool {
	if hash := ledger.Hash; ledger.Sequence == 1 {
		return func(passphrase string) bool { return ComputeGenesisHash(passphrase) == hash }
	}
	header, headerError := archive.ParseHeader(ledger.Header)
	if headerError != nil || archive.CountResults(ledger.Results) == 0 {
		return nil
	}
	record, recordError := archive.VerifyTransactionsRecord(&header, ledger.Transactions)
	results, resultsError := archive.VerifyResultsRecord(&header, ledger.Results)
	envelopes, err := archive.AppendEnvelopes(nil, record)
	if cmp.Or(recordError, resultsError, err) != nil {
		return nil
	}
	expected := archive.GetFirstResultHash(results)
	return func(passphrase string) bool {
		return slices.ContainsFunc(envelopes, func(envelope []byte) bool {
			actual, err := archive.ComputeTransactionHash(archive.ComputeNetworkID(passphrase), envelope)
			return err == nil && actual == expected
		})
	}
}
