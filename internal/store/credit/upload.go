package credit

import (
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// RequireCredit returns a handler that calls receive with the body of a PUT, once that has credit.
func (p *Pool) RequireCredit(receive func(request *http.Request, body io.Reader) error) storehttp.Handler {
	return func(response http.ResponseWriter, request *http.Request) error {
		body := &uploadBody{body: &yieldingReader{source: request.Body}, credits: p}
		body.deadline.Set = http.NewResponseController(response).SetReadDeadline
		keepAlive := transport.StartKeepAlive(response, body.isAdvancing)
		defer keepAlive.Stop()
		if request.Header.Get("Expect") != "" {
			release, err := p.acquireCredit(request.Context(), request.ContentLength)
			if err != nil {
				return err
			}
			defer release()
			// A paused client must not keep the credit until its transfer times out.
			body.silence = time.AfterFunc(storeclient.DefaultStallTimeout/2, release)
			body.silence.Stop()
			keepAlive.SendContinue()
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
	credits  *Pool
	deadline transport.TransferDeadline
	// silence runs during each Read of a body with credit, and is otherwise nil.
	silence *time.Timer
	// progressTime is nil while the upload waits for credit.
	progressTime atomic.Pointer[time.Time]
	err          error // sticky, so that draining a stalled body does not wait again
}

// isAdvancing reports whether the upload advances, or those that it waits for do.
func (b *uploadBody) isAdvancing() bool {
	if progressTime := b.progressTime.Load(); progressTime != nil {
		return time.Since(*progressTime) < transport.TransferStallTimeout
	}
	return b.credits.isAdvancing(storeclient.DefaultStallTimeout)
}

func (b *uploadBody) Read(buffer []byte) (byteCount int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.deadline.Extend() {
		b.progressTime.Store(new(time.Now()))
		b.credits.noteProgress()
	}
	if b.silence != nil {
		b.silence.Reset(storeclient.DefaultStallTimeout / 2)
		defer b.silence.Stop()
	}
	byteCount, b.err = b.body.Read(buffer)
	return byteCount, b.err
}

// yieldBytes is about a quarter of a millisecond of work. A read gives one TLS record of 16 KiB.
const yieldBytes = 256 << 10

// yieldingReader lets other goroutines run after each yieldBytes of bulk data. The runtime preempts only after
// 10 ms, so a query behind a hundred transfers that use the CPU would wait for hundreds of milliseconds.
type yieldingReader struct {
	source    io.Reader
	readBytes int // since the last yield
}

func (r *yieldingReader) Read(buffer []byte) (int, error) {
	if r.readBytes >= yieldBytes {
		r.readBytes = 0
		runtime.Gosched()
	}
	count, err := r.source.Read(buffer)
	r.readBytes += count
	return count, err
}
