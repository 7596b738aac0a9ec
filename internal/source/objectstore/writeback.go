package objectstore

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/wait"
)

const writebackInterval = 200 * time.Millisecond

// startWriteback syncs the file system of directory repeatedly, so that the disk
// works during the writes and not only after it. stop returns the error that ended
// this, because the kernel does not report a failed write to a later sync again.
func startWriteback(directory string) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && wait.Sleep(ctx, writebackInterval) {
			err = syncFileSystem(directory)
		}
		return err
	})
	return func() error {
		cancel()
		return group.Wait()
	}
}
