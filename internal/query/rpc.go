package query

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
)

const maxBatchRequests = 100

// rpcMethod is one method of Stellar RPC.
type rpcMethod struct {
	call      func(h *Handler, ctx context.Context, parameters json.RawMessage) (any, error)
	needsMeta bool
	isPaged   bool
}

var rpcMethods = map[string]rpcMethod{
	rpc.GetHealthMethodName:        {call: bindParameters((*Handler).getRPCHealth)},
	rpc.GetNetworkMethodName:       {call: bindParameters((*Handler).getRPCNetwork)},
	rpc.GetVersionInfoMethodName:   {call: bindParameters((*Handler).getRPCVersionInfo)},
	rpc.GetLatestLedgerMethodName:  {call: bindParameters((*Handler).getRPCLatestLedger)},
	rpc.GetLedgersMethodName:       {call: bindParameters((*Handler).getRPCLedgers), needsMeta: true, isPaged: true},
	rpc.GetTransactionMethodName:   {call: bindParameters((*Handler).getRPCTransaction), needsMeta: true},
	rpc.GetTransactionsMethodName:  {call: bindParameters((*Handler).getRPCTransactions), needsMeta: true, isPaged: true},
	rpc.GetLedgerEntriesMethodName: {call: bindParameters((*Handler).getRPCLedgerEntries), needsMeta: true},
}

// bindParameters adapts a method to JSON parameters, which must be named or absent.
func bindParameters[Request any](method func(*Handler, context.Context, *Request) (any, error)) func(*Handler, context.Context, json.RawMessage) (any, error) {
	return func(h *Handler, ctx context.Context, parameters json.RawMessage) (any, error) {
		var request Request
		if len(parameters) > 0 && string(parameters) != "[]" {
			if err := json.Unmarshal(parameters, &request); err != nil {
				return nil, newArgumentError("invalid parameters: %.200s", err.Error())
			}
		}
		return method(h, ctx, &request)
	}
}

type rpcResponse struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  any             `json:"result,omitempty"`
	Error   *jrpc2.Error    `json:"error,omitempty"`
}

// serveRPC parses requests with jrpc2 but writes the responses itself, because
// the library's HTTP bridge parses and encodes each result again.
func (h *Handler) serveRPC(writer http.ResponseWriter, httpRequest *http.Request) {
	ctx, cancel := context.WithTimeout(httpRequest.Context(), h.options.RequestTimeout)
	defer cancel()
	body, err := h.readBody(writer, httpRequest)
	if err != nil {
		writeError(writer, err)
		return
	}
	requests, err := jrpc2.ParseRequests(body)
	if err == nil && (len(requests) == 0 || len(requests) > maxBatchRequests) {
		err = jrpc2.Errorf(jrpc2.InvalidRequest, "batch has %d requests, expected 1 to %d", len(requests), maxBatchRequests)
	}
	if err != nil {
		writeJSON(writer, http.StatusOK, rpcResponse{Version: jrpc2.Version, Error: convertToRPCError(err)})
		return
	}

	// Responses are written one by one, so a batch holds one page in memory.
	// Write errors mean that the client has gone, which also cancels ctx.
	isBatch, responseCount := bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")), 0
	writeResponse := func(response *rpcResponse) {
		separator := ","
		if responseCount++; responseCount == 1 {
			startJSON(writer, http.StatusOK)
			separator = "["
		}
		if isBatch {
			_, _ = io.WriteString(writer, separator)
		}
		if page, isPage := response.Result.(*rpcPage); isPage {
			page.writeResponse(writer, response.ID)
		} else {
			_ = json.NewEncoder(writer).Encode(response)
		}
	}
	for _, request := range requests {
		if request.ID != "" || request.Error != nil { // a notification has no effect on a read-only server
			h.callRPCMethod(ctx, request, writeResponse)
		}
	}
	if responseCount == 0 {
		writer.WriteHeader(http.StatusNoContent)
	} else if isBatch {
		_, _ = io.WriteString(writer, "]\n")
	}
}

func (h *Handler) readBody(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(h.options.RequestTimeout)) // fails only without a connection
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBodyBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		failure := newArgumentError("request body exceeds the limit of %d bytes", maxRequestBodyBytes)
		failure.statusCode = http.StatusRequestEntityTooLarge
		return nil, failure
	}
	if err != nil {
		return nil, newArgumentError("read request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}

// callRPCMethod calls writeResponse exactly once, while it holds the method's slot.
func (h *Handler) callRPCMethod(ctx context.Context, request *jrpc2.ParsedRequest, writeResponse func(*rpcResponse)) {
	response := &rpcResponse{Version: jrpc2.Version}
	if request.ID != "" {
		response.ID = json.RawMessage(request.ID)
	}
	method, isKnown := rpcMethods[request.Method]
	slots := h.querySlots
	if method.isPaged {
		slots = h.pageSlots
	}
	var err error
	switch {
	case request.Error != nil:
		err = request.Error
	case !isKnown:
		err = jrpc2.Errorf(jrpc2.MethodNotFound, "method not found: %.40q", request.Method)
	case ctx.Err() != nil:
		err = ctx.Err()
	case method.needsMeta:
		err = h.requireMeta(request.Method)
	}
	if err == nil {
		err = slots.acquire(ctx)
	}
	if err == nil {
		defer slots.release()
		response.Result, err = method.call(h, ctx, request.Params)
	}
	if err != nil {
		response.Result, response.Error = nil, convertToRPCError(err)
	}
	writeResponse(response)
}

// convertToRPCError puts the code of the /v1/ API in the data of an error that has one.
func convertToRPCError(err error) *jrpc2.Error {
	if converted, isConverted := errors.AsType[*jrpc2.Error](err); isConverted {
		return converted
	}
	failure, code := classifyError(err), jrpc2.InternalError
	if failure.statusCode == http.StatusBadRequest {
		code = jrpc2.InvalidParams
	}
	return (&jrpc2.Error{Code: code, Message: failure.Message}).WithData(failure.Code)
}

func checkRPCFormat(format string) error {
	if format != "" && format != rpc.FormatBase64 {
		return newArgumentError("xdrFormat is %.40q, but only %q is supported", format, rpc.FormatBase64)
	}
	return nil
}
