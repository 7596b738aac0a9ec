package segmentstore

import (
	"bufio"
	"io"
	"slices"

	"ledgersync/internal/platform/tail"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// CreateObject stores the object whose bucket file write produces, and returns nil once it is durable. write must fail unless
// the bucket is proven. From its start, OpenObjectFile gives the object. expectedBytes is the size of the file, if positive.
// It returns an error of write as it is. Other errors match those of package storeclient.
func (s *Store) CreateObject(id segment.ObjectID, expectedBytes int64, write func(file io.Writer) error) error {
	return s.addObject(id, expectedBytes, true, func(admission, object io.Writer) error {
		return segment.WriteObject(object, id, func(file io.Writer) error { return write(io.MultiWriter(admission, file)) })
	})
}

// ReceiveObject is CreateObject for the pages of an ObjectFile of another store.
func (s *Store) ReceiveObject(id segment.ObjectID, expectedBytes int64, source io.Reader) error {
	return s.addObject(id, expectedBytes, false, func(admission, object io.Writer) error {
		return segment.CopyObjectPages(io.MultiWriter(admission, object), source, id, 0)
	})
}

// addObject calls write, which passes its bytes to admission before it writes their pages to object.
func (s *Store) addObject(
	id segment.ObjectID, expectedBytes int64, isEncodedHere bool, write func(admission, object io.Writer) error,
) (err error) {
	space, err := s.reserveSpace(expectedBytes)
	if err != nil {
		return err
	}
	defer space.release()
	path := s.getObjectPath(s.getTemporaryName())
	defer func() {
		if err != nil {
			_ = s.options.FS.Remove(path) // otherwise the next Open removes it
		}
		err = s.classifyPutError(err, space.sizeBytes)
	}()
	file, err := s.openObjectFile(path)
	if err != nil {
		return err
	}
	defer file.Close() // Sync has reported any write error
	output, followedPath := vfs.NewUncachedWriter(file), ""
	if isEncodedHere { // Its copies read it from the page cache.
		output, followedPath = file, path
	}
	writer := startObjectWriter(space, id, 0, output, followedPath)
	defer writer.close()
	if err := writer.finish(write(admissionWriter{space}, writer)); err != nil {
		return err
	}
	added := objectFile{id, writer.sizeBytes.Load()}
	if _, err := segment.OpenObject(id, file, added.sizeBytes); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return diskError{err}
	}
	return s.publishTransfer(path, added, isEncodedHere)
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
func (s *Store) OpenObjectFile(id segment.ObjectID, isVerified bool) (ObjectFile, error) {
	s.keepObject(id)
	s.objects.mutex.Lock()
	writers := slices.Clone(s.objects.writers)
	s.objects.mutex.Unlock()
	for _, writer := range writers {
		if writer.id != id || writer.followedPath == "" {
			continue
		}
		if file, err := s.options.FS.Open(writer.followedPath); err == nil { // It may have been renamed.
			return ObjectFile{File: file, Progress: &writer.written}, nil
		}
	}
	held := objectFile{id, s.GetObjectSize(id)}
	if held.sizeBytes == 0 || !isVerified && s.isQuarantined(id.Checkpoint) {
		return ObjectFile{}, ErrNotHeld
	}
	file, err := s.options.FS.Open(s.getObjectPath(held.getName(objectSuffix)))
	return ObjectFile{File: file, SizeBytes: held.sizeBytes}, err
}

// ReadBucketObject calls read with the bucket file of any object with hash, whose segment need not be held, or returns ErrNotHeld.
func (s *Store) ReadBucketObject(hash chain.Hash, read func(file io.Reader, sizeBytes int64) error) error {
	var found segment.ObjectID
	s.objects.mutex.Lock()
	for id := range s.objects.sizes {
		if id.Hash == hash {
			found = id
		}
	}
	s.objects.mutex.Unlock()
	if found.Hash != hash {
		return ErrNotHeld
	}
	// Each read of the file checks whole pages.
	return s.readObject(found, func(_, file *io.SectionReader) error {
		return read(bufio.NewReaderSize(file, objectReadBytes), file.Size())
	})
}

const objectReadBytes = 1 << 20
