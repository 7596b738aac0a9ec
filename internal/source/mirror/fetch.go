package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// Request names a file to fetch.
type Request struct {
	File archive.File
	// AvoidMirrors lists mirrors, as named by [NormalizeURL], to use only after all others have failed.
	AvoidMirrors []string
	// IsOptional asks each mirror once instead of retrying transient errors,
	// for a file that may not be published yet.
	IsOptional bool
	// IsUnproven means that verify compares with a hash that may itself be
	// wrong, so neither a failed verification nor a missing file is held against the mirror.
	IsUnproven bool
}

// fetch is the state of one call that reads one file.
type fetch struct {
	Request
	pool   *Pool
	path   string
	only   *mirror // if set, the other mirrors are not asked
	verify func(io.Reader) error
	start  time.Time
	// piece, if set, is the part of the file to fetch. It replaces verify.
	piece *piece
	// object, if set, is fetched instead of File. Its Verify replaces verify.
	object *ObjectRequest
	// sample, if set, limits the request and receives its sizes. It replaces verify.
	sample *probe
	// isProbe is true within the context of WithProbe.
	isProbe bool
	// failedStripe, if set, is an attempt from several mirrors that failed verification.
	failedStripe *stripe
	// needsProvenSize is true from when a copy of a bucket has outgrown the free space until provenBytes is known.
	needsProvenSize bool
	provenBytes     int64

	wakeup   wait.Signal
	buffered chan *transfer // whose prefix is complete, or that failed

	// Guarded by Pool.mutex.
	answers        map[*mirror]answerState
	running        []*transfer
	attemptCount   int
	failingSince   time.Time
	isQueued       bool
	needsWholeFile bool    // an attempt in pieces has failed
	granted        *mirror // reserved for f while it was queued
	failoverCount  int
	preferred      *mirror // the successor of the last failover, until it is asked
	// abandonedBytes holds how much of the file each mirror had sent at its last failover.
	abandonedBytes map[*mirror]int64
	// statedSizes holds the size of each mirror's file of a bucket, and postponedCopies the copies that were abandoned for their size.
	statedSizes     map[*mirror]int64
	postponedCopies map[*mirror]postponedCopy
}

// Fetch calls verify with the uncompressed content of the file from one mirror
// after another, until it returns nil, and returns that mirror's name. verify
// runs on the calling goroutine and must read to io.EOF before it accepts.
//
// Arriving bytes are progress of ctx, except in a request that is repeated after a definite answer.
// The error is a [*NoGoodCopyError], or the cause of ctx.
func (p *Pool) Fetch(ctx context.Context, request Request, verify func(content io.Reader) error) (string, error) {
	return (&fetch{Request: request, pool: p, path: request.File.Path(), verify: verify}).run(ctx)
}

