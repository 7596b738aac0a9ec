package segment

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"

	"ledgersync/internal/platform/fanout"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	objectMagic = "LSOB"
	// ObjectPageBytes is the unit in which an object can be verified, and so the unit in which a transfer resumes.
	ObjectPageBytes = pageBytes
)

// ObjectID names a large bucket that is stored in a file of its own. The object
// belongs to the segments that contain Checkpoint, at which the bucket is new.
type ObjectID struct {
	Checkpoint chain.Sequence
	Hash       chain.Hash
}

func (id ObjectID) String() string { return fmt.Sprintf("%010d-%s", id.Checkpoint, id.Hash) }

// ParseObjectID parses the result of ObjectID.String.
func ParseObjectID(text string) (ObjectID, error) {
	checkpointText, hashText, _ := strings.Cut(text, "-")
	checkpoint, checkpointError := strconv.ParseUint(checkpointText, 10, 32)
	hash, hashError := chain.ParseHash(hashText)
	id := ObjectID{Checkpoint: chain.Sequence(checkpoint), Hash: hash}
	if checkpointError != nil || hashError != nil || id.String() != text {
		return ObjectID{}, fmt.Errorf("object ID %.100q is not 10 digits, a hyphen and 64 lower-case hex digits", text)
	}
	return id, nil
}

// getPageSeed replaces a segment's first ledger in the page checksums.
func (id ObjectID) getPageSeed() chain.Sequence { return chain.Sequence(byteOrder.Uint32(id.Hash[:])) }

// getTrailer returns the end of the content of an object whose file has fileBytes.
func (id ObjectID) getTrailer(fileBytes int64) []byte {
	return append(byteOrder.AppendUint64([]byte(objectMagic), uint64(fileBytes)), id.Hash[:]...)
}

// WriteObject writes the object whose file, in either stored encoding, write produces.
func WriteObject(output io.Writer, id ObjectID, write func(file io.Writer) error) error {
	pages := newPageWriter(output, id.getPageSeed())
	if err := write(pages); err != nil {
		return err
	}
	_, _ = pages.Write(id.getTrailer(pages.offset)) // finish returns the error
	return pages.finish()
}

// OpenObject returns the bucket file within an object. Its bytes are verified as
// they are read, so any read may report ErrCorrupt. It is safe for concurrent use.
func OpenObject(id ObjectID, object io.ReaderAt, sizeBytes int64) (*io.SectionReader, error) {
	pages, trailer := &pageReader{file: object, fileBytes: sizeBytes, first: id.getPageSeed()}, id.getTrailer(0)
	fileBytes := getContentBytes(sizeBytes) - int64(len(trailer))
	if fileBytes < 0 {
		return nil, newCorruptionError("object %s has only %d bytes", id, sizeBytes)
	}
	if _, err := pages.ReadAt(trailer, fileBytes); err != nil {
		return nil, fmt.Errorf("object %s: %w", id, err)
	}
	if string(trailer) != string(id.getTrailer(fileBytes)) {
		return nil, newCorruptionError("object %s of %d bytes has no matching trailer", id, sizeBytes)
	}
	return io.NewSectionReader(pages, 0, fileBytes), nil
}

// CopyObjectPages copies the part of an object that starts at offset, a multiple of
// ObjectPageBytes, while it checks every page. It writes only whole verified pages before the end.
func CopyObjectPages(destination io.Writer, source io.Reader, id ObjectID, offset int64) error {
	buffer := transferPool.Get().(*[transferBytes]byte)
	defer transferPool.Put(buffer)
	for {
		count, readError := fillBuffer(source, buffer[:])
		isEnd := errors.Is(readError, io.EOF)
		if !isEnd {
			count -= count % pageBytes
		}
		if _, err := verifyPages(buffer[:count], id.getPageSeed(), offset); err != nil {
			return fmt.Errorf("object %s: %w", id, err)
		}
		if _, err := destination.Write(buffer[:count]); err != nil || isEnd {
			return err
		}
		if offset += int64(count); readError != nil {
			return fmt.Errorf("read object %s at offset %d: %w", id, offset, readError)
		}
	}
}

// payloadWriter removes the checksums from whole pages, and withholds the trailer.
type payloadWriter struct {
	output       io.Writer
	pending      []byte
	trailerBytes int
	writtenBytes int64
}

func (w *payloadWriter) Write(pages []byte) (int, error) {
	for start := 0; start < len(pages); start += pageBytes {
		w.pending = append(w.pending, pages[start:min(start+pageBytes, len(pages))-checksumBytes]...)
	}
	count, err := w.output.Write(w.pending[:max(len(w.pending)-w.trailerBytes, 0)])
	w.pending, w.writtenBytes = append(w.pending[:0], w.pending[count:]...), w.writtenBytes+int64(count)
	return len(pages), err
}

// yieldWriter passes each write to the consumer of an iterator.
type yieldWriter func([]byte) bool

func (yield yieldWriter) Write(content []byte) (int, error) {
	if !yield(content) {
		return 0, io.ErrClosedPipe
	}
	return len(content), nil
}

// pullReader reads the slices that next returns.
type pullReader struct {
	next   func() ([]byte, bool)
	unread []byte
}

func (r *pullReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		var hasMore bool
		if r.unread, hasMore = r.next(); !hasMore {
			return 0, io.EOF
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// CheckObject reads a whole object and checks its pages and the hash of its bucket.
// A mismatch matches ErrCorrupt; an error of object is passed on.
func CheckObject(id ObjectID, object io.Reader) error {
	// Only the inflate runs on other threads. On busy cores, each pipe between the stages would wait for the scheduler at every block.
	payload := &payloadWriter{trailerBytes: len(id.getTrailer(0))}
	var copyError error
	next, stop := iter.Pull(func(yield func([]byte) bool) {
		payload.output = yieldWriter(yield)
		copyError = CopyObjectPages(payload, object, id, 0)
	})
	err := decodeFileWith(&pullReader{next: next}, archive.NewParallelDecompressor, func(content io.Reader) error {
		return CopyBlocks(io.Discard, archive.NewBucketReader(content, id.Hash))
	})
	if stop(); copyError != nil && !errors.Is(copyError, io.ErrClosedPipe) {
		return copyError
	}
	if err == nil && string(payload.pending) != string(id.getTrailer(payload.writtenBytes)) {
		err = errors.New("no matching trailer")
	}
	if err != nil {
		return newCorruptionError("object %s: %v", id, err)
	}
	return nil
}

// ReadConcurrently calls consume with the content of source, which it reads ahead on another goroutine.
func ReadConcurrently(source io.Reader, consume func(io.Reader) error) error {
	input, pipe := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		pipe.CloseWithError(fanout.CopyTo(source, pipe))
	}()
	err := consume(input)
	_ = input.Close() // never fails
	<-done
	return err
}

// CopyBlocks is io.Copy in whole blocks of 256 KiB, which suits a pipe between two busy goroutines.
func CopyBlocks(destination io.Writer, source io.Reader) error {
	buffer := transferPool.Get().(*[transferBytes]byte)
	defer transferPool.Put(buffer)
	for {
		count, readError := fillBuffer(source, buffer[:])
		isEnd := readError == io.EOF //nolint:errorlint // a wrapped io.EOF is a truncation
		if readError != nil && !isEnd {
			return readError
		}
		if _, err := destination.Write(buffer[:count]); err != nil || isEnd {
			return err
		}
	}
}
