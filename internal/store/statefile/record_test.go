package statefile

import (
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
)

func TestReopenedFileHasAcceptedNoRecord(t *testing.T) {
	fileSystem := memfs.New()
	for range 2 {
		file, err := OpenRecordFile(fileSystem, "/")
		requireNoError(t, err)
		if requireNoError(t, file.Update(nil, 1)); file.HasAcceptedRecord() {
			t.Fatal("HasAcceptedRecord before a record: expected false, actual true")
		}
		if requireNoError(t, file.Update(newRecord(1), 1)); !file.HasAcceptedRecord() {
			t.Fatal("HasAcceptedRecord after a record: expected true, actual false")
		}
	}
}
