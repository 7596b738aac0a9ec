package reader

import (
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/statefile"
)

func TestWatermarkIsNotWrittenToAnUnadmittedDirectory(t *testing.T) {
	record, err := statefile.OpenRecordFile(memfs.New(), "/")
	if err != nil {
		t.Fatal(err)
	}
	r := &Reader{options: Options{Record: record}}
	if r.acceptWatermark(63); record.GetState().Reported != 0 {
		t.Fatalf("reported ledger of the record: expected 0, actual %d", record.GetState().Reported)
	}
}
