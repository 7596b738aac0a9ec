package worker

import (
	"context"
	"errors"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/storeclient"
)

// After heavy packet loss, a connection can stay slow although its link is idle again.
// It never stalls, and it holds up the end of its lease. See journal/multi-machine.md.
const (
	// An upload is a straggler after stragglerDelay plus its time at stragglerBytesPerSecond.
	// The delay exceeds the stall timeout, so that a paused store is not tried twice.
	stragglerDelay          = storeclient.DefaultStallTimeout + 500*time.Millisecond
	stragglerBytesPerSecond = 4e6
	stragglerPollInterval   = 100 * time.Millisecond
)

var errStraggler = errors.New("the upload is a straggler")

// retryStraggler returns the result of upload. It cancels a straggler, which closes
// its connection, once isAwaited reports true, and then calls upload one more time.
func retryStraggler(ctx context.Context, sizeBytes int64, isAwaited func() bool, upload func(context.Context) error) error {
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stragglerDelay+time.Duration(float64(sizeBytes)/stragglerBytesPerSecond*float64(time.Second)), func() {
		for !isAwaited() && wait.Sleep(attempt, stragglerPollInterval) {
			continue
		}
		cancel(errStraggler)
	})
	defer timer.Stop()
	if err := upload(attempt); err == nil || !errors.Is(context.Cause(attempt), errStraggler) {
		return err
	}
	return upload(ctx)
}

// hasReplayedChunk reports whether the lease is a chunk with only uploads left.
func (l *lease) hasReplayedChunk() bool {
	return !l.Kind.IsOpenEnded() && l.replayed.Load() >= l.last.Load()
}
