package bucketcache_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestStreamSucceedsOnlyWithTheVerifiedAttempt(t *testing.T) {
	hash := chain.Hash{1, 2, 3}
	expected := getContent(hash)
	for name, finish := range map[string]func(output io.Writer, restart func() io.Writer) error{
		"verified": func(output io.Writer, _ func() io.Writer) error {
			_, err := output.Write(expected[300_000:])
			return err
		},
		"restarted": func(_ io.Writer, restart func() io.Writer) error {
			_, err := restart().Write(expected)
			return err
		},
		"failed": func(io.Writer, func() io.Writer) error { return errors.New("no good copy") },
	} {
		synctest.Test(t, func(t *testing.T) {
			resume, result := make(chan struct{}), make(chan error)
			cache := bucketcache.New(bucketcache.Options{
				FS: memfs.New(), Directory: "/cache", CapacityBytes: bucketBytes,
				Fetch: func(_ context.Context, _ chain.Hash, restart func() io.Writer) error {
					output := restart()
					_, _ = output.Write(expected[:300_000])
					<-resume
					return finish(output, restart)
				},
			})
			defer cache.Close()
			stream, err := cache.OpenStream(t.Context(), hash)
			requireNoError(t, err)
			var actual bytes.Buffer
			go func() { result <- stream.Copy(t.Context(), &actual) }()
			if synctest.Wait(); actual.Len() != 256<<10 {
				t.Errorf("%s: expected one block before the fetch ends, actual %d bytes", name, actual.Len())
			}
			close(resume)
			if err := <-result; (err == nil) != (name == "verified") || bytes.Equal(actual.Bytes(), expected) != (err == nil) {
				t.Errorf("%s: copied %d of %d bytes, error %v", name, actual.Len(), len(expected), err)
			}
		})
	}
}

func TestFetchMayWaitWhileOthersAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := bucketcache.New(bucketcache.Options{
			FS: memfs.New(), Directory: "/cache", CapacityBytes: bucketBytes,
			Fetch: func(ctx context.Context, hash chain.Hash, restart func() io.Writer) error {
				for range 60 {
					if time.Sleep(time.Second); hash[0] == 1 {
						activity.Note(ctx)
					}
				}
				_, err := restart().Write(hash[:])
				return err
			},
		})
		defer cache.Close()
		go func() { _, _ = cache.OpenStream(t.Context(), chain.Hash{1}) }()
		file, err := cache.Open(t.Context(), chain.Hash{2})
		requireNoError(t, err)
		requireNoError(t, file.Close())
	})
}
