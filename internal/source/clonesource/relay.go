package clonesource

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strconv"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// RelayPath, on a store's internal port, takes a POST of a relayRequest.
const RelayPath = "/store/clone-source"

const maxRelayMessageBytes = 16 << 10

// relayRequest asks for the one of Segment, Object, File and Meta that is set.
type relayRequest struct {
	Location string
	Segment  *chain.Range      `json:",omitempty"`
	Object   *segment.ObjectID `json:",omitempty"`
	Offset   int64
	File     *archive.File `json:",omitempty"`
	Meta     *chain.Range  `json:",omitempty"`
}

// Relay is an Origin that a store of this node reads on behalf of a worker.
type Relay struct {
	Client  *http.Client // of internal ports
	Address string       // of the store
	// Location is the URL of a source, FoundLocation or StoredLocation.
	Location string
}

// Locations of a Relay that are within the node.
const (
	// FoundLocation is the segments that the store has found in its directory.
	FoundLocation = ""
	// StoredLocation is, for ReadFile, the segments of all stores, which are proven.
	StoredLocation = "stored"
)

// relayedError has the text and the class of an error on the store.
type relayedError struct {
	message string
	class   error
}

func (e *relayedError) Error() string { return e.message }
func (e *relayedError) Unwrap() error { return e.class }

var relayedClasses = map[int]error{http.StatusNotFound: fs.ErrNotExist, http.StatusUnprocessableEntity: ErrWrongData}

func (r *Relay) open(ctx context.Context, asked relayRequest) (body io.ReadCloser, sizeBytes int64, err error) {
	asked.Location = r.Location
	content, err := json.Marshal(&asked)
	if err != nil {
		return nil, 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.Address+RelayPath, bytes.NewReader(content))
	if err != nil {
		return nil, 0, err
	}
	// The store's own timeout for the source comes first, and names the cause.
	response, err := (&httpclient.Client{Sender: r.Client, StallTimeout: stallTimeout * 5 / 4}).Do(request)
	if err != nil {
		return nil, 0, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxRelayMessageBytes)) // The status decides.
		return nil, 0, &relayedError{string(bytes.TrimSpace(message)), relayedClasses[response.StatusCode]}
	}
	return response.Body, response.ContentLength, nil
}

// OpenSegment implements Files.
func (r *Relay) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	return r.open(ctx, relayRequest{Segment: &ledgers})
}

// OpenObject implements Files.
func (r *Relay) OpenObject(ctx context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	body, sizeBytes, err := r.open(ctx, relayRequest{Object: &id, Offset: offset})
	return body, offset + sizeBytes, err
}

// ReadFile implements Origin.
func (r *Relay) ReadFile(ctx context.Context, file archive.File) ([]byte, error) {
	body, _, err := r.open(ctx, relayRequest{File: &file})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return readFileContent(body, file.Category)
}

// ServeRelay answers a request of a Relay from the Origin that getOrigin returns for its Location.
func ServeRelay(writer http.ResponseWriter, request *http.Request, getOrigin func(location string) (Origin, error)) {
	var asked relayRequest
	var origin Origin
	reply := relayReply{writer: writer}
	err := json.NewDecoder(io.LimitReader(request.Body, maxRelayMessageBytes)).Decode(&asked)
	if err == nil {
		origin, err = getOrigin(asked.Location)
	}
	if err == nil {
		err = reply.writeContent(request.Context(), origin, &asked)
	}
	switch {
	case err == nil:
	case reply.isStarted:
		panic(http.ErrAbortHandler)
	case errors.Is(err, ErrWrongData):
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	case errors.Is(err, fs.ErrNotExist):
		http.Error(writer, err.Error(), http.StatusNotFound)
	default:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

// relayReply is the reply to a relayRequest.
type relayReply struct {
	writer    http.ResponseWriter
	isStarted bool
}

func (r *relayReply) writeContent(ctx context.Context, origin Origin, asked *relayRequest) error {
	switch {
	case asked.Segment != nil:
		return r.copyBody(origin.OpenSegment(ctx, *asked.Segment))
	case asked.Object != nil:
		body, sizeBytes, err := origin.OpenObject(ctx, *asked.Object, asked.Offset)
		return r.copyBody(body, sizeBytes-asked.Offset, err)
	case asked.File != nil:
		content, err := origin.ReadFile(ctx, *asked.File)
		return r.copyBody(io.NopCloser(bytes.NewReader(content)), int64(len(content)), err)
	case asked.Meta != nil:
		return r.writeMeta(ctx, origin, *asked.Meta)
	}
	return errors.New("the request names no file")
}

// copyBody sends and closes body, unless openError is set. sizeBytes is negative if it is unknown.
func (r *relayReply) copyBody(body io.ReadCloser, sizeBytes int64, openError error) error {
	if openError != nil {
		return openError
	}
	defer body.Close()
	if r.isStarted = true; sizeBytes >= 0 {
		r.writer.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	}
	return segment.CopyBlocks(r.writer, body)
}

// writeMeta sends one record for each of ledgers. Damage after the first ends the stream with a
// record of zeros, which no reader accepts, since a broken connection would pass for a transient failure.
func (r *relayReply) writeMeta(ctx context.Context, origin Origin, ledgers chain.Range) error {
	writeRecord := func(meta []byte) error {
		r.isStarted = true
		_, err := r.writer.Write(archive.AppendRecord(nil, meta))
		return err
	}
	err := origin.ReadMeta(ctx, ledgers, writeRecord)
	if r.isStarted && isDefinite(err) {
		return writeRecord(make([]byte, archive.RecordMarkBytes))
	}
	return err
}
