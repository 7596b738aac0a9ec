package export

import (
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
	return unix.Syncfs(int(file.Fd()))
}
