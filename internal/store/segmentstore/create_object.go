package segmentstore

import (
	"bufio"
	"io"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// CreateObject stores the object whose bucket file write produces from a proven bucket, and returns nil
// once it is durable. expectedBytes is the size of that file, if positive. It returns an error of write as it is. Other errors match those of package storeclient.
func (s *Store) CreateObject(id segment.ObjectID, expectedBytes int64, write func(file io.Writer) error) error {
	space, err := s.reserveSpace(expectedBytes)
	if err != nil {
		return err
	}
	defer space.release()
	path := s.getObjectPath(s.getTemporaryName())
	sizeBytes, err := s.writeObjectFile(path, id, func(file io.Writer) error { return write(io.MultiWriter(space, file)) })
	if err == nil {
		err = s.publishObject(path, objectFile{id, sizeBytes})
	}
	if err != nil {
		_ = s.options.FS.Remove(path) // otherwise the next Open removes it
	}
	return s.classifyPutError(err, space.sizeBytes)
}

func (s *Store) writeObjectFile(path string, id segment.ObjectID, write func(file io.Writer) error) (sizeBytes int64, _ error) {
	file, err := s.openObjectFile(path)
	if err != nil {
		return 0, err
	}
	defer file.Close() // Sync has reported any write error
	if err := segment.WriteObject(diskWriter{vfs.NewUncachedWriter(file)}, id, write); err != nil {
		return 0, err
	}
	if err = file.Sync(); err == nil {
		sizeBytes, err = file.Size()
	}
	if err != nil {
		return 0, diskError{err}
	}
	return sizeBytes, nil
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
