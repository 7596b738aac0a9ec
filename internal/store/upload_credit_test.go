package store_test

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"sync"
	"testing"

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
