package recording_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/rerun"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
)

const unitTestPassphrase = "(V) (;,,;) (V)"

func replayPaths(t *testing.T, passphrase string, paths ...string) *rerun.Report {
	t.Helper()
	options := recording.ReplayOptions{
		Passphrase: passphrase, Engine: engine.NameReplay, GenesisDirectory: filepath.Join(testutil.GetReferenceDirectory(t), "meta-chains", "genesis"),
	}
	report := rerun.NewReport()
	for _, path := range paths {
		if err := recording.Replay(t.Context(), path, options, report); err != nil {
			t.Fatal(err)
		}
	}
	return report
}

func TestReplayMatchesRecordedLedgers(t *testing.T) {
	t.Parallel()
	type counts struct{ headers, matched, skipped, deviations int }
	for _, test := range []struct {
		pattern, passphrase string
		expected            counts
	}{
		{"horizon-chains", network.TestNetworkPassphrase, counts{1156, 2241, 0, 9}},
		{"archives/pubnet-*", network.PublicNetworkPassphrase, counts{127 + 1024, 82, 2, 0}},
		{"archives/testnet-protocol-22-trading", network.TestNetworkPassphrase, counts{0, 1307, 323, 0}},
		{"ledger-close-meta/pubnet-protocol-0*", network.PublicNetworkPassphrase, counts{0, 8, 0, 0}},
		{"ledger-close-meta/pubnet-protocol-1[137].*", network.PublicNetworkPassphrase, counts{0, 722, 30, 0}},
		{"ledger-close-meta/pubnet-protocol-19.*", network.PublicNetworkPassphrase, counts{0, 5492, 82, 0}},
		{"ledger-close-meta/pubnet-protocol-29.*", network.PublicNetworkPassphrase, counts{0, 872, 234, 0}},
		{"ledger-close-meta/testnet-*", network.TestNetworkPassphrase, counts{0, 5995, 19, 0}},
		{"core-ledger-close/*.zst", unitTestPassphrase, counts{0, 40, 0, 0}},
		{"meta-chains/unit-protocol-26-classic.*", unitTestPassphrase, counts{0, 1688, 468, 0}},
	} {
		t.Run(test.pattern, func(t *testing.T) {
			t.Parallel()
			paths, _ := filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), test.pattern))
			report := replayPaths(t, test.passphrase, paths...)
			actual := counts{report.HeaderHashesMatched, report.TransactionsMatched, report.TransactionsSkipped, len(report.Deviations)}
			if actual != test.expected || len(report.Mismatches) > 0 {
				t.Errorf("expected %+v, actual %+v with mismatches %+v", test.expected, actual, report.Mismatches)
			}
		})
	}
}

// A ledger on its own has the least state, so every rule for defaults and skips must hold for it.
func TestSingleLedgersHaveNoFalseMismatch(t *testing.T) {
	t.Parallel()
	directory := testutil.GetReferenceDirectory(t)
	paths, _ := filepath.Glob(filepath.Join(directory, "horizon-chains/*/*"))
	paths = append(paths, filepath.Join(directory, "meta-chains/unit-protocol-30-classic.xdr.zst"), filepath.Join(directory, "ledger-close-meta/pubnet-protocol-13.jsonl.zst"))
	report := rerun.NewReport()
	for _, path := range paths {
		relativePath, _ := filepath.Rel(directory, path)
		file := recordingtest.Read(t, relativePath)
		for _, recorded := range file.Chains {
			for index := range recorded.Ledgers {
				input := &rerun.Chain{Path: relativePath, Passphrase: file.Passphrase, Ledgers: recorded.Ledgers[index : index+1]}
				if err := report.AddChain(t.Context(), input); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	for _, mismatch := range report.Mismatches {
		t.Errorf("%+v", mismatch)
	}
	if classicSkips := report.TransactionsSkipped - report.SkipReasons[rerun.SkipSoroban]; classicSkips > report.TransactionsMatched/5 {
		t.Errorf("%d transactions matched, and skips are %v", report.TransactionsMatched, report.SkipReasons)
	}
}

// No hash covers meta, so only execution can find a wrong entry in it.
func TestReplayFindsAWrongEntryInEveryOperationType(t *testing.T) {
	t.Parallel()
	record := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-19.xdr.zst").Chains[0].Ledgers[0].Meta
	var meta xdr.LedgerCloseMeta
	if err := meta.UnmarshalBinary(record); err != nil {
		t.Fatal(err)
	}
	testedTypes := map[xdr.OperationType]bool{}
	for _, processing := range meta.V0.TxProcessing {
		results, _ := processing.Result.OperationResults()
		for index, operation := range processing.TxApplyProcessing.V2.Operations {
			kind := results[index].Tr.Type
			if len(operation.Changes) == 0 || testedTypes[kind] {
				continue
			}
			entry := operation.Changes[len(operation.Changes)-1].Updated
			if entry == nil {
				continue
			}
			testedTypes[kind] = true
			entry.LastModifiedLedgerSeq--
			modified, err := meta.MarshalBinary()
			entry.LastModifiedLedgerSeq++
			path := filepath.Join(t.TempDir(), "meta.xdr")
			if err != nil || bytes.Equal(modified, record) || os.WriteFile(path, archive.AppendRecord(nil, modified), 0o600) != nil {
				t.Fatalf("write modified meta: %v", err)
			}
			mismatches := replayPaths(t, network.PublicNetworkPassphrase, path).Mismatches
			if len(mismatches) == 0 || mismatches[0].Transaction != processing.Result.TransactionHash.HexString() {
				t.Errorf("%s: expected a mismatch in transaction %x, actual %+v", kind, processing.Result.TransactionHash, mismatches)
			}
		}
	}
	if len(testedTypes) < 4 {
		t.Errorf("expected at least 4 operation types, actual %v", testedTypes)
	}
}

func TestReplayNamesAWrongPassphrase(t *testing.T) {
	t.Parallel()
	path := filepath.Join(testutil.GetReferenceDirectory(t), "ledger-close-meta/pubnet-protocol-09.xdr.zst")
	err := recording.Replay(t.Context(), path, recording.ReplayOptions{Passphrase: "other"}, rerun.NewReport())
	if err == nil || !strings.Contains(err.Error(), `check the network passphrase "other"`) {
		t.Errorf("expected an error that names the passphrase, actual %v", err)
	}
}
