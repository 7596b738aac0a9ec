package store

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"ledgersync/internal/platform/fanout"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// beginObjectRequest parses the object ID in the path of request, and waits until the segments are open.
func (s *server) beginObjectRequest(request *http.Request) (id segment.ObjectID, segments *segmentstore.Store, err error) {
	if id, err = segment.ParseObjectID(request.PathValue("id")); err == nil {
		segments, err = s.waitForSegments(request.Context())
	}
	return id, segments, err
}

// handleObjectProduction gives the store the object of a bucket that no worker has computed, and replies with its size.
// With a peer that has the bucket, it copies the peer's object. That store is asked without a peer, so no two wait for each other.
func (s *server) handleObjectProduction(response http.ResponseWriter, request *http.Request) error {
	id, segments, err := s.beginObjectRequest(request)
	if err != nil {
		return err
	}
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // Each step ends by itself if it stalls.
	defer keepAlive.Stop()
	isHeld := segments.HoldsObject(id)
	if peer := request.URL.Query().Get(storeclient.PeerParameter); !isHeld && peer != "" {
		err := s.runOnce("copy "+id.String(), func() error { return s.copyProducedObject(segments, peer, id) })
		if fullError := segments.GetSpace().FullError; err != nil && fullError != nil {
			return fullError // Loading the bucket would not help.
		}
		if isHeld = err == nil; !isHeld {
			s.logger.Info("a peer did not supply an object", "id", id, "peer", peer, "error", err)
		}
	}
	if keepAlive.Stop(); !isHeld {
		err = s.compressObject(response, request, segments, id, &relayWriter{})
	}
	if err == nil {
		_, _ = io.WriteString(response, strconv.FormatInt(segments.GetObjectSize(id), 10)) // fails only if the client is gone
	}
	return err
}

// runOnce calls produce, or waits for the call with the same key that is running.
func (s *server) runOnce(key string, produce func() error) error {
	_, err, _ := s.productions.Do(key, func() (any, error) {
		startTime := time.Now()
		err := produce()
		s.logger.Debug("object produced", "step", key, "duration", time.Since(startTime), "error", err)
		return nil, err
	})
	return s.handlePutError(err)
}

// compressObject encodes the content, so that an object does not depend on how a mirror compresses.
// relay receives the bucket file as it is written, unless another request is making the object.
func (s *server) compressObject(response http.ResponseWriter, request *http.Request, segments *segmentstore.Store, id segment.ObjectID, relay *relayWriter) error {
	return s.useBucket(response, request, id.Hash, s.newBucketFetch(request), nil, func(bucket *bucketlist.ServedBucket) error {
		keepAlive := transport.StartKeepAlive(response, func() bool { return true })
		defer keepAlive.Stop()
		if relay.output != nil {
			relay.output.keepAlive = keepAlive
		}
		return s.runOnce("compress "+id.String(), func() error {
			if segments.HoldsObject(id) {
				return nil
			}
			return segments.CreateObject(id, 0, func(file io.Writer) error {
				return s.writeObject(bucket, relay, file)
			})
		})
	})
}

// writeObject encodes bucket while earlier blocks are written to each of outputs, so that the slowest step sets the time, not their sum.
func (s *server) writeObject(bucket io.WriterTo, outputs ...io.Writer) error {
	var encoder sync.WaitGroup
	defer encoder.Wait()
	encoded, pipe := io.Pipe()
	defer encoded.Close()
	encoder.Go(func() {
		pipe.CloseWithError(s.runScheduled(priorityObject, pipe, func(output io.Writer) error { return encodeBucket(output, bucket) }))
	})
	return fanout.CopyTo(encoded, outputs...)
}

// relayWriter never fails, so that the loss of its receiver does not end a compression.
type relayWriter struct {
	output *startedWriter // nil if there is no receiver
	err    error          // the first error of output
}

func (w *relayWriter) Write(data []byte) (int, error) {
	if w.output != nil && w.err == nil {
		_, w.err = w.output.Write(data)
	}
	return len(data), nil
}

func (s *server) copyProducedObject(segments *segmentstore.Store, address string, id segment.ObjectID) error {
	return s.client.FetchProducedObject(s.ctx, address, id.String(), func(content io.Reader, sizeBytes int64) error {
		return segments.CreateObject(id, sizeBytes, func(file io.Writer) error { return fanout.CopyTo(content, file) })
	})
}

// handleProducedObject sends the bucket file of an object whose segment may not have arrived. It makes the object meanwhile, if the store lacks it.
func (s *server) handleProducedObject(response http.ResponseWriter, request *http.Request) error {
	id, segments, err := s.beginObjectRequest(request)
	if err != nil {
		return err
	}
	output := &startedWriter{Writer: transport.NewDownloadResponse(response, request)}
	if !segments.HoldsObject(id) {
		relay := &relayWriter{output: output}
		if err := s.compressObject(response, request, segments, id, relay); err != nil || output.isStarted {
			return output.finish(errors.Join(err, relay.err))
		}
	}
	return output.finish(segments.ReadBucketObject(id.Hash, func(file io.Reader, sizeBytes int64) error {
		output.isStarted = true
		response.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
		_, err := transport.CopyBulk(output, file)
		return err
	}))
}
