package main

import (
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil/s3test"
)

func TestExportToS3IsAMirror(t *testing.T) {
	server := s3test.Start(t)
	server.SetEnvironment(t)
	source, location := generatortest.Generate(t, 319, 2), server.GetURL(s3test.PrivateBucket, "archive")
	node := startSync(t, t.TempDir(), source, "--mirror", source.ArchiveDirectory)
	url := node.waitForOutput(t, "Query endpoint: ")
	node.waitForOutput(t, "Synced to ledger")
	startCommand(t, "export", "--node", url, "--output", location).requireExit(t, exitSuccess, " 0 kept")
	startCommand(t, "export", "--node", url, "--output", location).requireExit(t, exitSuccess, " 0 files written")
	startCommand(t, "scan", location, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess, "Anchored")
	directory := t.TempDir()
	startSync(t, directory, source, "--mirror", "s3://"+s3test.PrivateBucket+"/archive", "--exit-when-synced").requireExit(t, exitSuccess, source.Manifest.TipStateHash.String())
	if files := listFilesContaining(t, directory, []byte(s3test.AccessKey)); len(files) > 0 {
		t.Errorf("the access key is in %v", files)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if output := startCommand(t, "check", "--mirror", location, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitFailure, "403"); strings.Contains(output, s3test.AccessKey) {
		t.Errorf("the access key is in the output:\n%s", output)
	}
}
