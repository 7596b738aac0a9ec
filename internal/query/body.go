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

const (
	// bodyMemoryBytes is the budget of request bodies. It is separate because a request holds its body while it waits for the query memory.
	bodyMemoryBytes = 64 << 20
	// smallBodyBytes is the size up to which a body needs no budget, like the buffers of its connection.
	smallBodyBytes = 2 << 10
	// bodyExpansion is the memory of a body over its size while it is read, and once it is parsed.
	bodyExpansion = 3
	// bodyGrowthFactor multiplies the grant of a body of unknown size. With small steps, partial bodies that wait to grow would fill the budget.
	bodyGrowthFactor = 16
)

// readBody reads a body of at most maxBytes within bodyMemory, which calls onAbort if it aborts the grant.
// The caller must release a grant that is not nil, also after an error.
func (h *Handler) readBody(ctx context.Context, writer http.ResponseWriter, request *http.Request, maxBytes int64, onAbort func()) (content []byte, grant *admission.Grant, err error) {
	setReadDeadline := func(deadline time.Time) {
		_ = http.NewResponseController(writer).SetReadDeadline(deadline) // fails only without a connection
	}
	setReadDeadline(time.Now().Add(h.options.RequestTimeout))
	source := http.MaxBytesReader(writer, request.Body, maxBytes)
	if content, err = io.ReadAll(io.LimitReader(source, smallBodyBytes+1)); err == nil && len(content) > smallBodyBytes {
		reservedBytes := min(maxBytes, max(request.ContentLength, bodyGrowthFactor*smallBodyBytes))
		grant, err = h.bodyMemory.Acquire(ctx, bodyExpansion*reservedBytes, func() {
			setReadDeadline(time.Now())
			onAbort()
		})
		if err != nil {
			return nil, nil, newUnavailableError("%v", err)
		}
		for {
			// The budget aborts a slow sender as it does a slow reader.
			grant.TimeWrite(func() {
				content, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(content), source), reservedBytes+1))
			})
			if err != nil || int64(len(content)) <= reservedBytes {
				break
			}
			reservedBytes = min(bodyGrowthFactor*reservedBytes, maxBytes) // Only a body without Content-Length exceeds its grant.
			if err := grant.Grow(ctx, bodyExpansion*reservedBytes); err != nil {
				return nil, grant, newUnavailableError("%v", err)
			}
		}
		if grant.IsAborted() {
			return nil, grant, newUnavailableError("the request body arrived slowly while other requests waited for memory")
		}
	}
	if failure, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, grant, newTooLargeError("request body exceeds the limit of %d bytes", failure.Limit)
	} else if err != nil {
		return nil, grant, newArgumentError("read request body: %v", err)
	}
	setReadDeadline(time.Time{})
	return content, grant, nil
}
