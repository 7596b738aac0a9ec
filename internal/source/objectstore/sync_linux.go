package objectstore

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// syncFileSystem makes all writes to the file system of directory durable.
func syncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Syncfs(int(file.Fd())); err != nil {
		return fmt.Errorf("sync %s: %w", directory, err)
	}
	return nil
}
