package cloneserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"ledgersync/internal/source/backup"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const backupKeepAliveInterval = 4 * protocol.HeartbeatInterval

// serveBackup uploads one segment to a location that the store's configuration allows.
// It sends a space each backupKeepAliveInterval, so that the client can tell a long upload from a stalled store.
func (s *Server) serveBackup(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	output, err := s.backupLocations.OpenAllowed(request.URL.Query().Get("location"))
	if err != nil {
		return &replyError{http.StatusForbidden, "permission_denied", err.Error()}
	}
	ledgers, err := s.parseRange(request)
	if err != nil {
		return err
	}
	held, isHeld := segments.FindLongest(ledgers)
	if !isHeld {
		return s.relayRequest(writer, request, segments, ledgers.First)
	}
	ctx, finished := request.Context(), make(chan backup.Upload, 1)
	go func() {
		var upload backup.Upload
		err := s.uploadSlots.Acquire(ctx, 1)
		if err == nil {
			upload, err = backup.WriteSegment(ctx, localFiles{segments}, held, output, s.options.Directory)
			s.uploadSlots.Release(1)
		}
		if errors.Is(err, segment.ErrCorrupt) { // This read lets the store find the damage and have it repaired.
			_ = segments.WriteSegment(held, io.Discard, func(int64) {})
		}
		if err != nil {
			upload.Error = fmt.Sprintf("%s: %v", s.options.Name, err)
		}
		finished <- upload
	}()
	writer.Header().Set("Content-Type", "application/json")
	for {
		select {
		case upload := <-finished:
			return writeReply(writer, &upload)
		case <-time.After(backupKeepAliveInterval):
			_, _ = io.WriteString(writer, " ") // a client that is gone ends ctx
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

// localFiles is the clonesource.Files of one store.
type localFiles struct{ segments *segmentstore.Store }

func (f localFiles) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	file, err := f.segments.OpenRawFile(ctx, ledgers)
	if err != nil {
		return nil, 0, err
	}
	return file, file.Size(), nil
}

// OpenObject does not report the size, which a backup does not need.
func (f localFiles) OpenObject(_ context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(f.segments.WriteObject(id, offset, writer, func(int64) {}))
	}()
	return reader, -1, nil
}
