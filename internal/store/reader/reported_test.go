package reader

import (
	"testing"
	"testing/synctest"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/storage/vfs"
)

// The clock of synctest stands during file operations, so reportedWriteTimeout does not expire.
func TestWatermarkIsOnDiskBeforeAClientReceivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		openRecord := func() *nodestate.Directory {
			record, err := nodestate.Open(vfs.OS{}, directory, nodestate.Owner{NodeID: "node"})
			if err != nil {
				t.Fatal(err)
			}
			return record
		}
		r := &Reader{options: Options{State: openRecord()}}
		r.local.Store(new(localStore))
		r.acceptWatermark(70)
		if actual := openRecord().GetSnapshot().Committed; actual != 70 {
			t.Fatalf("reported ledger after a restart: expected 70, actual %d", actual)
		}
	})
}
