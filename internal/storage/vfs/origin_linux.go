package vfs

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var readBootID = sync.OnceValue(func() []byte {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, the device and the mount remain.
	return bytes.TrimSpace(content)
})

// GetOrigin implements FS. File systems reuse inode numbers, so FileID includes the birth time where they record one.
func (OS) GetOrigin(path string) (FileOrigin, error) {
	var stats unix.Statx_t
	const mask = unix.STATX_INO | unix.STATX_BTIME | unix.STATX_CTIME | unix.STATX_MNT_ID_UNIQUE
	if err := unix.Statx(unix.AT_FDCWD, path, 0, mask, &stats); err != nil {
		return FileOrigin{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return FileOrigin{
		FileID:     fmt.Sprintf("%d/%d.%09d", stats.Ino, stats.Btime.Sec, stats.Btime.Nsec),
		MountID:    fmt.Sprintf("%s/%d:%d/%d", readBootID(), stats.Dev_major, stats.Dev_minor, stats.Mnt_id),
		ChangeTime: time.Unix(stats.Ctime.Sec, int64(stats.Ctime.Nsec)),
	}, nil
}
