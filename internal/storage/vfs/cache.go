package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// CacheFS is the file system of a cache that the processes of a host share. Its
// files are locked and mapped, and nothing is durable. It is safe for concurrent use.
type CacheFS interface {
	// OpenCacheFile opens path for reading. If isWritable, it creates the file and its parents where they are absent.
	OpenCacheFile(path string, isWritable bool) (CacheFile, error)
	MkdirAll(path string) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	List(directory string) ([]string, error)
	Stat(path string) (fs.FileInfo, error)
	// Touch sets the modification time of path to the present.
	Touch(path string) error
}

// CacheFile is an open file of a CacheFS.
type CacheFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Name returns the path by which the file was opened.
	Name() string
	Size() (int64, error)
	Truncate(sizeBytes int64) error
	// IsAt reports whether path names this file now.
	IsAt(path string) bool
	// TryLock takes or converts a lock until Close. It fails at once with ErrLocked, so a paused process blocks no other.
	TryLock(isExclusive bool) error
	// Map returns the first sizeBytes for reading, until Unmap. A read of a page that is lost causes a memory fault.
	Map(sizeBytes int64) ([]byte, error)
	Unmap(mapping []byte)
	// DisableReadAhead makes a page fault in mapping read only that page.
	DisableReadAhead(mapping []byte)
	// IsResident reports whether the bytes of mapping from start up to end are in the page cache. It is true if that is unknown.
	IsResident(mapping []byte, start, end int) bool
	// StartRead starts to read a part of the file into the page cache, and does not wait for it.
	StartRead(offset, sizeBytes int64)
}

type osCacheFile struct{ *os.File }

// OpenCacheFile implements CacheFS.
func (OS) OpenCacheFile(path string, isWritable bool) (CacheFile, error) {
	flags := os.O_RDONLY
	if isWritable {
		flags = os.O_RDWR | os.O_CREATE
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return nil, err
	}
	return osCacheFile{file}, nil
}

// Stat implements CacheFS.
func (OS) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

// Touch implements CacheFS.
func (OS) Touch(path string) error { return os.Chtimes(path, time.Time{}, time.Now()) }

func (f osCacheFile) Size() (int64, error) { return (&osFile{file: f.File}).Size() }

func (f osCacheFile) IsAt(path string) bool {
	named, namedErr := os.Stat(path)
	opened, openedErr := f.Stat()
	return namedErr == nil && openedErr == nil && os.SameFile(named, opened)
}

func (f osCacheFile) TryLock(isExclusive bool) error {
	mode := unix.LOCK_SH
	if isExclusive {
		mode = unix.LOCK_EX
	}
	err := unix.Flock(int(f.Fd()), mode|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

func (f osCacheFile) Map(sizeBytes int64) ([]byte, error) {
	return unix.Mmap(int(f.Fd()), 0, int(sizeBytes), unix.PROT_READ, unix.MAP_SHARED)
}

func (osCacheFile) Unmap(mapping []byte) {
	_ = unix.Munmap(mapping) // fails only for an invalid mapping
}

func (osCacheFile) DisableReadAhead(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_RANDOM) // only advice
}

func (osCacheFile) IsResident(mapping []byte, start, end int) bool {
	return start == end || isResident(mapping[start-start%os.Getpagesize():end])
}

func (f osCacheFile) StartRead(offset, sizeBytes int64) { adviseRead(f.File, offset, sizeBytes) }
