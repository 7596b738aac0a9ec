package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// writebackBytes is how much a sequential writer buffers in the page cache
// before writeback starts, so that Sync waits only for the end of a large file.
const writebackBytes = 4 << 20

// OS is the operating system's file system.
type OS struct{}

type osFile struct {
	file                       *os.File
	writtenBytes, flushedBytes int64
}

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return nil, err
	}
	return &osFile{file: file}, nil
}

func (f *osFile) Write(data []byte) (int, error) {
	byteCount, err := f.file.Write(data)
	f.writtenBytes += int64(byteCount)
	if pendingBytes := f.writtenBytes - f.flushedBytes; pendingBytes >= writebackBytes {
		pendingBytes -= pendingBytes % writebackBytes // a partial page would be written twice
		startWriteback(f.file, f.flushedBytes, pendingBytes)
		f.flushedBytes += pendingBytes
	}
	return byteCount, err
}

func (f *osFile) WriteAt(data []byte, offset int64) (int, error) { return f.file.WriteAt(data, offset) }
func (f *osFile) ReadAt(data []byte, offset int64) (int, error)  { return f.file.ReadAt(data, offset) }
func (f *osFile) Sync() error                                    { return syncData(f.file) }
func (f *osFile) Close() error                                   { return f.file.Close() }

func (f *osFile) Size() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Prefetch starts reading a range of file into the page cache, where the file system supports that.
func Prefetch(file io.ReaderAt, offset, sizeBytes int64) {
	if opened, isOSFile := findOSFile(file); isOSFile {
		adviseRead(opened.file, offset, sizeBytes)
	}
}

// DisableReadahead makes reads of file fetch only the pages that they ask for,
// where the file system supports that. It suits a file that is read at random offsets.
func DisableReadahead(file File) {
	if opened, isOSFile := findOSFile(file); isOSFile {
		adviseRandomAccess(opened.file)
	}
}

// Create implements FS.
func (OS) Create(path string) (File, error) { return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

// OpenReadWrite implements FS.
func (OS) OpenReadWrite(path string) (File, error) { return openFile(path, os.O_RDWR|os.O_CREATE) }

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// MkdirAll implements FS.
func (o OS) MkdirAll(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	info, err := os.Stat(path)
	switch {
	case err == nil && !info.IsDir():
		return &fs.PathError{Op: "mkdir", Path: path, Err: unix.ENOTDIR}
	case !errors.Is(err, fs.ErrNotExist) || parent == path:
		return err
	}
	if err := o.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(parent)
}

// List implements FS.
func (OS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(-1)
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// GetFreeBytes implements FS.
func (OS) GetFreeBytes(directory string) (uint64, error) {
	var stats unix.Statfs_t
	if err := unix.Statfs(directory, &stats); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return stats.Bavail * uint64(stats.Bsize), nil
}

// Lock implements FS.
func (OS) Lock(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock directory %s: %w", directory, err), file.Close())
	}
	return file, nil
}
