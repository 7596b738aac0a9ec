package segmentstore

import (
	"errors"
	"fmt"
	"io"
	"time"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// brokenTransferTimeout lets the handler of a connection that has just broken end, so that its sender can resume.
const brokenTransferTimeout = 4 * protocol.HeartbeatInterval

// GetObjectOffset returns where a transfer of an object of sizeBytes can resume.
func (s *Store) GetObjectOffset(id segment.ObjectID, sizeBytes int64) int64 {
	part := objectFile{id, sizeBytes}
	s.objects.mutex.Lock()
	done := s.objects.writing[part]
	s.objects.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-time.After(brokenTransferTimeout):
			return 0
		}
	}
	file, err := s.options.FS.Open(s.getObjectPath(part.getName(partialSuffix)))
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
func (s *Store) PutTrustedObject(id segment.ObjectID, offset, sizeBytes int64, source io.Reader) error {
	return s.putObject(objectFile{id, sizeBytes}, offset, source, offset > 0)
}

func (s *Store) putObject(added objectFile, offset int64, source io.Reader, needsProof bool) error {
	if offset < 0 || offset >= added.sizeBytes || offset%segment.ObjectPageBytes != 0 {
		return fmt.Errorf("offset %d is not the start of a page of an object of %d bytes", offset, added.sizeBytes)
	}
	space, err := s.reserveSpace(added.sizeBytes - offset)
	if err != nil {
		return err
	}
	defer space.release()
	path := s.getObjectPath(added.getName(partialSuffix))
	s.objects.mutex.Lock()
	isBusy := s.objects.writing[added] != nil
	if !isBusy {
		s.objects.writing[added] = make(chan struct{})
	}
	s.objects.mutex.Unlock()
	switch {
	case !isBusy:
		defer func() {
			s.objects.mutex.Lock()
			defer s.objects.mutex.Unlock()
			close(s.objects.writing[added])
			delete(s.objects.writing, added)
		}()
	case offset > 0:
		return fmt.Errorf("another transfer has resumed object %s", added.id)
	default: // The other sender may be paused.
		path = s.getObjectPath(s.getTemporaryName())
	}
	err = s.receiveObject(path, added, offset, io.LimitReader(source, added.sizeBytes-offset), space, needsProof)
	if err == nil {
		err = s.publishTransfer(path, added, needsProof)
	}
	if err != nil && (isBusy || IsWriteFailure(err) || errors.Is(err, segment.ErrCorrupt)) {
		_ = s.options.FS.Remove(path) // otherwise it is removed as an orphan
	}
	if offset > 0 && errors.Is(err, segment.ErrCorrupt) { // The earlier part may be at fault.
		return fmt.Errorf("resume object %s at offset %d: %s", added.id, offset, err.Error())
	}
	return s.classifyPutError(err, added.sizeBytes)
}

// openObjectFile keeps what an earlier transfer has received, even if the next one starts again.
func (s *Store) openObjectFile(path string) (file vfs.File, err error) {
	if err = s.options.FS.MkdirAll(s.getObjectPath("")); err == nil {
		file, err = s.options.FS.OpenReadWrite(path)
	}
	if err != nil {
		return nil, diskError{err}
	}
	return file, nil
}

// receiveObject leaves a checked and synced object at path.
func (s *Store) receiveObject(path string, added objectFile, offset int64, source io.Reader, space *reservation, needsProof bool) error {
	file, err := s.openObjectFile(path)
	if err != nil {
		return err
	}
	defer file.Close() // Sync has reported any write error
	output := vfs.NewUncachedWriter(file)
	if offset > 0 {
		output = io.NewOffsetWriter(file, offset)
	}
	writer := startObjectWriter(space, added.id, offset, output, "")
	defer writer.close()
	if output = io.MultiWriter(admissionWriter{space}, writer); needsProof {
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
		return diskError{err}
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
func (s *Store) publishTransfer(path string, added objectFile, isProven bool) error {
	if isRedundant := !isProven && s.GetObjectSize(added.id) > 0 && s.HoldsObject(added.id); isRedundant {
		_ = s.options.FS.Remove(path) // otherwise it is removed as an orphan
		return nil
	}
	return s.publishObject(path, added)
}

// publishObject renames the synced file at path to its final name, and replaces any earlier copy.
func (s *Store) publishObject(path string, added objectFile) error {
	s.keepObject(added.id)
	err := s.options.FS.Rename(path, s.getObjectPath(added.getName(objectSuffix)))
	if err == nil {
		err = s.options.FS.SyncDirectory(s.getObjectPath(""))
	}
	if err != nil {
		return diskError{err}
	}
	s.objects.mutex.Lock()
	defer s.objects.mutex.Unlock()
	s.objects.setSize(added.id, added.sizeBytes) // A copy of another size is now an orphan.
	return nil
}
