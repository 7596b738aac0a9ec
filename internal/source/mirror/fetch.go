package mirror

import (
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
	// WrapBody, if not nil, is applied to the bytes of each copy before they are inflated for verify.
	WrapBody func(io.Reader) io.Reader
	// IsUrgent, if not nil, reports whether many processes wait for the bucket. It must not block.
	IsUrgent func() bool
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
	// statedBytes, if set, limits the request to one byte and receives the size of the file. It replaces verify.
	statedBytes *int64
	// isProbe is true within the context of WithProbe.
	isProbe bool
	// failedStripe, if set, is an attempt from several mirrors that failed verification.
	failedStripe *stripe
	// needsProvenSize is true from when a copy of a bucket has outgrown the free space until provenBytes is known.
	needsProvenSize bool
	provenBytes     int64
	lostRaceCount   int

	wakeup   wait.Signal
	buffered chan *transfer // whose prefix is complete, or that failed

	// Guarded by Pool.mutex.
	answers        map[*mirror]answerState
	running        []*transfer
	attemptCount   int
	hedgeCount     int // includes those that have ended, and replaced connections
	nextHedgeTime  time.Time
	failingSince   time.Time
	isQueued       bool
	needsWholeFile bool    // an attempt in pieces has failed
	granted        *mirror // reserved for f while it was queued
	preferred      *mirror // whose copy is proven, until it is asked
	// unreadable is for a copy that is too large or too new for this build. It counts as absent, since another may not be.
	unreadable *archive.UnreadableLedgerError
}

// Fetch calls verify with the uncompressed content of the file from one mirror
// after another, until it returns nil, and returns that mirror's name. verify
// runs on the calling goroutine and must read to io.EOF before it accepts.
//
// Arriving bytes are progress of ctx, except in a request that is repeated after a definite answer.
// The error is a [*NoGoodCopyError], an [*archive.UnreadableLedgerError] of verify if no mirror has a readable copy, or the cause of ctx.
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
			if !f.selectTransfer(t) { // It has lost to a hedge.
				t.closeBody()
				continue
			}
			err := f.verifyTransfer(ctx, t)
			if consumer, ok := errors.AsType[consumerError](err); ok {
				f.discardTransfer(t)
				return "", consumer.error
			}
			if err != nil && ctx.Err() != nil || errors.Is(err, errRaceLost) {
				f.discardTransfer(t)
			} else if errors.Is(err, errPostponed) {
				f.postponeTransfer(t)
			} else if errors.Is(err, errSizeProven) || errors.Is(err, errSpoolDamaged) {
				f.repeatTransfer(t)
			} else if f.piece == nil && f.statedBytes == nil && (errors.Is(err, errRestartWhole) || errors.Is(err, errOtherCopy)) {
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
	needsAttempt := len(f.running) == 0 || f.canHedge(now)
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
	if f.waitsForShare(now) { // A copy of the lease would wait as long.
		activity.GetObserver(ctx)()
	}
	if needsAttempt {
		f.joinQueue()
	} else {
		f.leaveQueue()
	}
	return nil
}

// addTransfer returns a transfer of the whole file from m, whose slot is reserved. It requires Pool.mutex.
func (f *fetch) addTransfer(ctx context.Context, m *mirror, now time.Time) *transfer {
	t := &transfer{
		pool: f.pool, mirror: m, location: m.location, start: now, holdsSlot: true, noteProgress: activity.GetObserver(ctx),
		request:  fileRequest{path: f.path, bypassCache: f.answers[m].kind == protocol.AnswerMissing},
		maxBytes: archive.GetMaxFileBytes(f.File.Category), isRecheck: f.isSettled(f.answers[m], now), maxPause: f.getTransientTimeout(),
	}
	t.monitor.shareStart, t.monitor.nextShareStart = t.getByteCounts(), t.getByteCounts()
	if f.object != nil {
		t.object, t.maxBytes = f.object, archive.MaxCheckpointFileBytes
	} else if f.File.Category == archive.CategoryBucket {
		t.maxBytes, t.limitHint = m.maxBucketBytes, bucketLimitHint
	}
	t.attemptContext, t.detach = context.WithCancel(ctx)
	t.ctx, t.abort = context.WithCancelCause(t.attemptContext)
	if f.attemptCount++; m == f.preferred {
		f.preferred = nil
	}
	f.running = append(f.running, t)
	return t
}

