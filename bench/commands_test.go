package main

import (
	"os"
	"path/filepath"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

func TestExportMayDifferFromTheArchiveOnlyByItsTrustedHashes(t *testing.T) {
	testutil.FindTool(t, "diff")
	archiveDirectory, exportDirectory := generatortest.Generate(t, 63, 1).ArchiveDirectory, t.TempDir()
	if err := os.CopyFS(exportDirectory, os.DirFS(archiveDirectory)); err != nil {
		t.Fatal(err)
	}
	addAndCompare := func(name string) error {
		if err := os.WriteFile(filepath.Join(exportDirectory, name), []byte("[]"), 0o600); err != nil {
			t.Fatal(err)
		}
		return compareExport(t.Context(), archiveDirectory, exportDirectory)
	}
	if err := addAndCompare("trusted-hashes.json"); err != nil {
		t.Errorf("with trusted-hashes.json: expected no error, actual %v", err)
	}
	if addAndCompare("other.json") == nil {
		t.Error("with other.json: expected an error, actual nil")
	}
}
