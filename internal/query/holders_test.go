package query_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/wire/protocol"
)

const removedLineCount = 1000

// removedLinesBackend has removedLineCount removed trust lines. The lookup of each takes lookupDuration, and one runs at a time.
type removedLinesBackend struct {
	query.Backend
	lookupDuration time.Duration
	diskMutex      *wait.Mutex // also guards isRead
	isRead         map[index.KeySet]bool
}

func (removedLinesBackend) GetIdentity() (protocol.Identity, error)           { return protocol.Identity{}, nil }
func (removedLinesBackend) GetLargestLedgerBytes() int64                      { return 0 }
func (removedLinesBackend) CheckSynced(context.Context, chain.Sequence) error { return nil }

func (removedLinesBackend) SearchHolders(_ context.Context, _ ledgerview.Asset, after index.Holder, _ chain.Sequence, limit int) (holders []index.Holder, _ error) {
	for after[0]++; after[0] <= removedLineCount && len(holders) < limit; after[0]++ {
		holders = append(holders, after)
	}
	return holders, nil
}

func (b removedLinesBackend) SearchNewest(ctx context.Context, keySets []index.KeySet, _ chain.Sequence) (map[index.Key]chain.Sequence, error) {
	b.diskMutex.Lock()
	defer b.diskMutex.Unlock()
	if !wait.Sleep(ctx, time.Duration(len(keySets))*b.lookupDuration) {
		return nil, ctx.Err()
	}
	for _, keys := range keySets {
		b.isRead[keys] = true
	}
	return map[index.Key]chain.Sequence{}, nil
}

func TestPagesOfHoldersAdvanceOnASlowStore(t *testing.T) {
	for _, lookupDuration := range []time.Duration{30 * time.Millisecond, 70 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			backend := removedLinesBackend{lookupDuration: lookupDuration, diskMutex: new(wait.Mutex), isRead: map[index.KeySet]bool{}}
			handler := query.NewHandler(backend, query.Options{})
			path := "/v1/assets/USD:" + keypair.Root("issuer").Address() + "/holders?kinds=trust_lines&ledger=5&limit=32&cursor="
			for cursor := new(string); cursor != nil; {
				var page struct {
					NextCursor *string `json:"next_cursor"`
				}
				if reply := serveRequest(t.Context(), handler, http.MethodGet, path+*cursor, ""); reply.Code != http.StatusOK || json.Unmarshal(reply.Body.Bytes(), &page) != nil {
					t.Fatalf("%v for each lookup: expected a page, actual %s", lookupDuration, reply.Body)
				}
				cursor = page.NextCursor
			}
			if len(backend.isRead) != removedLineCount {
				t.Errorf("expected lookups of %d trust lines, actual %d", removedLineCount, len(backend.isRead))
			}
		})
	}
}
