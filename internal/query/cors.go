package query

import (
	"net/http"
	"slices"
	"strings"
)

// applyCORS lets the configured origins call /rpc from a browser. It reports whether
// it has answered a preflight request, which a browser sends without credentials.
func (h *Handler) applyCORS(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
	if len(h.options.CORSOrigins) == 0 || strings.TrimSuffix(request.URL.Path, "/") != "/rpc" {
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
	if request.Method != http.MethodOptions {
		return false
	}
	header.Set("Access-Control-Allow-Methods", http.MethodPost)
	header.Set("Access-Control-Allow-Headers", request.Header.Get("Access-Control-Request-Headers"))
	header.Set("Access-Control-Max-Age", "600")
	writer.WriteHeader(http.StatusNoContent)
	return true
}