func (f *fetch) startTransfer(ctx context.Context, m *mirror, now time.Time) {
	t := f.addTransfer(ctx, m, now)
	switch {
	case f.piece != nil:
		t.request.piece = byteRange{f.piece.first, pieceBytes}
		t.request.fileBytes, t.head = f.piece.stripe.fileBytes, f.piece.stripe.head
	case f.statedBytes != nil:
		t.request.piece = byteRange{0, 1}
	case f.canStripe(m):
		t.request.piece = byteRange{0, pieceBytes}
	}
	if len(f.running) > 1 { // Charged in advance, so that a burst of hedges cannot exceed the budget.
		f.recordHedge(now)
		t.chargedBytes = int64(max(f.pool.typicalBytes[f.File.Category], blockBytes))
		f.pool.hedging.duplicateBytes += t.chargedBytes
	}
	go func() {
		if t.readPrefix(); errors.Is(t.err, io.EOF) { // Verification needs no connection.
			f.pool.mutex.Lock()
			t.releaseSlot()
			f.pool.mutex.Unlock()
		}
		f.deliverTransfer(t)
	}()
}

// deliverTransfer passes t to the goroutine of the consumer.
func (f *fetch) deliverTransfer(t *transfer) {
	select {
	case f.buffered <- t:
	case <-t.attemptContext.Done():
		t.closeBody()
	}
}

// releaseSlot is idempotent and requires Pool.mutex.
func (t *transfer) releaseSlot() {
	if t.holdsSlot {
		t.holdsSlot = false
		t.pool.releaseSlot(t.mirror)
	}
}

func (f *fetch) verifyTransfer(ctx context.Context, t *transfer) error {
	defer t.closeBody()
	switch {
	case t.hasFailed():
		return t.err
	case f.statedBytes != nil:
		return f.recordStatedSize(t)
	case f.piece != nil:
		f.piece.content, f.piece.source = t.prefix, t.mirror
		return nil
	case t.progress.response.sizeBytes < t.progress.response.fileBytes:
		return f.runRace(ctx, t, func() error { return f.verifyStripe(t) })
	case t.err != nil && f.File.Category != archive.CategoryBucket: // Even a complete file of a bucket may inflate to padding.
		return f.verifyWhole(t)
	}
	if t.err == nil && t.spool == nil {
		go f.superviseStream(t)
	}
	return f.runRace(ctx, t, func() error { return f.verifyWhole(t) })
}

func (f *fetch) verifyWhole(t *transfer) error {
	content := t.openContent()
	var checksums pieceChecksums
	if f.failedStripe != nil {
		content = io.TeeReader(content, &checksums)
	}
	err := f.readContent(content, t)
	_, isConsumerError := errors.AsType[consumerError](err)
	switch {
	case err == nil && f.failedStripe != nil:
		f.failedStripe.blameWrongPiece(&checksums)
	case err != nil && !isConsumerError && t.spool.isDamaged(): // A fault of the local disk is not the mirror's.
		return errSpoolDamaged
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

// releaseReservation gives up f's entry in the queue and any slot that it was granted. It requires Pool.mutex.
func (f *fetch) releaseReservation() {
	f.leaveQueue()
	if m := f.granted; m != nil {
		f.granted = nil
		f.pool.releaseSlot(m)
	}
}

// cancelAttempts releases everything that f still holds.
func (f *fetch) cancelAttempts() {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.releaseReservation()
	for len(f.running) > 0 {
		f.removeTransfer(f.running[0])
	}
	for _, m := range f.pool.mirrors {
		if m.probeFetch == f {
			m.probeFetch = nil
		}
	}
}

// selectTransfer reports whether t still belongs to f. If so, f stops waiting for a slot.
func (f *fetch) selectTransfer(t *transfer) bool {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	if !slices.Contains(f.running, t) {
		return false
	}
	f.releaseReservation()
	return true
}
