package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
)

const (
	// prefixBytes of each file are buffered before verification starts. Only
	// one transfer of a file is verified at a time, so hedges run only
	// until they have this much.
	prefixBytes = 1 << 20
	// unsizedPrefixBytes applies to a response without a length, which may be endless.
	unsizedPrefixBytes = 32 << 10
	// maxFailedResumes bounds consecutive Range requests that deliver nothing.
	maxFailedResumes = 3
)

// transfer is one attempt to read a file from one mirror. It continues an
// interrupted response with Range requests. One goroutine at a time reads it,
// while another observes its progress and may interrupt it.
type transfer struct {
	pool         *Pool
	mirror       *mirror
	location     *location
	request      fileRequest
	object       *ObjectRequest // nil for an archive file
	head         *transfer      // for a piece, the transfer of the first one
	maxBytes     int64
	maxPause     time.Duration // for which Retry-After may suspend it
	limitHint    string        // follows maxBytes in an error
	spool        *spool        // set for a rival
	noteProgress func()
	isRecheck    bool // see fetch.needsRecheck
	start        time.Time
	ctx          context.Context
	abort        context.CancelCauseFunc // fails the transfer; the fetch still receives it
	// detach ends attemptContext, the parent of ctx, when the fetch no longer waits for the transfer.
	detach         context.CancelFunc
	attemptContext context.Context
	// contentBytes is how much of a bucket has been inflated.
	contentBytes atomic.Int64

	// Owned by the reader.
	body          io.ReadCloser
	prefix        []byte
	failedResumes int
	wasResumed    bool
	err           error // sticky; io.EOF after the last byte

	// Guarded by Pool.mutex.
	holdsSlot    bool
	isSampled    bool
	chargedBytes int64 // to the hedge budget, while it runs
	monitor      monitor
	stripe       *stripe // the pieces that follow it, or nil

	mutex        sync.Mutex
	progress     progress
	waitingSince time.Time
	disconnect   context.CancelFunc // ends the current response only
}

// progress is a snapshot of a transfer.
type progress struct {
	response      *response // the first one; nil until it arrives
	receivedBytes int64
	pieceBytes    int64         // received by the transfers of the following pieces
	latency       time.Duration // until the first response
	// waited is the time blocked on the mirror. It excludes the consumer's
	// time and the bandwidth cap, so that neither looks like a stall.
	waited           time.Duration
	firstBlockWaited time.Duration // waited, when blockBytes had arrived
	throttled        time.Duration
	idle             time.Duration // in the read that is blocked now
}

func (p progress) countFileBytes() int64 { return p.receivedBytes + p.pieceBytes }

func (t *transfer) getProgress() progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.progress
	if !t.waitingSince.IsZero() {
		current.idle = time.Since(t.waitingSince)
		current.waited += current.idle
	}
	if current.response == nil {
		current.latency = current.waited
	}
	return current
}

func (t *transfer) beginWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waitingSince = time.Now()
}

func (t *transfer) endWait(receivedBytes int, opened *response) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.waited += time.Since(t.waitingSince)
	t.waitingSince = time.Time{}
	if t.progress.receivedBytes += int64(receivedBytes); t.progress.firstBlockWaited == 0 && t.progress.receivedBytes >= blockBytes {
		t.progress.firstBlockWaited = t.progress.waited
	}
	if t.progress.response == nil && opened != nil {
		t.progress.response, t.progress.latency = opened, t.progress.waited
	}
}

