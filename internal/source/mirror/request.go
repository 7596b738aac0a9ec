package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
)

const (
	// maxErrorBodyBytes is the largest error body that is read to keep its connection.
	maxErrorBodyBytes = 16 << 10
)

// response is an open file or piece, or the part of it from a requested offset.
type response struct {
	body io.ReadCloser
	// sizeBytes is that of the piece, or else fileBytes, which is -1 if unknown.
	sizeBytes, fileBytes int64
	// validator is the strong ETag or else Last-Modified, for If-Range.
	validator     string
	acceptsRanges bool
	isGzipEncoded bool
	// isCloseDelimited means that a lost connection looks like the end of the body.
	isCloseDelimited bool
}

type byteRange struct{ first, sizeBytes int64 }

// fileRequest is one request for a file.
type fileRequest struct {
	path        string
	bypassCache bool
	// omitsBypassQuery leaves only the header of bypassCache.
	omitsBypassQuery bool
	// piece, unless it is empty, limits the request. A mirror may answer with the whole file for the first piece.
	piece byteRange
	// fileBytes, if positive, is the size that the file must have.
	fileBytes int64
	// offset, if positive, continues the response in previous.
	offset   int64
	previous *response
}

func (r *fileRequest) hasBypassQuery() bool { return r.bypassCache && !r.omitsBypassQuery }

// newHTTPClient gives each request its own connection, so a hedge does not share
// a stalled one. It does not decompress: readContent does, after any resumption.
func newHTTPClient() *http.Client {
	return &http.Client{Transport: httpclient.NewTransport(), CheckRedirect: httpclient.ConfineCredentials}
}

// openFile sends request. A *missingError is definite; any other error is transient.
func (l *location) openFile(ctx context.Context, client *http.Client, request fileRequest) (*response, error) {
	if l.base == nil {
		return openLocalFile(filepath.Join(l.directory, filepath.FromSlash(request.path)))
	}
	httpRequest, err := l.newHTTPRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	var reply *http.Response
	if l.bucket != nil {
		reply, err = l.bucket.SendRequest(ctx, request.path, httpRequest.Header)
	} else {
		// The fetch applies the breaker before it selects a mirror, and a stall timeout that grows with the hedge delay.
		reply, err = (&httpclient.Client{Sender: client, Address: l.base}).Do(httpRequest)
	}
	if refusal, isRefused := errors.AsType[*objectstore.ReplyError](err); isRefused {
		return nil, convertRefusal(refusal, request)
	}
	if err != nil {
		return nil, err
	}
	if err := checkReply(reply, request); err != nil {
		if reply.ContentLength >= 0 && reply.ContentLength <= maxErrorBodyBytes {
			_, _ = io.Copy(io.Discard, reply.Body) // A failure costs only the connection.
		}
		reply.Body.Close()
		if reply.StatusCode == http.StatusBadRequest && request.hasBypassQuery() { // Some servers refuse an unknown parameter.
			request.omitsBypassQuery = true
			return l.openFile(ctx, client, request)
		}
		return nil, err
	}
	validator := reply.Header.Get("ETag")
	if validator == "" || strings.HasPrefix(validator, "W/") {
		validator = reply.Header.Get("Last-Modified")
	}
	fileBytes := reply.ContentLength
	if reply.StatusCode == http.StatusPartialContent {
		fileBytes = parseFileBytes(reply)
	}
	return &response{
		fileBytes:        fileBytes,
		body:             reply.Body,
		sizeBytes:        reply.ContentLength,
		validator:        validator,
		acceptsRanges:    reply.Header.Get("Accept-Ranges") == "bytes",
		isGzipEncoded:    isGzipEncoded(reply),
		isCloseDelimited: reply.ContentLength < 0 && len(reply.TransferEncoding) == 0,
	}, nil
}

// convertRefusal classifies an error reply of S3 like any other, and keeps its error code in the message.
func convertRefusal(refusal *objectstore.ReplyError, request fileRequest) error {
	err := checkReply(refusal.Response, request)
	if status, isStatus := errors.AsType[*statusError](err); isStatus {
		status.message = refusal.Error()
	} else if IsMissingError(err) {
		return &missingError{"missing (" + refusal.Error() + ")"}
	}
	return cmp.Or(err, error(refusal))
}

