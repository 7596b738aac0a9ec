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
