package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// getBucketCacheBytes returns the capacity of the bucket cache. The buckets that running chunks query grow with the node, as the disk must.
func getBucketCacheBytes(options *Options) int64 {
	const minDefaultBytes, diskDivisor = 32 << 30, 8
	freeBytes, _ := options.FS.GetFreeBytes(options.Directory) // The minimum applies if it is unknown.
	return cmp.Or(options.BucketCacheBytes, max(minDefaultBytes, int64(freeBytes/diskDivisor)))
}

// shouldSearchSegments is false before the first watermark, when asking every store for every bucket of every worker finds nothing.
func (s *server) shouldSearchSegments() bool {
	return !s.mirrors.isEnabled() || s.reader.GetReportedLedger() > 0
}

// parseRank returns the rank of the load that request may start.
func parseRank(request *http.Request) bucketcache.Rank {
	parameters := request.URL.Query()
	commitCheckpoint, _ := parseSequence(parameters.Get(storeclient.CommitParameter)) // It is only a hint.
	return bucketcache.Rank{IsBackground: parameters.Has(storeclient.BackgroundParameter), Checkpoint: commitCheckpoint}
}

// newBucketFetch returns how the cache gets a bucket: from its own object, from the cache of the peer that request names,
// from any store's segment, by merging its inputs, or from the mirrors.
func (s *server) newBucketFetch(request *http.Request) bucketlist.FetchFunc {
	return s.newFetchWithMerge(request, parseRank(request).Checkpoint)
}

// newFetchWithMerge is newBucketFetch for a bucket that is committed at commitCheckpoint. With 0 it is not merged.
func (s *server) newFetchWithMerge(request *http.Request, commitCheckpoint chain.Sequence) bucketlist.FetchFunc {
	peer := storeclient.BucketRoute{Address: request.URL.Query().Get(storeclient.PeerParameter)}
	isUnproven := request.URL.Query().Has(storeclient.UnprovenParameter)
	return func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		var consumeErr error
		consumeContent := func(content io.Reader) error {
			consumeErr = segment.ReadConcurrently(content, func(content io.Reader) error { return consume(archive.NewBucketReader(content, hash)) })
			return consumeErr
		}
		consumeFile := func(compressed io.Reader) error {
			return segment.DecodeFile(bucketcache.MeterSource(ctx, compressed), consumeContent)
		}
		isFinal := func(err error) bool {
			_, isDiskError := errors.AsType[*bucketlist.DiskError](consumeErr)
			return err == nil || isDiskError || ctx.Err() != nil
		}
		if segments := s.segments.Load(); segments != nil {
			if err := s.readOwnObject(ctx, segments, hash, consumeFile); isFinal(err) {
				return err
			}
		}
		if peer.Address != "" {
			if err := s.client.FetchBucket(ctx, []storeclient.BucketRoute{peer}, hash, storeclient.ScopeCache, consumeFile); isFinal(err) {
				return err
			}
		}
		if s.shouldSearchSegments() {
			if location, isFound := s.reader.LocateBucket(ctx, hash); isFound {
				err := s.client.FetchSegmentBucket(ctx, cmp.Or(location.Address, s.options.Address), hash, location.Checkpoint, consumeFile)
				if isFinal(err) {
					return err
				}
				s.logger.Debug("a segment did not supply a bucket", "hash", hash, "error", err)
			}
		}
		id := segment.ObjectID{Checkpoint: commitCheckpoint, Hash: hash}
		if commitCheckpoint != 0 {
			err := s.mergeBucket(ctx, id, false, consumeContent)
			if s.logger.Debug("bucket merged", "hash", hash, "error", err); isFinal(err) {
				return err
			}
		}
		err := s.mirrors.fetchBucket(ctx, hash, isUnproven, consumeContent)
		lacksGoodCopy := !isFinal(err) && !isUnproven && !mirror.IsTransientFailure(err)
		if lacksGoodCopy && commitCheckpoint != 0 && s.mergeBucket(ctx, id, true, consumeContent) == nil {
			return nil
		}
		return err
	}
}

