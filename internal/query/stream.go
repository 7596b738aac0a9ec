package query

import (
	"context"
	"io"
	"maps"
	"net/http"
	"strconv"
)

// supportsChunks reports whether a reply without a length can mark its end. Over HTTP/1.0, which
// nginx sends upstream by default, the end of the connection ends both a whole and a broken reply.
func supportsChunks(request *http.Request) bool { return request.ProtoAtLeast(1, 1) }

// writeStream replies with header and the output of produce. It returns an error only if produce has
// written nothing. A later error aborts the connection, so that no client takes a part for the whole.
func writeStream(writer http.ResponseWriter, header http.Header, produce func(io.Writer) error) error {
	stream := &replyStream{writer: writer, header: header}
	err := produce(stream)
	if err != nil && stream.isStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}

// writeDelimitedStream is writeStream for a format that does not mark its own end. Without
// chunks it first calls produce to compute Content-Length, so produce must be deterministic.
func writeDelimitedStream(writer http.ResponseWriter, request *http.Request, header http.Header, produce func(io.Writer) error) error {
	if !supportsChunks(request) && request.Method != http.MethodHead {
		counter := &byteCounter{ctx: request.Context()}
		if err := produce(counter); err != nil {
			return err
		}
		header.Set("Content-Length", strconv.FormatInt(counter.sizeBytes, 10))
	}
	return writeStream(writer, header, produce)
}

// replyStream is the body of a successful reply, whose header it sets at the first write.
type replyStream struct {
	writer    http.ResponseWriter
	header    http.Header
	isStarted bool
}

func (s *replyStream) Write(content []byte) (int, error) {
	if !s.isStarted {
		s.isStarted = true
		maps.Copy(s.writer.Header(), s.header)
	}
	return s.writer.Write(content)
}

// byteCounter discards its input, and fails once ctx has ended.
type byteCounter struct {
	ctx       context.Context
	sizeBytes int64
}

func (c *byteCounter) Write(content []byte) (int, error) {
	c.sizeBytes += int64(len(content))
	return len(content), c.ctx.Err()
}
