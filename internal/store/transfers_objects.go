package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
)

// objectRequest is the parameters of a request for an object.
type objectRequest struct {
	segments *segmentstore.Store
	id       segment.ObjectID
	number   int64 // the value of one query parameter
}

func (t *transferServer) parseObjectRequest(request *http.Request, parameter string) (parsed objectRequest, err error) {
	var idError, numberError error
	parsed.id, idError = segment.ParseObjectID(request.PathValue("id"))
	parsed.number, numberError = strconv.ParseInt(request.URL.Query().Get(parameter), 10, 64)
	parsed.segments, err = t.segments.WaitForStore(request.Context())
	return parsed, errors.Join(idError, numberError, err)
}

func (t *transferServer) handleObjectOffset(response http.ResponseWriter, request *http.Request) error {
	parsed, err := t.parseObjectRequest(request, storeclient.SizeParameter)
	if err != nil {
		return err
	}
	keepAlive := storehttp.StartKeepAlive(response) // A large object takes long to reread.
	offset := parsed.number
	if !parsed.segments.Objects.HoldsObject(parsed.id) {
		offset = parsed.segments.Objects.GetObjectOffset(parsed.id, parsed.number)
	}
	keepAlive.Stop()
	storehttp.WriteValue(response, offset)
	return nil
}

func (t *transferServer) handleObjectUpload(request *http.Request, body io.Reader) error {
	parsed, err := t.parseObjectRequest(request, storeclient.OffsetParameter)
	if err != nil {
		return err
	}
	put := parsed.segments.Objects.PutTrustedObject
	// A later copy of the segment from another store would adopt the object without a proof.
	if mayBeSettled := t.member.startSettledRead(request.Context()); mayBeSettled(parsed.id.Checkpoint) {
		put = parsed.segments.Objects.PutUntrustedObject
	}
	return t.handlePutError(put(parsed.id, parsed.number, parsed.number+request.ContentLength, body))
}

func (t *transferServer) handleObject(response http.ResponseWriter, request *http.Request) error {
	parsed, err := t.parseObjectRequest(request, storeclient.OffsetParameter)
	if err != nil {
		return err
	}
	return storehttp.SendFile(response, request, "object "+parsed.id.String(), func(output io.Writer, start func(int64)) error {
		return parsed.segments.WriteObject(parsed.id, parsed.number, output, func(sizeBytes int64) { start(sizeBytes - parsed.number) })
	})
}

func (t *transferServer) handleObjectList(response http.ResponseWriter, request *http.Request) error {
	segments, ledgers, err := t.parseSegmentRequest(request)
	if err != nil {
		return err
	}
	ids, err := segments.ListObjects(ledgers)
	for _, id := range ids {
		_, _ = fmt.Fprintln(response, id, segments.Objects.GetObjectSize(id)) // fails only if the client is gone
	}
	return err
}

// copyObjects fetches what this store lacks of the objects of a segment that the store at address holds.
func (t *transferServer) copyObjects(ctx context.Context, segments *segmentstore.Store, address string, ledgers chain.Range) error {
	sizes, err := t.client.ListObjects(ctx, address, ledgers)
	if err != nil {
		return err
	}
	for name, sizeBytes := range sizes {
		id, err := segment.ParseObjectID(name)
		if err != nil {
			return err
		}
		isIntact := segments.Objects.HoldsObject(id)
		if isIntact {
			continue
		}
		offset := segments.Objects.GetObjectOffset(id, sizeBytes)
		err = t.client.FetchObject(ctx, address, name, offset, func(content io.Reader) error {
			return t.handlePutError(segments.Objects.PutTrustedObject(id, offset, sizeBytes, content))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
