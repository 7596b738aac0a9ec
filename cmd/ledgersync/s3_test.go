package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil/s3test"
)

func TestS3HoldsAnExportAndABackup(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	server := s3test.Start(t)
	server.SetEnvironment(t)
	source, location := generatortest.Generate(t, 319, 2), server.GetURL(s3test.PrivateBucket, "archive")
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--backup-location", "s3://"+s3test.PrivateBucket+"/backups")
	url, status := node.url, node.waitForLedger(t, 319)
	startCommand(t, "export", "--node", url, "--output", location).requireExit(t, exitSuccess, " 0 kept")
	startCommand(t, "export", "--node", url, "--output", location).requireExit(t, exitSuccess, " 0 files written")
	startCommand(t, "scan", location, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess, "Anchored")
	directory := t.TempDir()
	syncToTarget(t, directory, status, "--mirror", "s3://"+s3test.PrivateBucket+"/archive", "--trusted-hashes", source.TrustedHashesPath)
	for backup, isRelayed := range map[string]bool{"s3://" + s3test.PrivateBucket + "/backups/a": false, server.GetURL(s3test.PrivateBucket, "backups/b"): true} {
		if output := startCommand(t, "backup", "--node", url, "--output", backup).requireExit(t, exitSuccess, "2 segments written"); strings.Contains(output, "passes through") != isRelayed {
			t.Errorf("expected isRelayed=%v, actual output:\n%s", isRelayed, output)
		}
		startCommand(t, "backup", "--node", url, "--output", backup).requireExit(t, exitSuccess, "0 segments written")
		startCommand(t, "verify", "--backup", backup, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
		syncToTarget(t, filepath.Join(directory, fmt.Sprint(isRelayed)), status, "--clone-from", backup, "--trusted-hash", formatLedgerHash(319, status.HeaderHash))
	}
	if files := listFilesContaining(t, directory, []byte(s3test.AccessKey)); len(files) > 0 {
		t.Errorf("the access key is in %v", files)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if output := startCommand(t, "check", "--mirror", location, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitFailure, "403"); strings.Contains(output, s3test.AccessKey) {
		t.Errorf("the access key is in the output:\n%s", output)
	}
}
