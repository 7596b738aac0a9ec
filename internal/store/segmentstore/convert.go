package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/objectfiles"
)

// conversionCoreDivisor leaves most cores to queries.
const conversionCoreDivisor = 4

// Converter is the migration of a store's segments to the current format. It runs beside the store, which does not depend on it.
type Converter struct {
	store            *Store
	unconvertedCount atomic.Int64

	startMutex   sync.Mutex // held to start a conversion
	running      sync.WaitGroup
	runningBytes atomic.Int64 // of the segments that are being converted
}

// NewConverter returns the converter of store, which must have no other.
func NewConverter(store *Store) *Converter { return &Converter{store: store} }

// CountUnconverted returns the number of segments that may still have an earlier format version.
func (c *Converter) CountUnconverted() int { return int(c.unconvertedCount.Load()) }

// ConvertSegments rewrites each segment of an earlier format version or with the key of a clone source, and returns how many it
// has replaced. Each needs free space for only itself, and one that fails is left for the next call.
// It also proves the page checksums of each segment that has none.
//
// Order: write and sync the objects and the new file, check them, rename the file,
// sync the directory, delete the old file. Open keeps either file if it finds both.
func (c *Converter) ConvertSegments(ctx context.Context) (convertedCount int) {
	s := c.store
	hasWork := s.hasUncheckedFormat.Swap(false)
	if !hasWork {
		return 0
	}
	entries := slices.DeleteFunc(s.table.listEntries(), func(held *entry) bool { return held.isCurrentFormat.Load() })
	c.unconvertedCount.Store(int64(len(entries)))
	var replacedCount atomic.Int64
	var firstError atomic.Pointer[error]
	var group errgroup.Group
	group.SetLimit(max(machine.GetCoreCount()/conversionCoreDivisor, 1))
	for _, held := range entries {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			isReplaced, err := c.convertSegment(ctx, held)
			if isReplaced {
				replacedCount.Add(1)
			}
			if err == nil || errors.Is(err, ErrNotHeld) {
				c.unconvertedCount.Add(-1)
			} else {
				err = fmt.Errorf("convert segment %s to format version %d: %w", held.id.Range, segment.FormatVersion, err)
				firstError.CompareAndSwap(nil, &err)
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	if err := firstError.Load(); err != nil && ctx.Err() == nil {
		s.hasUncheckedFormat.Store(true)
		s.problems.report(nil, *err)
	}
	return int(replacedCount.Load())
}

func (c *Converter) convertSegment(ctx context.Context, held *entry) (isReplaced bool, _ error) {
	s := c.store
	opened, err := s.files.openFile(s.files.getPath(held), held) // The result of a conversion is checked, so its source needs no proof.
	if err != nil {
		return false, s.handleReadError(held, err)
	}
	defer opened.release()
	if hasCurrentFormat(opened.reader) {
		_, err := s.checksums.loadChecksums(held, opened.reader) // so that no query waits for their proof
		held.isCurrentFormat.Store(err == nil)
		return false, s.handleReadError(held, err)
	}
	if opened.reader.HasUnredactedSource() { // Its pages are copied as they are.
		opened.reader = s.checksums.bindChecksums(held, opened.reader)
	}
	release, err := c.reserveConversionSpace(held.sizeBytes)
	if err != nil {
		return false, err
	}
	defer release()
	temporaryPath := filepath.Join(s.files.directory, s.Disk.NewTemporaryName())
	added, checksums, err := c.writeConverted(ctx, opened.reader, temporaryPath)
	if err == nil {
		added.id = held.id
		err = c.replaceEntry(held, added, temporaryPath, checksums)
	}
	if err != nil {
		_ = s.options.FS.Remove(temporaryPath) // otherwise the next Open removes it
		// Only a check of the old file itself may blame it.
		if _, oldError := s.validate(held, io.Discard); errors.Is(oldError, ErrNotHeld) {
			return false, oldError
		}
	}
	return err == nil, err
}

// hasCurrentFormat reports whether the file of source needs no conversion.
func hasCurrentFormat(source *segment.Reader) bool {
	return source.Info().FormatVersion == segment.FormatVersion && !source.HasUnredactedSource()
}

// reserveConversionSpace waits until sizeBytes fit beside the conversions in progress, and fails if they do not fit alone.
func (c *Converter) reserveConversionSpace(sizeBytes int64) (release func(), _ error) {
	s := c.store
	c.startMutex.Lock()
	defer c.startMutex.Unlock()
	for {
		otherBytes := c.runningBytes.Load()
		freeBytes, err := s.options.FS.GetFreeBytes(s.options.Directory)
		if err != nil { // If the free space is unknown, the write decides.
			break
		}
		if freeBytes >= s.Disk.ComputeRequiredBytes(otherBytes+sizeBytes) {
			break
		}
		if otherBytes == 0 {
			return nil, fmt.Errorf("it needs %d free bytes in %s", s.Disk.ComputeRequiredBytes(sizeBytes), s.options.Directory)
		}
		c.running.Wait()
	}
	c.runningBytes.Add(sizeBytes)
	c.running.Add(1)
	return func() {
		c.runningBytes.Add(-sizeBytes)
		c.running.Done()
	}, nil
}

// writeConverted leaves a checked and synced conversion of source at path, and publishes its objects.
func (c *Converter) writeConverted(ctx context.Context, source *segment.Reader, path string) (*entry, segment.PageChecksums, error) {
	s := c.store
	file, err := s.options.FS.Create(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close() // Sync has reported any write error
	var objects []*objectfiles.PendingObject
	defer func() {
		for _, object := range objects {
			object.Close()
		}
	}()
	createObject := func(id segment.ObjectID) (io.Writer, error) {
		object, err := s.Objects.CreatePendingObject(id)
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
		return object, nil
	}
	if source.Info().FormatVersion == segment.FormatVersion {
		err = source.CopyRedacted(file, func(int64) {})
	} else {
		_, err = source.Convert(ctx, file, createObject)
	}
	for i := 0; i < len(objects) && err == nil; i++ {
		err = objects[i].Publish()
	}
	added := new(entry)
	if err == nil {
		added.sizeBytes, err = syncFile(file)
	}
	if err != nil {
		return nil, nil, err
	}
	converted, err := segment.Open(file, added.sizeBytes)
	if err != nil {
		return nil, nil, err
	}
	if !converted.Info().Receipt.Equal(&source.Info().Receipt) {
		return nil, nil, errors.New("the converted segment has another receipt")
	}
	added.isCurrentFormat.Store(true)
	checksums, err := s.checker.proveContent(ctx, converted)
	return added, checksums, err
}

func syncFile(file vfs.File) (sizeBytes int64, _ error) {
	if err := file.Sync(); err != nil {
		return 0, err
	}
	return file.Size()
}

// replaceEntry publishes the file at temporaryPath, which has the content of held.
func (c *Converter) replaceEntry(held, added *entry, temporaryPath string, checksums segment.PageChecksums) error {
	s := c.store
	rangeMutex := s.getRangeMutex(held.id.Range)
	rangeMutex.Lock()
	defer rangeMutex.Unlock()
	if !s.table.isMember(held) {
		return ErrNotHeld
	}
	if err := s.files.renameDurably(temporaryPath, s.files.getPath(added)); err != nil {
		return err
	}
	s.table.replace(held, added, func() { s.checksums.unsaved.add(added, checksums) })
	s.handles.remove(held)
	if added.sizeBytes != held.sizeBytes {
		_ = s.options.FS.Remove(s.files.getPath(held)) // otherwise the next Open removes one of the two
	}
	return nil
}
