package query

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/spill"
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
	source := io.Reader(http.MaxBytesReader(writer, request.Body, maxBytes))
	if content, err = io.ReadAll(io.LimitReader(source, smallBodyBytes+1)); err == nil && len(content) > smallBodyBytes {
		abort := func() {
			setReadDeadline(time.Now())
			onAbort()
		}
		reservedBytes := min(maxBytes, max(request.ContentLength, bodyGrowthFactor*smallBodyBytes))
		if space := h.options.SpillSpace; space != nil {
			largestBytes := reservedBytes
			if request.ContentLength < 0 {
				largestBytes = maxBytes
			}
			if grant = h.bodyMemory.TryAcquireProtected(bodyExpansion*largestBytes, abort); grant != nil {
				reservedBytes = largestBytes
			} else {
				queue := space.NewQueue()
				defer queue.Release()
				var spilledBytes int64
				source, spilledBytes = spillBody(source, queue)
				reservedBytes = max(reservedBytes, int64(len(content))+spilledBytes)
			}
		}
		if grant == nil {
			if grant, err = h.bodyMemory.Acquire(ctx, bodyExpansion*reservedBytes, abort); err != nil {
				return nil, nil, newUnavailableError("%v", err)
			}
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
	} else if _, isClassified := errors.AsType[*apiError](err); isClassified {
		return nil, grant, err
	} else if err != nil {
		return nil, grant, newArgumentError("read request body: %v", err)
	}
	setReadDeadline(time.Time{})
	return content, grant, nil
}

// spillBody receives source, whose errors are sticky, into queue as far as that has space. It returns a replacement for source.
// The last, partial buffer stays in memory, so a small body does not depend on the disk.
func spillBody(source io.Reader, queue *spill.Queue) (_ io.Reader, spilledBytes int64) {
	defer queue.CloseWrite()
	buffer := make([]byte, bodyGrowthFactor*smallBodyBytes)
	for {
		var writtenCount int
		readCount, err := io.ReadFull(source, buffer)
		if err == nil {
			writtenCount, err = queue.Write(buffer)
		}
		if spilledBytes += int64(readCount); err != nil {
			return io.MultiReader(spilledBody{queue}, bytes.NewReader(buffer[writtenCount:readCount]), source), spilledBytes
		}
	}
}

// spilledBody reports a failure of the disk as one of the store, not of the request.
type spilledBody struct{ queue *spill.Queue }

func (b spilledBody) Read(buffer []byte) (int, error) {
	count, err := b.queue.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, newUnavailableError("read the request body from its temporary file: %v", err)
	}
	return count, err
}
