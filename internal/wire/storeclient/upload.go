package storeclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
)

// UploadSegment sends the sizeBytes bytes of content to the store at address
// (host:port), in one attempt. It returns nil once the store has validated the
// segment and made it durable and searchable. It is idempotent, and does not
// use content after it returns. onProgress, if not nil, is called from another
// goroutine whenever the upload advances.
func (c *Client) UploadSegment(ctx context.Context, address string, content io.ReaderAt, sizeBytes int64, onProgress func()) error {
	_, err := c.upload(ctx, address, SegmentsPath, content, sizeBytes, onProgress)
	return err
}

// UploadAndForwardSegment is UploadSegment, and asks the store to send the segment on to
// the store named targetName. isForwarded reports whether that one has acknowledged it too.
func (c *Client) UploadAndForwardSegment(ctx context.Context, address, targetName string, content io.ReaderAt, sizeBytes int64, onProgress func()) (isForwarded bool, _ error) {
	header, err := c.upload(ctx, address, SegmentsPath+"?"+url.Values{ForwardParameter: {targetName}}.Encode(), content, sizeBytes, onProgress)
	return header.Get(ForwardedHeader) != "", err
}

func (c *Client) upload(ctx context.Context, address, path string, content io.ReaderAt, sizeBytes int64, onProgress func()) (http.Header, error) {
	w := c.startWatchdog(ctx, onProgress)
	defer w.stop()
	source := &uploadSource{content: content, watchdog: w, onProgress: onProgress}
	defer source.detach()
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPut, "https://"+address+path, nil)
	if err != nil {
		return nil, fmt.Errorf("upload segment to store %s: %w", address, err)
	}
	request.ContentLength = sizeBytes
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(source, 0, sizeBytes)), nil }
	request.Body, _ = request.GetBody()
	request.Header["Idempotency-Key"] = nil // lets net/http repeat the request if an idle connection was closed
	response, err := c.send(request, w)
	if err != nil {
		return nil, fmt.Errorf("upload segment to store %s: %w", address, err)
	}
	return response.Header, response.Body.Close()
}

// uploadSource reports progress, and keeps net/http, which may read a request
// body after the response, away from content once the upload has returned.
type uploadSource struct {
	mutex      sync.Mutex
	content    io.ReaderAt // nil once detached
	watchdog   *watchdog
	onProgress func()
}

func (s *uploadSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.content == nil {
		return 0, io.ErrClosedPipe
	}
	s.watchdog.pause() // a slow local disk is not the store's fault
	defer s.watchdog.reset()
	if s.onProgress != nil {
		s.onProgress()
	}
	return s.content.ReadAt(buffer, offset)
}

func (s *uploadSource) detach() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.content = nil
}
