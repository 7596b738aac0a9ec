package datalake_test

import (
	"net/http"
	"regexp"
	"slices"
	"testing"
)

func TestCopyOfALakeWithMissingBatchesHasTheOthers(t *testing.T) {
	t.Parallel()
	files, evenBatch := http.FileServer(http.Dir(writeLake(t, 1, nil))), regexp.MustCompile(`[02468]\.xdr\.`)
	source := openSource(t, nil, startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if evenBatch.MatchString(request.URL.Path) {
			http.NotFound(response, request)
		} else {
			files.ServeHTTP(response, request)
		}
	})))
	copied := source.ListCopies(t.Context(), slices.Clone(getLedgers()[63:127]))[0]
	for _, ledger := range copied.Ledgers {
		if expected := ledger.Sequence%2 == 1; (ledger.Meta != nil) != expected || copied.Err == nil {
			t.Fatalf("ledger %d: expected hasMeta=%t and an error, actual %d bytes, %v", ledger.Sequence, expected, len(ledger.Meta), copied.Err)
		}
	}
}