// readOwnObject calls consume, which must verify the hash, with the file of this store's object of a bucket.
func (s *server) readOwnObject(ctx context.Context, segments *segmentstore.Store, hash chain.Hash, consume func(io.Reader) error) error {
	err := segments.Objects.ReadBucketObject(hash, func(file io.Reader, _ int64) error { return consume(file) })
	if archive.IsWrongBucket(err) {
		s.reader.StartBucketCheck(ctx, hash)
	}
	return err
}

// handleBucketCheck answers storeclient.CheckSuffix.
func (s *server) handleBucketCheck(_ http.ResponseWriter, request *http.Request) error {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err == nil {
		s.reader.StartBucketCheck(request.Context(), hash)
	}
	return err
}

// useBucket calls use with a bucket of the cache, and sends keep-alives until it has that. It maps the errors of the fetch to those of storeclient.
// rival is as in bucketcache.Cache.UseOrRace.
func (s *server) useBucket(
	response http.ResponseWriter, request *http.Request, hash chain.Hash, fetch bucketlist.FetchFunc, rival bucketcache.Rival,
	use func(*bucketlist.ServedBucket) error,
) error {
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // The cache abandons a fetch that stalls.
	defer keepAlive.Stop()
	var isLoaded bool
	ctx := bucketcache.WithRank(request.Context(), parseRank(request))
	err := s.bucketCache.UseOrRace(ctx, hash, fetch, rival, func(bucket *bucketlist.ServedBucket) error {
		keepAlive.Stop()
		isLoaded = true
		return use(bucket)
	})
	switch {
	case isLoaded || s.ctx.Err() != nil || errors.Is(err, errNoSettings) || errors.Is(err, bucketcache.ErrRivalLoaded):
		return err
	case errors.Is(err, bucketcache.ErrNoSpace):
		return fmt.Errorf("bucket %s: %w: %w", hash, storeclient.ErrDiskFull, err)
	case errors.Is(err, bucketcache.ErrStalled) || mirror.IsTransientFailure(err):
		return fmt.Errorf("bucket %s: %w: %w", hash, storeclient.ErrMirrorsUnavailable, err)
	}
	// The worker asks the mirrors itself, and reports their answers.
	return fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
}

// handleBucket supplies a whole bucket. One that a segment has does not enter the cache.
func (s *server) handleBucket(response http.ResponseWriter, request *http.Request) error {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil {
		return fmt.Errorf("%w: %w", storeclient.ErrNotFound, err)
	}
	if text := request.URL.Query().Get(storeclient.CheckpointParameter); text != "" {
		checkpoint, err := parseSequence(text)
		if err != nil {
			return err
		}
		return s.serveSegmentBucket(response, request, hash, checkpoint)
	}
	scope := storeclient.BucketScope(request.URL.Query().Get(storeclient.ScopeParameter))
	switch scope {
	case storeclient.ScopeStatus:
		_, _ = io.WriteString(response, string(s.getBucketStatus(request.Context(), hash))) // fails only if the client is gone
		return nil
	case storeclient.ScopeProgress:
		_, _ = fmt.Fprint(response, s.bucketCache.GetLoadedBytes(hash)) // likewise
		return nil
	case storeclient.ScopeLoadRate:
		_, _ = fmt.Fprint(response, s.bucketCache.GetLoadRate()) // likewise
		return nil
	}
	isCached := s.bucketCache.Contains(hash)
	if scope != storeclient.ScopeCache && !isCached && s.shouldSearchSegments() {
		if location, isFound := s.reader.LocateBucket(request.Context(), hash); isFound && location.Address == "" {
			return s.serveSegmentBucket(response, request, hash, location.Checkpoint)
		} else if isFound {
			target := fmt.Sprintf("https://%s%s?%s=%d", location.Address, request.URL.Path, storeclient.CheckpointParameter, location.Checkpoint)
			http.Redirect(response, request, target, http.StatusTemporaryRedirect)
			return nil
		}
	}
	var fetch bucketlist.FetchFunc
	if scope == storeclient.ScopeMirrors && s.mirrors.isEnabled() {
		fetch = s.newBucketFetch(request)
	}
	return s.useBucket(response, request, hash, fetch, nil, func(bucket *bucketlist.ServedBucket) error {
		output := &startedWriter{Writer: transport.NewDownloadResponse(response, request)}
		return output.finish(s.runScheduled(priorityTransfer, output, func(output io.Writer) error { return encodeBucket(output, bucket) }))
	})
}

