package main

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/storage/vfs"
)

// maxSymbolicLinks is the kernel's limit for one path.
const maxSymbolicLinks = 40

// resolveSymbolicLinks returns the path that path refers to, which need not exist. It
// stops at a link under /proc, such as that of /dev/stdout, which refers to an open file.
func resolveSymbolicLinks(path string) string {
	for range maxSymbolicLinks {
		target, linkError := os.Readlink(path)
		directory, _ := filepath.Split(path) // Dir would remove ".." without resolving the link before it
		directory, err := filepath.EvalSymlinks(directory + ".")
		if linkError != nil || err != nil || strings.HasPrefix(directory, "/proc/") {
			break
		}
		if path = target; !filepath.IsAbs(target) {
			path = directory + string(filepath.Separator) + target
		}
	}
	return path
}

// writeOutput replaces the file at path only if write succeeds. It writes directly to standard output, a pipe or a device.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "" || path == "-" {
		return write(command.OutOrStdout())
	}
	path = resolveSymbolicLinks(path)
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		var writeError error // reported as it is, since its cause is usually not the file
		err := vfs.Publish(vfs.OS{}, path, func(output io.Writer) error {
			writeError = write(output)
			return writeError
		})
		return cmp.Or(writeError, err)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
