package query_test

import (
	"context"
	"iter"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// countingScanBackend yields ledgers with 8 KiB of meta, and counts them.
type countingScanBackend struct {
	query.Backend
	readCount atomic.Int32
}

func (*countingScanBackend) GetIdentity() (protocol.Identity, error) {
	return protocol.Identity{Engine: "replay"}, nil
}

func (*countingScanBackend) GetLargestLedgerBytes() int64 { return 8 << 10 }

func (b *countingScanBackend) ReadAllLedgers(_ context.Context, ledgers chain.Range) iter.Seq2[*reader.Ledger, error] {
	return func(yield func(*reader.Ledger, error) bool) {
		ledger := &reader.Ledger{Ledger: chain.Ledger{Meta: make([]byte, 8<<10)}}
		for range ledgers.Count() {
			if b.readCount.Add(1); !yield(ledger, nil) {
				return
			}
		}
	}
}

func TestHeadRequestReadsOnlyTheStartOfAStream(t *testing.T) {
	backend := &countingScanBackend{}
	server := httptest.NewServer(query.NewHandler(backend, query.Options{}))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, server.URL+"/v1/meta?from=2&to=10000", nil)
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	server.Close() // waits for the handler
	if response.StatusCode != http.StatusOK || response.ContentLength != -1 || backend.readCount.Load() > 100 {
		t.Errorf("expected status 200 without a length after at most 100 ledgers, actual %d with length %d after %d", response.StatusCode, response.ContentLength, backend.readCount.Load())
	}
}
