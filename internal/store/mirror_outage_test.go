package store_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestOutageOfTheMirrorsIsNotReportedAsAMissingBucket(t *testing.T) {
	t.Parallel()
	// The first case ends by the stall timeout of the bucket cache.
	for _, transientTimeout := range []time.Duration{time.Hour, 2 * time.Second} {
		t.Run(transientTimeout.String(), func(t *testing.T) {
			t.Parallel()
			file, content := newBucketFile(t, 1000)
			var isUp atomic.Bool
			mirror := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				if !isUp.Load() {
					response.WriteHeader(http.StatusServiceUnavailable)
				}
				_, _ = response.Write(content)
			}))
			defer mirror.Close()
			c := newCluster(t)
			c.mutex.Lock()
			c.settings.ReadThrough, c.settings.Mirrors, c.settings.TransientTimeout = true, []protocol.MirrorConfig{{URL: mirror.URL}}, transientTimeout
			c.mutex.Unlock()
			s := c.startStore(store.Options{Name: "store", Directory: t.TempDir(), FS: vfs.OS{}})
			route := storeclient.BucketRoute{Address: listStores(s)[0].Address}
			_, err := c.client.QueryBucket(t.Context(), route, file.Bucket, nil)
			requireError(t, err, storeclient.ErrMirrorsUnavailable)
			isUp.Store(true)
			testutil.WaitUntil(t, "the end of the mirror's backoff", func() bool {
				if _, err = c.client.QueryBucket(t.Context(), route, file.Bucket, nil); err != nil {
					requireError(t, err, storeclient.ErrMirrorsUnavailable)
				}
				return err == nil
			})
		})
	}
}
