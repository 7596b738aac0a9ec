package query

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"ledgersync/internal/platform/admission"
)

// freeBodyBytes is the part of a body that needs no grant. It is what a slow reader costs.
const freeBodyBytes = 2 * pageBytes

// bodyMemoryBytes is the budget of larger request bodies, and again that of their parser.
// These are separate because a request holds its body while it waits for the query memory.
const bodyMemoryBytes = 64 << 20

// readBody reads a body of at most maxBytes. The caller must release the grant, also after an error.
func (h *Handler) readBody(ctx context.Context, writer http.ResponseWriter, request *http.Request,
	maxBytes int64) (content []byte, grant *admission.Grant, err error) {
	setReadDeadline := func(deadline time.Time) {
		_ = http.NewResponseController(writer).SetReadDeadline(deadline) // fails only without a connection
	}
	setReadDeadline(time.Now().Add(h.options.RequestTimeout))
	source := http.MaxBytesReader(writer, request.Body, maxBytes)
	content, err = io.ReadAll(io.LimitReader(source, freeBodyBytes+1))
	if err == nil && len(content) > freeBodyBytes {
		if request.ContentLength > 0 {
			maxBytes = min(maxBytes, request.ContentLength)
		}
		if grant, err = h.bodyMemory.Acquire(ctx, maxBytes); err != nil {
			return nil, nil, newUnavailableError("%v", err)
		}
		buffer := bytes.NewBuffer(append(make([]byte, 0, maxBytes+bytes.MinRead), content...))
		_, err = buffer.ReadFrom(source)
		content = buffer.Bytes()
	}
	if failure, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, grant, newTooLargeError("request body exceeds the limit of %d bytes", failure.Limit)
	} else if err != nil {
		return nil, grant, newArgumentError("read request body: %v", err)
	}
	setReadDeadline(time.Time{})
	return content, grant, nil
}
