// Package memfs is an in-memory vfs.FS for tests. It tracks what is durable, so
// that a test can cut the power at any write, and it can run out of space.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ledgersync/internal/storage/vfs"
)

// ErrPowerLoss is the error of every operation after the power is cut.
var ErrPowerLoss = errors.New("injected power loss")

const defaultCapacityBytes = 1 << 40

type inode struct {
	content, durableContent []byte
	// isShared is true if durableContent may use the array of content, so that an overwrite must copy it first.
	isShared bool
	// dirtyStart and dirtyEnd bound the changes since the last sync.
	dirtyStart, dirtyEnd int64
	birthTime            time.Time
}

// sync shares the array of a file that grows. A file that is overwritten in place keeps two, so that no sync copies all of it.
func (n *inode) sync() {
	if !n.isShared && len(n.content) == len(n.durableContent) {
		end := min(n.dirtyEnd, int64(len(n.content)))
		start := min(n.dirtyStart, end)
		copy(n.durableContent[start:end], n.content[start:end])
	} else {
		n.durableContent = n.content
		n.isShared = true
	}
	n.dirtyStart = math.MaxInt64
	n.dirtyEnd = 0
}

func (n *inode) markDirty(start, end int64) {
	n.dirtyStart = min(n.dirtyStart, start)
	n.dirtyEnd = max(n.dirtyEnd, end)
}

// FS implements vfs.FS. Directories are durable once created; directory entries
// and file contents are durable only once synced.
type FS struct {
	*disk
	fault atomic.Pointer[func(operation, path string) error]
}

// disk is the state that the views of an FS share.
type disk struct {
	mutex         sync.Mutex
	directories   map[string]bool
	files         map[string]*inode
	durableFiles  map[string]*inode
	locks         map[string]bool
	capacityBytes int64
	writeCount    int
	writeLimit    int // negative: unlimited
	powerLost     bool
	openFileCount int
	rebootCount   int
}

// New returns an empty file system.
func New() *FS {
	return &FS{disk: &disk{
		directories: map[string]bool{"/": true, ".": true},
		files:       map[string]*inode{}, durableFiles: map[string]*inode{}, locks: map[string]bool{},
		capacityBytes: defaultCapacityBytes, writeLimit: -1,
	}}
}

// NewView returns an FS with the same files and a fault of its own.
func (m *FS) NewView() *FS { return &FS{disk: m.disk} }

// Copy returns a file system with the present content of directory at newDirectory, all of it durable.
func (m *FS) Copy(directory, newDirectory string) *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := New()
	now := time.Now()
	_ = next.MkdirAll(newDirectory) // It has no fault.
	for path := range m.directories {
		if suffix, isWithin := strings.CutPrefix(path, directory+"/"); isWithin {
			next.directories[filepath.Join(newDirectory, suffix)] = true
		}
	}
	for path, node := range m.files {
		if suffix, isWithin := strings.CutPrefix(path, directory+"/"); isWithin {
			content := slices.Clone(node.content)
			next.files[filepath.Join(newDirectory, suffix)] = &inode{content: content, durableContent: content, isShared: true, birthTime: now}
		}
	}
	next.durableFiles = maps.Clone(next.files)
	return next
}

// SetCapacity makes writes fail with ENOSPC once the files total capacityBytes.
func (m *FS) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// CutPowerAfter lets writeCount more modifying operations succeed, syncs
// included. The next one and all later operations fail with ErrPowerLoss.
func (m *FS) CutPowerAfter(writeCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeLimit = m.writeCount + writeCount
}

// SetFault makes each operation, such as "read" or "sync", first call fault, which
// may block. If it returns an error, the operation fails with that. nil ends the fault.
func (m *FS) SetFault(fault func(operation, path string) error) { m.fault.Store(&fault) }

// HasLostPower reports whether the power is cut.
func (m *FS) HasLostPower() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.powerLost
}

// GetWriteCount returns the number of modifying operations so far.
func (m *FS) GetWriteCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.writeCount
}

// GetOpenFileCount returns the number of files that are open.
func (m *FS) GetOpenFileCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.openFileCount
}

