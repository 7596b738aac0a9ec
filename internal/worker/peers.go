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

var errNotHeld = errors.New("the bucket is not held")

// bucketSharer receives compressed snapshot buckets into files, from which both this worker and
// those that a store redirects to it read while they arrive. Each reader verifies the hash.
type bucketSharer struct {
	worker *worker
	cache  *bucketcache.Cache
	// readers holds, by hash, the bucketReader that waits for a bucket.
	readers sync.Map
}

type bucketReader struct {
	noteProgress func()
	attempt      int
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
	mux.HandleFunc("GET "+storeclient.PiecesPath+"/{hash}", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Connection", "close") // idle connections to hundreds of workers would cost too much memory
		if err := s.servePiece(response, request); err != nil {
			storeclient.WriteError(response, fmt.Errorf("worker %s: %s", s.worker.options.Name, err.Error())) // never storeclient.ErrNotFound
		}
	})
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
	value, isAwaited := s.readers.Load(hash)
	if !isAwaited {
		return errNotHeld
	}
	reader, noteCacheProgress := value.(*bucketReader), activity.GetObserver(ctx)
	ctx = activity.WithObserver(ctx, func() {
		noteCacheProgress()
		reader.noteProgress()
	})
	stores, _, _ := s.worker.getStores()
	return s.worker.storeClient.FetchPieces(ctx, stores, hash, storeclient.Piece{PeerAddress: s.worker.options.Address, Attempt: reader.attempt}, restart())
}

// readBucket calls consume with a bucket for segment.DecodeFile. consume must verify the hash. It is
// called once more after a failure, since a store passes on a mirror's copy before it has verified it.
func (s *bucketSharer) readBucket(ctx context.Context, hash chain.Hash, consume func(compressed io.Reader) error) error {
	for attempt := 0; ; attempt++ {
		reader := &bucketReader{noteProgress: activity.GetObserver(ctx), attempt: attempt}
		s.readers.Store(hash, reader)
		content, err := s.cache.OpenReader(ctx, hash, 0)
		s.readers.CompareAndDelete(hash, reader)
		if err != nil {
			return err
		}
		err = consume(content)
		_ = content.Close() // read-only
		if err == nil || ctx.Err() != nil {
			return err
		}
		if s.cache.Remove(hash); attempt > 0 {
			return err
		}
	}
}

func (s *bucketSharer) servePiece(response http.ResponseWriter, request *http.Request) error {
	hash, piece, err := storeclient.ParsePieceRequest(request)
	if err != nil || !s.cache.Contains(hash) {
		return errNotHeld
	}
	return storeclient.ServePiece(response, request, piece, func() (io.ReadCloser, error) { return s.cache.OpenReader(request.Context(), hash, piece.Offset) })
}
