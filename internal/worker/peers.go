package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// bucketSharer receives compressed snapshot buckets into files, from which both this worker and
// those that a store redirects to it read while they arrive. Each reader verifies the hash.
type bucketSharer struct {
	worker *worker
	cache  *bucketcache.Cache
	// observers holds, by hash, the activity observer of the lease that waits for a bucket.
	observers sync.Map
}

func newBucketSharer(w *worker, fs vfs.FS, capacityBytes int64) *bucketSharer {
	s := &bucketSharer{worker: w}
	s.cache = bucketcache.New(bucketcache.Options{
		FS: fs, Directory: filepath.Join(w.options.Directory, "shared"), CapacityBytes: capacityBytes, Fetch: s.fetchBucket,
		ReportDamage: func(err error) { w.problems.raiseProblem(problemDamage, err) },
	})
	return s
}

// serve answers other workers until ctx ends.
func (s *bucketSharer) serve(ctx context.Context) {
	defer s.cache.Close()
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+storeclient.BucketsPath+"/{hash}", s.handleBucket)
	go func() {
		for s.cache.EvictIdle(0); wait.Sleep(ctx, storeclient.PeerRetention/4); {
			s.cache.EvictIdle(storeclient.PeerRetention)
		}
	}()
	if err := transport.Serve(ctx, s.worker.options.Listener, s.worker.options.Credentials, mux); err != nil {
		slog.Warn("other workers cannot take buckets from this one", "error", err)
	}
}

// fetchBucket implements bucketcache.Options.Fetch, without the verification.
func (s *bucketSharer) fetchBucket(ctx context.Context, hash chain.Hash, restart func() io.Writer) error {
	noteCacheProgress := activity.GetObserver(ctx)
	ctx = activity.WithObserver(ctx, func() {
		noteCacheProgress()
		if observe, isAwaited := s.observers.Load(hash); isAwaited {
			observe.(func())()
		}
	})
	stores, _, _ := s.worker.getStores()
	return s.worker.storeClient.FetchSharedBucket(ctx, stores, hash, s.worker.options.Address, func(compressed io.Reader) error {
		_, err := transport.CopyBulk(restart(), compressed)
		return err
	})
}

// readBucket calls consume once, with a bucket for segment.DecodeFile. consume must verify the hash.
func (s *bucketSharer) readBucket(ctx context.Context, hash chain.Hash, consume func(compressed io.Reader) error) error {
	s.observers.Store(hash, activity.GetObserver(ctx))
	defer s.observers.Delete(hash)
	content, err := s.cache.OpenReader(ctx, hash)
	if err != nil {
		return err
	}
	defer content.Close()
	if err = consume(content); err != nil && ctx.Err() == nil {
		s.cache.Remove(hash)
	}
	return err
}

func (s *bucketSharer) handleBucket(response http.ResponseWriter, request *http.Request) {
	content, err := s.waitForBucket(response, request)
	if err != nil {
		// Never storeclient.ErrNotFound, which would send the client to the mirrors.
		storeclient.WriteError(response, fmt.Errorf("worker %s: %s", s.worker.options.Name, err.Error()))
		return
	}
	defer content.Close()
	if _, err := transport.CopyBulk(transport.NewDownloadResponse(response, request), content); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// waitForBucket sends keep-alives until the requested bucket starts to arrive.
func (s *bucketSharer) waitForBucket(response http.ResponseWriter, request *http.Request) (io.ReadCloser, error) {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil || !s.cache.Contains(hash) {
		return nil, errors.New("the bucket is not held")
	}
	defer transport.StartKeepAlive(response, func() bool { return true }).Stop() // the cache abandons a fetch that stalls
	return s.cache.OpenReader(request.Context(), hash)
}
