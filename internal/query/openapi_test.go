package query_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"
)

var loadDescription = sync.OnceValues(func() (*openapi3.T, error) { return openapi3.NewLoader().LoadFromFile("openapi.json") })

// loadRouter also validates the description.
var loadRouter = sync.OnceValues(func() (routers.Router, error) {
	description, err := loadDescription()
	if err != nil {
		return nil, err
	}
	return legacy.NewRouter(description)
})

// checkAgainstDescription validates every exchange of the tests with a described path.
func checkAgainstDescription(t testing.TB, request *http.Request, response testResponse) {
	t.Helper()
	router, err := loadRouter()
	require.NoError(t, err)
	route, pathParameters, err := router.FindRoute(request)
	if err != nil {
		if response.statusCode == http.StatusOK && strings.HasPrefix(request.URL.Path, "/v1/") {
			t.Errorf("%s %s is not described: %v", request.Method, request.URL.Path, err)
		}
		return
	}
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: pathParameters, Route: route,
		Options: &openapi3filter.Options{SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if request.GetBody != nil {
		request.Body, _ = request.GetBody() // it reads from memory
	}
	if response.statusCode == http.StatusOK {
		require.NoError(t, openapi3filter.ValidateRequest(context.Background(), input))
	}
	require.NoError(t, openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.statusCode, Header: response.header, Body: io.NopCloser(bytes.NewReader(response.body)),
	}))
}

func TestEveryDescribedPathIsServed(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	description, err := loadDescription()
	require.NoError(t, err)
	examples := strings.NewReplacer("{sequence}", "100", "{asset}", "USD:"+node.getRootAddress(), "{id}", node.getRootAddress(), "/segments", "/segments?from=1&to=63",
		"{hash}", node.listTransactions(t, 1, 100)[0].Hash.HexString())
	for path, item := range description.Paths.Map() {
		switch {
		case path == "/v1/meta": // It is not JSON.
		case strings.HasPrefix(path, "/v1/clone/"): // The store serves these, and the tests of the clone request them.
		case path == "/v1/ledgers":
			node.getJSON(path+"?at="+formatTime(node.getCloseTime(t, 100), 0), new(map[string]any))
		case path == "/v1/entries":
			node.getJSON(path+"?key="+base64.StdEncoding.EncodeToString(encodeAccountKey(t, node.getRootAddress())), new(map[string]any))
		case path == "/v1/contracts/{id}/balances":
			node.requireError(strings.ReplaceAll(path, "{id}", formatContract(xdr.ContractId{})), http.StatusNotFound, "does not exist")
		case strings.HasPrefix(path, "/v1/contracts/"): // The chain has no contract.
			node.requireError(strings.NewReplacer("{id}", strkey.MustEncode(strkey.VersionByteContract, make([]byte, 32)), "{asset}", "XLM").Replace(path), http.StatusNotFound, "has no balance")
		case strings.HasPrefix(path, "/v1/liquidity_pools/"), strings.HasPrefix(path, "/v1/claimable_balances/"): // Nor has it these.
			node.requireError(strings.ReplaceAll(path, "{id}", strings.Repeat("0", 64)), http.StatusNotFound, "does not exist")
		case item.Post != nil:
			node.postBalances(map[string]any{"accounts": []string{node.getRootAddress()}})
		default:
			node.getJSON(examples.Replace(path), new(map[string]any))
		}
	}
}
