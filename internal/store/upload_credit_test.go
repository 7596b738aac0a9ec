package store_test

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/storeclient"
)

// pausedContent is an upload whose client sends nothing until ctx ends.
type pausedContent struct{ ctx context.Context }

func (c pausedContent) ReadAt([]byte, int64) (int, error) {
	<-c.ctx.Done()
	return 0, io.ErrUnexpectedEOF
}

func TestPausedUploadsReturnTheirCredit(t *testing.T) {
	runInBubble(t, testPausedUploadsReturnTheirCredit)
}

func testPausedUploadsReturnTheirCredit(t *testing.T) {
	s := newCluster(t).startStores(1)[0]
	client := s.cluster.client
	ctx, cancel := context.WithCancel(t.Context())
	var uploads, grants sync.WaitGroup
	defer uploads.Wait()
	defer cancel()
	for range 4 * runtime.GOMAXPROCS(0) { // all the credit
		grants.Add(1)
		onGranted := sync.OnceFunc(grants.Done)
		uploads.Go(func() {
			defer onGranted()
			_ = client.UploadSegment(ctx, s.Address, pausedContent{ctx}, 1<<30, onGranted)
		})
	}
	grants.Wait()
	content := make([]byte, storeclient.LargeUploadBytes)
	requireError(t, client.UploadSegment(ctx, s.Address, bytes.NewReader(content), int64(len(content)), nil), storeclient.ErrInvalidSegment)
}

func TestBacklogIsTheMeanAgeOfUnfinishedUploads(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const stepTime = 500 * time.Millisecond
		s := newCluster(t).startStores(1)[0]
		client := s.cluster.client
		requireBacklog := func(situation string, expected time.Duration) {
			time.Sleep(stepTime)
			if backlog, err := client.FetchBacklog(t.Context(), s.Address); err != nil || backlog.Round(stepTime/2) != expected {
				t.Errorf("%s: expected a backlog of %v, actual %v, error %v", situation, expected, backlog, err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		startUploads := func() {
			for range 4 * runtime.GOMAXPROCS(0) { // all the credit
				uploads.Go(func() { _ = client.UploadSegment(ctx, s.Address, pausedContent{ctx}, 1<<30, nil) })
			}
		}
		startUploads()
		requireBacklog("uploads with credit", stepTime)
		startUploads()
		requireBacklog("as many that wait", (2*stepTime+stepTime)/2)
		cancel()
		uploads.Wait()
		requireBacklog("no uploads", 0)
	})
}

func TestIdleConnectionOfAPeerTakesNoCredit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newChain(t, 6)
		cluster, stores := startReplicatedCluster(t, source)
		_, err := stores[0].reader.FindTransactionUpTo(t.Context(), absentHash, source.GetRange().Last) // connects to both peers
		requireError(t, err, reader.ErrNotFound)
		ctx, cancel := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer cancel()
		var grantCount atomic.Int64
		expected := 4 * runtime.GOMAXPROCS(0) // all the credit
		for range expected {
			uploads.Go(func() {
				_ = cluster.client.UploadSegment(ctx, stores[1].Address, pausedContent{ctx}, 1<<30, func() { grantCount.Add(1) })
			})
		}
		time.Sleep(storeclient.DefaultStallTimeout / 4) // No paused upload has returned its credit yet.
		if actual := grantCount.Load(); actual != int64(expected) {
			t.Errorf("uploads with credit: expected %d, actual %d", expected, actual)
		}
	})
}
