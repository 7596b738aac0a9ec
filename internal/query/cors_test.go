package query_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ledgersync/internal/query"
)

func TestOnlyConfiguredOriginsMayCallRPC(t *testing.T) {
	const origin = "https://app.example"
	for _, test := range []struct {
		origins        []string
		method, path   string
		expectedOrigin string
		expectedCode   int
	}{
		{nil, http.MethodOptions, "/rpc", "", http.StatusUnauthorized},
		{[]string{"https://other.example"}, http.MethodOptions, "/rpc", "", http.StatusUnauthorized},
		{[]string{origin}, http.MethodOptions, "/rpc", origin, http.StatusNoContent},
		{[]string{"*"}, http.MethodOptions, "/rpc/", "*", http.StatusNoContent},
		{[]string{origin}, http.MethodPost, "/rpc", origin, http.StatusUnauthorized},
		{[]string{"*"}, http.MethodGet, "/v1/status", "", http.StatusUnauthorized},
	} {
		request, response := httptest.NewRequest(test.method, test.path, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		query.NewHandler(nil, query.Options{Guard: newGuard(t, "token"), CORSOrigins: test.origins}).ServeHTTP(response, request)
		if actual := response.Header().Get("Access-Control-Allow-Origin"); actual != test.expectedOrigin || response.Code != test.expectedCode {
			t.Errorf("%+v: actual status %d and origin %q", test, response.Code, actual)
		}
	}
}
