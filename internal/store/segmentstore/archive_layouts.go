package segmentstore

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"path/filepath"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// The file of a layout has the pages of an object. It is a cache: one that is absent, damaged or from another build is measured again.
const (
	layoutDirectoryName = "layouts"
	layoutSuffix        = ".layout"
)

func (s *Store) getLayoutPath(name string) string {
	return filepath.Join(s.options.Directory, layoutDirectoryName, name)
}

// LoadArchiveLayout returns the layout that MeasureArchiveLayout has saved for the present file of an object, or nil.
func (s *Store) LoadArchiveLayout(id segment.ObjectID) *segment.ArchiveLayout {
	content, err := vfs.ReadFile(s.options.FS, s.getLayoutPath(objectFile{id, s.GetObjectSize(id)}.getName(layoutSuffix)))
	if err != nil {
		return nil
	}
	var layout segment.ArchiveLayout
	file, err := segment.OpenObject(id, bytes.NewReader(content), int64(len(content)))
	if err != nil || gob.NewDecoder(file).Decode(&layout) != nil || !layout.IsOfThisBuild() {
		return nil
	}
	return &layout
}

// MeasureArchiveLayout reads the object of a held segment, compresses it unless it is a gzip file, and tries to save the layout.
// If the bucket lacks its hash, the segment is quarantined.
func (s *Store) MeasureArchiveLayout(ctx context.Context, id segment.ObjectID) (layout *segment.ArchiveLayout, _ error) {
	var measured objectFile
	err := s.Read(id.Checkpoint, func(source *segment.Reader) error {
		bucket, err := source.FindBucket(id.Hash)
		if err != nil || bucket.Storage != segment.StorageObject || bucket.GetObjectID() != id {
			return ErrNotHeld
		}
		return s.readObject(id, func(object, stored *io.SectionReader) error {
			input := bufio.NewReaderSize(stored, objectReadBytes)
			prefix, err := input.Peek(1)
			if err != nil {
				return err
			}
			measured = objectFile{id, object.Size()}
			if segment.IsArchiveFile(prefix) {
				layout, err = segment.MeasureVerbatimFile(ctx, input, id.Hash)
			} else {
				layout, err = segment.MeasureArchiveFile(ctx, input, id.Hash, bucket.SizeBytes)
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	if s.options.FS.MkdirAll(s.getLayoutPath("")) == nil {
		_ = vfs.Publish(s.options.FS, s.getLayoutPath(measured.getName(layoutSuffix)), func(output io.Writer) error { // It is a cache.
			return segment.WriteObject(output, id, func(file io.Writer) error {
				return gob.NewEncoder(file).Encode(layout)
			})
		})
	}
	return layout, nil
}

func (s *Store) removeOrphanLayouts() {
	names, _ := s.options.FS.List(s.getLayoutPath("")) // absent before the first layout
	for _, name := range names {
		if file, isValid := parseObjectName(name); !isValid || s.GetObjectSize(file.id) != file.sizeBytes {
			_ = s.options.FS.Remove(s.getLayoutPath(name)) // The next call tries again.
		}
	}
}
