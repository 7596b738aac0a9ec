package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// categoryObject keeps the statistics of objects apart from those of archive files.
const categoryObject archive.Category = "object"

// ObjectRequest asks for content that is not an archive file, and that each mirror may keep under another path.
type ObjectRequest struct {
	// Name describes the content in errors, in place of a path.
	Name string
	// Checkpoint is the checkpoint that cannot be closed without it.
	Checkpoint chain.Sequence
	// AvoidMirrors and IsUnproven are as in [Request].
	AvoidMirrors []string
	IsUnproven   bool
	// Includes reports whether a mirror may be asked, and IsDue whether it is at fault if it lacks the object. Neither may block.
	Includes, IsDue func(mirrorURL string) bool
	// Locate returns the path of the object on a mirror, and its content if it has read that already.
	// It is called for each attempt, from any goroutine. An error is transient unless it is from NewMissingError or ReadFile.
	Locate func(ctx context.Context, endpoint Endpoint) (path string, content []byte, err error)
	// Verify is as in [Pool.Fetch]. An error from NewLocalError ends the fetch without blame.
	Verify func(mirrorURL, path string, content io.Reader) error
}

// Endpoint is the mirror of one attempt.
type Endpoint struct {
	// URL is the mirror's name, as NormalizeURL returns it.
	URL      string
	transfer *transfer
}

// ReadFile returns a file of the mirror that has at most maxBytes. It makes one request, past caches.
func (e Endpoint) ReadFile(ctx context.Context, path string, maxBytes int64) ([]byte, error) {
	content, err := e.readPrefix(ctx, fileRequest{path: path, bypassCache: true}, maxBytes+1)
	if err == nil && int64(len(content)) > maxBytes {
		err = archive.ErrLimitExceeded
	}
	return content, err
}

// ReadPrefix returns the first maxBytes of a file of the mirror, or all of a shorter one. It makes one request.
func (e Endpoint) ReadPrefix(ctx context.Context, path string, maxBytes int64) ([]byte, error) {
	return e.readPrefix(ctx, fileRequest{path: path, bypassCache: e.transfer.request.bypassCache}, maxBytes)
}

func (e Endpoint) readPrefix(ctx context.Context, request fileRequest, maxBytes int64) ([]byte, error) {
	opened, err := e.transfer.location.openFile(ctx, e.transfer.pool.client, request)
	if err != nil {
		return nil, err
	}
	defer opened.body.Close()
	var body io.Reader = opened.body
	if opened.isGzipEncoded {
		decoder := archive.NewDecompressor(body)
		defer decoder.Close()
		body = decoder
	}
	return io.ReadAll(io.LimitReader(body, maxBytes))
}

// IsRateLimitError reports whether err is a reply that asks for fewer or later requests.
func IsRateLimitError(err error) bool {
	status, isStatus := errors.AsType[*statusError](err)
	return isStatus && (status.code == http.StatusTooManyRequests || status.retryAfter > 0)
}

// IsForbiddenError reports whether err is the status 403, which some servers give for an absent file.
func IsForbiddenError(err error) bool {
	status, isStatus := errors.AsType[*statusError](err)
	return isStatus && status.code == http.StatusForbidden
}

// NewMissingError returns the definite answer that a mirror lacks an object.
func NewMissingError(reason string) error { return &missingError{reason} }

// NewOverloadError returns a transient error that lowers the number of requests in flight to a mirror.
func NewOverloadError(reason string) error {
	return &statusError{code: http.StatusTooManyRequests, message: reason}
}

// IsMissingError reports whether err is the definite answer that a mirror lacks a file.
func IsMissingError(err error) bool {
	_, isMissing := errors.AsType[*missingError](err)
	return isMissing
}

// NewLocalError marks an error of a Verify callback that the content did not cause.
func NewLocalError(cause error) error { return consumerError{cause} }

// FetchObject is [Pool.Fetch] for an object. The content is passed on as it is stored.
func (p *Pool) FetchObject(ctx context.Context, request ObjectRequest) error {
	f := &fetch{
		Request: Request{File: archive.File{Category: categoryObject, Checkpoint: request.Checkpoint}, AvoidMirrors: request.AvoidMirrors, IsUnproven: request.IsUnproven},
		pool:    p, path: request.Name, object: &request,
	}
	_, err := f.run(ctx)
	return err
}

// RejectObject holds an object against the mirror that served it, for content that was refuted later.
func (p *Pool) RejectObject(mirrorURL, path, reason string) {
	p.rejectPath(mirrorURL, categoryObject, protocol.RejectedFile{Path: path, Reason: sanitizeReason(reason)})
}

// open sends the request of t. The first request for an object locates it.
func (t *transfer) open(ctx context.Context) (*response, error) {
	if t.object != nil && t.request.offset == 0 {
		path, content, err := t.object.Locate(ctx, Endpoint{URL: t.mirror.name, transfer: t})
		if path != "" {
			t.request.path = path
		}
		if err != nil {
			return nil, err
		}
		if content != nil {
			return &response{body: io.NopCloser(bytes.NewReader(content)), sizeBytes: int64(len(content)), fileBytes: int64(len(content))}, nil
		}
	}
	return t.location.openFile(ctx, t.pool.client, t.request)
}
