package store_test

import (
	"net/http"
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
		runSubtest(t, transientTimeout.String(), func(t *testing.T) {
			file, content := newBucketFile(t, 1000)
			var isUp atomic.Bool
			c := newCluster(t)
			mirrorURL := c.startMirror(func(response http.ResponseWriter, _ *http.Request) {
				if !isUp.Load() {
					response.WriteHeader(http.StatusServiceUnavailable)
				}
				_, _ = response.Write(content)
			})
			c.mutex.Lock()
			c.settings.ReadThrough, c.settings.Mirrors = true, []protocol.MirrorConfig{{URL: mirrorURL}}
			c.settings.TransientTimeout = transientTimeout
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
