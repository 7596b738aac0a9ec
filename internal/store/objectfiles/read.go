package objectfiles

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"ledgersync/internal/platform/tail"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/storeclient"
)

const objectReadBytes = 1 << 20

// ReadObject calls read with the file of an object and with the bucket file within it.
func (d *Directory) ReadObject(id segment.ObjectID, read func(object, bucket *io.SectionReader) error) error {
	held := objectFile{id, d.GetObjectSize(id)}
	file, err := d.options.FS.Open(d.GetObjectPath(held.id, held.sizeBytes))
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

// ReadObjects calls read with the file of each object of a segment.
func (d *Directory) ReadObjects(source *segment.Reader, read func(id segment.ObjectID, object io.Reader) error) error {
	ids, err := source.ListObjects()
	for i := 0; i < len(ids) && err == nil; i++ {
		err = d.ReadObject(ids[i], func(object, _ *io.SectionReader) error { return read(ids[i], object) })
	}
	return err
}

// RequireObjects returns storeclient.ErrMissingObject unless the store has every object of source.
func (d *Directory) RequireObjects(source *segment.Reader) (objectCount int, _ error) {
	ids, err := source.ListObjects()
	for i := 0; i < len(ids) && err == nil; i++ {
		d.keepObject(ids[i])
		err = d.ReadObject(ids[i], func(_, _ *io.SectionReader) error { return nil })
		if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
			return 0, fmt.Errorf("%w: %s", storeclient.ErrMissingObject, ids[i])
		}
	}
	return len(ids), err
}

// HoldsObject rereads an object and reports whether all its pages are intact. If its segment is quarantined, the bucket
// must have its hash too: an object of another hash may be the damage, and the new copy of the segment must not keep it.
func (d *Directory) HoldsObject(id segment.ObjectID) bool {
	d.keepObject(id)
	return d.ReadObject(id, func(object, _ *io.SectionReader) error {
		if d.options.IsQuarantined(id.Checkpoint) {
			return segment.CheckObject(id, object)
		}
		return segment.CopyObjectPages(io.Discard, object, id, 0)
	}) == nil
}

// ObjectFile is the file of an object, whose segment need not be held. Its pages are not verified.
type ObjectFile struct {
	vfs.File
	// Progress is set if CreateObject is still writing the file, and otherwise SizeBytes.
	Progress  *tail.Progress
	SizeBytes int64
}

// OpenObjectFile returns the file of an object, which the caller closes. It fails for a stored object of a quarantined
// segment unless isVerified, which means that HoldsObject has accepted it or CreateObject has just written it.
func (d *Directory) OpenObjectFile(id segment.ObjectID, isVerified bool) (ObjectFile, error) {
	d.keepObject(id)
	d.mutex.Lock()
	writers := slices.Clone(d.writers)
	d.mutex.Unlock()
	for _, writer := range writers {
		if writer.id != id {
			continue
		}
		if writer.followedPath == "" { // Only an encoding is followed.
			continue
		}
		if file, err := d.options.FS.Open(writer.followedPath); err == nil { // It may have been renamed.
			return ObjectFile{File: file, Progress: &writer.written}, nil
		}
	}
	held := objectFile{id, d.GetObjectSize(id)}
	if held.sizeBytes == 0 {
		return ObjectFile{}, ErrNotHeld
	}
	if !isVerified && d.options.IsQuarantined(id.Checkpoint) { // The object may be the damage.
		return ObjectFile{}, ErrNotHeld
	}
	file, err := d.options.FS.Open(d.GetObjectPath(held.id, held.sizeBytes))
	return ObjectFile{File: file, SizeBytes: held.sizeBytes}, err
}

// ReadBucketObject calls read with the bucket file of any object with hash, whose segment need not be held, or returns ErrNotHeld.
func (d *Directory) ReadBucketObject(hash chain.Hash, read func(file io.Reader, sizeBytes int64) error) error {
	var found segment.ObjectID
	d.mutex.Lock()
	for id := range d.sizes {
		if id.Hash == hash {
			found = id
		}
	}
	d.mutex.Unlock()
	if found.Hash != hash {
		return ErrNotHeld
	}
	// Each read of the file checks whole pages.
	return d.ReadObject(found, func(_, file *io.SectionReader) error {
		return read(bufio.NewReaderSize(file, objectReadBytes), file.Size())
	})
}

type sectionFile struct {
	*io.SectionReader
	io.Closer
}

// OpenRawObject opens an object from offset, with or without its segment, and returns its whole size.
func (d *Directory) OpenRawObject(id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	held := objectFile{id, d.GetObjectSize(id)}
	file, err := d.options.FS.Open(d.GetObjectPath(held.id, held.sizeBytes))
	if err != nil {
		return nil, 0, err
	}
	return sectionFile{io.NewSectionReader(file, offset, held.sizeBytes-offset), file}, held.sizeBytes, nil
}

// WriteObject writes an object to output from offset, a multiple of segment.ObjectPageBytes,
// and calls start with its whole size first. It stops at the first damaged page.
func (d *Directory) WriteObject(id segment.ObjectID, offset int64, output io.Writer, start func(sizeBytes int64)) error {
	return d.ReadObject(id, func(object, _ *io.SectionReader) error {
		if !isPageStart(offset, object.Size()) {
			return fmt.Errorf("offset %d is not the start of a page of object %s", offset, id)
		}
		start(object.Size())
		return segment.CopyObjectPages(output, io.NewSectionReader(object, offset, object.Size()-offset), id, offset)
	})
}

func isPageStart(offset, maxOffset int64) bool {
	return offset >= 0 && offset <= maxOffset && offset%segment.ObjectPageBytes == 0
}
