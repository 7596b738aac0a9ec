package query

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/query/access"
)

// rpcMethod is one method of Stellar RPC. It has either call or writePage.
type rpcMethod struct {
	call      func(h *Handler, ctx context.Context, parameters json.RawMessage) (any, error)
	writePage func(h *Handler, ctx context.Context, parameters json.RawMessage, page *rpcPage) error
	listName  string // of the page's items
	cost      memoryCost
	needsMeta bool
}

// listRPCMethods returns the sorted names of the methods that the node serves.
func (h *Handler) listRPCMethods(hasMeta bool) []string {
	isAbsent := func(name string) bool { return h.rpcMethods[name].needsMeta && !hasMeta }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.rpcMethods)), isAbsent)
}

var rpcMethods = map[string]rpcMethod{
	rpc.QueryEventsMethodName:      {writePage: (*Handler).writeEventQuery, listName: "events", cost: costOfLedger, needsMeta: true},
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
func (h *Handler) serveRPC(output http.ResponseWriter, httpRequest *http.Request) {
	ctx, cancel := context.WithTimeout(httpRequest.Context(), h.options.RequestTimeout)
	defer cancel()
	body, err := h.readRPCBody(ctx, output, httpRequest)
	if err != nil {
		writeError(output, err)
		return
	}
	if body.err != nil {
		writeJSON(output, http.StatusOK, rpcResponse{Version: jrpc2.Version, Error: convertToRPCError(body.err)})
		return
	}

	output.(*access.Exchange).ChargeBatch(len(body.requests))

	// Responses are written one by one, so a batch holds the memory of one method.
	writer, responseCount := h.newReplyWriter(output, httpRequest), 0
	for _, request := range body.requests {
		if request.ID == "" && request.Error == nil { // a notification has no effect on a read-only server
			continue
		}
		if responseCount++; responseCount > 1 {
			writer.appendText(",")
		} else if startJSON(writer, http.StatusOK); body.isBatch {
			writer.appendText("[")
		}
		if err := h.serveRPCMethod(ctx, writer, request); errors.Is(err, errOverloaded) && !body.isBatch {
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	if responseCount == 0 {
		writer.WriteHeader(http.StatusNoContent)
	} else if body.isBatch {
		writer.appendText("]\n")
	}
	writer.finish(writer.sendErr)
}

// serveRPCMethod writes one response, and returns the error that it has.
func (h *Handler) serveRPCMethod(ctx context.Context, writer *replyWriter, request *jrpc2.ParsedRequest) error {
	var id json.RawMessage
	if request.ID != "" {
		id = json.RawMessage(request.ID)
	}
	method, isKnown := h.rpcMethods[request.Method]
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
	if request.Method == rpc.GetLedgersMethodName && bytes.Contains(request.Params, []byte(rpc.FormatJSON)) {
		method.cost.ledgerCount += jsonExpansion
	}
	method.cost.sizeBytes += max(parameterExpansion*int64(len(request.Params))-requestBytes, 0)
	if err == nil {
		page := &rpcPage{
			writer: writer, timeout: ctx, id: id, listName: method.listName, limit: pageLimit{defaultPageSize, h.options.MaxPageBytes},
		}
		err = writer.produce(ctx, method.cost, func(ctx context.Context) error {
			if method.call == nil {
				return method.writePage(h, ctx, request.Params, page)
			}
			result, err := method.call(h, ctx, request.Params)
			if err != nil {
				return err
			}
			return jsonreply.Write(writer, rpcResponse{Version: jrpc2.Version, ID: id, Result: result})
		})
	}
	if err != nil {
		encoded, _ := jsonreply.Marshal(rpcResponse{Version: jrpc2.Version, ID: id, Error: convertToRPCError(err)})
		writer.appendText(string(encoded) + "\n")
	}
	return err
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
