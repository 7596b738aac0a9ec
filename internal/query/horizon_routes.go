package query

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
)

// This file routes Horizon's API. See docs/horizon.md.

const horizonContentType = "application/hal+json; charset=utf-8"

// unservedHorizonRoutes are the other routes of Horizon, each with the paths below it.
var unservedHorizonRoutes = []string{
	"/accounts/{id}/effects", "/accounts/{id}/offers", "/accounts/{id}/trades", "/assets", "/claimable_balances", "/effects", "/friendbot",
	"/ledgers/{id}/effects", "/liquidity_pools", "/offers", "/operations/{id}/effects", "/order_book", "/paths", "/trade_aggregations",
	"/trades", "/transactions/{id}/effects",
}

// horizonRoute has a handler for each media type that the route can give.
type horizonRoute struct {
	cost                memoryCost
	serveJSON, serveRaw serveFunc
	newEventSource      func(*http.Request) (eventSource, error)
}

func (h *Handler) addHorizonRoutes() {
	for path, collection := range map[string]horizon.Collection{
		"/ledgers":                            horizon.Ledgers,
		"/transactions":                       horizon.Transactions,
		"/operations":                         horizon.Operations,
		"/payments":                           horizon.Payments,
		"/ledgers/{ledger_id}/transactions":   horizon.Transactions,
		"/ledgers/{ledger_id}/operations":     horizon.Operations,
		"/ledgers/{ledger_id}/payments":       horizon.Payments,
		"/transactions/{tx_id}/operations":    horizon.Operations,
		"/transactions/{tx_id}/payments":      horizon.Payments,
		"/accounts/{account_id}/transactions": horizon.Transactions,
		"/accounts/{account_id}/operations":   horizon.Operations,
		"/accounts/{account_id}/payments":     horizon.Payments,
	} {
		h.handleHorizon(path, horizonRoute{
			cost: costOfParallelReads,
			serveJSON: func(ctx context.Context, writer *replyWriter, request *http.Request) error {
				return h.serveHorizonPage(ctx, writer, request, collection)
			},
			newEventSource: func(request *http.Request) (eventSource, error) { return h.newRecordSource(request, collection) },
		})
	}
	h.handleHorizon("", horizonRoute{cost: costOfLedger, serveJSON: h.serveHorizonRoot})
	h.handleHorizon("/health", horizonRoute{cost: costOfStatus, serveJSON: h.serveHorizonHealth})
	h.handleHorizon("/fee_stats", horizonRoute{cost: costOfLedger, serveJSON: h.serveFeeStats})
	h.handleHorizon("/ledgers/{ledger_id}", horizonRoute{cost: costOfLedger, serveJSON: h.serveHorizonLedger})
	h.handleHorizon("/transactions/{tx_id}", horizonRoute{cost: costOfLedger, serveJSON: h.serveHorizonTransaction})
	h.handleHorizon("/operations/{id}", horizonRoute{cost: costOfLedger, serveJSON: h.serveHorizonOperation})
	h.handleHorizon("/accounts/{account_id}", h.newStateRoute(h.describeHorizonAccount))
	dataRoute := h.newStateRoute(h.describeHorizonData)
	dataRoute.serveRaw = h.serveRawData
	h.handleHorizon("/accounts/{account_id}/data/{key}", dataRoute)
	h.handleSlashDataKey(dataRoute)
	for _, path := range unservedHorizonRoutes {
		h.mux.HandleFunc("GET "+horizon.PathPrefix+path, serveUnservedHorizonRoute)
		h.mux.HandleFunc("GET "+horizon.PathPrefix+path+"/", serveUnservedHorizonRoute)
	}
	h.mux.HandleFunc("GET "+horizon.PathPrefix+"/accounts", serveUnservedHorizonRoute)
	h.mux.HandleFunc("GET "+horizon.PathPrefix+"/accounts/{$}", serveUnservedHorizonRoute)
	h.mux.HandleFunc(horizon.PathPrefix+"/", func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			serveUnservedHorizonRoute(writer, request)
			return
		}
		writeProblem(writer, horizon.ErrNotFound)
	})
}

func serveUnservedHorizonRoute(writer http.ResponseWriter, request *http.Request) {
	writeProblem(writer, horizon.NewUnservedProblem("%.20s %.200s is not served. This node is read-only, and serves Horizon's ledgers, "+
		"transactions, operations, payments, single accounts and fee statistics.", request.Method, request.URL.Path))
}

// handleHorizon adds a route, with and without a final slash.
func (h *Handler) handleHorizon(path string, route horizonRoute) {
	serve := func(writer http.ResponseWriter, request *http.Request) {
		if err := h.serveHorizon(writer, request, &route); err != nil {
			writeProblem(writer, err)
		}
	}
	h.mux.HandleFunc("GET "+horizon.PathPrefix+path, serve)
	h.mux.HandleFunc("GET "+horizon.PathPrefix+path+"/{$}", serve)
}

