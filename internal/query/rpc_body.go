package query

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/creachadair/jrpc2"

	"ledgersync/internal/platform/admission"
)

const (
	maxBatchRequests = 100
	// bodyMemoryBytes is the budget of the bodies of /rpc. It is separate because a request holds its body while its methods wait for the query memory.
	bodyMemoryBytes = 64 << 20
	// smallBodyBytes is the size up to which a body needs no budget, like the buffers of its connection.
	smallBodyBytes = 2 << 10
	// bodyExpansion is the memory of a body over its size while it is read, and once it is parsed.
	bodyExpansion = 3
	// parsedRequestBytes is the memory of a parsed element of a batch beside its text.
	parsedRequestBytes = 256
	// parserExpansion is the memory of the parser over the size of a body, which may be an object of many short keys.
	parserExpansion = 32
	// parameterExpansion is the memory of decoded parameters over their size, as for a list of empty filters.
	parameterExpansion = 200
)

// rpcBody is a parsed body of /rpc.
type rpcBody struct {
	requests []*jrpc2.ParsedRequest
	isBatch  bool
	err      error // of the whole body, for a JSON-RPC response
}

// skippedValue decodes any JSON value into no memory.
type skippedValue struct{}

func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

func parseRPCBody(content []byte) (body rpcBody) {
	if body.isBatch = bytes.HasPrefix(bytes.TrimSpace(content), []byte("[")); body.isBatch {
		var elements []skippedValue
		if json.Unmarshal(content, &elements) == nil && (len(elements) == 0 || len(elements) > maxBatchRequests) {
			body.err = jrpc2.Errorf(jrpc2.InvalidRequest, "batch has %d requests, expected 1 to %d", len(elements), maxBatchRequests)
			return body
		}
	}
	body.requests, body.err = jrpc2.ParseRequests(content)
	return body
}

// readRPCBody reads and parses a body within bodyMemory. The caller must release a grant that is not nil, also after an error.
func (h *Handler) readRPCBody(ctx context.Context, writer http.ResponseWriter, request *http.Request) (body rpcBody, grant *admission.Grant, err error) {
	setReadDeadline := func(deadline time.Time) {
		_ = http.NewResponseController(writer).SetReadDeadline(deadline) // fails only without a connection
	}
	setReadDeadline(time.Now().Add(h.options.RequestTimeout))
	source := http.MaxBytesReader(writer, request.Body, maxRequestBodyBytes)
	content, err := io.ReadAll(io.LimitReader(source, smallBodyBytes+1))
	if err != nil {
		return body, nil, convertBodyError(err)
	}
	if len(content) <= smallBodyBytes {
		setReadDeadline(time.Time{})
		return parseRPCBody(content), nil, nil
	}

	maxBytes := int64(maxRequestBodyBytes)
	if request.ContentLength > 0 {
		maxBytes = min(maxBytes, request.ContentLength)
	}
	var isParsed atomic.Bool
	grant, err = h.bodyMemory.Acquire(ctx, bodyExpansion*maxBytes, func() {
		setReadDeadline(time.Now())
		if isParsed.Load() {
			setWriteDeadline(writer, time.Now())
		}
	})
	if err != nil {
		return body, nil, newUnavailableError("%v", err)
	}
	// The budget aborts a slow sender as it does a slow reader.
	grant.TimeWrite(func() { content, err = io.ReadAll(io.MultiReader(bytes.NewReader(content), source)) })
	if grant.IsAborted() {
		return body, grant, newUnavailableError("the request body arrived slowly while other requests waited for memory")
	}
	if err != nil {
		return body, grant, convertBodyError(err)
	}
	setReadDeadline(time.Time{})
	sizeBytes := int64(len(content))
	if err := grant.Grow(ctx, parserExpansion*sizeBytes); err != nil {
		return body, grant, newUnavailableError("%v", err)
	}
	body = parseRPCBody(content)
	isParsed.Store(true)
	grant.Resize(bodyExpansion*sizeBytes + parsedRequestBytes*int64(len(body.requests)))
	return body, grant, nil
}

func convertBodyError(err error) error {
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newTooLargeError("request body exceeds the limit of %d bytes", maxRequestBodyBytes)
	}
	return newArgumentError("read request body: %v", err)
}
