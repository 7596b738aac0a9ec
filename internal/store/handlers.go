package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

const (
	// identityTimeout is how long an upload waits for a new store to hear from the leader.
	identityTimeout = 2 * time.Second
)

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	s.addCloneRoutes(mux)
	queries := http.NewServeMux()
	s.reader.RegisterHandlers(queries)
	mux.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		defer s.credits.takePriorityCredit()()
		queries.ServeHTTP(response, request)
	})
	for pattern, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		"PUT " + storeclient.SegmentsPath:                                                    s.admitUpload(s.handleUpload),
		"GET " + storeclient.SegmentsPath + "/{first}/{last}":                                s.handleSegment,
		"GET " + storeclient.SegmentsPath + "/{first}/{last}" + storeclient.ObjectListSuffix: s.handleObjectList,
		"PUT " + storeclient.ObjectsPath + "/{id}":                                           s.admitUpload(s.handleObjectUpload),
		"GET " + storeclient.ObjectsPath + "/{id}":                                           s.handleObject,
		"GET " + storeclient.ObjectsPath + "/{id}/" + storeclient.OffsetParameter:            s.handleObjectOffset,
		"GET " + storeclient.BucketsPath + "/{hash}":                                         s.handleBucket,
		"GET " + storeclient.MetaPath + "/{first}/{last}":                                    s.handleStitchedMeta,
		"GET " + storeclient.PiecesPath + "/{hash}":                                          s.handlePiece,
		"GET " + storeclient.StatesPath + "/{checkpoint}":                                    s.handleState,
	} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if err := handle(response, request); err != nil {
				storeclient.WriteError(response, err)
			}
		})
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		s.requestGate.RLock()
		defer s.requestGate.RUnlock()
		if s.ctx.Err() != nil {
			storeclient.WriteError(response, fmt.Errorf("store %s is stopping", s.options.Name))
			return
		}
		mux.ServeHTTP(response, request)
	})
}

func (s *server) waitForSegments(ctx context.Context) (*segmentstore.Store, error) {
	select {
	case <-s.hasIdentity:
		return s.segments.Load(), nil
	case <-time.After(identityTimeout):
		return nil, fmt.Errorf("store %s has not joined the cluster yet", s.options.Name)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *server) handleUpload(request *http.Request, body io.Reader) error {
	segments, err := s.waitForSegments(request.Context())
	if err != nil {
		return err
	}
	return s.putSegment(segments, originUpload, body, request.ContentLength)
}

func (s *server) putSegment(segments *segmentstore.Store, origin string, content io.Reader, sizeBytes int64) error {
	start := time.Now()
	err := s.metrics.waits.measure(content, func(content io.Reader) error { return segments.Put(content, sizeBytes) })
	s.metrics.recordPut(origin, sizeBytes, time.Since(start), err)
	return s.handlePutError(err)
}

// handlePutError reports a conflict or a full disk, and returns err.
func (s *server) handlePutError(err error) error {
	if conflict, isConflict := errors.AsType[*segmentstore.ConflictError](err); isConflict {
		s.logger.Error("segment refused", "error", err)
		s.problems.addConflict(conflict.Range)
		s.requestReport()
	} else if errors.Is(err, storeclient.ErrDiskFull) {
		s.bucketCache.Purge()
		s.requestReport()
	}
	return err
}

func parseSequence(text string) (chain.Sequence, error) {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%w: %.20q is not a ledger sequence", storeclient.ErrNotFound, text)
	}
	return chain.Sequence(value), nil
}

func (s *server) parseSegmentRequest(request *http.Request) (*segmentstore.Store, chain.Range, error) {
	first, firstError := parseSequence(request.PathValue("first"))
	last, lastError := parseSequence(request.PathValue("last"))
	segments, err := s.waitForSegments(request.Context())
	return segments, chain.Range{First: first, Last: last}, errors.Join(firstError, lastError, err)
}

func (s *server) handleSegment(response http.ResponseWriter, request *http.Request) error {
	segments, ledgers, err := s.parseSegmentRequest(request)
	if err != nil {
		return err
	}
	return sendBulkFile(response, request, "segment "+ledgers.String(), func(output io.Writer, start func(int64)) error {
		return segments.WriteSegment(ledgers, output, start)
	})
}

