package query

import (
	"net/http"
	"slices"
	"strings"

	"ledgersync/internal/query/horizon"
)

// applyCORS lets the configured origins call /rpc and /horizon from a browser. It reports whether
// it has answered a preflight request, which a browser sends without credentials.
func (h *Handler) applyCORS(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
	isHorizon := horizon.HasPathPrefix(request)
	if len(h.options.CORSOrigins) == 0 || (!isHorizon && strings.TrimSuffix(request.URL.Path, "/") != "/rpc") {
		return false
	}
	header, origin := writer.Header(), request.Header.Get("Origin")
	header.Set("Vary", "Origin")
	switch {
	case slices.Contains(h.options.CORSOrigins, "*"):
		header.Set("Access-Control-Allow-Origin", "*")
	case slices.Contains(h.options.CORSOrigins, origin):
		header.Set("Access-Control-Allow-Origin", origin)
	default:
		return false
	}
	methods := http.MethodPost
	if isHorizon {
		methods = "GET, HEAD, POST"
		header.Set("Access-Control-Expose-Headers", "Date, Latest-Ledger, Retry-After")
	}
	if request.Method != http.MethodOptions {
		return false
	}
	header.Set("Access-Control-Allow-Methods", methods)
	header.Set("Access-Control-Allow-Headers", request.Header.Get("Access-Control-Request-Headers"))
	header.Set("Access-Control-Max-Age", "600")
	writer.WriteHeader(http.StatusNoContent)
	return true
}
