package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

const (
	// identityTimeout is how long an upload waits for a new store to hear from the leader.
	identityTimeout = 8 * protocol.HeartbeatInterval
)

// errResponseStarted marks the error of a handler that has sent a part of its body.
var errResponseStarted = errors.New("the response has started")

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	s.addCloneRoutes(mux)
	s.member.RegisterHandler(mux)
	s.reader.RegisterHandlers(mux)
	for pattern, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		"PUT " + storeclient.SegmentsPath:                                                    s.admitUpload(s.handleUpload),
		"GET " + storeclient.SegmentsPath + "/{first}/{last}":                                s.handleSegment,
		"GET " + storeclient.SegmentsPath + "/{first}/{last}" + storeclient.ObjectListSuffix: s.handleObjectList,
		"GET " + storeclient.BacklogPath:                                                     s.handleBacklog,
		"GET " + storeclient.SpareBytesPath:                                                  s.handleSpareBytes,
		"PUT " + storeclient.ObjectsPath + "/{id}":                                           s.admitUpload(s.handleObjectUpload),
		"GET " + storeclient.ObjectsPath + "/{id}":                                           s.handleObject,
		"GET " + storeclient.ObjectsPath + "/{id}/" + storeclient.OffsetParameter:            s.handleObjectOffset,
		"POST " + storeclient.MergedQueryPath:                                                s.handleMergedQuery,
		"GET " + storeclient.BucketsPath + "/{hash}":                                         s.handleBucket,
		"GET " + storeclient.MetaPath + "/{first}/{last}":                                    s.handleStitchedMeta,
		"POST " + storeclient.BucketsPath + "/{hash}":                                        s.handleBucketQuery,
		"POST " + storeclient.BucketsPath + "/{hash}" + storeclient.RaceSuffix:               s.handleBucketRace,
		"POST " + storeclient.BucketsPath + "/{hash}" + storeclient.CheckSuffix:              s.handleBucketCheck,
		"GET " + storeclient.ObjectsPath + "/{id}" + storeclient.ProducedSuffix:              s.handleProducedObject,
		"POST " + storeclient.ObjectsPath + "/{id}":                                          s.handleObjectProduction,
		"POST " + storeclient.ObjectsPath + "/{id}" + storeclient.RaceSuffix:                 s.handleObjectRace,
		"GET " + storeclient.ObjectsPath + "/{id}" + storeclient.ProgressSuffix:              s.handleObjectProgress,
		"POST " + storeclient.ObjectsPath + "/{id}" + storeclient.ReleaseSuffix:              s.handleObjectRelease,
		"GET " + storeclient.StatesPath + "/{checkpoint}":                                    s.handleState,
	} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if err := handle(response, request); errors.Is(err, errResponseStarted) {
				panic(http.ErrAbortHandler)
			} else if err != nil {
				storeclient.WriteError(response, err)
			}
		})
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !s.requestGate.enter() {
			storeclient.WriteError(response, fmt.Errorf("store %s is stopping", s.options.Name))
			return
		}
		defer s.requestGate.leave()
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
		s.bucketCache.EvictIdle(0)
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
	output := &startedWriter{Writer: transport.NewDownloadResponse(response, request)}
	err := write(output, func(sizeBytes int64) {
		output.isStarted = true
		response.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	})
	if err != nil {
		err = fmt.Errorf("%s is %w: %w", name, storeclient.ErrNotFound, err)
	}
	return output.finish(err)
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
