package main

import (
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
)

func TestDigestSucceedsOnlyForTheExpectedContent(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 127, 1)
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
	digest := node.waitForLedger(t, 127).ContentDigest
	latest := formatLedgerHash(127, digest)
	earlier := strings.TrimSpace(startCommand(t, "digest", "--node", node.url, "--ledger", "100").requireExit(t, exitSuccess, "100:"))
	for _, test := range []struct {
		flag         string
		expectedCode int
		expectedText string
	}{
		{"--timeout=0", exitSuccess, latest + "\n"},
		{"--expect=" + strings.ToUpper(latest) + "\r\n", exitSuccess, latest + "\n"},
		{"--expect=" + earlier, exitSuccess, earlier + "\n"},
		{"--expect=" + formatLedgerHash(100, digest), exitFailure, "the content digest at ledger 100 differs"},
		{"--expect=" + formatLedgerHash(128, digest), exitFailure, "409"},
		{"--expect=", exitUsage, "expected LEDGER:DIGEST"},
		{"--expect=" + digest.String(), exitUsage, "expected LEDGER:DIGEST"},
		{"--ledger=0", exitUsage, "expected at least 1"},
	} {
		startCommand(t, "digest", "--node", node.url, "--timeout=0", test.flag).requireExit(t, test.expectedCode, test.expectedText)
	}
}