// Reboot cuts the power and returns the file system as the next boot finds it.
// With a nil random, every unsynced change is lost. Otherwise each unsynced
// directory entry survives with probability 1/2, as does a random prefix of
// each unsynced content.
func (m *FS) Reboot(random *rand.Rand) *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.powerLost = true
	next := New()
	next.directories, next.capacityBytes = maps.Clone(m.directories), m.capacityBytes
	next.rebootCount = m.rebootCount + 1
	paths := slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.durableFiles))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		node := m.durableFiles[path]
		if random != nil && random.IntN(2) == 0 {
			node = m.files[path]
		}
		if node == nil {
			continue
		}
		content := slices.Clone(node.durableContent)
		if random != nil && random.IntN(2) == 0 {
			prefix := node.content[:random.IntN(len(node.content)+1)]
			content = append(slices.Clone(prefix), content[min(len(prefix), len(content)):]...)
		}
		next.files[path] = &inode{content: content, durableContent: slices.Clone(content), birthTime: node.birthTime}
	}
	next.durableFiles = maps.Clone(next.files)
	return next
}

// run executes action under the mutex, unless the power is cut.
func (m *FS) run(operation, path string, modifies bool, action func() error) error {
	if fault := m.fault.Load(); fault != nil && *fault != nil {
		if err := (*fault)(operation, path); err != nil {
			return &fs.PathError{Op: operation, Path: path, Err: err}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if modifies && m.writeCount == m.writeLimit {
		m.powerLost = true
	}
	err := ErrPowerLoss
	if !m.powerLost {
		if modifies {
			m.writeCount++
		}
		err = action()
	}
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

func (m *FS) computeFreeBytes() int64 {
	freeBytes := m.capacityBytes
	for _, node := range m.files {
		freeBytes -= int64(len(node.content))
	}
	return max(freeBytes, 0)
}

func (m *FS) openFile(path string, writable, truncate bool) (opened vfs.File, err error) {
	path = filepath.Clean(path)
	err = m.run("open", path, writable, func() error {
		node := m.files[path]
		if node == nil {
			if !writable || !m.directories[filepath.Dir(path)] {
				return fs.ErrNotExist
			}
			node = &inode{birthTime: time.Now()}
			m.files[path] = node
		}
		if truncate {
			node.content = nil
			node.markDirty(0, math.MaxInt64)
		}
		m.openFileCount++
		opened = &file{owner: m, path: path, node: node, writable: writable}
		return nil
	})
	return opened, err
}

// Create implements vfs.FS.
func (m *FS) Create(path string) (vfs.File, error) { return m.openFile(path, true, true) }

// Open implements vfs.FS.
func (m *FS) Open(path string) (vfs.File, error) { return m.openFile(path, false, false) }

// OpenReadWrite implements vfs.FS.
func (m *FS) OpenReadWrite(path string) (vfs.File, error) { return m.openFile(path, true, false) }

// Rename implements vfs.FS.
func (m *FS) Rename(oldPath, newPath string) error {
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	return m.run("rename", oldPath, true, func() error {
		node := m.files[oldPath]
		if node == nil || !m.directories[filepath.Dir(newPath)] {
			return fs.ErrNotExist
		}
		delete(m.files, oldPath)
		m.files[newPath] = node
		return nil
	})
}

// Remove implements vfs.FS for files.
func (m *FS) Remove(path string) error {
	path = filepath.Clean(path)
	return m.run("remove", path, true, func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		delete(m.files, path)
		return nil
	})
}

// MkdirAll implements vfs.FS.
func (m *FS) MkdirAll(path string) error {
	return m.run("mkdir", path, true, func() error {
		for directory := filepath.Clean(path); !m.directories[directory]; directory = filepath.Dir(directory) {
			m.directories[directory] = true
		}
		return nil
	})
}

// List implements vfs.FS.
func (m *FS) List(directory string) (names []string, err error) {
	directory = filepath.Clean(directory)
	err = m.run("list", directory, false, func() error {
		if !m.directories[directory] {
			return fs.ErrNotExist
		}
		for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.directories)) {
			if path != directory && filepath.Dir(path) == directory {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	return names, err
}

// SyncDirectory implements vfs.FS.
func (m *FS) SyncDirectory(directory string) error {
	directory = filepath.Clean(directory)
	return m.run("sync", directory, true, func() error {
		if !m.directories[directory] {
			return fs.ErrNotExist
		}
		maps.DeleteFunc(m.durableFiles, func(path string, _ *inode) bool { return filepath.Dir(path) == directory })
		for path, node := range m.files {
			if filepath.Dir(path) == directory {
				m.durableFiles[path] = node
			}
		}
		return nil
	})
}

// GetFreeBytes implements vfs.FS.
func (m *FS) GetFreeBytes(directory string) (freeBytes uint64, err error) {
	err = m.run("statfs", directory, false, func() error {
		freeBytes = uint64(m.computeFreeBytes())
		return nil
	})
	return freeBytes, err
}

// GetOrigin implements vfs.FS. It tracks no ChangeTime.
func (m *FS) GetOrigin(path string) (origin vfs.FileOrigin, err error) {
	err = m.run("statx", path, false, func() error {
		node := m.files[filepath.Clean(path)]
		if node == nil {
			return fs.ErrNotExist
		}
		origin = vfs.FileOrigin{FileID: strconv.FormatInt(node.birthTime.UnixNano(), 10), MountID: strconv.Itoa(m.rebootCount)}
		return nil
	})
	return origin, err
}

type lock struct {
	owner     *FS
	directory string
}

func (l lock) Close() error {
	return l.owner.run("unlock", l.directory, false, func() error {
		delete(l.owner.locks, l.directory)
		return nil
	})
}

// Lock implements vfs.FS.
func (m *FS) Lock(directory string) (io.Closer, error) {
	directory = filepath.Clean(directory)
	err := m.run("lock", directory, false, func() error {
		if !m.directories[directory] {
			return fs.ErrNotExist
		}
		if m.locks[directory] {
			return vfs.ErrLocked
		}
		m.locks[directory] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	return lock{m, directory}, nil
}

type file struct {
	owner            *FS
	path             string
	node             *inode
	offset           int64
	writable, closed bool
}

func (f *file) run(operation string, modifies bool, action func() error) error {
	return f.owner.run(operation, f.path, modifies, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.run("write", true, func() error {
		if !f.writable {
			return syscall.EBADF
		}
		if f.node.isShared && offset < int64(len(f.node.durableContent)) {
			f.node.durableContent, f.node.isShared = slices.Clone(f.node.durableContent), false
		}
		if growthBytes := offset + int64(len(data)) - int64(len(f.node.content)); growthBytes > 0 {
			if growthBytes > f.owner.computeFreeBytes() {
				return syscall.ENOSPC
			}
			sizeBytes := len(f.node.content) + int(growthBytes)
			if sizeBytes > cap(f.node.content) { // append grows a large slice by only a quarter, and each copy is slow under the race detector.
				f.node.content = append(make([]byte, 0, max(sizeBytes, 2*cap(f.node.content))), f.node.content...)
			}
			f.node.content = f.node.content[:sizeBytes]
		}
		byteCount = copy(f.node.content[offset:], data)
		f.node.markDirty(offset, offset+int64(byteCount))
		return nil
	})
	return byteCount, err
}

func (f *file) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.run("read", false, func() error {
		byteCount = copy(data, f.node.content[min(offset, int64(len(f.node.content))):])
		if byteCount < len(data) {
			return io.EOF
		}
		return nil
	})
	return byteCount, err
}

func (f *file) Sync() error {
	return f.run("sync", true, func() error {
		f.node.sync()
		return nil
	})
}

func (f *file) Size() (sizeBytes int64, err error) {
	err = f.run("stat", false, func() error {
		sizeBytes = int64(len(f.node.content))
		return nil
	})
	return sizeBytes, err
}

func (f *file) Close() error {
	return f.run("close", false, func() error {
		f.closed = true
		f.owner.openFileCount--
		return nil
	})
}
