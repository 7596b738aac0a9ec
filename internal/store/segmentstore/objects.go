package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/storeclient"
)

const (
	objectDirectoryName = "objects"
	objectSuffix        = ".bucket"
	// partialSuffix ends the name of an interrupted transfer, which a later one may resume.
	partialSuffix = ".partial"
	// orphanTimeout is how long an object, or a part of one, waits for its segment.
	orphanTimeout = 10 * time.Minute
)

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

// objectTable holds the objects of a store.
type objectTable struct {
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

func (s *Store) getObjectPath(name string) string {
	return filepath.Join(s.options.Directory, objectDirectoryName, name)
}

func (s *Store) loadObjects() error {
	t := &s.objects
	t.sizes, t.useTimes, t.writing = map[segment.ObjectID]int64{}, map[segment.ObjectID]time.Time{}, map[objectFile]chan struct{}{}
	t.checkpointBytes = map[chain.Sequence]int64{}
	names, err := s.options.FS.List(s.getObjectPath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if file, isValid := parseObjectName(name); isValid && filepath.Ext(name) == objectSuffix {
			t.setSize(file.id, file.sizeBytes)
		} else if filepath.Ext(name) == vfs.TemporarySuffix {
			_ = s.options.FS.Remove(s.getObjectPath(name)) // otherwise the next Open tries again
		}
	}
	// A process that was killed may have renamed files without syncing the directory.
	return errors.Join(err, vfs.IgnoreReadOnly(s.options.FS.SyncDirectory(s.getObjectPath(""))))
}

// setSize records an object, or with size 0 its removal. It requires the mutex.
func (t *objectTable) setSize(id segment.ObjectID, sizeBytes int64) {
	t.storedBytes += sizeBytes - t.sizes[id]
	t.checkpointBytes[id.Checkpoint] += sizeBytes - t.sizes[id]
	if t.sizes[id] = sizeBytes; sizeBytes == 0 {
		delete(t.sizes, id)
	}
}

func (t *objectTable) getStoredBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.storedBytes
}

// GetObjectSize returns the size of the file of an object, or 0 if the store lacks it.
func (s *Store) GetObjectSize(id segment.ObjectID) int64 {
	s.objects.mutex.Lock()
	defer s.objects.mutex.Unlock()
	return s.objects.sizes[id]
}

// keepObject restarts the orphanTimeout of an object.
func (s *Store) keepObject(id segment.ObjectID) {
	s.objects.mutex.Lock()
	defer s.objects.mutex.Unlock()
	s.objects.useTimes[id] = time.Now()
}

// readObject calls read with the file of an object and with the bucket file within it.
func (s *Store) readObject(id segment.ObjectID, read func(object, bucket *io.SectionReader) error) error {
	held := objectFile{id, s.GetObjectSize(id)}
	file, err := s.options.FS.Open(s.getObjectPath(held.getName(objectSuffix)))
	if err != nil {
		return err
	}
	defer file.Close()
	bucket, err := segment.OpenObject(id, file, held.sizeBytes)
	if err != nil {
		return err
	}
	return read(io.NewSectionReader(file, 0, held.sizeBytes), bucket)
}

// readObjects calls read with the file of each object of a segment.
func (s *Store) readObjects(source *segment.Reader, read func(id segment.ObjectID, object io.Reader) error) error {
	ids, err := source.ListObjects()
	for i := 0; i < len(ids) && err == nil; i++ {
		err = s.readObject(ids[i], func(object, _ *io.SectionReader) error { return read(ids[i], object) })
	}
	return err
}

// requireObjects returns storeclient.ErrMissingObject unless the store has every object of source.
func (s *Store) requireObjects(source *segment.Reader) error {
	ids, err := source.ListObjects()
	for i := 0; i < len(ids) && err == nil; i++ {
		s.keepObject(ids[i])
		if err = s.readObject(ids[i], func(_, _ *io.SectionReader) error { return nil }); isDamage(err) {
			return fmt.Errorf("%w: %s", storeclient.ErrMissingObject, ids[i])
		}
	}
	return err
}

// ReadFile is ReadInScope for a file of the segment that contains checkpoint. It opens the object of a
// bucket that has one, so file.External is set only for a merge. A damaged object is damage of its segment.
func (s *Store) ReadFile(ctx context.Context, scope Scope, checkpoint chain.Sequence, name archive.File, read func(file segment.File) error) error {
	return s.ReadInScope(scope, checkpoint, func(source *segment.Reader) error {
		file, err := source.OpenFileContext(ctx, name)
		if err != nil {
			return err
		}
		if file.External == nil || file.External.Storage != segment.StorageObject {
			return read(file)
		}
		return s.readObject(file.External.GetObjectID(), func(_, bucket *io.SectionReader) error { return read(segment.File{SectionReader: bucket}) })
	})
}

