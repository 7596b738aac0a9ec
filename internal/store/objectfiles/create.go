package objectfiles

import (
	"io"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/localdisk"
)

// CreateObject stores the object whose bucket file write produces, and returns nil once it is durable. write must fail unless
// the bucket is proven. From its start, OpenObjectFile gives the object. expectedBytes is the size of the file, if positive.
// It returns an error of write as it is. Other errors match those of package storeclient.
func (d *Directory) CreateObject(id segment.ObjectID, expectedBytes int64, write func(file io.Writer) error) error {
	return d.addObject(id, expectedBytes, true, func(announcement, object io.Writer) error {
		return segment.WriteObject(object, id, func(file io.Writer) error { return write(io.MultiWriter(announcement, file)) })
	})
}

// ReceiveObject is CreateObject for the pages of an ObjectFile of another store.
func (d *Directory) ReceiveObject(id segment.ObjectID, expectedBytes int64, source io.Reader) error {
	return d.addObject(id, expectedBytes, false, func(announcement, object io.Writer) error {
		return segment.CopyObjectPages(io.MultiWriter(announcement, object), source, id, 0)
	})
}

// addObject calls write, which passes its bytes to announcement before it writes their pages to object.
func (d *Directory) addObject(
	id segment.ObjectID, expectedBytes int64, isEncodedHere bool, write func(announcement, object io.Writer) error,
) (err error) {
	space, err := d.options.Disk.ReserveSpace(expectedBytes)
	if err != nil {
		return err
	}
	defer space.Release()
	path := d.getPath(d.options.Disk.NewTemporaryName())
	defer func() {
		if err != nil {
			_ = d.options.FS.Remove(path) // otherwise the next Open removes it
		}
		err = d.options.Disk.ClassifyPutError(err, space.GetSizeBytes())
	}()
	file, err := d.openObjectFile(path)
	if err != nil {
		return err
	}
	defer file.Close() // Sync has reported any write error
	output, followedPath := vfs.NewUncachedWriter(file), ""
	if isEncodedHere { // Its copies read it from the page cache.
		output, followedPath = file, path
	}
	writer := d.startObjectWriter(space, id, 0, output, followedPath)
	defer writer.close()
	if err := writer.finish(write(space.AnnounceWrites(), writer)); err != nil {
		return err
	}
	added := objectFile{id, writer.sizeBytes.Load()}
	if _, err := segment.OpenObject(id, file, added.sizeBytes); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return localdisk.WriteError{Err: err}
	}
	return d.publishTransfer(path, added, isEncodedHere)
}

// PendingObject is a temporary file that its caller fills with the pages of an object. It has no reservation.
type PendingObject struct {
	directory *Directory
	id        segment.ObjectID
	path      string
	file      vfs.File
}

// CreatePendingObject returns an empty file for object id. The caller must call Close.
func (d *Directory) CreatePendingObject(id segment.ObjectID) (*PendingObject, error) {
	path := d.getPath(d.options.Disk.NewTemporaryName())
	file, err := d.openObjectFile(path)
	if err != nil {
		return nil, err
	}
	return &PendingObject{directory: d, id: id, path: path, file: file}, nil
}

func (p *PendingObject) Write(data []byte) (int, error) { return p.file.Write(data) }

// Publish syncs the file, and makes it the object durably.
func (p *PendingObject) Publish() error {
	if err := p.file.Sync(); err != nil {
		return err
	}
	sizeBytes, err := p.file.Size()
	if err != nil {
		return err
	}
	return p.directory.publishObject(p.path, objectFile{p.id, sizeBytes})
}

// Close removes the file unless it was published.
func (p *PendingObject) Close() {
	_ = p.file.Close()                        // Sync has reported any write error
	_ = p.directory.options.FS.Remove(p.path) // A published one has another name.
}
