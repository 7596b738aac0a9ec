package objectfiles

import (
	"errors"
	"fmt"
	"io"
	"time"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/wire/protocol"
)

// brokenTransferTimeout lets the handler of a connection that has just broken end, so that its sender can resume.
const brokenTransferTimeout = 4 * protocol.HeartbeatInterval

// GetObjectOffset returns where a transfer of an object of sizeBytes can resume.
func (d *Directory) GetObjectOffset(id segment.ObjectID, sizeBytes int64) int64 {
	part := objectFile{id, sizeBytes}
	d.mutex.Lock()
	done := d.writing[part]
	d.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-time.After(brokenTransferTimeout):
			return 0
		}
	}
	file, err := d.options.FS.Open(d.getPath(part.getName(partialSuffix)))
	if err != nil {
		return 0
	}
	defer file.Close()
	receivedBytes, err := file.Size()
	if err != nil {
		return 0
	}
	receivedBytes = max(min(receivedBytes, sizeBytes-1), 0)
	return receivedBytes - receivedBytes%segment.ObjectPageBytes
}

// PutTrustedObject stores an object of sizeBytes from a sender within the node. source holds the part from offset:
// 0, or the result of GetObjectOffset. It returns nil once the object is durable. As for a segment, only the checksums
// are verified, unless the object is joined from several transfers. It is idempotent, and errors match those of package storeclient.
func (d *Directory) PutTrustedObject(id segment.ObjectID, offset, sizeBytes int64, source io.Reader) error {
	return d.putObject(objectFile{id, sizeBytes}, offset, source, offset > 0)
}

// PutUntrustedObject is PutTrustedObject, but always verifies the hash of the bucket.
func (d *Directory) PutUntrustedObject(id segment.ObjectID, offset, sizeBytes int64, source io.Reader) error {
	return d.putObject(objectFile{id, sizeBytes}, offset, source, true)
}

func (d *Directory) putObject(added objectFile, offset int64, source io.Reader, needsProof bool) error {
	if !isPageStart(offset, added.sizeBytes-1) {
		return fmt.Errorf("offset %d is not the start of a page of an object of %d bytes", offset, added.sizeBytes)
	}
	space, err := d.options.Disk.ReserveSpace(added.sizeBytes - offset)
	if err != nil {
		return err
	}
	defer space.Release()
	path := d.getPath(added.getName(partialSuffix))
	d.mutex.Lock()
	isBusy := d.writing[added] != nil
	if !isBusy {
		d.writing[added] = make(chan struct{})
	}
	d.mutex.Unlock()
	switch {
	case !isBusy:
		defer func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			close(d.writing[added])
			delete(d.writing, added)
		}()
	case offset > 0:
		return fmt.Errorf("another transfer has resumed object %s", added.id)
	default: // The other sender may be paused.
		path = d.getPath(d.options.Disk.NewTemporaryName())
	}
	err = d.receiveObject(path, added, offset, io.LimitReader(source, added.sizeBytes-offset), space, needsProof)
	if err == nil {
		err = d.publishTransfer(path, added, needsProof)
	}
	if err == nil {
		return nil
	}
	isResumable := !isBusy && !localdisk.IsWriteFailure(err) && !errors.Is(err, segment.ErrCorrupt)
	if !isResumable {
		_ = d.options.FS.Remove(path) // otherwise it is removed as an orphan
	}
	if offset > 0 && errors.Is(err, segment.ErrCorrupt) { // The earlier part may be at fault.
		return fmt.Errorf("resume object %s at offset %d: %s", added.id, offset, err.Error())
	}
	return d.options.Disk.ClassifyPutError(err, added.sizeBytes)
}

// openObjectFile keeps what an earlier transfer has received, even if the next one starts again.
func (d *Directory) openObjectFile(path string) (file vfs.File, err error) {
	if err = d.options.FS.MkdirAll(d.path); err == nil {
		file, err = d.options.FS.OpenReadWrite(path)
	}
	if err != nil {
		return nil, localdisk.WriteError{Err: err}
	}
	return file, nil
}

// receiveObject leaves a checked and synced object at path.
func (d *Directory) receiveObject(
	path string, added objectFile, offset int64, source io.Reader, space *localdisk.Reservation, needsProof bool,
) error {
	file, err := d.openObjectFile(path)
	if err != nil {
		return err
	}
	defer file.Close() // Sync has reported any write error
	output := vfs.NewUncachedWriter(file)
	if offset > 0 {
		output = io.NewOffsetWriter(file, offset)
	}
	writer := d.startObjectWriter(space, added.id, offset, output, "")
	defer writer.close()
	output = io.MultiWriter(space.AnnounceWrites(), writer)
	if needsProof {
		err = copyAndProveObject(output, source, added.id, io.NewSectionReader(file, 0, offset))
	} else {
		err = segment.CopyObjectPages(output, source, added.id, offset)
	}
	if err = writer.finish(err); err == nil {
		_, err = segment.OpenObject(added.id, file, added.sizeBytes)
	}
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return localdisk.WriteError{Err: err}
	}
	return nil
}

// copyAndProveObject copies the rest of an object that starts with prefix, while it checks the hash of the whole.
func copyAndProveObject(output io.Writer, rest io.Reader, id segment.ObjectID, prefix *io.SectionReader) error {
	copied, pipe := io.Pipe()
	proof := make(chan error, 1)
	go func() {
		err := segment.CheckObject(id, io.MultiReader(prefix, copied))
		copied.CloseWithError(err)
		proof <- err
	}()
	err := segment.CopyObjectPages(io.MultiWriter(output, pipe), rest, id, prefix.Size())
	pipe.CloseWithError(err)
	if proofError := <-proof; err == nil {
		return proofError
	}
	return err
}

// publishTransfer is publishObject, except that an object without a proof of its hash never replaces an intact one, which may be stitched.
func (d *Directory) publishTransfer(path string, added objectFile, isProven bool) error {
	if isProven {
		return d.publishObject(path, added)
	}
	if d.GetObjectSize(added.id) == 0 {
		return d.publishObject(path, added)
	}
	isIntact := d.HoldsObject(added.id)
	if !isIntact {
		return d.publishObject(path, added)
	}
	_ = d.options.FS.Remove(path) // otherwise it is removed as an orphan
	return nil
}

// publishObject renames the synced file at path to its final name, and replaces any earlier copy.
func (d *Directory) publishObject(path string, added objectFile) error {
	d.keepObject(added.id)
	err := d.options.FS.Rename(path, d.GetObjectPath(added.id, added.sizeBytes))
	if err == nil {
		err = d.options.FS.SyncDirectory(d.path)
	}
	if err != nil {
		return localdisk.WriteError{Err: err}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.setSize(added.id, added.sizeBytes) // A copy of another size is now an orphan.
	return nil
}
