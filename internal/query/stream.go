package query

import (
	"context"
	"io"
	"net/http"
	"strconv"
)

// supportsChunks reports whether a reply without a length can mark its end. Over HTTP/1.0, which
// nginx sends upstream by default, the end of the connection ends both a whole and a broken reply.
func supportsChunks(request *http.Request) bool { return request.ProtoAtLeast(1, 1) }

// resumableWriter is the part of replyWriter that the producer of a stream uses.
type resumableWriter interface {
	io.Writer
	writeStored(data []byte) error
	setResumePoint(point any)
}

// writeDelimitedStream writes a format that does not mark its own end. Without chunks it first calls write to compute Content-Length.
func (w *replyWriter) writeDelimitedStream(write func(resumableWriter) error) error {
	needsLength := !supportsChunks(w.request) && w.request.Method != http.MethodHead
	if needsLength && w.header.Get("Content-Length") == "" {
		counter := &byteCounter{ctx: w.request.Context()}
		if err := write(counter); err != nil {
			return err
		}
		w.header.Set("Content-Length", strconv.FormatInt(counter.sizeBytes, 10))
	}
	return write(w)
}

// byteCounter discards its input, and fails once ctx has ended.
type byteCounter struct {
	ctx       context.Context
	sizeBytes int64
}

func (c *byteCounter) Write(content []byte) (int, error) {
	return len(content), c.writeStored(content)
}

func (c *byteCounter) writeStored(content []byte) error {
	c.sizeBytes += int64(len(content))
	return c.ctx.Err()
}

func (*byteCounter) setResumePoint(any) {}
