package statefile

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs/memfs"
)

func TestRecordOpensWithAnUnreadableSlot(t *testing.T) {
	for _, badSlots := range [][]int{{0}, {1}, {2}, {3}, {0, 1}, {1, 3}} {
		fileSystem := memfs.New()
		file, err := OpenRecordFile(fileSystem, "/")
		requireNoError(t, errors.Join(err, file.Update(newRecord(1), 0), file.Update(newRecord(2), 0), file.Update(newRecord(3), 0)))
		slotIndex := -1
		fileSystem.SetFault(func(operation, path string) error {
			if operation == "read" {
				slotIndex++
			}
			if path == "/record" && (operation == "write" || operation == "read" && slices.Contains(badSlots, slotIndex)) {
				return syscall.EIO
			}
			return nil
		})
		file, err = OpenRecordFile(fileSystem, "/")
		if slices.Equal(badSlots, []int{1, 3}) {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("both copies of the newest generation are unreadable: expected EIO, actual %v", err)
			}
		} else if err != nil || file.GetState().Record.Watermark.Ledger != 3 {
			t.Errorf("unreadable slots %v: expected watermark 3, actual %+v, error %v", badSlots, file, err)
		}
	}
}
