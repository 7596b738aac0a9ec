package bucketserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/objectfiles"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// The load of a deep bucket, the encoding of its object and each copy of that run at the same time.
// Each step follows the file that the one before it writes, so none delays an earlier one. See journal/large-objects.md.

// beginObjectRequest parses the object ID in the path of request, and waits until the segments are open.
func (s *Server) beginObjectRequest(request *http.Request) (id segment.ObjectID, segments *segmentstore.Store, err error) {
	if id, err = segment.ParseObjectID(request.PathValue("id")); err == nil {
		segments, err = s.options.Segments.WaitForStore(request.Context())
	}
	return id, segments, err
}

// handleObjectProduction answers storeclient.Client.ProduceObject.
func (s *Server) handleObjectProduction(response http.ResponseWriter, request *http.Request) error {
	return s.serveObjectProduction(response, request, true)
}

// handleObjectRace answers storeclient.Client.RaceObject.
func (s *Server) handleObjectRace(response http.ResponseWriter, request *http.Request) error {
	return s.serveObjectProduction(response, request, false)
}

// handleObjectRelease answers storeclient.Client.ReleaseObject.
func (s *Server) handleObjectRelease(_ http.ResponseWriter, request *http.Request) error {
	id, err := segment.ParseObjectID(request.PathValue("id"))
	if err == nil {
		s.objectTasks.releaseCopies(id)
	}
	return err
}

func (s *Server) serveObjectProduction(response http.ResponseWriter, request *http.Request, isRequired bool) error {
	id, segments, err := s.beginObjectRequest(request)
	if err != nil {
		return err
	}
	keepAlive := storehttp.StartKeepAlive(response) // Each step ends by itself if it stalls.
	defer keepAlive.Stop()
	task, leave := s.joinProduction(segments, objectTaskKey{id, request.URL.Query().Get(storeclient.PeerParameter)}, isRequired)
	defer leave()
	if err := task.waitForResult(request.Context()); err != nil {
		return err
	}
	keepAlive.Stop()
	storehttp.WriteValue(response, segments.Objects.GetObjectSize(id))
	return nil
}

// joinProduction is joinObjectTask for a task that ends once the store has an intact object.
func (s *Server) joinProduction(segments *segmentstore.Store, key objectTaskKey, isRequired bool) (_ *objectTask, leave func()) {
	return s.joinObjectTask(key, isRequired, func(ctx context.Context, task *objectTask) error {
		switch {
		case segments.Objects.HoldsObject(key.id):
			return nil
		case key.peerAddress == "":
			return s.encodeObject(segments, key.id, task)
		}
		return s.copyProducedObject(ctx, segments, key)
	})
}

// encodeObject encodes the content, so that an object does not depend on how a mirror compresses.
func (s *Server) encodeObject(segments *segmentstore.Store, id segment.ObjectID, task *objectTask) error {
	return s.Cache.UseContent(id.Hash, func(bucket bucketcache.Content) error {
		if sizeBytes := bucket.SizeBytes(); !segment.NeedsObject(sizeBytes) {
			return fmt.Errorf("bucket %s has %d bytes so far, too few for an object", id.Hash, sizeBytes)
		}
		return segments.Objects.CreateObject(id, 0, func(file io.Writer) error {
			close(task.started)
			return s.runScheduled(priorityObject, file, func(output io.Writer) error { return encodeBucket(output, bucket) })
		})
	})
}

// copyProducedObject returns no error of the peer, which would read as one of this store.
func (s *Server) copyProducedObject(ctx context.Context, segments *segmentstore.Store, key objectTaskKey) error {
	err := s.options.Client.FetchProducedObject(ctx, key.peerAddress, key.id.String(), func(pages io.Reader, sizeBytes int64) error {
		return segments.Objects.ReceiveObject(key.id, sizeBytes, pages)
	})
	if err == nil {
		return nil
	} else if fullError := segments.Disk.GetSpace().FullError; fullError != nil {
		return fullError
	}
	return errors.New(err.Error())
}

// handleProducedObject answers storeclient.Client.FetchProducedObject.
func (s *Server) handleProducedObject(response http.ResponseWriter, request *http.Request) error {
	id, segments, err := s.beginObjectRequest(request)
	if err != nil {
		return err
	}
	keepAlive := storehttp.StartKeepAlive(response) // Each step ends by itself if it stalls.
	file, err := s.openProducedObject(request.Context(), segments, id)
	keepAlive.Stop()
	if err != nil {
		return err
	}
	defer file.Close()
	output := storehttp.NewBody(response, request, nil)
	return output.Finish(sendObjectFile(request.Context(), output, http.NewResponseController(response).Flush, file))
}

// openProducedObject returns the file of an object. If there is none, it starts the encoding.
func (s *Server) openProducedObject(
	ctx context.Context, segments *segmentstore.Store, id segment.ObjectID,
) (objectfiles.ObjectFile, error) {
	if file, err := segments.Objects.OpenObjectFile(id, false); err == nil {
		return file, nil
	}
	task, leave := s.joinProduction(segments, objectTaskKey{id: id}, true)
	defer leave()
	select {
	case <-task.started:
		if file, err := segments.Objects.OpenObjectFile(id, false); err == nil {
			return file, nil
		}
	case <-task.done:
	case <-ctx.Done():
	}
	if err := task.waitForResult(ctx); err != nil {
		return objectfiles.ObjectFile{}, err
	}
	return segments.Objects.OpenObjectFile(id, true)
}

// sendObjectFile writes the reply that storeclient.ProducedSuffix describes.
func sendObjectFile(ctx context.Context, output io.Writer, flush func() error, file objectfiles.ObjectFile) error {
	if _, err := output.Write(storeclient.AppendFrameSize(nil, file.SizeBytes)); err != nil {
		return err
	}
	if file.Progress == nil {
		return sendFrame(output, io.NewSectionReader(file, 0, file.SizeBytes))
	}
	for offset := int64(0); ; {
		waitContext, cancel := context.WithTimeout(ctx, transport.KeepAliveInterval)
		frameBytes, err := file.Progress.WaitForBytes(waitContext, offset)
		// The error of a failed encoding may match context.DeadlineExceeded too.
		isIdle := err != nil && waitContext.Err() != nil && ctx.Err() == nil
		cancel()
		if err == io.EOF { //nolint:errorlint // a wrapped io.EOF is a truncation
			return nil
		} else if err != nil && !isIdle {
			return err
		}
		if err := errors.Join(sendFrame(output, io.NewSectionReader(file, offset, frameBytes)), flush()); err != nil {
			return err
		}
		offset += frameBytes
	}
}

func sendFrame(output io.Writer, content *io.SectionReader) error {
	if _, err := output.Write(storeclient.AppendFrameSize(nil, content.Size())); err != nil {
		return err
	}
	sentBytes, err := transport.CopyBulk(output, content)
	if err != nil {
		return err
	}
	if sentBytes < content.Size() {
		return fmt.Errorf("the file of an object ends %d bytes early", content.Size()-sentBytes)
	}
	return nil
}

// handleObjectProgress answers storeclient.Client.FetchObjectProgress.
func (s *Server) handleObjectProgress(response http.ResponseWriter, request *http.Request) error {
	id, segments, err := s.beginObjectRequest(request)
	if err == nil {
		storehttp.WriteValue(response, segments.Objects.GetObjectProgress(id))
	}
	return err
}
