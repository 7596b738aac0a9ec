package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/credit"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// transferServer moves whole segments and objects: the uploads of workers, and the copies between stores in both directions.
type transferServer struct {
	ctx      context.Context // ends when the store stops
	member   *membership
	segments *segmentstore.Future
	credits  *credit.Pool
	client   *storeclient.Client
	metrics  *metrics
	// handlePutError receives the result of each write, and returns it.
	handlePutError func(error) error
}

func (t *transferServer) registerHandlers(mux *http.ServeMux) {
	const segmentPath, objectPath = storeclient.SegmentsPath + "/{first}/{last}", storeclient.ObjectsPath + "/{id}"
	storehttp.Register(mux, map[string]storehttp.Handler{
		"PUT " + storeclient.SegmentsPath:                       t.credits.RequireCredit(t.handleUpload),
		"GET " + segmentPath:                                    t.handleSegment,
		"GET " + segmentPath + storeclient.ObjectListSuffix:     t.handleObjectList,
		"PUT " + objectPath:                                     t.credits.RequireCredit(t.handleObjectUpload),
		"GET " + objectPath:                                     t.handleObject,
		"GET " + objectPath + "/" + storeclient.OffsetParameter: t.handleObjectOffset,
		"GET " + storeclient.BacklogPath:                        t.handleBacklog,
		"GET " + storeclient.SpareBytesPath:                     t.handleSpareBytes,
	})
}

func (t *transferServer) handleUpload(request *http.Request, body io.Reader) error {
	segments, err := t.segments.WaitForStore(request.Context())
	if err != nil {
		return err
	}
	mayBeSettled := t.member.startSettledRead(request.Context())
	return t.putSegment(originUpload, body, request.ContentLength, func(content io.Reader, sizeBytes int64) error {
		// A proof that outlasts the worker's timeout continues, so that the next attempt finds the segment.
		return segments.PutUntrusted(t.ctx, content, sizeBytes, mayBeSettled)
	})
}

func (t *transferServer) putSegment(origin string, content io.Reader, sizeBytes int64, put func(io.Reader, int64) error) error {
	start := time.Now()
	err := t.metrics.waits.measure(content, func(content io.Reader) error { return put(content, sizeBytes) })
	t.metrics.recordPut(origin, sizeBytes, time.Since(start), err)
	return t.handlePutError(err)
}

func (t *transferServer) parseSegmentRequest(request *http.Request) (*segmentstore.Store, chain.Range, error) {
	first, firstError := storehttp.ParseSequence(request.PathValue("first"))
	last, lastError := storehttp.ParseSequence(request.PathValue("last"))
	segments, err := t.segments.WaitForStore(request.Context())
	return segments, chain.Range{First: first, Last: last}, errors.Join(firstError, lastError, err)
}

func (t *transferServer) handleSegment(response http.ResponseWriter, request *http.Request) error {
	segments, ledgers, err := t.parseSegmentRequest(request)
	if err != nil {
		return err
	}
	return storehttp.SendFile(response, request, "segment "+ledgers.String(), func(output io.Writer, start func(int64)) error {
		return segments.WriteSegment(ledgers, output, start)
	})
}

// backlogPerObjectByte makes the largest object that is being written count as a backlog, of about a second for each 500 MB.
// It is one stream, which would otherwise share the store's link and cores equally with each upload.
const backlogPerObjectByte = 2 * time.Nanosecond

// handleBacklog answers storeclient.Client.FetchBacklog.
func (t *transferServer) handleBacklog(response http.ResponseWriter, _ *http.Request) error {
	backlog := t.credits.GetMeanAge()
	if segments := t.segments.GetStore(); segments != nil {
		backlog = max(backlog, time.Duration(segments.Objects.GetLargestTransferBytes())*backlogPerObjectByte)
	}
	storehttp.WriteValue(response, int64(backlog))
	return nil
}

func (t *transferServer) handleSpareBytes(response http.ResponseWriter, request *http.Request) error {
	segments, err := t.segments.WaitForStore(request.Context())
	if err == nil {
		storehttp.WriteValue(response, segments.Disk.GetSpareBytes())
	}
	return err
}

// copySegment asks each source at most once, and returns the error of the last.
func (t *transferServer) copySegment(ctx context.Context, segments *segmentstore.Store, request protocol.CopyRequest) (err error) {
	for _, source := range request.Sources {
		if err := ctx.Err(); err != nil {
			return err
		}
		if segments.Holds(request.Range) { // An upload has supplied it meanwhile.
			return nil
		}
		if err = t.copyObjects(ctx, segments, source.Address, request.Range); err == nil {
			err = t.client.FetchSegment(ctx, source.Address, request.Range, func(content io.Reader, sizeBytes int64) error {
				return t.putSegment(originCopy, content, sizeBytes, segments.Put)
			})
		}
		if err == nil {
			return nil
		}
		if errors.Is(err, storeclient.ErrDiskFull) || localdisk.IsWriteFailure(err) { // Another source would fail alike.
			return err
		}
		err = fmt.Errorf("fetch from %s: %w", source.Name, err)
	}
	return err
}
