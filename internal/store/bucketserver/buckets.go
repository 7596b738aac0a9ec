package bucketserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// parseBucketHash returns the hash in the path of request. Its error matches storeclient.ErrNotFound.
func parseBucketHash(request *http.Request) (chain.Hash, error) {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil {
		return hash, fmt.Errorf("%w: %w", storeclient.ErrNotFound, err)
	}
	return hash, nil
}

// handleBucketCheck answers storeclient.CheckSuffix.
func (s *Server) handleBucketCheck(_ http.ResponseWriter, request *http.Request) error {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err == nil {
		s.options.Reader.StartBucketCheck(request.Context(), hash)
	}
	return err
}

// useBucket calls use with a bucket of the cache, and sends keep-alives until it has that.
// It maps the errors of the fetch to those of storeclient. rival is as in bucketcache.Cache.UseOrRace.
func (s *Server) useBucket(
	response http.ResponseWriter, request *http.Request, hash chain.Hash, fetch bucketlist.FetchFunc, rival bucketcache.Rival,
	use func(*bucketlist.ServedBucket) error,
) error {
	keepAlive := storehttp.StartKeepAlive(response) // The cache abandons a fetch that stalls.
	defer keepAlive.Stop()
	var isLoaded bool
	ctx, stopWatching := s.watchDisk(bucketcache.WithRank(request.Context(), parseRank(request)))
	defer stopWatching()
	err := s.Cache.UseOrRace(ctx, hash, fetch, rival, func(bucket *bucketlist.ServedBucket) error {
		keepAlive.Stop()
		isLoaded = true
		return use(bucket)
	})
	switch {
	case isLoaded, s.options.Context.Err() != nil:
		return err
	case errors.Is(err, errNoSettings), errors.Is(err, bucketcache.ErrRivalLoaded):
		return err // They say nothing about the bucket.
	case errors.Is(err, vfs.ErrBlocked):
		return fmt.Errorf("bucket %s: %w: %w", hash, storeclient.ErrDiskBlocked, err)
	case errors.Is(err, bucketcache.ErrNoSpace):
		return fmt.Errorf("bucket %s: %w: %w", hash, storeclient.ErrDiskFull, err)
	case errors.Is(err, bucketcache.ErrStalled) || mirror.IsTransientFailure(err):
		return fmt.Errorf("bucket %s: %w: %w", hash, storeclient.ErrMirrorsUnavailable, err)
	}
	// The worker asks the mirrors itself, and reports their answers.
	return fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
}

// watchDisk returns a context that ends while the disk is blocked. No load can end then, and keep-alives would hide that from the worker.
func (s *Server) watchDisk(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go wait.Retry(ctx, wait.Constant(protocol.HeartbeatInterval), func() bool {
		_, blockage := s.options.GetBlockage()
		if blockage != nil {
			cancel(blockage)
		}
		return blockage != nil
	})
	return ctx, func() { cancel(nil) }
}

// handleBucket supplies a whole bucket. One that a segment has does not enter the cache.
func (s *Server) handleBucket(response http.ResponseWriter, request *http.Request) error {
	hash, err := parseBucketHash(request)
	if err != nil {
		return err
	}
	if text := request.URL.Query().Get(storeclient.CheckpointParameter); text != "" {
		checkpoint, err := storehttp.ParseSequence(text)
		if err != nil {
			return err
		}
		return s.serveSegmentBucket(response, request, hash, checkpoint)
	}
	scope := storeclient.BucketScope(request.URL.Query().Get(storeclient.ScopeParameter))
	switch scope {
	case storeclient.ScopeStatus:
		storehttp.WriteValue(response, string(s.getBucketStatus(request.Context(), hash)))
		return nil
	case storeclient.ScopeProgress:
		storehttp.WriteValue(response, s.Cache.GetLoadedBytes(hash))
		return nil
	case storeclient.ScopeLoadRate:
		storehttp.WriteValue(response, s.Cache.GetLoadRate())
		return nil
	}
	needsOtherSource := scope != storeclient.ScopeCache && !s.Cache.Contains(hash)
	if needsOtherSource && s.shouldSearchSegments() {
		if location, isFound := s.options.Reader.LocateBucket(request.Context(), hash); isFound {
			return s.serveLocatedBucket(response, request, location)
		}
	}
	var fetch bucketlist.FetchFunc
	if scope == storeclient.ScopeMirrors && s.mirrors.isEnabled() {
		fetch = s.newBucketFetch(request)
	}
	return s.useBucket(response, request, hash, fetch, nil, func(bucket *bucketlist.ServedBucket) error {
		output := storehttp.NewBody(response, request, nil)
		return output.Finish(s.runScheduled(priorityTransfer, output, func(output io.Writer) error { return encodeBucket(output, bucket) }))
	})
}

