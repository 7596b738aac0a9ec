package vfs

import (
	"io/fs"
	"os"
	"syscall"
)

// RestoreOwner gives the entries below directory that root owns to the owner of directory. After root has written to the
// directory of a service, the service could not open those files otherwise. It does nothing unless this process runs as root.
func RestoreOwner(directory string) error {
	const rootUserID = 0
	if os.Geteuid() != rootUserID {
		return nil
	}
	tree, err := os.OpenRoot(directory) // No symbolic link of the service's user leads outside it.
	if err != nil {
		return err
	}
	defer tree.Close()
	var owner *syscall.Stat_t
	return fs.WalkDir(tree.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		status := info.Sys().(*syscall.Stat_t)
		if owner == nil {
			owner = status
		}
		if owner.Uid == rootUserID {
			return fs.SkipAll
		}
		if status.Uid != rootUserID {
			return nil
		}
		return tree.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}
