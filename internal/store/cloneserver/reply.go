package cloneserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/storehttp"
)

// replyError is the body of an error reply.
type replyError struct {
	statusCode int
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (e *replyError) Error() string { return e.Message }

func writeError(writer http.ResponseWriter, err error) {
	failure, isClassified := errors.AsType[*replyError](err)
	switch {
	case isClassified:
	case errors.Is(err, fs.ErrNotExist):
		failure = &replyError{http.StatusNotFound, "not_found", err.Error()}
	case errors.Is(err, reader.ErrNotSynced):
		failure = &replyError{http.StatusConflict, "not_synced", err.Error()}
	default:
		failure = &replyError{http.StatusServiceUnavailable, "unavailable", err.Error()}
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(failure.statusCode)
	_ = jsonreply.Write(writer, failure) // fails only if the client is gone
}

func writeReply(writer http.ResponseWriter, reply any) error {
	writer.Header().Set("Content-Type", "application/json")
	_ = jsonreply.Write(writer, reply) // fails only if the client is gone
	return nil
}

func newArgumentError(format string, arguments ...any) error {
	return &replyError{http.StatusBadRequest, "invalid_argument", fmt.Sprintf(format, arguments...)}
}

// sendSlotTimeout ends the slot of a write that waits for its client, and so uses no core.
const sendSlotTimeout = time.Millisecond

// slotWriter takes one of sendSlots for each write.
type slotWriter struct {
	destination io.Writer
	sendSlots   *semaphore.Weighted
}

func (w slotWriter) Write(data []byte) (int, error) {
	_ = w.sendSlots.Acquire(context.Background(), 1) // It fails only if its context ends.
	release := func() { w.sendSlots.Release(1) }
	timer := time.AfterFunc(sendSlotTimeout, release)
	defer func() {
		if timer.Stop() {
			release()
		}
	}()
	return w.destination.Write(data)
}

// sendFile answers with what write produces. It aborts the reply if that fails after it has called start.
func (s *Server) sendFile(writer http.ResponseWriter, write storehttp.FileFunc) error {
	var isStarted bool
	err := write(slotWriter{writer, s.sendSlots}, func(sizeBytes int64) {
		isStarted = true
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	})
	if err != nil && isStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}
