// Package migrationtest extracts the nodes and backups that earlier releases wrote.
// testdata/upgrades/write_fixture.py describes their content, and writes those of a new release.
package migrationtest

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"ledgersync/internal/testutil"
)

// The chain of every fixture.
const (
	LastLedger    = 191
	TrustedHash   = "191:b737b4f187a7fc82f3f02881a8dcdcc6afa54a15c466f4775a1c5590a07e5e98"
	ContentDigest = "ef6e72f74b9dcc66e936073fbe30a3a9c80be096ff10cc1c36cf0522b192ce0e"
)

// Release is an earlier release with a fixture.
type Release struct {
	Name string
	// IsFormat1 is true for the release that had no backups, settings or completed drain.
	IsFormat1 bool
	HasNodeID bool
}

// Releases lists every release, oldest first. Never change an entry or its file.
var Releases = []Release{{Name: "b07d963", IsFormat1: true}, {Name: "3b8b471"}, {Name: "3652da2"}, {Name: "ad0d03ff", HasNodeID: true}}

// Extract returns a new directory with node/, cluster/ and backup/.
func (r Release) Extract(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	if err := extractArchive(
		filepath.Join(testutil.GetModuleDirectory(), "internal/migration/testdata", r.Name+".tar.zst"),
		directory,
	); err != nil {
		t.Fatal(err)
	}
	return directory
}

func extractArchive(path, directory string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer content.Close()
	for archive := tar.NewReader(content); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = extractEntry(archive, header, filepath.Join(directory, header.Name))
		}
		if err != nil {
			return err
		}
	}
}

func extractEntry(content io.Reader, header *tar.Header, path string) error {
	if header.Typeflag == tar.TypeDir {
		return os.MkdirAll(path, 0o755)
	}
	if filepath.Ext(path) == ".wal" {
		return nil // etcd's log has 64 MB, and no migration reads it.
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
