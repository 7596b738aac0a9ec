// Package verifyapi serves the store checks that the verify command requests.
package verifyapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

const (
	// PathPrefix starts the paths that NewHandler serves.
	PathPrefix       = "/v1/verify/"
	SegmentsPath     = PathPrefix + "segments"
	DerivedFilesPath = PathPrefix + "derived-files"

	// Limits of the handler. A check reads and hashes whole segments, so these
	// keep the public port from occupying the stores.
	MaxRequestLedgers     = 16384
	MaxConcurrentRequests = 8
	RequestTimeout        = 30 * time.Minute
)

// Checker runs checks on every store. *reader.Reader implements it.
type Checker interface {
	// GetIdentity fails until the store has joined its cluster, and so can reach the other stores.
	GetIdentity() (protocol.Identity, error)
	CheckSegments(ctx context.Context, within chain.Range) reader.CheckResult
	CheckDerivedFiles(ctx context.Context) []protocol.Problem
}

// Copy is the result of checking one segment on one store.
type Copy struct {
	Store   string         `json:"store"`
	Range   chain.Range    `json:"range"`
	Receipt *chain.Receipt `json:"receipt"` // as recomputed; null if the copy is damaged
	Damage  string         `json:"damage,omitempty"`
}

// Reply is the body of a reply of the handler.
type Reply struct {
	Copies []Copy `json:"copies"`
	// Problems lists unreachable stores and damaged derived files.
	Problems []protocol.Problem `json:"problems"`
}

type handler struct {
	checker Checker
	slots   *semaphore.Weighted
}

// NewHandler serves the checks:
//
//	GET /v1/verify/segments?from=N&to=N   every copy of the segments that intersect the range
//	GET /v1/verify/derived-files          the stores' merged indexes and bucket caches
//
// It applies its own time and concurrency limits.
func NewHandler(checker Checker) http.Handler {
	h := &handler{checker: checker, slots: semaphore.NewWeighted(MaxConcurrentRequests)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+SegmentsPath, h.serveSegments)
	mux.HandleFunc("GET "+DerivedFilesPath, func(writer http.ResponseWriter, request *http.Request) {
		h.serveCheck(writer, request, func(ctx context.Context, reply *Reply) {
			reply.Problems = append(reply.Problems, checker.CheckDerivedFiles(ctx)...)
		})
	})
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, http.StatusNotFound, "not_found", "no such check")
	})
	return mux
}

func (h *handler) serveSegments(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	first, firstErr := strconv.ParseUint(query.Get("from"), 10, 32)
	last, lastErr := strconv.ParseUint(query.Get("to"), 10, 32)
	if firstErr != nil || lastErr != nil || first == 0 || last < first || last-first >= MaxRequestLedgers {
		writeError(writer, http.StatusBadRequest, "invalid_argument", fmt.Sprintf(
			"from is %.20q and to is %.20q, expected a range of 1 to %d ledgers", query.Get("from"), query.Get("to"), MaxRequestLedgers))
		return
	}
	h.serveCheck(writer, request, func(ctx context.Context, reply *Reply) {
		result := h.checker.CheckSegments(ctx, chain.Range{First: chain.Sequence(first), Last: chain.Sequence(last)})
		for _, check := range result.Segments {
			reply.Copies = append(reply.Copies, Copy{Store: check.Store, Range: check.Range, Receipt: check.Receipt, Damage: check.Damage})
		}
		reply.Problems = append(reply.Problems, result.Problems...)
	})
}

func (h *handler) serveCheck(writer http.ResponseWriter, request *http.Request, check func(context.Context, *Reply)) {
	if _, err := h.checker.GetIdentity(); err != nil { // An empty reply would mean that no copy exists.
		writer.Header().Set("Retry-After", "1")
		writeError(writer, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	if !h.slots.TryAcquire(1) {
		writer.Header().Set("Retry-After", "1")
		writeError(writer, http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("%d checks are running already", MaxConcurrentRequests))
		return
	}
	defer h.slots.Release(1)
	ctx, cancel := context.WithTimeout(request.Context(), RequestTimeout)
	defer cancel()

	reply := Reply{Copies: []Copy{}, Problems: []protocol.Problem{}}
	check(ctx, &reply)
	if ctx.Err() != nil {
		writeError(writer, http.StatusServiceUnavailable, "unavailable", "check was interrupted: "+ctx.Err().Error())
		return
	}
	writeJSON(writer, http.StatusOK, reply)
}

func writeError(writer http.ResponseWriter, statusCode int, code, message string) {
	writeJSON(writer, statusCode, map[string]string{"code": code, "message": message})
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	_ = jsonreply.Write(writer, body) // fails only if the client is gone
}
