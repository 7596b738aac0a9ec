package clonesource

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

// relayRequest asks for the one of Segment, Object and File that is set.
type relayRequest struct {
	Location string
	Segment  *chain.Range      `json:",omitempty"`
	Object   *segment.ObjectID `json:",omitempty"`
	Offset   int64
	File     *archive.File `json:",omitempty"`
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
	// The store's own timeout for the source comes first, and names the cause.
	ctx, stall := httpclient.StartStallTimer(ctx, stallTimeout*5/4)
	defer func() {
		if err != nil {
			stall.Stop()
		}
	}()
	asked.Location = r.Location
	content, err := json.Marshal(&asked)
	if err != nil {
		return nil, 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.Address+RelayPath, bytes.NewReader(content))
	if err != nil {
		return nil, 0, err
	}
	response, err := r.Client.Do(request)
	if err != nil {
		return nil, 0, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxRelayMessageBytes)) // The status decides.
		return nil, 0, &relayedError{string(bytes.TrimSpace(message)), relayedClasses[response.StatusCode]}
	}
	return stall.OwnBody(response.Body), response.ContentLength, nil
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
	return archive.ReadStateFile(body)
}

// ServeRelay answers a request of a Relay from the Origin that getOrigin returns for its Location.
func ServeRelay(writer http.ResponseWriter, request *http.Request, getOrigin func(location string) (Origin, error)) {
	body, sizeBytes, err := openRelayed(request, getOrigin)
	if err != nil {
		statusCode := http.StatusServiceUnavailable
		if errors.Is(err, ErrWrongData) {
			statusCode = http.StatusUnprocessableEntity
		} else if errors.Is(err, fs.ErrNotExist) {
			statusCode = http.StatusNotFound
		}
		http.Error(writer, err.Error(), statusCode)
		return
	}
	defer body.Close()
	if sizeBytes >= 0 {
		writer.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	}
	if segment.CopyBlocks(writer, body) != nil {
		panic(http.ErrAbortHandler)
	}
}

// openRelayed returns the reply to request, and its size or a negative number.
func openRelayed(request *http.Request, getOrigin func(string) (Origin, error)) (io.ReadCloser, int64, error) {
	var asked relayRequest
	if err := json.NewDecoder(io.LimitReader(request.Body, maxRelayMessageBytes)).Decode(&asked); err != nil {
		return nil, 0, fmt.Errorf("decode the request: %w", err)
	}
	switch origin, err := getOrigin(asked.Location); {
	case err != nil:
		return nil, 0, err
	case asked.Segment != nil:
		return origin.OpenSegment(request.Context(), *asked.Segment)
	case asked.Object != nil:
		body, sizeBytes, err := origin.OpenObject(request.Context(), *asked.Object, asked.Offset)
		return body, sizeBytes - asked.Offset, err
	case asked.File != nil:
		content, err := origin.ReadFile(request.Context(), *asked.File)
		return io.NopCloser(bytes.NewReader(content)), int64(len(content)), err
	}
	return nil, 0, errors.New("the request names no file")
}
