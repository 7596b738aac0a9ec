package store_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/transport"
)

func TestStoreWithAnOrphanObjectRelaysItsRequest(t *testing.T) {
	runInBubble(t, testStoreWithAnOrphanObjectRelaysItsRequest)
}

func testStoreWithAnOrphanObjectRelaysItsRequest(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, segmentSize.Range(0))
	c := newCluster(t)
	stores, client := c.startStores(2), transport.NewBulkClient(c.credentials)
	defer client.CloseIdleConnections()
	for id, object := range objects {
		for _, s := range stores {
			require.NoError(t, c.client.UploadObject(t.Context(), s.Address, id.String(), bytes.NewReader(object), int64(len(object)), nil))
		}
		require.NoError(t, stores[1].upload(file))
		for query, expectedCode := range map[string]int{"": http.StatusOK, "&local=true": http.StatusNotFound} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("https://%s%s?id=%s&offset=0%s", stores[0].Address, clonesource.ObjectsPath, id, query), nil)
			require.NoError(t, err)
			reply, err := client.Do(request)
			require.NoError(t, err)
			content, err := io.ReadAll(reply.Body)
			reply.Body.Close()
			if err != nil || reply.StatusCode != expectedCode || expectedCode == http.StatusOK && !bytes.Equal(content, object) {
				t.Errorf("query %q: expected status %d, actual %d with %d bytes, error %v", query, expectedCode, reply.StatusCode, len(content), err)
			}
		}
	}
}

func TestStoreServesASegmentWithoutTheKeyOfItsSource(t *testing.T) {
	runInBubble(t, testStoreServesASegmentWithoutTheKeyOfItsSource)
}

func testStoreServesASegmentWithoutTheKeyOfItsSource(t *testing.T) {
	source, ledgers := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63}), segmentSize.Range(0)
	c := newCluster(t)
	s, client := c.startStores(1)[0], transport.NewBulkClient(c.credentials)
	defer client.CloseIdleConnections()
	require.NoError(t, s.upload(source.WriteClonedSegment(t, ledgers, segmenttest.SourceURLWithKey)))
	s.stitch(source, ledgers)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+s.Address+clonesource.FormatRangeQuery(clonesource.SegmentsPath, ledgers), nil)
	require.NoError(t, err)
	reply, err := client.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	if actual, err := io.ReadAll(reply.Body); err != nil || !bytes.Equal(source.WriteClonedSegment(t, ledgers, segmenttest.RedactedSourceURL), actual) {
		t.Errorf("expected the segment with a redacted source, actual status %d with %d bytes, error %v", reply.StatusCode, len(actual), err)
	}
}
