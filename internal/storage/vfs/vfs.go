// Package vfs is the file system interface for durable writes. OS implements it
// on the real file system, and package memfs in memory with fault injection.
//
// A file is published in this order: write a temporary file, sync it, rename
// it, sync its directory. A power loss at any step leaves either the complete
// file or no file under the final name.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// TemporarySuffix ends the name of a file that is not published yet.
const TemporarySuffix = ".tmp"

// ErrLocked reports a directory that another process has locked.
var ErrLocked = errors.New("in use by another process")

// File is an open file. ReadAt and WriteAt are safe for concurrent use. An open
// file remains readable after it is removed or renamed.
type File interface {
	io.Writer // writes sequentially from offset 0
	io.WriterAt
	io.ReaderAt
	io.Closer
	// Sync makes the content durable, but not the directory entry.
	Sync() error
	// Size returns the present size in bytes.
	Size() (int64, error)
}

// FS is a file system. It is safe for concurrent use. Errors match
// fs.ErrNotExist where a path is absent, and IsDiskFull where space is short.
type FS interface {
	// Create opens path for reading and writing, and creates or truncates it.
	Create(path string) (File, error)
	// Open opens path for reading.
	Open(path string) (File, error)
	// OpenReadWrite opens path for reading and writing, and creates it if it is absent.
	OpenReadWrite(path string) (File, error)
	// Rename replaces newPath atomically.
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// MkdirAll durably creates path and its missing parents.
	MkdirAll(path string) error
	// List returns the names in directory, in no particular order.
	List(directory string) ([]string, error)
	// SyncDirectory makes the creations, renames and removals in directory durable.
	SyncDirectory(directory string) error
	// GetFreeBytes returns the space that is available in directory.
	GetFreeBytes(directory string) (uint64, error)
	// GetOrigin returns the metadata that distinguishes the file at path from a copy.
	GetOrigin(path string) (FileOrigin, error)
	// Lock locks an existing directory without modifying it, until Close or the
	// end of the process. It fails at once with ErrLocked.
	Lock(directory string) (io.Closer, error)
}

// IsDiskFull reports whether err results from a full disk or an exceeded quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IgnoreReadOnly returns nil if err reports a read-only file system, and otherwise err.
func IgnoreReadOnly(err error) error {
	if errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

// FindUnreadablePath returns the path of the file whose operation has failed with err, whatever the errno. It returns
// false for an absent file, and for an error of the process that says nothing about the file: no descriptor, no memory, or ErrBlocked.
func FindUnreadablePath(err error) (path string, isUnreadable bool) {
	failure, isFileError := errors.AsType[*os.PathError](err)
	if !isFileError || slices.ContainsFunc([]error{os.ErrNotExist, os.ErrClosed, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, ErrBlocked},
		func(excluded error) bool { return errors.Is(failure, excluded) }) {
		return "", false
	}
	return failure.Path, true
}

// Publish durably replaces path with what write produces. After an error or a
// power loss, path has either its previous or its new content. Concurrent calls
// must have different paths.
func Publish(fs FS, path string, write func(io.Writer) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath)
	if err != nil {
		return fmt.Errorf("publish %s: %w", path, err)
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // a leftover is truncated by the next attempt
	} else {
		err = fs.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("publish %s: %w", path, err)
	}
	return nil
}

// WriteFile publishes content at path.
func WriteFile(fs FS, path string, content []byte) error {
	return Publish(fs, path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// ListIfExists is FS.List, for which an absent directory is empty. No other failure is.
func ListIfExists(fileSystem FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// ReadFile returns the content of path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, sizeBytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, sizeBytes), content); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}
