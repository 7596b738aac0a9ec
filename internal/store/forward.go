package store

import (
	"context"
	"fmt"
	"io"
)

// forwarder is the body of an upload. It sends what is read from it on to another store,
// which saves the worker a second upload. A failure of that store does not affect the reads.
type forwarder struct {
	body   io.Reader
	pipe   *io.PipeWriter
	result chan error
}

// startForwarder forwards the sizeBytes bytes of body to the store named targetName. The caller calls finish.
func (s *server) startForwarder(ctx context.Context, targetName string, body io.Reader, sizeBytes int64) *forwarder {
	reader, writer := io.Pipe()
	f := &forwarder{body: body, pipe: writer, result: make(chan error, 1)}
	go func() {
		defer reader.Close()
		if target, isKnown := s.relays.findStore(targetName); isKnown {
			f.result <- s.client.UploadSegment(ctx, target.Address, &sequentialReader{source: reader}, sizeBytes, nil)
		} else {
			f.result <- fmt.Errorf("store %.64q is not a member", targetName)
		}
	}()
	return f
}

// Read fills buffer, because each write to the pipe wakes another goroutine.
func (f *forwarder) Read(buffer []byte) (byteCount int, err error) {
	for byteCount < len(buffer) && err == nil {
		var readCount int
		readCount, err = f.body.Read(buffer[byteCount:])
		byteCount += readCount
	}
	_, _ = f.pipe.Write(buffer[:byteCount]) // finish reports the failure
	return byteCount, err
}

// finish returns nil once the other store has acknowledged the segment.
func (f *forwarder) finish() error {
	_ = f.pipe.Close() // never fails
	return <-f.result
}

// sequentialReader is an io.ReaderAt that can be read once, in order.
type sequentialReader struct {
	source io.Reader
	offset int64
}

func (r *sequentialReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset != r.offset {
		return 0, fmt.Errorf("read a forwarded segment at offset %d, expected %d", offset, r.offset)
	}
	byteCount, err := io.ReadFull(r.source, buffer)
	r.offset += int64(byteCount)
	return byteCount, err
}
