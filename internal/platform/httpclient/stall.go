package httpclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// ErrStalled is the cause of a request that a StallTimer cancelled.
var ErrStalled = errors.New("the server sent no data")

// StallTimer cancels a request that receives nothing for a timeout.
type StallTimer struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

// StartStallTimer returns the context of one request. The caller must call Stop.
func StartStallTimer(ctx context.Context, timeout time.Duration) (context.Context, *StallTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w for %v", ErrStalled, timeout)) })
	return ctx, &StallTimer{timer, timeout, cancel}
}

// Stop ends the context of the request.
func (s *StallTimer) Stop() {
	s.timer.Stop()
	s.cancel(nil)
}

// Reset starts the timeout again.
func (s *StallTimer) Reset() { s.timer.Reset(s.timeout) }

// Pause stops the timeout until the next Reset.
func (s *StallTimer) Pause() { s.timer.Stop() }

// MonitorBody returns a reader of the response body. From its first Read on,
// the timer runs only inside Read, so a slow consumer is not a stall.
func (s *StallTimer) MonitorBody(body io.Reader) *Body { return &Body{source: body, stall: s} }

// Body is a monitored response body.
type Body struct {
	// Err is the failure of the connection, if a Read had one.
	Err error

	source io.Reader
	stall  *StallTimer
}

func (b *Body) Read(buffer []byte) (int, error) {
	b.stall.Reset()
	count, err := b.source.Read(buffer)
	b.stall.Pause()
	if err != nil && !errors.Is(err, io.EOF) {
		b.Err = err
	}
	return count, err
}

// OwnBody is MonitorBody for a caller that passes the body on. Closing the result also stops s.
func (s *StallTimer) OwnBody(body io.ReadCloser) io.ReadCloser {
	return ownedBody{s.MonitorBody(body), body}
}

type ownedBody struct {
	*Body
	closer io.Closer
}

func (b ownedBody) Close() error {
	defer b.stall.Stop()
	return b.closer.Close()
}
