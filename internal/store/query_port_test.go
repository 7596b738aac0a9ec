package store_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store"
)

// A port that opens before the segments keeps its clients in the accept queue for as long as the disk syncs.
func TestRestartingStoreOpensItsQueryPortOnlyOnceItAnswers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const syncDuration = time.Second
		source := newChain(t, 3)
		c, stores := startReplicatedCluster(t, source)
		stores[0].stop()
		options := stores[0].options
		var slowSyncCount atomic.Int32
		options.FS.(*memfs.FS).SetFault(func(operation, _ string) error {
			if operation == "sync" {
				slowSyncCount.Add(1)
				time.Sleep(syncDuration)
			}
			return nil
		})
		var listenTime time.Time
		options.ListenForQueries = func() (net.Listener, error) {
			listenTime = time.Now()
			return c.startHost("query").listener, nil
		}
		startTime := time.Now()
		restarted := c.launchStore(options)
		if duration := time.Since(startTime); duration < syncDuration {
			t.Fatalf("start with %d slow syncs: expected at least %v, actual %v", slowSyncCount.Load(), syncDuration, duration)
		}
		_, err := restarted.reader.ReadLedger(context.Background(), 2)
		require.NoError(t, err)
		if delay := time.Since(listenTime); delay != 0 {
			t.Fatalf("time from the opening of the query port to the first answer: expected 0, actual %v", delay)
		}
	})
}

func TestStoreStopsIfItsQueryPortIsInUse(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		s := newCluster(t).launchStore(store.Options{
			Name: "store", Directory: "/store", FS: memfs.New(),
			ListenForQueries: func() (net.Listener, error) { return nil, syscall.EADDRINUSE },
		})
		requireError(t, s.err, syscall.EADDRINUSE)
	})
}
