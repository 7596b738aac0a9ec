package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// conversionCoreDivisor leaves most cores to queries.
const conversionCoreDivisor = 4

// CountUnconverted returns the number of segments that may still have an earlier format version.
func (s *Store) CountUnconverted() int { return int(s.unconvertedCount.Load()) }

// ConvertSegments rewrites each segment of an earlier format version or with the key of a clone source, and returns how many it
// has replaced. Each needs free space for only itself, and one that fails is left for the next call.
// It also proves the page checksums of each segment that has none.
//
// Order: write and sync the objects and the new file, check them, rename the file,
// sync the directory, delete the old file. Open keeps either file if it finds both.
func (s *Store) ConvertSegments(ctx context.Context) (convertedCount int) {
	if !s.mayHaveOldFormat.Swap(false) {
		return 0
	}
	entries := slices.DeleteFunc(s.listEntries(), func(held *entry) bool { return held.isCurrentFormat.Load() })
	s.unconvertedCount.Store(int64(len(entries)))
	var replacedCount atomic.Int64
	var firstError atomic.Pointer[error]
	var group errgroup.Group
	group.SetLimit(max(machine.GetCoreCount()/conversionCoreDivisor, 1))
	for _, held := range entries {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			isReplaced, err := s.convertSegment(ctx, held)
			if isReplaced {
				replacedCount.Add(1)
			}
			if err == nil || errors.Is(err, ErrNotHeld) {
				s.unconvertedCount.Add(-1)
			} else {
				firstError.CompareAndSwap(nil, new(fmt.Errorf("convert segment %s to format version %d: %w", held.id.Range, segment.FormatVersion, err)))
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	if err := firstError.Load(); err != nil && ctx.Err() == nil {
		s.mayHaveOldFormat.Store(true)
		s.reportProblem(nil, *err)
	}
	return int(replacedCount.Load())
}

func (s *Store) convertSegment(ctx context.Context, held *entry) (isReplaced bool, _ error) {
	opened, err := s.openFile(s.getPath(held), held) // The result of a conversion is checked, so its source needs no proof.
	if err != nil {
		return false, s.handleReadError(held, err)
	}
	defer opened.release()
	if opened.reader.Info().FormatVersion == segment.FormatVersion && !opened.reader.HasUnredactedSource() {
		_, err := s.loadChecksums(held, opened.reader) // so that no query waits for their proof
		held.isCurrentFormat.Store(err == nil)
		return false, s.handleReadError(held, err)
	}
	if opened.reader.HasUnredactedSource() { // Its pages are copied as they are.
		opened.reader = s.bindChecksums(held, opened.reader)
	}
	release, err := s.reserveConversionSpace(held.sizeBytes)
	if err != nil {
		return false, err
	}
	defer release()
	temporaryPath := filepath.Join(s.segmentDirectory, s.getTemporaryName())
	added, checksums, err := s.writeConverted(ctx, opened.reader, temporaryPath)
	if err == nil {
		added.id = held.id
		err = s.replaceEntry(held, added, temporaryPath, checksums)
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

// reserveConversionSpace waits until sizeBytes fit beside the conversions in progress, and fails if they do not fit alone.
func (s *Store) reserveConversionSpace(sizeBytes int64) (release func(), _ error) {
	s.conversionMutex.Lock()
	defer s.conversionMutex.Unlock()
	for {
		otherBytes := s.conversionBytes.Load()
		freeBytes, err := s.options.FS.GetFreeBytes(s.options.Directory)
		if err != nil || freeBytes >= s.computeRequiredBytes(otherBytes+sizeBytes) { // If it is unknown, the write decides.
			break
		}
		if otherBytes == 0 {
			return nil, fmt.Errorf("it needs %d free bytes in %s", s.computeRequiredBytes(sizeBytes), s.options.Directory)
		}
		s.conversions.Wait()
	}
	s.conversionBytes.Add(sizeBytes)
	s.conversions.Add(1)
	return func() {
		s.conversionBytes.Add(-sizeBytes)
		s.conversions.Done()
	}, nil
}

// writeConverted leaves a checked and synced conversion of source at path, and publishes its objects.
func (s *Store) writeConverted(ctx context.Context, source *segment.Reader, path string) (*entry, segment.PageChecksums, error) {
	file, err := s.options.FS.Create(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close() // Sync has reported any write error
	type pendingObject struct {
		id   segment.ObjectID
		path string
		file vfs.File
	}
	var objects []pendingObject
	defer func() {
		for _, object := range objects {
			_, _ = object.file.Close(), s.options.FS.Remove(object.path) // A published one has another name.
		}
	}()
	createObject := func(id segment.ObjectID) (_ io.Writer, err error) {
		object := pendingObject{id: id, path: s.getObjectPath(s.getTemporaryName())}
		if object.file, err = s.openObjectFile(object.path); err == nil {
			objects = append(objects, object)
		}
		return object.file, err
	}
	if source.Info().FormatVersion == segment.FormatVersion {
		err = source.CopyRedacted(file, func(int64) {})
	} else {
		_, err = source.Convert(ctx, file, createObject)
	}
	for i := 0; i < len(objects) && err == nil; i++ {
		added := objectFile{id: objects[i].id}
		if added.sizeBytes, err = syncFile(objects[i].file); err == nil {
			err = s.publishObject(objects[i].path, added)
		}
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
	checksums, err := s.proveContent(ctx, converted)
	return added, checksums, err
}

func syncFile(file vfs.File) (sizeBytes int64, _ error) {
	if err := file.Sync(); err != nil {
		return 0, err
	}
	return file.Size()
}

// replaceEntry publishes the file at temporaryPath, which has the content of held.
func (s *Store) replaceEntry(held, added *entry, temporaryPath string, checksums segment.PageChecksums) error {
	rangeMutex := s.getRangeMutex(held.id.Range)
	rangeMutex.Lock()
	defer rangeMutex.Unlock()
	if s.findExact(held.id.Range) != held {
		return ErrNotHeld
	}
	if err := s.renameDurably(temporaryPath, s.getPath(added)); err != nil {
		return err
	}
	s.mutex.Lock()
	group := s.entries[s.options.Identity.SegmentSize.Index(held.id.Range.First)]
	added.isStitched.Store(held.isStitched.Load())
	s.unsaved.add(added, checksums)
	group[slices.Index(group, held)] = added
	s.storedBytes += added.sizeBytes - held.sizeBytes
	s.mutex.Unlock()
	s.handles.remove(held)
	if added.sizeBytes != held.sizeBytes {
		_ = s.options.FS.Remove(s.getPath(held)) // otherwise the next Open removes one of the two
	}
	return nil
}
