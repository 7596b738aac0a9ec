//go:build !linux

package vfs

import (
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// GetOrigin implements FS. No portable call identifies a boot, so MountID has only the device.
func (OS) GetOrigin(path string) (FileOrigin, error) {
	var stats unix.Stat_t
	if err := unix.Stat(path, &stats); err != nil {
		return FileOrigin{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return FileOrigin{FileID: fmt.Sprint(stats.Ino), MountID: fmt.Sprint(stats.Dev), ChangeTime: time.Unix(stats.Ctim.Unix())}, nil
}
