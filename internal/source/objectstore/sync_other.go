//go:build !linux

package objectstore

import "syscall"

// syncFileSystem flushes every file system, since only Linux can select one.
func syncFileSystem(string) error {
	syscall.Sync()
	return nil
}
