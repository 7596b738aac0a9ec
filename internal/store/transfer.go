package store

import (
	"io"
	"net/http"
	"sync"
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
	mutex        sync.Mutex
	timer        *time.Timer // nil once stopped
	lastProgress time.Time   // zero: no limit
}

// startKeepAlive uses response until stop returns.
func startKeepAlive(response http.ResponseWriter) *keepAlive {
	k := &keepAlive{lastProgress: time.Now()}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.timer = time.AfterFunc(storeclient.KeepAliveInterval, func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if k.timer != nil && (k.lastProgress.IsZero() || time.Since(k.lastProgress) < transferStallTimeout) {
			response.WriteHeader(http.StatusProcessing)
			k.timer.Reset(storeclient.KeepAliveInterval)
		}
	})
	return k
}

func (k *keepAlive) setProgress(instant time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.lastProgress = instant
}

func (k *keepAlive) disableLimit() { k.setProgress(time.Time{}) }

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

type uploadBody struct {
	body      io.Reader
	keepAlive *keepAlive
	deadline  transferDeadline
	err       error // sticky, so that draining a stalled body does not wait again
}

func (b *uploadBody) Read(buffer []byte) (byteCount int, _ error) {
	if b.err == nil {
		if b.deadline.extend() {
			b.keepAlive.setProgress(b.deadline.extendedAt)
		}
		byteCount, b.err = b.body.Read(buffer)
	}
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
