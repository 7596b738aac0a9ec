package storeclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
)

// UploadSegment is Upload to SegmentsPath. It returns nil once the store has
// validated the segment and made it durable and searchable. It is idempotent.
func (c *Client) UploadSegment(ctx context.Context, address string, content io.ReaderAt, sizeBytes int64, onGranted func()) error {
	return c.Upload(ctx, address, SegmentsPath, content, sizeBytes, onGranted)
}

type urgencyKey struct{}

// WithUrgency returns a context whose uploads wait for no credit, whatever their size.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// NeedsCredit reports whether an upload of sizeBytes under ctx waits for credit.
func NeedsCredit(ctx context.Context, sizeBytes int64) bool {
	return sizeBytes >= LargeUploadBytes && ctx.Value(urgencyKey{}) == nil
}

// Upload sends a PUT of the sizeBytes bytes of content to path on the store at
// address (host:port), in one attempt. If it NeedsCredit, it sends nothing
// until the store has granted credit with "100 Continue", and then calls
// onGranted, which may be nil. It does not use content after it returns.
func (c *Client) Upload(ctx context.Context, address, path string, content io.ReaderAt, sizeBytes int64, onGranted func()) error {
	ctx, stall := c.startStallTimer(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: onGranted}))
	defer stall.Stop()
	source := &uploadSource{content: content, stall: stall, noteProgress: activity.GetObserver(ctx)}
	defer source.detach()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+address+path, nil)
	if err != nil {
		return fmt.Errorf("upload to store %s: %w", address, err)
	}
	request.ContentLength = sizeBytes
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(source, 0, sizeBytes)), nil }
	request.Body, _ = request.GetBody()
	request.Header["Idempotency-Key"] = nil // lets net/http repeat the request if an idle connection was closed
	if NeedsCredit(ctx, sizeBytes) {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := c.send(request)
	if err != nil {
		return fmt.Errorf("upload to store %s: %w", address, err)
	}
	return response.Body.Close()
}

// uploadSource reports progress, and keeps net/http, which may read a request
// body after the response, away from content once the upload has returned.
type uploadSource struct {
	mutex        sync.Mutex
	content      io.ReaderAt // nil once detached
	stall        *httpclient.StallTimer
	noteProgress func()
}

func (s *uploadSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.content == nil {
		return 0, io.ErrClosedPipe
	}
	s.stall.Pause() // a slow local disk is not the store's fault
	defer s.stall.Reset()
	s.noteProgress()
	return s.content.ReadAt(buffer, offset)
}

func (s *uploadSource) detach() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.content = nil
}
