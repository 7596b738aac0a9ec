package access

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"time"
)

// Guard protects a query port. Its zero value admits every request and records none.
type Guard struct {
	// GetTokens, if not nil, returns the present tokens, of which a request needs one.
	GetTokens func() *Tokens
	// Log, if not nil, receives a line for each request.
	Log *Log
}

// RequiresToken reports whether the port has a token file.
func (g Guard) RequiresToken() bool { return g.GetTokens != nil }

// Exchange is the reply to one request, with the token that the request has presented.
type Exchange struct {
	http.ResponseWriter
	guard     Guard
	request   *http.Request
	startTime time.Time

	// Route is the pattern that has matched the request, or empty. A nested http.ServeMux would overwrite the request's own.
	Route string

	hash   tokenHash
	token  *token // nil if the secret is unknown
	scopes Scopes // of the route, once the token is admitted; otherwise 0

	statusCode    int
	sentBytes     int64
	isEventStream bool
}

// Begin starts the exchange of a request that presents secret, which may be empty. The caller must call End.
func (g Guard) Begin(writer http.ResponseWriter, request *http.Request, secret string) *Exchange {
	e := &Exchange{ResponseWriter: writer, guard: g, request: request, startTime: time.Now()}
	if g.RequiresToken() {
		e.hash = sha256.Sum256([]byte(secret))
		e.token = g.GetTokens().byHash[e.hash]
	}
	return e
}

// Admit returns nil if the request may use a route with scopes, and counts it against the limits of its token.
func (e *Exchange) Admit(scopes Scopes) *Refusal {
	if !e.guard.RequiresToken() {
		return nil
	}
	if refusal := e.token.authorize(scopes, e.startTime); refusal != nil {
		return refusal
	}
	if refusal := e.token.acquire(e.startTime); refusal != nil {
		return refusal
	}
	e.scopes = scopes
	return nil
}

// ChargeBatch counts an admitted request as requestCount requests. The excess delays the token's next ones.
func (e *Exchange) ChargeBatch(requestCount int) {
	if e.token == nil || e.token.usage.limiter == nil {
		return
	}
	for range requestCount - 1 {
		e.token.usage.limiter.Reserve() // ReserveN would fail above the burst.
	}
}

// End releases the request's share of its token's limits, and logs it. isComplete is false if its handler has aborted the reply.
func (e *Exchange) End(isComplete bool) {
	if e.scopes != 0 {
		e.token.release()
	}
	if isComplete {
		e.recordStatus(http.StatusOK)
	}
	if e.guard.Log != nil {
		e.guard.Log.appendExchange(e, isComplete)
	}
}

func (e *Exchange) recordStatus(statusCode int) {
	if e.statusCode < http.StatusOK { // An informational status precedes the final one.
		e.statusCode = statusCode
		e.isEventStream = strings.HasPrefix(e.Header().Get("Content-Type"), "text/event-stream")
	}
}

// WriteHeader implements http.ResponseWriter.
func (e *Exchange) WriteHeader(statusCode int) {
	e.recordStatus(statusCode)
	e.ResponseWriter.WriteHeader(statusCode)
}

// Write implements http.ResponseWriter. An event stream has no end, so it fails once its token has expired or been revoked.
func (e *Exchange) Write(data []byte) (int, error) {
	e.recordStatus(http.StatusOK)
	if e.isEventStream && e.scopes != 0 {
		if refusal := e.guard.GetTokens().byHash[e.hash].authorize(e.scopes, time.Now()); refusal != nil {
			return 0, refusal
		}
	}
	count, err := e.ResponseWriter.Write(data)
	e.sentBytes += int64(count)
	return count, err
}

// Unwrap serves http.ResponseController.
func (e *Exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }
