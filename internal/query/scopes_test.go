package query_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/query/access"
)

// newGuard returns a guard whose token file has content.
func newGuard(t *testing.T, content string) access.Guard {
	tokens, err := access.ParseTokens([]byte(content), nil)
	require.NoError(t, err)
	return access.Guard{GetTokens: func() *access.Tokens { return tokens }}
}

// listExpectedScopes returns the scopes that admit a request of path, or nil if it needs no token.
func listExpectedScopes(path string) []string {
	switch {
	case path == "/healthz", path == "/readyz":
		return nil
	case slices.Contains([]string{"/", "/unknown", "/metrics", "/v1/openapi.json", "/v1/status", "/v1/timeline", "/v1/watermark"}, path):
		return []string{"monitor", "query", "audit", "clone", "backup"}
	case path == "/v1/audit", strings.HasPrefix(path, "/v1/verify/"):
		return []string{"audit"}
	case path == "/v1/clone/backup":
		return []string{"backup"}
	case strings.HasPrefix(path, "/v1/clone/"):
		return []string{"clone", "backup"}
	case path == "/v1/meta", strings.HasPrefix(path, "/archive/"):
		return []string{"query", "clone", "backup"}
	case path == "/v1/ledgers/sequence":
		return []string{"query", "audit", "clone", "backup"}
	}
	return []string{"query"}
}

func serveNoFile(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusNotFound)
	fmt.Fprint(writer, `{"code": "not_found", "message": "no file"}`)
}

func TestEveryRouteAdmitsExactlyItsScopes(t *testing.T) {
	t.Parallel()
	var file strings.Builder
	scopes := listExpectedScopes("/")
	for _, scope := range scopes {
		fmt.Fprintf(&file, "[[token]]\nname = %[1]q\nsecret = %[1]q\nscopes = [%[1]q]\n", scope)
	}
	node := startNode(t, nodeOptions{Options: query.Options{Guard: newGuard(t, file.String()), CloneHandler: http.HandlerFunc(serveNoFile)}})
	routes := listRoutes(t)
	for _, path := range strings.Fields("/ /unknown /horizon /horizon/ledgers/ /horizon/trades /horizon/unknown /v1/clone/unknown") {
		routes = append(routes, [2]string{http.MethodGet, path})
	}
	for _, route := range routes {
		expected := listExpectedScopes(route[1])
		if code := node.sendRequest(route[0], route[1], "").statusCode; (code == http.StatusUnauthorized) != (expected != nil) {
			t.Errorf("%s without a token: actual status %d", route, code)
		}
		for _, scope := range scopes {
			code := node.sendRequest(route[0], route[1], "", "Authorization", "Bearer "+scope).statusCode
			if isRefused := expected != nil && !slices.Contains(expected, scope); (code == http.StatusForbidden) != isRefused {
				t.Errorf("%s with scope %s: expected only %v to be admitted, actual status %d", route, scope, expected, code)
			}
		}
	}
}

func TestEncodedPathGainsNoScope(t *testing.T) {
	t.Parallel()
	guard := newGuard(t, "[[token]]\nname = 'team'\nsecret = 'secret'\nscopes = ['clone']")
	cloneRoutes := http.NewServeMux()
	cloneRoutes.HandleFunc("/", serveNoFile)
	cloneRoutes.HandleFunc("POST /v1/clone/backup", func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("%s started a backup", request.RequestURI)
	})
	node := startNode(t, nodeOptions{Options: query.Options{Guard: guard, CloneHandler: cloneRoutes}})
	for _, path := range strings.Fields("/v1/clone/%62ackup /v1/clone%2Fbackup /v1/clone//backup /v1/clone/a/../backup /v1/clone/backup/") {
		if code := node.sendRequest(http.MethodPost, path, "", "Authorization", "Bearer secret").statusCode; code == http.StatusOK {
			t.Errorf("%s: expected a refusal, actual status %d", path, code)
		}
	}
}

func TestBatchCountsAgainstTheRateLimit(t *testing.T) {
	t.Parallel()
	guard := newGuard(t, "[[token]]\nname = 'team'\nsecret = 'secret'\nscopes = ['query']\nrequests_per_second = 0.001\nburst = 3")
	node := startNode(t, nodeOptions{Options: query.Options{Guard: guard}})
	const call = `{"jsonrpc": "2.0", "id": 1, "method": "getNetwork"}`
	batch := "[" + call + "," + call + "," + call + "]"
	if code := node.sendRequest(http.MethodPost, "/rpc", batch, "Authorization", "Bearer secret").statusCode; code != http.StatusOK {
		t.Fatalf("batch: expected status 200, actual %d", code)
	}
	for _, path := range []string{"/v1/status", "/horizon/ledgers"} {
		response := node.sendRequest(http.MethodGet, path, "", "Authorization", "Bearer secret")
		if response.statusCode != http.StatusTooManyRequests || response.header.Get("Retry-After") == "" {
			t.Errorf("%s: expected status 429 with Retry-After, actual %d, %v", path, response.statusCode, response.header)
		}
	}
}
