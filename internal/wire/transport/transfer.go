package transport

import (
	"io"
	"net/http"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
)

// KeepAliveInterval is how often a busy server sends "102 Processing".
const KeepAliveInterval = 2 * protocol.HeartbeatInterval

// TransferStallTimeout ends a transfer whose client is paused or cut off, and
// the keep-alives of an upload whose disk hangs.
const TransferStallTimeout = 48 * protocol.FailureTimeout

// KeepAlive sends "102 Processing" while a request is being worked on, so that
// the client can tell a busy store from a paused one.
type KeepAlive struct {
	mutex    sync.Mutex
	response http.ResponseWriter
	timer    *time.Timer // nil once stopped
}

// StartKeepAlive uses response until Stop returns. It sends nothing while isAdvancing returns false.
func StartKeepAlive(response http.ResponseWriter, isAdvancing func() bool) *KeepAlive {
	k := &KeepAlive{response: response}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.timer = time.AfterFunc(KeepAliveInterval, func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if k.timer == nil {
			return
		}
		if isAdvancing() {
			response.WriteHeader(http.StatusProcessing)
		}
		k.timer.Reset(KeepAliveInterval)
	})
	return k
}

// SendContinue asks the client for the body.
func (k *KeepAlive) SendContinue() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.response.WriteHeader(http.StatusContinue)
}

// Stop ends the keep-alives. It may be called again.
func (k *KeepAlive) Stop() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.timer != nil {
		k.timer.Stop()
		k.timer = nil
	}
}

// TransferDeadline keeps a connection's deadline ahead of a transfer that advances.
type TransferDeadline struct {
	Set        func(time.Time) error
	extendedAt time.Time
}

// Extend moves the deadline at most once a second, and reports whether it did.
func (d *TransferDeadline) Extend() bool {
	if time.Since(d.extendedAt) < time.Second {
		return false
	}
	d.extendedAt = time.Now()
	_ = d.Set(d.extendedAt.Add(TransferStallTimeout)) // fails only on a closed connection
	return true
}

type downloadResponse struct {
	http.ResponseWriter
	body     io.Writer
	deadline TransferDeadline
}

// NewDownloadResponse returns response for a large body, whose write deadline moves with the transfer.
func NewDownloadResponse(response http.ResponseWriter, request *http.Request) http.ResponseWriter {
	return &downloadResponse{response, NewBulkWriter(response, request), TransferDeadline{Set: http.NewResponseController(response).SetWriteDeadline}}
}

func (r *downloadResponse) Write(data []byte) (int, error) {
	r.deadline.Extend()
	return r.body.Write(data)
}

// ReadFrom makes http.ServeContent write large pieces.
func (r *downloadResponse) ReadFrom(source io.Reader) (int64, error) {
	return CopyBulk(r, source)
}
