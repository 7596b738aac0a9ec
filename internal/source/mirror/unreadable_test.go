package mirror_test

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil/bubble"
)

func TestUnreadableCopyIsNotBlamedAndEndsAFetchOnlyWithoutAnother(t *testing.T) {
	for _, contents := range [][]string{{"oversized"}, {"oversized", "bad"}, {"oversized", "good"}} {
		bubble.Run(t, func(t *bubble.T) {
			var urls []string
			for _, content := range contents {
				urls = append(urls, startServer(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, content) }))
			}
			pool := newPool(t, newConfig(urls...))
			request := mirror.Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: 63}, AvoidMirrors: urls[1:]}
			_, err := pool.Fetch(t.Context(), request, func(content io.Reader) error {
				data, _ := io.ReadAll(content)
				return map[string]error{
					"oversized": &archive.UnreadableLedgerError{Ledger: 7, Cause: archive.ErrLedgerTooLarge}, "bad": archive.ErrHashMismatch,
				}[string(data)]
			})
			hasGoodCopy := contents[len(contents)-1] == "good"
			if stats := pool.GetStats()[0]; errors.Is(err, archive.ErrLedgerTooLarge) == hasGoodCopy || stats.RejectedCount > 0 {
				t.Errorf("copies %v: expected ErrLedgerTooLarge=%t and no blame, actual %v and %+v", contents, !hasGoodCopy, err, stats)
			}
		})
	}
}
