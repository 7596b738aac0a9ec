package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"ledgersync/internal/source/backup"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
)

func (c *cloneServer) serveObject(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	query := request.URL.Query()
	id, idError := segment.ParseObjectID(query.Get("id"))
	offset, err := strconv.ParseUint(query.Get("offset"), 10, 62)
	if idError != nil || err != nil {
		return newCloneArgumentError("id is %.100q and offset is %.20q, expected CHECKPOINT-HASH and a number of bytes", query.Get("id"), query.Get("offset"))
	}
	if segments.Objects.GetObjectSize(id) > 0 {
		err := c.sendFile(writer, func(output io.Writer, start func(int64)) error {
			return segments.WriteObject(id, int64(offset), output, func(sizeBytes int64) { start(sizeBytes - int64(offset)) })
		})
		if !errors.Is(err, segmentstore.ErrNotHeld) { // An object outlasts its segment, without which it is not served.
			return err
		}
	}
	return c.relayRequest(writer, request, segments, id.Checkpoint)
}

// serveBackup uploads one segment to a location that the store's configuration allows.
// It sends a space each second, so that the client can tell a long upload from a stalled store.
func (c *cloneServer) serveBackup(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	output, err := c.backupLocations.OpenAllowed(request.URL.Query().Get("location"))
	if err != nil {
		return &cloneError{http.StatusForbidden, "permission_denied", err.Error()}
	}
	ledgers, err := c.parseRange(request)
	if err != nil {
		return err
	}
	held, isHeld := segments.FindLongest(ledgers)
	if !isHeld {
		return c.relayRequest(writer, request, segments, ledgers.First)
	}
	ctx, finished := request.Context(), make(chan backup.Upload, 1)
	go func() {
		var upload backup.Upload
		err := c.uploadSlots.Acquire(ctx, 1)
		if err == nil {
			upload, err = backup.WriteSegment(ctx, localFiles{segments}, held, output, c.options.Directory)
			c.uploadSlots.Release(1)
		}
		if errors.Is(err, segment.ErrCorrupt) { // This read lets the store find the damage and have it repaired.
			_ = segments.WriteSegment(held, io.Discard, func(int64) {})
		}
		if err != nil {
			upload.Error = fmt.Sprintf("%s: %v", c.options.Name, err)
		}
		finished <- upload
	}()
	for writer.Header().Set("Content-Type", "application/json"); ; {
		select {
		case upload := <-finished:
			return writeCloneReply(writer, &upload)
		case <-time.After(time.Second):
			_, _ = io.WriteString(writer, " ") // a client that is gone ends ctx
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

// localFiles is the clonesource.Files of one store.
type localFiles struct{ segments *segmentstore.Store }

func (f localFiles) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	if err := f.segments.VerifySegment(ctx, ledgers); err != nil { // The raw file does not reveal a page of another segment.
		return nil, 0, err
	}
	file, err := f.segments.OpenRawFile(ledgers)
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
