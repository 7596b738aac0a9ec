package vfs

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback is advisory: Sync reports any error.
func startWriteback(file *os.File, offset, sizeBytes int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, sizeBytes, unix.SYNC_FILE_RANGE_WRITE)
}

func adviseRandomAccess(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }

func adviseRead(file *os.File, offset, sizeBytes int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, sizeBytes, unix.FADV_WILLNEED)
}

// syncData skips the timestamps, which saves a write when a file is overwritten in place.
func syncData(file *os.File) error {
	for {
		switch err := unix.Fdatasync(int(file.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
		}
	}
}

// writeDirectly writes a prefix of data with O_DIRECT and returns its size. It
// reports no error: the caller writes the rest normally, which fails if the cause persists.
func writeDirectly(file *os.File, data []byte) int {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 0
	}
	byteCount, _ := unix.Write(int(file.Fd()), data)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) // clearing the flag cannot fail
	return max(byteCount, 0)
}