// reconnect makes the reader drop the current response and resume with a new request, if the mirror offers ranges.
func (t *transfer) reconnect() {
	if time.Now().Before(t.mirror.breaker.GetRetryAfterTime()) { // No request could replace the response.
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.progress.response != nil && t.progress.response.acceptsRanges {
		t.disconnect()
	}
}

func (t *transfer) connect() error {
	ctx, cancel := context.WithCancel(t.ctx)
	t.mutex.Lock()
	t.disconnect = cancel
	t.mutex.Unlock()
	t.request.offset, t.request.previous = t.progress.receivedBytes, t.progress.response
	t.mirror.requestCount.Add(1)
	t.beginWait()
	opened, err := t.open(ctx)
	t.endWait(0, opened)
	if status, isRefused := errors.AsType[*statusError](err); isRefused { // The fetch may receive t much later, or never.
		t.mirror.breaker.RecordRetryAfter(status.code, status.retryAfter)
	}
	if err != nil {
		return err
	}
	t.body = opened.body
	return nil
}

// readPrefix sends the request and buffers the start of the file.
func (t *transfer) readPrefix() {
	if err := t.connect(); err != nil {
		t.setError(err)
		return
	}
	capacity := t.progress.response.sizeBytes
	if fileBytes := t.progress.response.fileBytes; fileBytes > t.maxBytes {
		t.setError(fmt.Errorf("%w: file has %d bytes, the limit is %d%s", archive.ErrLimitExceeded, fileBytes, t.maxBytes, t.limitHint))
		return
	}
	if capacity < 0 {
		capacity = unsizedPrefixBytes
	}
	capacity = min(max(capacity, 1), prefixBytes)
	buffer := bytes.NewBuffer(make([]byte, 0, capacity+bytes.MinRead))
	_, _ = buffer.ReadFrom(io.LimitReader(t, capacity)) // Read keeps the error in t.err.
	t.prefix = buffer.Bytes()
}

func (t *transfer) Read(buffer []byte) (int, error) {
	for t.err == nil {
		count, err := t.readBody(buffer)
		received := t.progress.receivedBytes
		switch {
		case received > t.maxBytes:
			t.setError(fmt.Errorf("%w: file has more than %d bytes%s", archive.ErrLimitExceeded, t.maxBytes, t.limitHint))
		case received == t.progress.response.sizeBytes, errors.Is(err, io.EOF) && t.progress.response.sizeBytes < 0:
			t.closeBody()
			t.err = io.EOF
		case err != nil:
			t.resume(fmt.Errorf("connection lost after %d bytes: %w", received, rejectEOF(err)))
		}
		if count > 0 || len(buffer) == 0 {
			return count, nil
		}
	}
	return 0, t.err
}

func (t *transfer) readBody(buffer []byte) (int, error) {
	isCapped := t.mirror.bandwidth.Limit() != rate.Inf
	if isCapped {
		buffer = buffer[:min(len(buffer), t.mirror.bandwidth.Burst())]
	}
	t.beginWait()
	count, err := t.body.Read(buffer)
	t.endWait(count, nil)
	if count == 0 {
		return 0, err
	}
	t.failedResumes = 0
	if t.head != nil {
		t.head.mutex.Lock()
		t.head.progress.pieceBytes += int64(count)
		t.head.mutex.Unlock()
	}
	if !t.isRecheck {
		t.noteProgress()
	}
	if isCapped {
		t.waitForBandwidth(count)
	}
	t.mirror.bytesFetched.Add(uint64(count))
	if err == nil {
		err = t.ctx.Err() // A local file does not observe the context.
	}
	return count, err
}

// resume replaces the response that failed with cause, or sets t.err.
func (t *transfer) resume(cause error) {
	t.closeBody()
	isResumable := t.location.base != nil && t.progress.receivedBytes > 0 && t.progress.response.sizeBytes > 0
	// Within the prefix, a new attempt loses little. After it, the pause is waited out, and a race relieves t if another mirror can.
	deadline := time.Now().Add(stallTimeout / 2)
	if t.progress.receivedBytes > prefixBytes {
		deadline = time.Now().Add(t.maxPause)
	}
	var delay time.Duration
	for isResumable && t.failedResumes < maxFailedResumes && wait.Sleep(t.ctx, delay) && t.waitForRetryAfter(deadline) {
		t.failedResumes++
		err := t.connect()
		if err == nil {
			t.wasResumed = true
			return
		}
		isResumable = !errors.Is(err, errNotResumable)
		delay = httpclient.ComputeBackoff(t.failedResumes + 2)
		if status, ok := errors.AsType[*statusError](err); ok {
			cause = fmt.Errorf("resume at byte %d: %w", t.progress.receivedBytes, status)
			if status.retryAfter > 0 {
				t.failedResumes-- // The deadline bounds these.
			}
		}
	}
	t.setError(cause)
}

// waitForRetryAfter reports whether the mirror allows a request by deadline. The wait counts as throttled, so it is slow but no stall.
func (t *transfer) waitForRetryAfter(deadline time.Time) bool {
	for {
		retryTime := t.mirror.breaker.GetRetryAfterTime()
		if !time.Now().Before(retryTime) {
			return true
		}
		if retryTime.After(deadline) || !t.throttle(min(time.Until(retryTime), monitorInterval)) {
			return false
		}
	}
}

// throttle waits for delay, and reports whether t is still active.
func (t *transfer) throttle(delay time.Duration) bool {
	t.mutex.Lock()
	t.progress.throttled += delay
	t.mutex.Unlock()
	return wait.Sleep(t.ctx, delay)
}

func (t *transfer) setError(err error) {
	t.closeBody()
	if t.ctx.Err() != nil {
		err = context.Cause(t.ctx)
	}
	t.err = rejectEOF(err)
}

func (t *transfer) closeBody() {
	if t.body != nil {
		t.body.Close()
		t.body = nil
	}
}

// hasFailed reports whether the transfer ended before the end of the file.
func (t *transfer) hasFailed() bool { return t.err != nil && !errors.Is(t.err, io.EOF) }

// rejectEOF keeps a lost connection from looking like the end of a file.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("connection closed: %w", io.ErrUnexpectedEOF)
	}
	return err
}
