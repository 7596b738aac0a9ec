// Package objectfiles keeps the objects of one store: the large buckets that lie in files beside
// their segments. An object arrives before its segment, so the package knows no segment of the store.
package objectfiles

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/localdisk"
)

const (
	directoryName = "objects"
	objectSuffix  = ".bucket"
	// partialSuffix ends the name of an interrupted transfer, which a later one may resume.
	partialSuffix = ".partial"
)

// ErrNotHeld reports that the directory has no usable file of an object.
var ErrNotHeld = errors.New("this store holds no such object")

// Options configures a Directory.
type Options struct {
	FS        vfs.FS
	Directory string // the store's directory
	Disk      *localdisk.Disk
	// IsQuarantined reports whether a segment with the ledger has failed a check. No lock of the Directory is held during the call.
	IsQuarantined func(chain.Sequence) bool
}

// Directory is the objects of one store. It is safe for concurrent use.
type Directory struct {
	options Options
	path    string

	mutex       sync.Mutex
	sizes       map[segment.ObjectID]int64
	storedBytes int64
	// checkpointBytes holds the sum of sizes for each segment.ObjectID.Checkpoint.
	checkpointBytes map[chain.Sequence]int64
	// useTimes holds when each object or part was last written or asked for by a sender, or else found.
	useTimes map[segment.ObjectID]time.Time
	writing  map[objectFile]chan struct{} // closed when the transfer that has a part open ends
	writers  []*objectWriter
}

// objectFile is a file of the object directory.
type objectFile struct {
	id        segment.ObjectID
	sizeBytes int64 // once it is complete
}

func (f objectFile) getName(suffix string) string {
	return fmt.Sprintf("%s-%d%s", f.id, f.sizeBytes, suffix)
}

func parseObjectName(name string) (file objectFile, isValid bool) {
	stem := strings.TrimSuffix(name, filepath.Ext(name))
	separator := max(strings.LastIndexByte(stem, '-'), 0)
	id, idError := segment.ParseObjectID(stem[:separator])
	sizeBytes, sizeError := strconv.ParseInt(strings.TrimPrefix(stem[separator:], "-"), 10, 64)
	return objectFile{id, sizeBytes}, idError == nil && sizeError == nil
}

// ParseFileName returns the ID in the name of a file of the directory.
func ParseFileName(name string) (id segment.ObjectID, isValid bool) {
	file, isValid := parseObjectName(name)
	return file.id, isValid
}

// Open lists the objects and removes the temporary files. The directory is created with its first object.
func Open(options Options) (*Directory, error) {
	d := &Directory{
		options: options, path: filepath.Join(options.Directory, directoryName),
		sizes: map[segment.ObjectID]int64{}, checkpointBytes: map[chain.Sequence]int64{},
		useTimes: map[segment.ObjectID]time.Time{}, writing: map[objectFile]chan struct{}{},
	}
	names, err := options.FS.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return d, nil
	}
	for _, name := range names {
		switch filepath.Ext(name) {
		case objectSuffix:
			if file, isValid := parseObjectName(name); isValid {
				d.setSize(file.id, file.sizeBytes)
			}
		case vfs.TemporarySuffix:
			_ = options.FS.Remove(d.getPath(name)) // otherwise the next Open tries again
		}
	}
	// A process that was killed may have renamed files without syncing the directory.
	return d, errors.Join(err, vfs.IgnoreReadOnly(options.FS.SyncDirectory(d.path)))
}

func (d *Directory) getPath(name string) string { return filepath.Join(d.path, name) }

// GetObjectPath returns the path of the complete file of an object.
func (d *Directory) GetObjectPath(id segment.ObjectID, sizeBytes int64) string {
	return d.getPath(objectFile{id, sizeBytes}.getName(objectSuffix))
}

// ListPaths returns the path of every object.
func (d *Directory) ListPaths() (paths []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, sizeBytes := range d.sizes {
		paths = append(paths, d.GetObjectPath(id, sizeBytes))
	}
	return paths
}

// ListDeleted returns the objects whose files are gone, or nothing if the directory cannot be listed.
func (d *Directory) ListDeleted() (ids []segment.ObjectID) {
	d.mutex.Lock()
	sizes := maps.Clone(d.sizes) // before the listing, which an object that arrives meanwhile would miss
	d.mutex.Unlock()
	names, err := vfs.ListIfExists(d.options.FS, d.path)
	if err != nil {
		return nil
	}
	slices.Sort(names)
	for id, sizeBytes := range sizes {
		if _, isPresent := slices.BinarySearch(names, objectFile{id, sizeBytes}.getName(objectSuffix)); !isPresent {
			ids = append(ids, id)
		}
	}
	return ids
}

// setSize records an object, or with size 0 its removal. It requires the mutex.
func (d *Directory) setSize(id segment.ObjectID, sizeBytes int64) {
	d.storedBytes += sizeBytes - d.sizes[id]
	d.checkpointBytes[id.Checkpoint] += sizeBytes - d.sizes[id]
	d.sizes[id] = sizeBytes
	if sizeBytes == 0 {
		delete(d.sizes, id)
	}
}

// SumObjectBytes returns the size of the objects of the checkpoints in ledgers.
func (d *Directory) SumObjectBytes(ledgers chain.Range) (sizeBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		sizeBytes += d.checkpointBytes[checkpoint]
	}
	return sizeBytes
}

// GetStoredBytes returns the size of all objects.
func (d *Directory) GetStoredBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.storedBytes
}

// GetObjectSize returns the size of the file of an object, or 0 if the store lacks it.
func (d *Directory) GetObjectSize(id segment.ObjectID) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sizes[id]
}

// keepObject restarts the timeout of RemoveOrphans of an object.
func (d *Directory) keepObject(id segment.ObjectID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.useTimes[id] = time.Now()
}
