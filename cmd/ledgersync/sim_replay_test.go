package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/rerun"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
)

// runSimReplay returns the report, which must be all of stdout.
func runSimReplay(t *testing.T, expectedExitCode int, path, passphrase string) (report rerun.Report) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	exitCode := runCommandLine(t.Context(), []string{"sim", "replay", path, "--network-passphrase", passphrase, "--json"}, &stdout, &stderr)
	if err := json.Unmarshal(stdout.Bytes(), &report); err != nil || exitCode != expectedExitCode {
		t.Fatalf("expected exit code %d and JSON, actual %d with stdout %q and stderr %q", expectedExitCode, exitCode, &stdout, &stderr)
	}
	return report
}

func TestSimReplayClosesAGeneratedArchive(t *testing.T) {
	t.Parallel()
	generated := generatortest.Generate(t, 127, 2)
	report := runSimReplay(t, exitSuccess, generated.ArchiveDirectory, generated.Manifest.Passphrase)
	if report.HeaderHashesMatched != 127 || report.TransactionsMatched == 0 || report.TransactionsSkipped != 0 {
		t.Errorf("expected 127 header hashes and no skip, actual %+v", report)
	}
}

func TestSimReplayFailsOnWrongMeta(t *testing.T) {
	t.Parallel()
	var meta xdr.LedgerCloseMeta
	if err := meta.UnmarshalBinary(recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-19.xdr.zst").Chains[0].Ledgers[0].Meta); err != nil {
		t.Fatal(err)
	}
	processing := meta.V0.TxProcessing[0]
	processing.FeeProcessing[1].Updated.Data.Account.Balance++
	record, err := meta.MarshalBinary()
	path := filepath.Join(t.TempDir(), "meta.xdr")
	if err != nil || os.WriteFile(path, archive.AppendRecord(nil, record), 0o600) != nil {
		t.Fatalf("write modified meta: %v", err)
	}
	mismatches := runSimReplay(t, exitFailure, path, network.PublicNetworkPassphrase).Mismatches
	if hash := processing.Result.TransactionHash.HexString(); len(mismatches) == 0 || mismatches[0].Transaction != hash {
		t.Errorf("expected a mismatch in transaction %s, actual %+v", hash, mismatches)
	}
}

func TestSimReplayRefusesOtherFiles(t *testing.T) {
	t.Parallel()
	for name, content := range map[string]string{"empty.xdr": "", "text.xdr": "no ledgers\n", "other.jsonl": "{}\n", "truncated.xdr.zst": "\x28\xb5\x2f\xfd"} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		exitCode := runCommandLine(t.Context(), []string{"sim", "replay", path, "--network-passphrase", "any"}, &output, &output)
		if exitCode == exitSuccess || !strings.Contains(output.String(), name) {
			t.Errorf("%s: expected an error that names the file, actual exit code %d and %q", name, exitCode, output.String())
		}
	}
}