// encodeBucket writes bucket in the encoding of an object.
func encodeBucket(output io.Writer, bucket io.WriterTo) error {
	return segment.EncodeWrites(output, func(content io.Writer) error {
		_, err := bucket.WriteTo(content)
		return err
	})
}

// handleBucketQuery answers the query of a shallow bucket list. A worker may be idle until then, so it takes priority over uploads.
func (s *server) handleBucketQuery(response http.ResponseWriter, request *http.Request) error {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil {
		return fmt.Errorf("%w: %w", storeclient.ErrNotFound, err)
	}
	query, err := io.ReadAll(http.MaxBytesReader(response, request.Body, storeclient.MaxQueryBytes))
	if err != nil {
		return err
	}
	defer s.credits.takePriorityCredit()()
	fetch, rival := s.newBucketFetch(request), s.findRival(request, hash)
	return s.useBucket(response, request, hash, fetch, rival, func(bucket *bucketlist.ServedBucket) error {
		// The chunks that have waited for a bucket all ask for its offers at once, and share one reply.
		encode := func() ([]byte, error) { return s.encodeAnswer(bucket, query) }
		return s.sendSharedReply(response, request, string(hash[:])+string(query), encode)
	})
}

// encodeAnswer returns the compressed reply to query.
func (s *server) encodeAnswer(bucket *bucketlist.ServedBucket, query []byte) ([]byte, error) {
	startTime, task := time.Now(), s.lookupCores.NewTask()
	defer task.Release()
	if len(query) > 0 {
		task.Acquire(priorityNewLookup)
	}
	queueTime := time.Since(startTime)
	var encoded bytes.Buffer
	err := segment.EncodeWrites(&encoded, func(reply io.Writer) error {
		if _, err := reply.Write(storeclient.AppendAnswerHeader(nil, bucket.Hash(), bucket.SizeBytes(), queueTime)); err != nil || len(query) == 0 {
			return err
		}
		s.metrics.bucketQueries.Inc()
		return bucket.WriteAnswer(reply, query, func(read func()) {
			task.Release()
			read()
			task.Acquire(priorityResumedLookup)
		})
	})
	return encoded.Bytes(), err
}

// startedWriter is the body of a response that may fail after it has begun.
type startedWriter struct {
	io.Writer
	isStarted bool
	// keepAlive, if not nil, runs until the first write.
	keepAlive *transport.KeepAlive
}

func (w *startedWriter) Write(data []byte) (int, error) {
	if w.keepAlive != nil {
		w.keepAlive.Stop()
	}
	w.isStarted = true
	return w.Writer.Write(data)
}

// finish returns err, marked with errResponseStarted if the response must be aborted.
func (w *startedWriter) finish(err error) error {
	if err != nil && w.isStarted {
		return errors.Join(errResponseStarted, err)
	}
	return err
}

func (s *server) serveSegmentBucket(response http.ResponseWriter, request *http.Request, hash chain.Hash, checkpoint chain.Sequence) error {
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // Each read of a derivation is bounded.
	file, err := s.reader.OpenSegmentFile(request.Context(), archive.File{Category: archive.CategoryBucket, Bucket: hash}, checkpoint)
	if keepAlive.Stop(); err != nil {
		// Every store would fail alike, so the worker asks the mirrors.
		return fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("ETag", strconv.Quote(fmt.Sprint("segment-", file.SizeBytes)))
	http.ServeContent(transport.NewDownloadResponse(response, request), request, "", time.Time{}, file)
	return nil
}
