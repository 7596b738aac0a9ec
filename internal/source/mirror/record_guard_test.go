package mirror_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
)

func TestLargeUnprovenRecordsShareOneBudget(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		file := compressBytes(t, append(archive.AppendRecordMark(nil, archive.MaxRecordBytes), make([]byte, 1024)...))
		var requestCount, readCount atomic.Int32
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			_, _ = io.Copy(writer, bytes.NewReader(file))
		})))
		ctx, cancel := context.WithCancel(t.Context())
		var fetches sync.WaitGroup
		defer fetches.Wait()
		defer cancel()
		for range 4 {
			fetches.Go(func() {
				_, _ = pool.Fetch(
					ctx,
					mirror.Request{File: archive.File{Category: archive.CategoryTransactions, Checkpoint: 63}},
					func(content io.Reader) error {
						if _, err := io.ReadFull(content, make([]byte, 8)); err != nil {
							return err
						}
						readCount.Add(1)
						<-ctx.Done()
						return ctx.Err()
					},
				)
			})
		}
		testutil.WaitUntil(t, "a fetch is repeated or a second record is read", func() bool {
			return requestCount.Load() > 4 && readCount.Load() > 0 || readCount.Load() > 1
		})
		if stats := pool.GetStats()[0]; readCount.Load() != 1 || stats.RejectedCount != 0 {
			t.Errorf("expected 1 record in memory and no rejection, actual %d and %+v", readCount.Load(), stats)
		}
	})
}
