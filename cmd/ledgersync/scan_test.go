package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
)

func TestScanCommand(t *testing.T) {
	generated := generatortest.Generate(t, 191, 1)
	missingPath := archive.GetCheckpointPath(archive.CategoryResults, 191)
	if err := os.Remove(filepath.Join(generated.ArchiveDirectory, missingPath)); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		flags          []string
		expectedCode   int
		expectedOutput string
	}{
		{[]string{"--to", "127", "--trusted-hashes", generated.TrustedHashesPath}, exitSuccess, "Anchored"},
		{[]string{"--to", "127"}, exitSuccess, "Not anchored"},
		{nil, exitFailure, "missing: " + missingPath},
		{[]string{"--json"}, exitFailure, `"path": "` + missingPath},
		{[]string{"--to", "127", "--trusted-hash", "100:" + strings.Repeat("0", 64)}, exitFailure, "but the trusted hash is"},
		{[]string{"--trusted-hash", "100"}, exitUsage, "LEDGER:HASH"},
		{[]string{"--from", "100", "--to", "5"}, exitUsage, "--to=5 is below --from=100"},
	} {
		var stdout, stderr strings.Builder
		code := runCommandLine(t.Context(), append([]string{"scan", generated.ArchiveDirectory}, test.flags...), &stdout, &stderr)
		if output := stdout.String() + stderr.String(); code != test.expectedCode || !strings.Contains(output, test.expectedOutput) {
			t.Errorf("%v: expected exit code %d and %q, actual %d and %q", test.flags, test.expectedCode, test.expectedOutput, code, output)
		}
	}
}
