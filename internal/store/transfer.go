package store

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// transferStallTimeout ends a transfer whose client is paused or cut off, and
// the keep-alives of an upload whose disk hangs.
const transferStallTimeout = time.Minute

// keepAlive sends "102 Processing" while a request is being worked on, so that
// the client can tell a busy store from a paused one.
type keepAlive struct {
	mutex    sync.Mutex
	response http.ResponseWriter
	timer    *time.Timer // nil once stopped
}

// startKeepAlive uses response until stop returns. It sends nothing while isAdvancing returns false.
func startKeepAlive(response http.ResponseWriter, isAdvancing func() bool) *keepAlive {
	k := &keepAlive{response: response}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.timer = time.AfterFunc(storeclient.KeepAliveInterval, func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if k.timer == nil {
			return
		}
		if isAdvancing() {
			response.WriteHeader(http.StatusProcessing)
		}
		k.timer.Reset(storeclient.KeepAliveInterval)
	})
	return k
}

// sendContinue asks the client for the body.
func (k *keepAlive) sendContinue() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.response.WriteHeader(http.StatusContinue)
}

func (k *keepAlive) stop() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.timer != nil {
		k.timer.Stop()
		k.timer = nil
	}
}

// transferDeadline keeps a connection's deadline ahead of a transfer that advances.
type transferDeadline struct {
	set        func(time.Time) error
	extendedAt time.Time
}

// extend moves the deadline at most once a second, and reports whether it did.
func (d *transferDeadline) extend() bool {
	if time.Since(d.extendedAt) < time.Second {
		return false
	}
	d.extendedAt = time.Now()
	_ = d.set(d.extendedAt.Add(transferStallTimeout)) // fails only on a closed connection
	return true
}

// admitUpload returns a handler that calls receive with the body of a PUT, once that has credit.
func (s *server) admitUpload(receive func(request *http.Request, body io.Reader) error) func(http.ResponseWriter, *http.Request) error {
	return func(response http.ResponseWriter, request *http.Request) error {
		body := &uploadBody{body: request.Body, credits: &s.credits, deadline: transferDeadline{set: http.NewResponseController(response).SetReadDeadline}}
		keepAlive := startKeepAlive(response, body.isAdvancing)
		defer keepAlive.stop()
		if request.Header.Get("Expect") != "" {
			release, err := s.credits.acquireCredit(request.Context(), request.ContentLength)
			if err != nil {
				return err
			}
			defer release()
			// A paused client must not keep the credit until its transfer times out.
			body.silence = time.AfterFunc(storeclient.DefaultStallTimeout/2, release)
			body.silence.Stop()
			keepAlive.sendContinue()
		}
		body.progressTime.Store(new(time.Now()))
		err := receive(request, body)
		if err != nil {
			// Closing a connection with unread data resets it, and the client would lose the reason.
			_, _ = io.Copy(io.Discard, body)
		}
		return err
	}
}

type uploadBody struct {
	body     io.Reader
	credits  *creditPool
	deadline transferDeadline
	// silence runs during each Read of a body with credit, and is otherwise nil.
	silence *time.Timer
	// progressTime is nil while the upload waits for credit.
	progressTime atomic.Pointer[time.Time]
	err          error // sticky, so that draining a stalled body does not wait again
}

// isAdvancing reports whether the upload advances, or those that it waits for do.
func (b *uploadBody) isAdvancing() bool {
	if progressTime := b.progressTime.Load(); progressTime != nil {
		return time.Since(*progressTime) < transferStallTimeout
	}
	return b.credits.isAdvancing(storeclient.DefaultStallTimeout)
}

func (b *uploadBody) Read(buffer []byte) (byteCount int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.deadline.extend() {
		b.progressTime.Store(new(b.deadline.extendedAt))
		b.credits.noteProgress()
	}
	if b.silence != nil {
		b.silence.Reset(storeclient.DefaultStallTimeout / 2)
		defer b.silence.Stop()
	}
	byteCount, b.err = b.body.Read(buffer)
	return byteCount, b.err
}

type downloadResponse struct {
	http.ResponseWriter
	body     io.Writer
	deadline transferDeadline
}

func newDownloadResponse(response http.ResponseWriter, request *http.Request) *downloadResponse {
	return &downloadResponse{response, transport.NewBulkWriter(response, request), transferDeadline{set: http.NewResponseController(response).SetWriteDeadline}}
}

func (r *downloadResponse) Write(data []byte) (int, error) {
	r.deadline.extend()
	return r.body.Write(data)
}

// ReadFrom makes http.ServeContent write large pieces.
func (r *downloadResponse) ReadFrom(source io.Reader) (int64, error) {
	return transport.CopyBulk(r, source)
}
