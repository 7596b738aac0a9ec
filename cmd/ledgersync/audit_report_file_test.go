package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
)

// A write in place would also change the hard link.
func TestAuditReportReplacesThePreviousFileAtomically(t *testing.T) {
	t.Parallel()
	source, path := generatortest.Generate(t, 63, 1), filepath.Join(t.TempDir(), "audit.json")
	require.NoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	require.NoError(t, os.Link(path, path+".link"))
	startCommand(t, listSyncArguments(t.TempDir(), []string{
		"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--exit-when-synced", "--audit-report", path,
	})...).requireExit(t, exitSuccess)
	if previous, report := readTextFile(t, path+".link"), readTextFile(t, path); previous != "previous" || !strings.HasPrefix(report, "{") {
		t.Errorf("expected the previous file unchanged and a new report, actual %.20q and %.20q", previous, report)
	}
}

func TestAuditReportToDevStdoutKeepsARedirectedFile(t *testing.T) {
	t.Parallel()
	source, path := generatortest.Generate(t, 63, 1), writeTestFile(t, "audit.log", "previous\n")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer file.Close()
	command, diagnostics := exec.CommandContext(t.Context(), os.Args[0], listSyncArguments(t.TempDir(), []string{
		"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--exit-when-synced", "--audit-report", "/dev/stdout",
	})...), new(strings.Builder)
	command.Stdout, command.Stderr = file, diagnostics
	err = command.Run()
	if actual := readTextFile(t, path); err != nil || !strings.HasPrefix(actual, "previous\n") || !strings.Contains(actual, "content_digest") {
		t.Errorf("expected the previous content and a report, actual %.80q, error %v, standard error %q", actual, err, diagnostics)
	}
}

func TestUnusableAuditReportIsRefusedBeforeTheSync(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 63, 1), filepath.Join(t.TempDir(), "node")
	startSync(t, directory, source, "--exit-when-synced", "--audit-report", t.TempDir()).
		requireExit(t, exitUsage, "--audit-report", "is a directory")
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("expected no directory %s", directory)
	}
	startSync(t, directory, source, "--exit-when-synced", "--audit-report", filepath.Join(directory, "audit.json")).requireExit(t, exitSuccess)
}
