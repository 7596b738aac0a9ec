package query

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"github.com/creachadair/jrpc2"
)

const (
	maxBatchRequests = 100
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

// readRPCBody reads and parses a body. The result is no larger than the body, and holds no grant.
func (h *Handler) readRPCBody(ctx context.Context, writer http.ResponseWriter, request *http.Request) (rpcBody, error) {
	content, bodyGrant, err := h.readBody(ctx, writer, request, maxRequestBodyBytes)
	defer bodyGrant.Release()
	if err != nil {
		return rpcBody{}, err
	}
	if sizeBytes := parserExpansion * int64(len(content)); sizeBytes > requestBytes {
		parserGrant, err := h.parserMemory.Acquire(ctx, sizeBytes)
		if err != nil {
			return rpcBody{}, newUnavailableError("%v", err)
		}
		defer parserGrant.Release()
	}
	return parseRPCBody(content), nil
}
