package query_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/report"
	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/nodeclient"
)

// faultyBackend fails some reads of the ledgers near the end of the public chain, or loses them from searches.
type faultyBackend struct {
	query.Backend
	failureCount atomic.Int32
	losesLedgers atomic.Bool
}

var faultyLedgers = chain.Range{First: 985, Last: 995}

func (b *faultyBackend) SearchUnion(ctx context.Context, keys []index.Key, within chain.Range, order index.Order, batchSize int,
) iter.Seq2[chain.Sequence, error] {
	return func(yield func(chain.Sequence, error) bool) {
		for sequence, err := range b.Backend.SearchUnion(ctx, keys, within, order, batchSize) {
			if faultyLedgers.Contains(sequence) && b.failureCount.Add(-1) >= 0 {
				err = reader.ErrUnavailable
			}
			if (!faultyLedgers.Contains(sequence) || !b.losesLedgers.Load()) && (!yield(sequence, err) || err != nil) {
				return
			}
		}
	}
}

func TestStatementIsNeverSilentlyShort(t *testing.T) {
	t.Parallel()
	backend := new(faultyBackend)
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark, wrapBackend: func(store query.Backend) query.Backend {
		backend.Backend = store
		return backend
	}})
	account := listAccountsByActivity()[0]
	path := "/v1/accounts/" + account + "/statement?format=csv"
	expected := node.sendRequest(http.MethodGet, path, "").body

	backend.failureCount.Store(1)
	response, err := node.client.Get(node.url + path)
	require.NoError(t, err)
	defer response.Body.Close()
	if part, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) || len(part) == 0 {
		t.Fatalf("expected a broken connection after the start, actual %d of %d bytes and error %v", len(part), len(expected), err)
	}

	backend.failureCount.Store(2)
	client, err := nodeclient.New(node.url, "")
	require.NoError(t, err)
	defer client.Close()
	var resumed bytes.Buffer
	if _, err := report.WriteStatement(t.Context(), client, account, url.Values{}, &resumed); err != nil || !bytes.Equal(resumed.Bytes(), expected) {
		t.Fatalf("expected the command to resume to %d bytes, actual %d, error %v", len(expected), resumed.Len(), err)
	}

	backend.losesLedgers.Store(true)
	node.requireError(path+"&from=980", http.StatusInternalServerError, "does not add up")
}
