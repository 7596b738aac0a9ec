package vfs

import (
	"io/fs"
	"os"
	"slices"
	"unsafe"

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

// isResident reports whether the page cache has all of pages, a part of a mapping that starts at a page boundary.
func isResident(pages []byte) bool {
	var flags [64]byte
	pageBytes := os.Getpagesize()
	for part := range slices.Chunk(pages, len(flags)*pageBytes) {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&flags[0])))
		if errno == 0 && slices.ContainsFunc(flags[:(len(part)-1)/pageBytes+1], func(flag byte) bool { return flag&1 == 0 }) {
			return false
		}
	}
	return true
}