// sendBulkFile responds with what write produces after it has called start with the size.
func sendBulkFile(response http.ResponseWriter, request *http.Request, name string, write func(output io.Writer, start func(sizeBytes int64)) error) error {
	var isStarted bool
	err := write(transport.NewDownloadResponse(response, request), func(sizeBytes int64) {
		isStarted = true
		response.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	})
	switch {
	case err == nil:
		return nil
	case isStarted:
		panic(http.ErrAbortHandler)
	default:
		return fmt.Errorf("%s is %w: %w", name, storeclient.ErrNotFound, err)
	}
}

func (s *server) handleState(response http.ResponseWriter, request *http.Request) error {
	checkpoint, err := parseSequence(request.PathValue("checkpoint"))
	if err != nil {
		return err
	}
	state, isFound := s.reader.ReadSegmentState(request.Context(), checkpoint)
	if !isFound {
		return fmt.Errorf("state of checkpoint %d is %w", checkpoint, storeclient.ErrNotFound)
	}
	_, _ = response.Write(state) // fails only if the client is gone
	return nil
}

// handleBucket supplies a bucket from the cache, a local segment, a peer's
// segment by redirect, or the mirrors, in this order.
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
	if s.shouldSearchSegments() && !s.bucketCache.Contains(hash) {
		switch location, isFound := s.reader.LocateBucket(request.Context(), hash); {
		case isFound && location.Address == "":
			return s.serveSegmentBucket(response, request, hash, location.Checkpoint)
		case isFound:
			target := fmt.Sprintf("https://%s%s?%s=%d", location.Address, request.URL.Path, storeclient.CheckpointParameter, location.Checkpoint)
			http.Redirect(response, request, target, http.StatusTemporaryRedirect)
			return nil
		case !s.mirrors.isEnabled():
			return fmt.Errorf("bucket %s is %w", hash, storeclient.ErrNotFound)
		}
	}
	return s.serveCachedBucket(response, request, hash)
}

func isCompleteOnly(request *http.Request) bool {
	return request.URL.Query().Has(storeclient.CompleteParameter) || request.Header.Get("Range") != ""
}

// serveCachedBucket sends a bucket that is still arriving without a length, and
// ends that response properly only once the bucket is verified.
func (s *server) serveCachedBucket(response http.ResponseWriter, request *http.Request, hash chain.Hash) (err error) {
	var stream *bucketcache.Stream
	var cached *bucketcache.File
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // the cache abandons a fetch that stalls
	if !isCompleteOnly(request) {
		stream, err = s.bucketCache.OpenStream(request.Context(), hash)
	}
	if stream == nil && err == nil {
		cached, err = s.bucketCache.Open(request.Context(), hash)
	}
	keepAlive.Stop()
	if stream != nil {
		response.Header().Set("Content-Type", "application/octet-stream")
		// The header tells the client that an abort is worth a second request.
		if http.NewResponseController(response).Flush() != nil || stream.Copy(request.Context(), transport.NewDownloadResponse(response, request)) != nil {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	if err != nil {
		// The worker asks the mirrors itself, and reports their answers.
		return fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
	}
	defer cached.Close()
	serveBucket(response, request, "cache-"+cached.ContentTag, cached)
	return nil
}

func (s *server) serveSegmentBucket(response http.ResponseWriter, request *http.Request, hash chain.Hash, checkpoint chain.Sequence) error {
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // Each read of a derivation is bounded.
	file, err := s.reader.OpenSegmentFile(request.Context(), archive.File{Category: archive.CategoryBucket, Bucket: hash}, checkpoint)
	if keepAlive.Stop(); err != nil {
		// Every store would fail alike, so the worker asks the mirrors.
		return fmt.Errorf("bucket %s is %w: %w", hash, storeclient.ErrNotFound, err)
	}
	serveBucket(response, request, fmt.Sprint("segment-", file.SizeBytes), file)
	return nil
}

func serveBucket(response http.ResponseWriter, request *http.Request, entityTag string, content io.ReadSeeker) {
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("ETag", strconv.Quote(entityTag))
	http.ServeContent(transport.NewDownloadResponse(response, request), request, "", time.Time{}, content)
}
