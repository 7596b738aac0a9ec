package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

// watchdog cancels a request that makes no progress.
type watchdog struct {
	client *Client
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex     sync.Mutex
	timer     *time.Timer
	address   string    // of the latest redirect
	resetTime time.Time // zero while paused
}

func (c *Client) startWatchdog(ctx context.Context, onProgress func()) *watchdog {
	w := &watchdog{client: c, resetTime: time.Now()}
	ctx, w.cancel = context.WithCancelCause(ctx)
	w.ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(address string) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.address = address
		},
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			w.reset()
			w.noteResponse()
			if onProgress != nil {
				onProgress()
			}
			return nil
		},
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(c.StallTimeout, w.checkStall)
	return w
}

// checkStall cancels the request unless the store has lately answered another.
func (w *watchdog) checkStall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.resetTime.IsZero() {
		return
	}
	timeout, silence := w.client.StallTimeout, time.Since(w.resetTime)
	remaining := timeout - silence
	if responseTime, isKnown := w.client.responseTimes.Load(w.address); isKnown {
		remaining = max(remaining, min(timeout-time.Since(responseTime.(time.Time)), congestedTimeoutFactor*timeout-silence))
	}
	if remaining > 0 {
		w.timer.Reset(remaining)
	} else {
		w.cancel(fmt.Errorf("%w for %v", ErrStalled, silence.Round(timeout/10)))
	}
}

// noteResponse records that the store has sent something.
func (w *watchdog) noteResponse() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.client.responseTimes.Store(w.address, time.Now())
}

// reset starts the stall timeout again.
func (w *watchdog) reset() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resetTime = time.Now()
	w.timer.Reset(w.client.StallTimeout)
}

// pause stops the stall timeout until the next reset.
func (w *watchdog) pause() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resetTime = time.Time{}
	w.timer.Stop()
}

func (w *watchdog) stop() {
	w.pause()
	w.cancel(nil)
}

// resolveCause replaces the error of a cancelled request with the cause.
func (w *watchdog) resolveCause(err error) error {
	if err != nil && !errors.Is(err, io.EOF) && w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}
