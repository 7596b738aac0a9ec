package main

import (
	"bytes"
	"strings"
	"testing"

	"ledgersync/internal/command/verify"
	"ledgersync/internal/stellar/chain"
)

func TestVerifyAndExportNameTheInvalidFlag(t *testing.T) {
	t.Setenv("LEDGERSYNC_NODE", "")
	for arguments, expected := range map[string]string{
		"verify":                             "--node",
		"verify --node ftp://host":           "ftp://host",
		"verify --from 900 --to 500":         "--to=500 is below --from=900",
		"verify --trusted-hash 63:abc":       "--trusted-hash",
		"export":                             "--output",
		"export --output x":                  "--node",
		"export --output x --concurrency -1": "--concurrency is -1",
	} {
		var stdout, stderr bytes.Buffer
		if code := runCommandLine(t.Context(), strings.Fields(arguments), &stdout, &stderr); code != 2 || !strings.Contains(stderr.String(), expected) {
			t.Errorf("%s: expected exit code 2 and %q, actual %d and %q", arguments, expected, code, stderr.String())
		}
	}
}

func TestVerifyReportQuotesTheNodesText(t *testing.T) {
	ledgers := chain.Range{First: 1, Last: 255}
	actual := formatVerifyReport(&verify.Report{Range: ledgers, CopiesChecked: 2, DamagedRanges: []verify.Damage{{Range: ledgers, Store: "store-1", Reason: "\x1b[2J"}}})
	if expected := `damaged: ledgers 1..255 on "store-1": "\x1b[2J"` + "\nChecked 2 segment copies of ledgers 1..255.\n"; actual != expected {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
}