// serveLocatedBucket supplies the bucket at location, or redirects to the store that has it.
func (s *Server) serveLocatedBucket(response http.ResponseWriter, request *http.Request, location reader.BucketLocation) error {
	if location.Storage == segment.StorageMerge { // Its derivation takes the cores of many stores.
		keepAlive := storehttp.StartKeepAlive(response)
		s.Cache.YieldToUrgentLoads(request.Context())
		keepAlive.Stop()
	}
	if location.Address == "" {
		return s.serveSegmentBucket(response, request, location.Hash, location.Checkpoint)
	}
	target := fmt.Sprintf("https://%s%s?%s=%d", location.Address, request.URL.Path, storeclient.CheckpointParameter, location.Checkpoint)
	http.Redirect(response, request, target, http.StatusTemporaryRedirect)
	return nil
}

// encodeBucket writes bucket in the encoding of an object.
func encodeBucket(output io.Writer, bucket io.WriterTo) error {
	return segment.EncodeWrites(output, func(content io.Writer) error {
		_, err := bucket.WriteTo(content)
		return err
	})
}

// handleBucketQuery answers the query of a shallow bucket list. A worker may be idle until then, so it takes priority over uploads.
func (s *Server) handleBucketQuery(response http.ResponseWriter, request *http.Request) error {
	hash, err := parseBucketHash(request)
	if err != nil {
		return err
	}
	query, err := io.ReadAll(http.MaxBytesReader(response, request.Body, storeclient.MaxQueryBytes))
	if err != nil {
		return err
	}
	defer s.options.Credits.TakePriorityCredit()()
	fetch, rival := s.newBucketFetch(request), s.findRival(request, hash)
	return s.useBucket(response, request, hash, fetch, rival, func(bucket *bucketlist.ServedBucket) error {
		// The chunks that have waited for a bucket all ask for its offers at once, and share one reply.
		encode := func() ([]byte, error) { return s.encodeAnswer(bucket, query) }
		return s.sendSharedReply(response, request, string(hash[:])+string(query), encode)
	})
}

// encodeAnswer returns the compressed reply to query.
func (s *Server) encodeAnswer(bucket *bucketlist.ServedBucket, query []byte) ([]byte, error) {
	task := s.lookupCores.NewTask()
	defer task.Release()
	if len(query) > 0 {
		task.Acquire(priorityNewLookup)
	}
	var encoded bytes.Buffer
	err := segment.EncodeWrites(&encoded, func(reply io.Writer) error {
		if _, err := reply.Write(storeclient.AppendAnswerHeader(nil, bucket.Hash(), bucket.SizeBytes())); err != nil {
			return err
		}
		if len(query) == 0 {
			return nil
		}
		s.options.CountQuery()
		return bucket.WriteAnswer(reply, query, func(read func()) {
			task.Release()
			read()
			task.Acquire(priorityResumedLookup)
		})
	})
	return encoded.Bytes(), err
}

func (s *Server) serveSegmentBucket(response http.ResponseWriter, request *http.Request, hash chain.Hash, checkpoint chain.Sequence) error {
	keepAlive := storehttp.StartKeepAlive(response) // Each read of a derivation is bounded.
	file, err := s.options.Reader.OpenSegmentFile(request.Context(), archive.File{Category: archive.CategoryBucket, Bucket: hash}, checkpoint)
	keepAlive.Stop()
	if err != nil {
		// Every store would fail alike, so the worker asks the mirrors.
		return fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("ETag", strconv.Quote(fmt.Sprint("segment-", file.SizeBytes)))
	http.ServeContent(transport.NewDownloadResponse(response, request), request, "", time.Time{}, file)
	return nil
}
