package query_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkRPCPage(b *testing.B) {
	node := startNode(b, nodeOptions{})
	for name, parameters := range map[string]string{
		"getTransactions": `{"startLedger":170,"pagination":{"limit":200}}`,
		"getEvents":       `{"startLedger":170,"pagination":{"limit":200}}`,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				response, err := http.Post(node.url+"/rpc", "application/json", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"`+name+`","params":`+parameters+`}`))
				require.NoError(b, err)
				sizeBytes, err := io.Copy(io.Discard, response.Body)
				if _ = response.Body.Close(); err != nil || sizeBytes < 50_000 {
					b.Fatalf("expected a full page, actual %d bytes, error %v", sizeBytes, err)
				}
			}
		})
	}
}
