package archive_test

import (
	"testing"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func FuzzParsePath(f *testing.F) {
	f.Add(archive.GetCheckpointPath(archive.CategoryLedger, 127))
	f.Add(archive.GetCheckpointPath(archive.CategoryHistory, 63))
	f.Add(archive.File{Category: archive.CategoryBucket, Bucket: chain.Hash{1}}.Path())
	f.Fuzz(func(t *testing.T, path string) {
		if file, isValid := archive.ParsePath(path); isValid && file.Path() != path {
			t.Errorf("expected only the canonical path %q to parse, actual %q", file.Path(), path)
		}
	})
}
