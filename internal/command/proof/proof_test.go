package proof

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

// The real archives have legacy and generalized sets, and passphrases that need padding.
func TestEveryChangeToAProofIsCaught(t *testing.T) {
	for _, reference := range testutil.ListReferenceArchives(t)[:3] {
		t.Run(reference.Name, func(t *testing.T) {
			t.Parallel()
			source := segmenttest.LoadChain(t, reference)
			ledgers := source.Ledgers[slices.IndexFunc(source.Ledgers, func(ledger chain.Ledger) bool { return ledger.Results != nil }):][:3]
			transactions, err := ledgerview.GetTransactions(&ledgers[0], source.NetworkID)
			require.NoError(t, err)
			content := (&subject{reference.Passphrase, transactions[0].Hash, ledgers[0]}).encode()
			for _, ledger := range ledgers[1:] {
				content = archive.AppendRecord(content, ledger.Header)
			}
			trusted := []chain.Anchor{{Ledger: ledgers[2].Sequence, Hash: ledgers[2].Hash}}
			report, err := Verify(t.Context(), bytes.NewReader(content), trusted)
			if err != nil || report.Passphrase != reference.Passphrase || !bytes.Equal(report.Envelope, transactions[0].Envelope) || !bytes.Equal(report.Result, transactions[0].Result) {
				t.Fatalf("the intact proof gives %+v, error %v", report, err)
			}
			isProven := func(content []byte) bool {
				_, err := Verify(t.Context(), bytes.NewReader(content), trusted)
				return err == nil
			}
			if isProven(archive.AppendRecord(bytes.Clone(content), []byte("more"))) {
				t.Fatal("a proof with a trailing record is accepted")
			}
			for offset := range content {
				changed := bytes.Clone(content)
				if changed[offset] ^= 1; isProven(changed) || isProven(content[:offset]) {
					t.Fatalf("a proof that is changed or truncated at offset %d of %d is accepted", offset, len(content))
				}
			}
		})
	}
}
