package objectstore

import (
	"errors"
	"strings"
	"syscall"

	"ledgersync/internal/storage/vfs"
)

// IsBadSector reports whether err is EIO from a file that is not temporary, so that a replacement of the file may end it.
func IsBadSector(err error) bool {
	path, isUnreadable := vfs.FindUnreadablePath(err)
	return isUnreadable && errors.Is(err, syscall.EIO) && !strings.HasSuffix(path, vfs.TemporarySuffix)
}
