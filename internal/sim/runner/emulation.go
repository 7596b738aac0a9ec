package runner

import (
	"context"
	"encoding/binary"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// timeSlice is how long an emulated delay runs before another has its turn.
const timeSlice = 50 * time.Millisecond

// EmulationSettings is how the engine of each worker differs from the real one.
type EmulationSettings struct {
	PerTransaction time.Duration
	// PerLedger applies to a chain without transactions.
	PerLedger time.Duration
	// FailureFraction is the share of ledgers whose input is corrupted, so that execution fails there as by a defect.
	FailureFraction float64
}

func (s EmulationSettings) formatCommand() []string {
	return []string{
		"sim", "worker", "--delay-per-transaction", s.PerTransaction.String(), "--delay-per-ledger", s.PerLedger.String(),
		"--failure-fraction", strconv.FormatFloat(s.FailureFraction, 'g', -1, 64),
	}
}

// Emulation stands in for a slower engine in one worker process. Its delays
// take turns, like threads on one core.
type Emulation struct {
	EmulationSettings
	// Directory is the worker's data directory, in which failedWriteFileName is created.
	Directory string

	// errno, unless it is 0, makes every chunk fail.
	errno atomic.Uintptr

	mutex     sync.Mutex
	busyUntil time.Time
}

// The signals that start and stop scenario.ActionFailChunks in a worker.
const (
	startChunkErrorsSignal = syscall.SIGUSR1
	stopChunkErrorsSignal  = syscall.SIGUSR2
)

// SetError makes every chunk fail with errno, as by its disk. 0 ends that.
func (e *Emulation) SetError(errno syscall.Errno) { e.errno.Store(uintptr(errno)) }

// HandleSignals makes this process react to the signals of scenario.ActionFailChunks until it ends.
func (e *Emulation) HandleSignals() {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, startChunkErrorsSignal, stopChunkErrorsSignal)
	go func() {
		for received := range signals {
			e.SetError(map[os.Signal]syscall.Errno{startChunkErrorsSignal: syscall.EIO}[received])
		}
	}()
}

// failedWriteFileName is an empty file, which a process can create even under scenario.ActionFailWrites.
const failedWriteFileName = "failed-write"

// recordFailedWrite creates failedWriteFileName if err is the error of scenario.ActionFailWrites.
func (e *Emulation) recordFailedWrite(err error) {
	if err != nil && strings.Contains(err.Error(), syscall.EFBIG.Error()) { // Unlike errors.Is, this needs no %w in the engine.
		e.recordFailure()
	}
}

func (e *Emulation) recordFailure() {
	_ = os.WriteFile(filepath.Join(e.Directory, failedWriteFileName), nil, 0o600) // The process has no log for another error.
}

// WrapEngine implements worker.Options.WrapEngine.
func (e *Emulation) WrapEngine(inner engine.Engine, noteActivity func()) engine.Engine {
	return &emulatedEngine{inner, e, noteActivity}
}

// injectFailures gives the same scattered ledgers a wrong transaction set in every process.
func (e *Emulation) injectFailures(input []chain.Ledger) []chain.Ledger {
	input = slices.Clone(input)
	for index := range input {
		ledger := &input[index]
		if point := float64(binary.BigEndian.Uint32(ledger.Hash[:])) / (1 << 32); point < e.FailureFraction && ledger.Sequence > 1 && ledger.Meta == nil {
			ledger.Transactions, _ = archive.EncodeLegacyRecord(ledger.Sequence, ledger.PreviousHash, [][]byte{make([]byte, 4)})
		}
	}
	return input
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

// spendTime waits until delay, counted from start, has passed on the emulated core.
func (e *Emulation) spendTime(ctx context.Context, start time.Time, delay time.Duration, noteActivity func()) error {
	for ; delay > 0; delay -= timeSlice {
		// A slice is ready when the previous one ended, so that late wake-ups do not add up.
		start = e.reserve(start, min(delay, timeSlice))
		if !wait.Sleep(ctx, time.Until(start)) {
			return ctx.Err()
		}
		noteActivity()
	}
	return nil
}

type emulatedEngine struct {
	engine.Engine
	emulation    *Emulation
	noteActivity func()
}

func (e *emulatedEngine) Open(ctx context.Context, start *chain.Ledger) (engine.Session, error) {
	session, err := e.Engine.Open(ctx, start)
	if e.emulation.recordFailedWrite(err); err != nil {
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
	if errno := syscall.Errno(emulation.errno.Load()); errno != 0 {
		emulation.recordFailure()
		return chain.Batch{}, &fs.PathError{Op: "access", Path: emulation.Directory, Err: errno}
	}
	batch, err := s.Session.Advance(ctx, emulation.injectFailures(input), horizon)
	emulation.recordFailedWrite(err)
	var delay time.Duration
	for _, ledger := range batch.Ledgers {
		delay += emulation.PerLedger + time.Duration(archive.CountResults(ledger.Results))*emulation.PerTransaction
	}
	if err == nil {
		err = emulation.spendTime(ctx, start, delay, s.owner.noteActivity)
	}
	return batch, err
}