// ListObjects returns the objects of the segment of exactly ledgers.
func (s *Store) ListObjects(ledgers chain.Range) (ids []segment.ObjectID, err error) {
	held := s.findExact(ledgers)
	if held == nil {
		return nil, ErrNotHeld
	}
	err = s.readUncached(held, func(opened *handle) (err error) {
		ids, err = opened.reader.ListObjects()
		return err
	})
	return ids, s.handleReadError(held, err)
}

// WriteObject writes an object to output from offset, a multiple of segment.ObjectPageBytes,
// and calls start with its whole size first. It stops at the first damaged page.
func (s *Store) WriteObject(id segment.ObjectID, offset int64, output io.Writer, start func(sizeBytes int64)) error {
	return s.Read(id.Checkpoint, func(source *segment.Reader) error {
		if ids, err := source.ListObjects(); err != nil || !slices.Contains(ids, id) || start == nil {
			return errors.Join(err, ErrNotHeld)
		}
		return s.readObject(id, func(object, _ *io.SectionReader) error {
			if offset < 0 || offset > object.Size() || offset%segment.ObjectPageBytes != 0 {
				return fmt.Errorf("offset %d is not the start of a page of object %s", offset, id)
			}
			start(object.Size())
			start = nil // Read must not repeat the output with another segment.
			return segment.CopyObjectPages(output, io.NewSectionReader(object, offset, object.Size()-offset), id, offset)
		})
	})
}

// HoldsObject rereads an object and reports whether all its pages are intact. If its segment is quarantined, the bucket
// must have its hash too: an object of another hash may be the damage, and the new copy of the segment must not keep it.
func (s *Store) HoldsObject(id segment.ObjectID) bool {
	s.keepObject(id)
	return s.readObject(id, func(object, _ *io.SectionReader) error {
		if s.isQuarantined(id.Checkpoint) {
			return segment.CheckObject(id, object)
		}
		return segment.CopyObjectPages(io.Discard, object, id, 0)
	}) == nil
}

// adoptObjects adds the objects whose files have appeared since Open, unless the store
// has an intact copy of another size. It returns the files that such a copy replaces.
func (s *Store) adoptObjects(names []string) (replaced map[objectFile]bool) {
	replaced = map[objectFile]bool{}
	for _, name := range names {
		file, isValid := parseObjectName(name)
		switch held := (objectFile{file.id, s.GetObjectSize(file.id)}); {
		case !isValid || filepath.Ext(name) != objectSuffix || held == file:
		case s.verifyObjectFile(held) == nil:
			replaced[file] = true
		case s.verifyObjectFile(file) == nil && s.options.FS.SyncDirectory(s.getObjectPath("")) == nil:
			s.objects.mutex.Lock()
			s.objects.setSize(file.id, file.sizeBytes)
			s.objects.mutex.Unlock()
		}
	}
	return replaced
}

// verifyObjectFile returns nil if the file of object is complete, intact and synced.
func (s *Store) verifyObjectFile(object objectFile) error {
	file, err := s.options.FS.Open(s.getObjectPath(object.getName(objectSuffix)))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := segment.OpenObject(object.id, file, object.sizeBytes); err != nil {
		return err
	}
	if err := segment.CopyObjectPages(io.Discard, io.NewSectionReader(file, 0, object.sizeBytes), object.id, 0); err != nil {
		return err
	}
	return file.Sync()
}

// removeOrphans deletes the objects that no held, quarantined or foreign segment contains, and
// the parts of abandoned transfers, once they have been unused for orphanTimeout. An object
// above replicatedLedger stays, since its segment may return or be proven again. It adopts returned objects first.
func (s *Store) removeOrphans(replicatedLedger chain.Sequence) {
	names, _ := s.options.FS.List(s.getObjectPath("")) // The next call tries again.
	t, foreignLedgers := &s.objects, s.listForeignLedgers()
	isReplaced, isKept := s.adoptObjects(names), map[segment.ObjectID]bool{}
	for _, name := range names {
		file, isValid := parseObjectName(name)
		if !isValid {
			continue
		}
		hasSegment := s.find(file.id.Checkpoint, func(ledgers chain.Range) bool { return ledgers.Contains(file.id.Checkpoint) }) != nil
		hasSegment = hasSegment || s.isQuarantined(file.id.Checkpoint) || foreignLedgers.Contains(uint32(file.id.Checkpoint))
		t.mutex.Lock()
		isMember := filepath.Ext(name) == objectSuffix && t.sizes[file.id] == file.sizeBytes
		switch useTime, isKnown := t.useTimes[file.id]; {
		case filepath.Ext(name) == objectSuffix && !isReplaced[file] && (hasSegment || file.id.Checkpoint > replicatedLedger):
		case !isKnown || t.writing[file] != nil:
			t.useTimes[file.id], isKept[file.id] = time.Now(), true
		case time.Since(useTime) > s.orphanTimeout && s.options.FS.Remove(s.getObjectPath(name)) == nil && isMember:
			t.setSize(file.id, 0)
		default:
			isKept[file.id] = true
		}
		t.mutex.Unlock()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.useTimes, func(id segment.ObjectID, _ time.Time) bool { return !isKept[id] })
}