func (l *location) newHTTPRequest(ctx context.Context, request fileRequest) (*http.Request, error) {
	address := l.address + "/" + request.path
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	httpRequest.URL.RawQuery = l.base.RawQuery
	header := httpRequest.Header
	header.Set("User-Agent", "ledgersync")
	header.Set(archive.AcceptClearedMergesHeader, "true")
	header.Set(archive.AcceptUnprovenMergesHeader, "true")
	// Without this, some object stores inflate files that are labelled Content-Encoding: gzip.
	header.Set("Accept-Encoding", "gzip")
	if l.user != nil {
		password, _ := l.user.Password()
		httpRequest.SetBasicAuth(l.user.Username(), password)
	}
	if request.bypassCache || request.path == archive.RootStatePath {
		header.Set("Cache-Control", "no-cache")
	}
	if request.hasBypassQuery() { // Many caches ignore the request header, but few ignore the query.
		parameter := archive.CacheBypassParameter + "=" + strconv.FormatInt(time.Now().UnixNano(), 36)
		httpRequest.URL.RawQuery = strings.TrimPrefix(l.base.RawQuery+"&"+parameter, "&")
	}
	if request.offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", request.piece.first+request.offset, request.piece.first+request.previous.sizeBytes-1))
		if request.previous.validator != "" {
			header.Set("If-Range", request.previous.validator)
		}
	} else if piece := request.piece; piece.sizeBytes > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", piece.first, piece.first+piece.sizeBytes-1))
	}
	return httpRequest, nil
}

// errNotResumable reports a reply that does not continue the interrupted response.
var errNotResumable = errors.New("the mirror did not serve the requested range")

func checkReply(reply *http.Response, request fileRequest) error {
	switch code := reply.StatusCode; {
	case request.offset > 0 && code < http.StatusTooManyRequests:
		previous := request.previous
		rest := byteRange{request.piece.first + request.offset, previous.sizeBytes - request.offset}
		if !hasRange(reply, rest, previous.fileBytes) || isGzipEncoded(reply) != previous.isGzipEncoded {
			return errNotResumable
		}
		return nil
	case request.piece.first > 0 && code == http.StatusOK,
		request.piece.sizeBytes > 0 && (code == http.StatusPartialContent || code == http.StatusRequestedRangeNotSatisfiable):
		fileBytes := cmp.Or(request.fileBytes, parseFileBytes(reply))
		expected := byteRange{request.piece.first, min(request.piece.sizeBytes, fileBytes-request.piece.first)}
		if expected.sizeBytes <= 0 || !hasRange(reply, expected, fileBytes) || reply.ContentLength != expected.sizeBytes {
			return errOtherCopy
		}
		return nil
	case code == http.StatusOK:
		return nil
	case code == http.StatusNotFound:
		return &missingError{"missing (HTTP status 404)"}
	default:
		return &statusError{code: code, retryAfter: httpclient.ParseRetryAfter(reply.Header.Get("Retry-After"), time.Now())}
	}
}

func hasRange(reply *http.Response, expected byteRange, fileBytes int64) bool {
	return reply.StatusCode == http.StatusPartialContent &&
		reply.Header.Get("Content-Range") == fmt.Sprintf("bytes %d-%d/%d", expected.first, expected.first+expected.sizeBytes-1, fileBytes)
}

// parseFileBytes returns the file size in Content-Range, or 0.
func parseFileBytes(reply *http.Response) int64 {
	_, text, _ := strings.Cut(reply.Header.Get("Content-Range"), "/")
	fileBytes, _ := strconv.ParseUint(text, 10, 62)
	return int64(fileBytes)
}

func isGzipEncoded(reply *http.Response) bool {
	encoding := strings.ToLower(reply.Header.Get("Content-Encoding"))
	return encoding == "gzip" || encoding == "x-gzip"
}

func openLocalFile(path string) (*response, error) {
	// O_NONBLOCK keeps a named pipe from blocking the call.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, &missingError{"missing (no such file)"}
	}
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = &missingError{"missing (not a regular file)"}
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return &response{body: file, sizeBytes: info.Size(), fileBytes: info.Size()}, nil
}