func (f *fetch) run(ctx context.Context) (string, error) {
	f.start, f.wakeup, f.buffered = time.Now(), wait.NewSignal(), make(chan *transfer)
	f.isProbe = IsProbe(ctx)
	defer f.cancelAttempts()
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if err := f.scheduleAttempt(ctx); err != nil {
			return "", err
		}
		select {
		case t := <-f.buffered:
			if !f.isRunning(t) { // It has lost a race.
				t.closeBody()
				continue
			}
			f.releaseReservation()
			err := f.verifyTransfer(t)
			if consumer, ok := errors.AsType[consumerError](err); ok {
				f.discardTransfer(t)
				return "", consumer.error
			}
			if err != nil && ctx.Err() != nil {
				f.discardTransfer(t)
			} else if errors.Is(err, errPostponed) {
				f.postponeTransfer(t)
			} else if errors.Is(err, errSizeProven) {
				f.repeatTransfer(t)
			} else if errors.Is(err, errTooSlow) {
				f.abandonTransfer(t)
			} else if f.piece == nil && f.sample == nil && (errors.Is(err, errRestartWhole) || errors.Is(err, errOtherCopy)) {
				f.restartWhole(t)
			} else if f.finishTransfer(t, err); err == nil {
				return t.mirror.name, nil
			}
		case <-f.wakeup:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return "", context.Cause(ctx)
}

// scheduleAttempt starts a transfer if none is running or all are late. It
// returns an error when nothing remains to be tried.
func (f *fetch) scheduleAttempt(ctx context.Context) error {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	now := time.Now()
	needsAttempt := true
	for index := 0; index < len(f.running); index++ { // An observation may remove later elements.
		t := f.running[index]
		if t.holdsSlot {
			f.observeTransfer(t)
		}
		needsAttempt = needsAttempt && t.holdsSlot && t.monitor.lateCount > 0
	}
	m := f.granted
	if f.granted = nil; m == nil && needsAttempt {
		m = f.reserveMirror(now)
	}
	if m != nil {
		f.leaveQueue()
		f.startTransfer(ctx, m, now)
		return nil
	}
	if len(f.running) == 0 {
		if err := f.checkExhausted(now); err != nil {
			return err
		}
	}
	if needsAttempt {
		f.joinQueue()
	} else {
		f.leaveQueue()
	}
	return nil
}

func (f *fetch) startTransfer(ctx context.Context, m *mirror, now time.Time) {
	t := &transfer{
		pool: f.pool, mirror: m, location: m.location, start: now, holdsSlot: true, noteProgress: activity.GetObserver(ctx),
		request:  fileRequest{path: f.path, bypassCache: f.answers[m].kind == protocol.AnswerMissing},
		maxBytes: archive.GetMaxFileBytes(f.File.Category), isRecheck: f.isSettled(f.answers[m], now),
	}
	switch {
	case f.object != nil:
		t.object, t.maxBytes = f.object, archive.MaxCheckpointFileBytes
	case f.piece != nil:
		t.request.piece = byteRange{f.piece.first, pieceBytes}
		t.request.fileBytes, t.head = f.piece.stripe.fileBytes, f.piece.stripe.head
	case f.sample != nil:
		t.request.piece = byteRange{0, f.sample.requestedBytes}
	case f.canStripe(m):
		t.request.piece = byteRange{0, pieceBytes}
	}
	var attemptContext context.Context
	attemptContext, t.detach = context.WithCancel(ctx)
	t.ctx, t.abort = context.WithCancelCause(attemptContext)
	if len(f.running) > 0 { // Charged in advance, so that a burst of hedges cannot exceed the budget.
		t.chargedBytes = int64(max(f.pool.typicalBytes[f.File.Category], blockBytes))
		f.pool.hedging.duplicateBytes += t.chargedBytes
	}
	if f.attemptCount++; m == f.preferred {
		f.preferred = nil
	}
	f.running = append(f.running, t)
	go func() {
		if t.readPrefix(); errors.Is(t.err, io.EOF) { // Verification needs no connection.
			f.pool.mutex.Lock()
			t.releaseSlot()
			f.pool.mutex.Unlock()
		}
		select {
		case f.buffered <- t:
		case <-attemptContext.Done():
			t.closeBody()
		}
	}()
}

// releaseSlot is idempotent and requires Pool.mutex.
func (t *transfer) releaseSlot() {
	if t.holdsSlot {
		t.holdsSlot = false
		t.pool.releaseSlot(t.mirror)
	}
}

func (f *fetch) verifyTransfer(t *transfer) error {
	defer t.closeBody()
	switch {
	case t.hasFailed():
		return t.err
	case f.sample != nil:
		return f.finishProbe(t)
	case f.piece != nil:
		f.piece.content, f.piece.source = t.prefix, t.mirror
		return nil
	case t.progress.response.sizeBytes < t.progress.response.fileBytes:
		return f.verifyStripe(t)
	}
	readContent := f.readContent
	if t.err == nil {
		readContent = f.readWithFailover
		go f.superviseStream(t)
	}
	content := io.MultiReader(bytes.NewReader(t.prefix), t)
	if f.failedStripe == nil {
		return readContent(content, t)
	}
	var checksums pieceChecksums
	err := readContent(io.TeeReader(content, &checksums), t)
	if err == nil {
		f.failedStripe.blameWrongPiece(&checksums)
	}
	return err
}

// restartWhole discards t and makes the following attempts request the whole file.
func (f *fetch) restartWhole(t *transfer) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.needsWholeFile = true
	f.removeTransfer(t)
}

// discardTransfer ends t without holding its result against the mirror.
func (f *fetch) discardTransfer(t *transfer) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.removeTransfer(t)
}

func (f *fetch) removeTransfer(t *transfer) {
	f.running = slices.DeleteFunc(f.running, func(other *transfer) bool { return other == t })
	f.pool.hedging.duplicateBytes -= t.chargedBytes
	t.detach()
	t.releaseSlot()
}

// releaseReservation gives up f's entry in the queue and any slot that it was granted.
func (f *fetch) releaseReservation() {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.leaveQueue()
	if m := f.granted; m != nil {
		f.granted = nil
		f.pool.releaseSlot(m)
	}
}

// cancelAttempts releases everything that f still holds.
func (f *fetch) cancelAttempts() {
	f.releaseReservation()
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	for len(f.running) > 0 {
		f.removeTransfer(f.running[0])
	}
	for _, m := range f.pool.mirrors {
		if m.probeFetch == f {
			m.probeFetch = nil
		}
	}
}

// isRunning reports whether t still belongs to f.
func (f *fetch) isRunning(t *transfer) bool {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	return slices.Contains(f.running, t)
}
