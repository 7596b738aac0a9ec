package runner

import (
	"fmt"
	"syscall"
)

func mountDisk(directory string, sizeBytes int) error {
	return syscall.Mount("tmpfs", directory, "tmpfs", syscall.MS_NOSUID|syscall.MS_NODEV, fmt.Sprintf("size=%d,mode=700", sizeBytes))
}

func unmountDisk(directory string) { _ = syscall.Unmount(directory, syscall.MNT_DETACH) }
