package query

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"ledgersync/internal/query/access"
	"ledgersync/internal/query/horizon"
	"ledgersync/internal/query/statuspage"
)

// This file authorizes requests. A route cannot be added without scopes.

const (
	// noToken marks the probes, which need no token and are not logged.
	noToken access.Scopes = 0
	// copyScopes read what a clone needs. A backup to a location that the stores cannot write reads the same.
	copyScopes = access.ScopeClone | access.ScopeBackup
)

// scopesByPath has the scopes of each path and of the routes below it. The longest one applies.
var scopesByPath = map[string]access.Scopes{
	"/healthz": noToken,
	"/readyz":  noToken,

	"/":                access.AllScopes, // only the reply to an unknown route
	"/{$}":             access.AllScopes,
	"/metrics":         access.AllScopes,
	"/v1/openapi.json": access.AllScopes,
	"/v1/status":       access.AllScopes,
	"/v1/timeline":     access.AllScopes,
	"/v1/watermark":    access.AllScopes,

	"/horizon":               access.ScopeQuery,
	"/rpc":                   access.ScopeQuery,
	"/v1/accounts":           access.ScopeQuery,
	"/v1/assets":             access.ScopeQuery,
	"/v1/balances":           access.ScopeQuery,
	"/v1/claimable_balances": access.ScopeQuery,
	"/v1/entries":            access.ScopeQuery,
	"/v1/contracts":          access.ScopeQuery,
	"/v1/ledgers":            access.ScopeQuery,
	"/v1/liquidity_pools":    access.ScopeQuery,
	"/v1/transactions":       access.ScopeQuery,

	"/v1/ledgers/{sequence}":              access.ScopeQuery | access.ScopeAudit | copyScopes, // verify and backup compare headers
	"/v1/ledgers/{sequence}/transactions": access.ScopeQuery,

	"/archive":         access.ScopeQuery | copyScopes,
	"/v1/meta":         access.ScopeQuery | copyScopes,
	"/v1/audit":        access.ScopeAudit,
	"/v1/verify":       access.ScopeAudit,
	"/v1/clone":        copyScopes,
	"/v1/clone/backup": access.ScopeBackup,
}

// getRouteScopes returns the scopes of a pattern of http.ServeMux. It panics if scopesByPath has none.
func getRouteScopes(pattern string) access.Scopes {
	_, relativePath, _ := strings.Cut(pattern, "/")
	for path := "/" + relativePath; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		if scopes, isListed := scopesByPath[path]; isListed {
			return scopes
		}
	}
	panic(fmt.Sprintf("route %q has no scopes; add its path to scopesByPath", pattern))
}

// router is an http.ServeMux that admits each request to its route.
type router struct{ mux http.ServeMux }

// HandleFunc adds a route. The writer of serve is an *access.Exchange.
func (r *router) HandleFunc(pattern string, serve http.HandlerFunc) {
	scopes := getRouteScopes(pattern)
	if scopes == noToken {
		r.mux.HandleFunc(pattern, serve)
		return
	}
	r.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		exchange := writer.(*access.Exchange)
		exchange.Route = pattern
		if refusal := exchange.Admit(scopes); refusal != nil {
			writeAccessRefusal(writer, request, refusal)
			return
		}
		serve(writer, request)
	})
}

func (r *router) serveExchange(exchange *access.Exchange, request *http.Request) {
	r.mux.ServeHTTP(exchange, request)
}

// beginExchange returns the exchange of a request, with the token that it presents.
func (h *Handler) beginExchange(writer http.ResponseWriter, request *http.Request) *access.Exchange {
	guard := h.options.Guard
	if scopes, isListed := scopesByPath[request.URL.Path]; isListed && scopes == noToken {
		guard.Log = nil
	}
	// Clients that take only a URL, such as archive tools, send its password by basic authentication.
	_, token, _ := request.BasicAuth()
	if scheme, credentials, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		token = credentials
	}
	if token == "" && horizon.HasPathPrefix(request) {
		token = request.Header.Get("X-Auth-Token") // the option authToken of the JavaScript SDK
	}
	return guard.Begin(writer, request, token)
}

func writeAccessRefusal(writer http.ResponseWriter, request *http.Request, refusal *access.Refusal) {
	switch refusal.StatusCode {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
		if request.URL.Path == "/" {
			statuspage.WritePage(writer, http.StatusUnauthorized) // it has no data, and asks for the token
			return
		}
	case http.StatusTooManyRequests:
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(refusal.RetryAfter.Seconds())))))
	}
	writeRefusal(writer, request, &apiError{refusal.StatusCode, refusal.Code, refusal.Message})
}
