package nodeidentity

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheExpectedNodeServesAndConfirmsARequest(t *testing.T) {
	own, other := FromNodeID("own"), FromNodeID("other")
	route := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusAccepted) })
	node := Set{FromDirectory(t.TempDir()), own}.WrapHandler(route)
	for name, test := range map[string]struct {
		handler       http.Handler
		expectedNode  Set
		expectedCode  int
		expectedError error
	}{
		"no expectation":  {node, nil, http.StatusAccepted, nil},
		"one match":       {node, Set{other, own}, http.StatusAccepted, nil},
		"another node":    {node, Set{other, FromDirectory(t.TempDir())}, http.StatusMisdirectedRequest, ErrOtherNode},
		"earlier version": {route, Set{own}, http.StatusAccepted, ErrOtherNode},
	} {
		request, reply := httptest.NewRequest(http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
		test.expectedNode.SetHeader(request.Header)
		test.handler.ServeHTTP(reply, request)
		require.Equal(t, test.expectedCode, reply.Code, name)
		require.ErrorIs(t, test.expectedNode.CheckReply(reply.Header()), test.expectedError, name)
	}
}
