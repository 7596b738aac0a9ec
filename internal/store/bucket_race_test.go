package store_test

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestRacingLoadReportsItsProgressAndEndsWithItsRequest(t *testing.T) {
	runInBubble(t, testRacingLoadReportsItsProgressAndEndsWithItsRequest)
}

func testRacingLoadReportsItsProgressAndEndsWithItsRequest(t *testing.T) {
	file, content := newBucketFile(t, 4<<20)
	c := newCluster(t)
	var isComplete atomic.Bool
	mirror := c.startMirror(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		if isComplete.Load() {
			_, _ = response.Write(content)
			return
		}
		_, _ = response.Write(content[:len(content)/2])
		<-request.Context().Done()
	})
	c.mutex.Lock()
	c.settings.ReadThrough, c.settings.Mirrors = true, []protocol.MirrorConfig{{URL: mirror}}
	c.mutex.Unlock()
	route := storeclient.BucketRoute{Address: c.startStore(store.Options{Name: "store", Directory: t.TempDir(), FS: vfs.OS{}}).Address}
	getStatus := func() storeclient.BucketStatus { return c.client.ProbeBucket(t.Context(), route.Address, file.Bucket) }

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = c.client.RaceBucket(ctx, route, file.Bucket) }()
	testutil.WaitUntil(t, "the store reports progress", func() bool {
		loadedBytes, err := c.client.FetchBucketProgress(t.Context(), route.Address, file.Bucket)
		return err == nil && loadedBytes > 0
	})
	cancel()
	testutil.WaitUntil(t, "the store has abandoned the load", func() bool { return getStatus() == storeclient.BucketAbsent })
	isComplete.Store(true)
	require.NoError(t, c.client.RaceBucket(t.Context(), route, file.Bucket))
	if actual := getStatus(); actual != storeclient.BucketComplete {
		t.Fatalf("expected the status %q, actual %q", storeclient.BucketComplete, actual)
	}
}
