package main

import "testing"

func TestTrustedHashBelowTheFirstCheckpointIsRefusedWithoutAnEngine(t *testing.T) {
	t.Parallel()
	archiveDirectory, anchor := generateAnchoredArchive(t, 40)
	startNewSync(t, "--engine", "none", "--mirror", archiveDirectory, "--trusted-hash", anchor).requireExit(t, exitUsage, "at or above ledger 63")
}
