package reader

import (
	"testing"
	"testing/synctest"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/statefile"
)

// The clock of synctest stands during file operations, so reportedWriteTimeout does not expire.
func TestWatermarkIsOnDiskBeforeAClientReceivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		openRecord := func() *statefile.RecordFile {
			record, err := statefile.OpenRecordFile(vfs.OS{}, directory)
			if err != nil {
				t.Fatal(err)
			}
			return record
		}
		r := &Reader{options: Options{Record: openRecord()}}
		r.local.Store(new(localStore))
		r.acceptWatermark(70)
		if actual := openRecord().GetState().Reported; actual != 70 {
			t.Fatalf("reported ledger after a restart: expected 70, actual %d", actual)
		}
	})
}