// handleSlashDataKey adds the data entry named "/". ServeMux takes that segment for a final slash, which {key} does not match.
func (h *Handler) handleSlashDataKey(route horizonRoute) {
	const pattern = "GET " + horizon.PathPrefix + "/accounts/{account_id}/data/{key...}"
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if key := request.PathValue("key"); key != "/" && key != "//" {
			writeProblem(writer, horizon.ErrNotFound)
			return
		}
		request.SetPathValue("key", "/")
		if err := h.serveHorizon(writer, request, &route); err != nil {
			writeProblem(writer, err)
		}
	})
}

// serveHorizon has written nothing if it returns an error.
func (h *Handler) serveHorizon(output http.ResponseWriter, request *http.Request, route *horizonRoute) (err error) {
	if request.Form, err = url.ParseQuery(request.URL.RawQuery); err != nil {
		return horizon.NewRequestProblem("query", fmt.Sprint("the query string is malformed: ", err))
	}
	if err := h.admitHorizonRequest(request); err != nil {
		return err
	}
	serve := route.serveJSON
	switch mediaType := horizon.GetMediaType(request); {
	case mediaType == horizon.MediaEventStream && route.newEventSource != nil:
		source, err := route.newEventSource(request)
		if err != nil {
			return err
		}
		return h.serveEvents(output, request, source)
	case mediaType == horizon.MediaRaw && route.serveRaw != nil:
		serve = route.serveRaw
	case mediaType != "":
		return horizon.ErrNotAcceptable
	}
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	writer := h.newReplyWriter(output, request)
	writer.writeError = writeProblem
	writer.Header().Set("Content-Type", horizonContentType)
	writer.finish(writer.produce(ctx, route.cost, func(ctx context.Context) error { return serve(ctx, writer, request) }))
	return nil
}

func (h *Handler) admitHorizonRequest(request *http.Request) error {
	if err := h.requireMeta("Horizon's API"); err != nil {
		if classifyError(err).statusCode == http.StatusBadRequest {
			return horizon.NewUnservedProblem("%v.", err)
		}
		return err
	}
	if !request.Form.Has(minLedgerParameter) {
		return nil
	}
	return h.checkMinLedger(request.Context(), request.Form.Get(minLedgerParameter))
}

// writeProblem is writeError in Horizon's form. Only a horizon.Problem can be a 404, so an error of the backend never becomes one.
func writeProblem(writer http.ResponseWriter, err error) {
	problem, isProblem := errors.AsType[*horizon.Problem](err)
	if !isProblem {
		problem = horizon.NewProblem(http.StatusServiceUnavailable, "service_unavailable", "Service Unavailable", err.Error())
		if status := classifyError(err).statusCode; status != http.StatusNotFound && status != http.StatusConflict {
			title := http.StatusText(status)
			problem = horizon.NewProblem(status, strings.ReplaceAll(strings.ToLower(title), " ", "_"), title, err.Error())
		}
	}
	if problem.Status == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	writer.Header().Set("Content-Type", "application/problem+json; charset=utf-8")
	writer.WriteHeader(problem.Status)
	_ = json.NewEncoder(writer).Encode(problem) // fails only if the client has gone
}

// writeRefusal writes an error that precedes the routing, in the form of the request's API.
func writeRefusal(writer http.ResponseWriter, request *http.Request, err error) {
	if horizon.HasPathPrefix(request) {
		writeProblem(writer, err)
	} else {
		writeError(writer, err)
	}
}

// confirmEndOfHistory returns the linearizable watermark, or an error unless history ends there.
// Each 404, short page and "latest" of this API depends on it.
func (h *Handler) confirmEndOfHistory(ctx context.Context) (reader.HistoryEnd, error) {
	end, err := h.backend.FindHistoryEnd(ctx)
	if end.Doubt != "" {
		return end, horizon.NewStaleProblem(end.Doubt)
	}
	return end, err
}

// requireHorizonLedger returns nil if the node has the ledger, and a 404 if the network has not closed it.
func (h *Handler) requireHorizonLedger(ctx context.Context, sequence chain.Sequence) error {
	if sequence < horizon.FirstLedger {
		return horizon.ErrNotFound
	}
	if sequence <= h.backend.GetReportedLedger() {
		return nil
	}
	end, err := h.confirmEndOfHistory(ctx)
	switch {
	case sequence <= end.Watermark.Ledger:
		return nil
	case err != nil:
		return err
	default:
		return horizon.ErrNotFound
	}
}
