package credit

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestQueriesTakeCreditBeforeUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &Pool{capacityBytes: 8 * maxChargeBytes}
		var releaseQueries []func()
		for range 100 {
			releaseQueries = append(releaseQueries, pool.TakePriorityCredit())
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		granted := make(chan func(), 20)
		for range cap(granted) {
			go func() {
				if release, err := pool.acquireCredit(ctx, 1<<30); err == nil {
					granted <- release
				}
			}()
		}
		requireGranted := func(situation string, expected int) {
			t.Helper()
			if synctest.Wait(); len(granted) != expected {
				t.Fatalf("uploads with credit %s: expected %d, actual %d", situation, expected, len(granted))
			}
		}
		requireGranted("beside 100 queries", 2)
		for _, release := range releaseQueries {
			release()
		}
		requireGranted("without queries", 8)
		release := <-granted
		release()
		release()
		requireGranted("after one has ended", 8)
	})
}
