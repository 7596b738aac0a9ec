package recording

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
)

func TestReadCountsChainsAndLedgers(t *testing.T) {
	t.Parallel()
	for pattern, expected := range map[string][2]int{
		"meta-chains/*.zst":                     {363, 9543},
		"horizon-chains/*/*.zst":                {131, 1156},
		"horizon-scenarios/*":                   {16, 135},
		"ledger-close-meta/*":                   {27, 2475},
		"pubnet-ledger-close-meta/*":            {1, 1},
		"core-ledger-close/protocol-1[89].json": {2, 2},
		"core-ledger-close/*.zst":               {20, 20},
		"data-lake/*.zst":                       {3, 3},
		"archives/pubnet-*":                     {2, 127 + 1088},
	} {
		paths, err := filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), pattern))
		if err != nil {
			t.Fatal(err)
		}
		var actual [2]int
		for _, path := range paths {
			chains, err := Read(path)
			if err != nil {
				t.Error(err)
			}
			for _, recorded := range chains {
				actual[0]++
				actual[1] += len(recorded.Ledgers)
			}
		}
		if actual != expected {
			t.Errorf("%s: chains and ledgers: expected %v, actual %v", pattern, expected, actual)
		}
	}
}

func TestReadNamesTheLedgerThatContradictsItsHeader(t *testing.T) {
	t.Parallel()
	chains, err := Read(filepath.Join(testutil.GetReferenceDirectory(t), "ledger-close-meta/pubnet-protocol-09.xdr.zst"))
	if err != nil {
		t.Fatal(err)
	}
	record := chains[0].RecordedMeta[0]
	record[4+len(chains[0].Ledgers[0].Header)+60] ^= 1 // in the source account of the first envelope
	path := filepath.Join(t.TempDir(), "meta.xdr")
	if err := os.WriteFile(path, archive.AppendRecord(nil, record), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = Read(path)
	if invalid, ok := errors.AsType[*InvalidLedgerError](err); !ok || invalid.Ledger != 16154623 || !errors.Is(err, archive.ErrHashMismatch) {
		t.Fatalf("expected a hash mismatch at ledger 16154623, actual %v", err)
	}
}
