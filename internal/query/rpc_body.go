package query

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/creachadair/jrpc2"

	"ledgersync/internal/platform/admission"
)

const (
	maxBatchRequests = 100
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
	var isParsed atomic.Bool
	content, grant, err := h.readBody(ctx, writer, request, maxRequestBodyBytes, func() {
		if isParsed.Load() {
			setWriteDeadline(writer, time.Now())
		}
	})
	if err != nil {
		return body, grant, err
	} else if grant == nil {
		return parseRPCBody(content), nil, nil
	}
	sizeBytes := int64(len(content))
	if err := grant.Grow(ctx, parserExpansion*sizeBytes); err != nil {
		return body, grant, newUnavailableError("%v", err)
	}
	body = parseRPCBody(content)
	isParsed.Store(true)
	grant.Resize(bodyExpansion*sizeBytes + parsedRequestBytes*int64(len(body.requests)))
	return body, grant, nil
}
