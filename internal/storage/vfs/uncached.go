package vfs

import "io"

// minUncachedBytes is the smallest write that is worth a request to the disk of its own.
const minUncachedBytes = 256 << 10

// NewUncachedWriter returns a sequential writer of file, for bulk data that is
// unlikely to be read soon. Writes of at least 256 KiB bypass the page cache
// where their alignment and the file system allow it. Durability still needs Sync.
// Nothing else may use file during a write. See journal/time-to-synced.md.
func NewUncachedWriter(file File) io.Writer {
	switch concrete := file.(type) {
	case *osFile:
		return uncachedWriter{concrete}
	case *watchedFile:
		return watchedWriter{concrete, NewUncachedWriter(concrete.File).Write}
	}
	return file
}

type uncachedWriter struct{ *osFile }

func (w uncachedWriter) Write(data []byte) (int, error) {
	var directCount int
	if len(data) >= minUncachedBytes && w.writtenBytes == w.flushedBytes {
		directCount = writeDirectly(w.file, data)
		w.writtenBytes += int64(directCount)
		w.flushedBytes = w.writtenBytes
	}
	if directCount == len(data) {
		return directCount, nil
	}
	byteCount, err := w.osFile.Write(data[directCount:])
	return directCount + byteCount, err
}
