package objectfiles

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

func (d *Directory) getLayoutPath(name string) string {
	return filepath.Join(d.options.Directory, layoutDirectoryName, name)
}

// LoadArchiveLayout returns the layout that MeasureArchiveLayout has saved for the present file of an object, or nil.
func (d *Directory) LoadArchiveLayout(id segment.ObjectID) *segment.ArchiveLayout {
	content, err := vfs.ReadFile(d.options.FS, d.getLayoutPath(objectFile{id, d.GetObjectSize(id)}.getName(layoutSuffix)))
	if err != nil {
		return nil
	}
	var layout segment.ArchiveLayout
	file, err := segment.OpenObject(id, bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil
	}
	if err := gob.NewDecoder(file).Decode(&layout); err != nil {
		return nil
	}
	if !layout.IsOfThisBuild() {
		return nil
	}
	return &layout
}

// MeasureArchiveLayout reads an object whose bucket has bucketBytes, compresses it unless it is a gzip file, and tries to save the layout.
func (d *Directory) MeasureArchiveLayout(ctx context.Context, id segment.ObjectID, bucketBytes int64) (*segment.ArchiveLayout, error) {
	var layout *segment.ArchiveLayout
	var measured objectFile
	err := d.ReadObject(id, func(object, stored *io.SectionReader) error {
		input := bufio.NewReaderSize(stored, objectReadBytes)
		prefix, err := input.Peek(1)
		if err != nil {
			return err
		}
		measured = objectFile{id, object.Size()}
		if segment.IsArchiveFile(prefix) {
			layout, err = segment.MeasureVerbatimFile(ctx, input, id.Hash)
		} else {
			layout, err = segment.MeasureArchiveFile(ctx, input, id.Hash, bucketBytes)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	_ = d.saveLayout(measured, layout) // It is a cache.
	return layout, nil
}

func (d *Directory) saveLayout(measured objectFile, layout *segment.ArchiveLayout) error {
	if err := d.options.FS.MkdirAll(d.getLayoutPath("")); err != nil {
		return err
	}
	return vfs.Publish(d.options.FS, d.getLayoutPath(measured.getName(layoutSuffix)), func(output io.Writer) error {
		return segment.WriteObject(output, measured.id, func(file io.Writer) error { return gob.NewEncoder(file).Encode(layout) })
	})
}

// RemoveOrphanLayouts deletes the layouts without an object.
func (d *Directory) RemoveOrphanLayouts() {
	names, _ := d.options.FS.List(d.getLayoutPath("")) // absent before the first layout
	for _, name := range names {
		if file, isValid := parseObjectName(name); !isValid || d.GetObjectSize(file.id) != file.sizeBytes {
			_ = d.options.FS.Remove(d.getLayoutPath(name)) // The next call tries again.
		}
	}
}
