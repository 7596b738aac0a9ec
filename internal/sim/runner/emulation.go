package runner

import (
	"context"
	"sync"
	"time"

	"ledgersync/internal/archive"
	"ledgersync/internal/chain"
	"ledgersync/internal/engine"
)

// activityInterval is how often an emulated delay shows that its lease is not stalled.
const activityInterval = 100 * time.Millisecond

// Emulation stands in for a slower engine in one worker process. Its delays
// run one after another, like replay on one core.
type Emulation struct {
	PerTransaction time.Duration
	// PerLedger applies to a chain without transactions.
	PerLedger time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
}

// WrapEngine implements worker.Options.WrapEngine.
func (e *Emulation) WrapEngine(inner engine.Engine, noteActivity func()) engine.Engine {
	return &emulatedEngine{inner, e, noteActivity}
}

// reserve returns when a delay that is ready at start ends, after the delays reserved before it.
func (e *Emulation) reserve(start time.Time, delay time.Duration) time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.busyUntil.Before(start) {
		e.busyUntil = start
	}
	e.busyUntil = e.busyUntil.Add(delay)
	return e.busyUntil
}

type emulatedEngine struct {
	engine.Engine
	emulation    *Emulation
	noteActivity func()
}

func (e *emulatedEngine) Open(ctx context.Context, start *chain.Ledger) (engine.Session, error) {
	session, err := e.Engine.Open(ctx, start)
	if err != nil {
		return nil, err
	}
	return &emulatedSession{session, e}, nil
}

type emulatedSession struct {
	engine.Session
	owner *emulatedEngine
}

// Advance counts the real replay as part of the delay.
func (s *emulatedSession) Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error) {
	start, emulation := time.Now(), s.owner.emulation
	batch, err := s.Session.Advance(ctx, input, horizon)
	var delay time.Duration
	for _, ledger := range batch.Ledgers {
		delay += emulation.PerLedger + time.Duration(archive.CountResults(ledger.Results))*emulation.PerTransaction
	}
	for end := emulation.reserve(start, delay); err == nil && time.Now().Before(end); s.owner.noteActivity() {
		select {
		case <-time.After(min(time.Until(end), activityInterval)):
		case <-ctx.Done():
			emulation.reserve(start, -min(time.Until(end), delay))
			err = ctx.Err()
		}
	}
	return batch, err
}
