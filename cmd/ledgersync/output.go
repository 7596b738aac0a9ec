package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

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

// outputFunc calls write with an output.
type outputFunc func(write func(io.Writer) error) error

// writeOutput calls write with the output that --output names, unless prepareOutput refuses that.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	output, err := prepareOutput(command, "--output", path)
	if err != nil {
		return err
	}
	return output(write)
}

// prepareOutput returns the function that writes to path. That replaces a file atomically, and only if write succeeds,
// and appends to a stream: standard output, a descriptor, a pipe or a device. Any other path is a usage error.
func prepareOutput(command *cobra.Command, flagName, path string) (outputFunc, error) {
	target := resolveSymbolicLinks(path)
	descriptor := parseDescriptorPath(target)
	// Opening a standard stream again would lose its offset.
	if path == "" || path == "-" || descriptor == syscall.Stdout {
		return func(write func(io.Writer) error) error { return write(command.OutOrStdout()) }, nil
	}
	if descriptor == syscall.Stderr {
		return func(write func(io.Writer) error) error { return write(command.ErrOrStderr()) }, nil
	}
	check, writeTarget := checkReplaceable, replaceFile
	if info, err := os.Lstat(target); descriptor >= 0 || err == nil && !info.Mode().IsRegular() {
		check, writeTarget = checkStream, appendToStream
	}
	if err := check(target); err != nil {
		return nil, newUsageError("%s %s: %w", flagName, path, err)
	}
	return func(write func(io.Writer) error) error { return writeTarget(target, write) }, nil
}

// parseDescriptorPath returns the descriptor of this process that path names, or -1.
func parseDescriptorPath(path string) int {
	directory, name := filepath.Split(path)
	descriptor, err := strconv.Atoi(name)
	if err != nil || directory != "/dev/fd/" && directory != "/proc/self/fd/" {
		return -1
	}
	return descriptor
}

// checkStream returns an error if writing to path would fail, or overwrite an earlier output in place.
func checkStream(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		return errors.New("it is a directory, expected a file")
	}
	if !info.Mode().IsRegular() || info.Size() == 0 {
		return unix.Access(path, unix.W_OK)
	}
	if flags, err := unix.FcntlInt(uintptr(parseDescriptorPath(path)), unix.F_GETFL, 0); err == nil && flags&unix.O_APPEND != 0 {
		return nil
	}
	return errors.New("the file behind this descriptor is not empty and cannot be replaced atomically; give its path, or open it with > or >>")
}

func appendToStream(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// checkReplaceable returns an error unless a rename can create or replace the file at path. It leaves that file unchanged.
func checkReplaceable(path string) error {
	const remedy = "give a path in a writable directory, or - for standard output"
	file, err := createPendingFile(path)
	if err != nil {
		return fmt.Errorf("create a file in its directory: %w; %s", errors.Unwrap(err), remedy)
	}
	if err := file.Cleanup(); err != nil {
		return err
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A hard link, like a rename, cannot cross mounts. Any other error only means that the file system refuses links.
	if err := os.Link(path, file.Name()); errors.Is(err, syscall.EXDEV) {
		return errors.New("it is a mount point, which cannot be replaced atomically; mount its directory instead, or give - for standard output")
	}
	_ = os.Remove(file.Name())
	// rmdir never removes a file, but first checks the permission to do so, as in a sticky directory.
	if err := syscall.Rmdir(path); errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("it cannot be replaced atomically: %w; %s", err, remedy)
	}
	return nil
}

// createPendingFile creates a temporary file beside path, with the mode of an existing file.
// Each call has its own, since commands may overlap.
func createPendingFile(path string) (*renameio.PendingFile, error) {
	directory, err := resolveDirectory(path)
	if err != nil {
		return nil, &fs.PathError{Op: "resolve the directory of", Path: path, Err: err}
	}
	permissions := renameio.WithPermissions(0o644)
	if info, err := os.Stat(path); err == nil {
		permissions = renameio.WithStaticPermissions(info.Mode().Perm())
	}
	// renameio appends digits to this name, for which that of path may be too long.
	return renameio.NewPendingFile("ledgersync-output-", renameio.WithTempDir(directory), permissions)
}

// replaceFile keeps the mode of an existing file, and its owner and group if permitted.
func replaceFile(path string, write func(io.Writer) error) error {
	file, err := createPendingFile(path)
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
	var previous unix.Stat_t
	hasPrevious := unix.Stat(path, &previous) == nil
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	// This follows the rename, which a sticky directory allows only to the owner. A process may be permitted to set only the group.
	if hasPrevious {
		_ = file.Chown(-1, int(previous.Gid))
		_ = file.Chown(int(previous.Uid), -1)
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(file.Name()))
}
