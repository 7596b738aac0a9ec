package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"ledgersync/internal/storage/vfs"
)

// maxSymbolicLinks is the kernel's limit for one path.
const maxSymbolicLinks = 40

// resolveDirectory returns the directory that holds path, without symbolic links.
func resolveDirectory(path string) (string, error) {
	directory, _ := filepath.Split(path) // Dir would remove ".." without resolving the link before it
	return filepath.EvalSymlinks(directory + ".")
}

// resolveSymbolicLinks returns the path that path refers to, which need not exist. It
// stops at a link under /proc, such as that of /dev/stdout, which refers to an open file.
func resolveSymbolicLinks(path string) string {
	for range maxSymbolicLinks {
		target, linkError := os.Readlink(path)
		directory, err := resolveDirectory(path)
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
	// Opening standard output again would lose its offset and its append mode.
	if target := resolveSymbolicLinks(path); path == "" || path == "-" || target == "/dev/fd/1" || target == "/proc/self/fd/1" {
		return write(command.OutOrStdout())
	}
	path = resolveSymbolicLinks(path)
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		return replaceFile(path, write)
	}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 { // behind a descriptor
		return stageAndOverwrite(path, write)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// replaceFile keeps the mode of an existing file, and its owner and group if permitted. Each call has its own temporary file, since commands may overlap.
func replaceFile(path string, write func(io.Writer) error) error {
	directory, err := resolveDirectory(path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	permissions := renameio.WithPermissions(0o644)
	var previous *syscall.Stat_t
	if info, err := os.Stat(path); err == nil {
		permissions = renameio.WithStaticPermissions(info.Mode().Perm())
		previous, _ = info.Sys().(*syscall.Stat_t)
	}
	// renameio appends digits to this name, for which that of path may be too long.
	file, err := renameio.NewPendingFile("ledgersync-output-", renameio.WithTempDir(directory), permissions)
	if isIrreplaceable(path, err) {
		return stageAndOverwrite(path, write)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // After the rename it only closes the file.
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); isIrreplaceable(path, err) {
		return overwriteFile(path, file.Name())
	} else if err != nil {
		return err
	}
	// This follows the rename, which a sticky directory allows only to the owner. A process may be permitted to set only the group.
	if previous != nil {
		_ = file.Chown(-1, int(previous.Gid))
		_ = file.Chown(int(previous.Uid), -1)
	}
	return vfs.OS{}.SyncDirectory(directory)
}

// isIrreplaceable reports whether path exists and err forbids replacing it, as for a mount point or in a read-only directory.
func isIrreplaceable(path string, err error) bool {
	_, statError := os.Stat(path)
	return statError == nil && (errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EXDEV))
}
