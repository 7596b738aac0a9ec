package query

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/jsonreply"
)

// rpcMethod is one method of Stellar RPC. It has either call or writePage.
type rpcMethod struct {
	call      func(h *Handler, ctx context.Context, parameters json.RawMessage) (any, error)
	writePage func(h *Handler, ctx context.Context, parameters json.RawMessage, page *rpcPage) error
	listName  string // of the page's items
	cost      memoryCost
	needsMeta bool
}

var rpcMethods = map[string]rpcMethod{
	rpc.GetHealthMethodName:        {call: bindParameters((*Handler).getRPCHealth)},
	rpc.GetNetworkMethodName:       {call: bindParameters((*Handler).getRPCNetwork), cost: costOfLedger},
	rpc.GetVersionInfoMethodName:   {call: bindParameters((*Handler).getRPCVersionInfo), cost: costOfLedger},
	rpc.GetLatestLedgerMethodName:  {call: bindParameters((*Handler).getRPCLatestLedger), cost: costOfLedger},
	rpc.GetTransactionMethodName:   {call: bindParameters((*Handler).getRPCTransaction), cost: costOfLedger, needsMeta: true},
	rpc.GetLedgerEntriesMethodName: {call: bindParameters((*Handler).getRPCLedgerEntries), cost: costOfParallelReads, needsMeta: true},
	rpc.GetLedgersMethodName:       {writePage: bindPage((*Handler).writeRPCLedgers), listName: "ledgers", cost: costOfScan, needsMeta: true},
	rpc.GetTransactionsMethodName:  {writePage: bindPage((*Handler).writeRPCTransactions), listName: "transactions", cost: costOfScan, needsMeta: true},
	rpc.GetEventsMethodName:        {writePage: bindPage((*Handler).writeRPCEvents), listName: "events", cost: costOfLedger, needsMeta: true},
}

// decodeParameters decodes JSON parameters, which must be named or absent.
func decodeParameters[Request any](parameters json.RawMessage) (*Request, error) {
	var request Request
	if len(parameters) > 0 && string(parameters) != "[]" {
		if err := decodeStrictJSON(parameters, &request); err != nil {
			return nil, newArgumentError("invalid parameters: %.200s", err.Error())
		}
	}
	return &request, nil
}

func bindParameters[Request any](method func(*Handler, context.Context, *Request) (any, error)) func(*Handler, context.Context, json.RawMessage) (any, error) {
	return func(h *Handler, ctx context.Context, parameters json.RawMessage) (any, error) {
		request, err := decodeParameters[Request](parameters)
		if err != nil {
			return nil, err
		}
		return method(h, ctx, request)
	}
}

func bindPage[Request any](method func(*Handler, context.Context, *Request, *rpcPage) error) func(*Handler, context.Context, json.RawMessage, *rpcPage) error {
	return func(h *Handler, ctx context.Context, parameters json.RawMessage, page *rpcPage) error {
		request, err := decodeParameters[Request](parameters)
		if err != nil {
			return err
		}
		return method(h, ctx, request, page)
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
	body, grant, err := h.readRPCBody(ctx, writer, httpRequest)
	if grant != nil && err != nil {
		grant.Release()
	} else if grant != nil { // A slow reader must lose this memory too.
		h.allowSpill(ctx, grant)
		timed := &replyWriter{ResponseWriter: writer, Grant: grant, hasExactSize: true}
		defer timed.Release()
		writer = timed
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	if body.err != nil {
		writeJSON(writer, http.StatusOK, rpcResponse{Version: jrpc2.Version, Error: convertToRPCError(body.err)})
		return
	}

	// Responses are written one by one, so a batch holds the memory of one method.
	// Write errors mean that the client has gone, which also cancels ctx.
	isBatch, responseCount := body.isBatch, 0
	startResponse := func() {
		separator := ","
		if responseCount++; responseCount == 1 {
			startJSON(writer, http.StatusOK)
			separator = "["
		}
		if isBatch {
			_, _ = io.WriteString(writer, separator)
		}
	}
	for _, request := range body.requests {
		if request.ID != "" || request.Error != nil { // a notification has no effect on a read-only server
			h.serveRPCMethod(ctx, writer, request, startResponse)
		}
	}
	if responseCount == 0 {
		writer.WriteHeader(http.StatusNoContent)
	} else if isBatch {
		_, _ = io.WriteString(writer, "]\n")
	}
}

// serveRPCMethod writes one response, after it has called startResponse exactly once.
func (h *Handler) serveRPCMethod(ctx context.Context, writer http.ResponseWriter, request *jrpc2.ParsedRequest, startResponse func()) {
	response := &rpcResponse{Version: jrpc2.Version}
	if request.ID != "" {
		response.ID = json.RawMessage(request.ID)
	}
	method, isKnown := rpcMethods[request.Method]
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
	var admitted *replyWriter
	if request.Method == rpc.GetLedgersMethodName && bytes.Contains(request.Params, []byte(rpc.FormatJSON)) {
		method.cost.ledgerCount += jsonExpansion
	}
	method.cost.sizeBytes += max(parameterExpansion*int64(len(request.Params))-requestBytes, 0)
	if err == nil {
		admitted, err = h.admitRequest(ctx, writer, method.cost)
	}
	if err == nil {
		defer admitted.Release()
		ctx, writer = admitted.bindContext(ctx), encodedWriter{admitted}
		if method.call != nil {
			response.Result, err = method.call(h, ctx, request.Params)
		} else if err = method.writePage(h, ctx, request.Params, &rpcPage{
			writer: admitted, id: response.ID, startResponse: startResponse,
			listName: method.listName, limit: pageLimit{defaultPageSize, h.options.MaxPageBytes},
		}); err == nil {
			return
		}
	}
	if err != nil {
		response.Result, response.Error = nil, convertToRPCError(err)
	}
	startResponse()
	_ = jsonreply.Write(writer, response)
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
