package mirror

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// minTransientFailures keeps time spent in the queue from exhausting the transient timeout.
const minTransientFailures = 3

// recheckPauseFactor is the additional pause before a bucket is fetched again, as a multiple of the time that its transfer took.
const recheckPauseFactor = 4

// answerState is the latest failure of one mirror within one fetch.
type answerState struct {
	kind         protocol.AnswerKind // empty if the mirror has not failed
	reason       string
	failureCount int
	retryAt      time.Time
	// recheckTime is the earliest time to ask again after a definite answer.
	recheckTime time.Time
	// needsRevalidation marks a 404 that may come from a cache. It is requested
	// once more, past caches, if no other mirror has the file.
	needsRevalidation bool
}

func (f *fetch) includesMirror(m *mirror) bool {
	if f.piece != nil {
		return m.servesPieces() && f.piece.stripe.excluded[m] == ""
	}
	return (f.only == nil || f.only == m) && (f.object == nil || f.object.Includes(m.name))
}

func (f *fetch) getTransientTimeout() time.Duration {
	if f.IsOptional && !f.isProbe {
		return 0
	}
	if f.piece != nil {
		// The failure of a piece restarts its file, so the time for which its mirrors have asked to wait does not count.
		var pause time.Duration
		for _, m := range f.pool.mirrors {
			if f.includesMirror(m) {
				pause = max(pause, m.breaker.GetRetryAfterTime().Sub(f.start))
			}
		}
		return min(f.pool.transientTimeout, pause+stallTimeout)
	}
	return f.pool.transientTimeout
}

// isOverdue reports whether f has failed transiently for its whole transient timeout.
func (f *fetch) isOverdue() bool {
	return !f.failingSince.IsZero() && time.Since(f.failingSince) >= f.getTransientTimeout()
}

// isSettled reports whether f may fail without asking the mirror that gave answer again.
func (f *fetch) isSettled(answer answerState, now time.Time) bool {
	switch {
	case answer.kind != protocol.AnswerTransient:
		return answer.kind != "" && !answer.needsRevalidation
	case f.isProbe:
		return answer.failureCount >= minTransientFailures || now.Sub(f.start) >= httpclient.MaxBackoff
	case f.IsOptional:
		return true
	default:
		return answer.failureCount >= minTransientFailures && f.isOverdue()
	}
}

// needsRecheck reports whether the mirror that gave the settled answer is asked again, because it may have been
// repaired while f waits for one that fails transiently.
func (f *fetch) needsRecheck(answer answerState, now time.Time) bool {
	if f.isProbe || f.piece != nil || len(f.running) > 0 || now.Before(answer.recheckTime) || now.Sub(f.start) >= f.getTransientTimeout() {
		return false
	}
	return slices.ContainsFunc(f.pool.mirrors, func(m *mirror) bool {
		other := f.answers[m]
		return f.includesMirror(m) && !f.isSettled(other, now) && (other.kind == protocol.AnswerTransient || m.breaker.IsOpen(now))
	})
}

// waitsFor reports whether f waits for m, whose answer is not settled.
func (f *fetch) waitsFor(m *mirror, now time.Time) bool {
	if !f.isBlocked(m, now) {
		return true
	}
	if f.isProbe {
		return m.breaker.GetRetryAfterTime().Before(f.start.Add(stallTimeout))
	}
	// A mirror that has answered nothing for the whole timeout need not fail for each file.
	timeout := f.getTransientTimeout()
	return now.Sub(f.start) < timeout || m.breaker.GetOutageDuration() < timeout
}

// checkExhausted returns the error of f if no mirror remains to be asked. It requires Pool.mutex.
func (f *fetch) checkExhausted(now time.Time) error {
	failure := protocol.FileFailure{Path: f.path}
	for _, m := range f.pool.mirrors {
		if !f.includesMirror(m) {
			continue
		}
		answer := f.answers[m]
		if !f.isSettled(answer, now) {
			if f.waitsFor(m, now) {
				return nil
			}
			if answer.kind == "" {
				answer.kind, answer.reason = protocol.AnswerTransient, "in backoff after "+m.stats.LastError
			}
		}
		failure.Answers = append(failure.Answers, protocol.MirrorAnswer{URL: m.name, Kind: answer.kind, Reason: answer.reason})
	}
	if f.File.Checkpoint != 0 {
		failure.Range = f.File.Checkpoint.CheckpointRange()
	}
	if f.unreadable != nil && !failure.HasAnswer(protocol.AnswerTransient) {
		return f.unreadable
	}
	return &NoGoodCopyError{Failure: failure}
}

// finishTransfer records the outcome of t: err is nil, or the error of the transfer or its verification.
func (f *fetch) finishTransfer(t *transfer, err error) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.recordOutcome(t, err)
}

// recordOutcome is finishTransfer for a caller that holds Pool.mutex.
func (f *fetch) recordOutcome(t *transfer, err error) {
	defer f.removeTransfer(t) // Last, so that the slot is granted in the light of this outcome.
	if err == nil {
		f.recordSuccess(t)
		return
	}
	if t.hasFailed() {
		err = t.err
	}
	now, m := time.Now(), t.mirror
	answer := f.answers[m]
	kind, reason := classifyFailure(t, err, answer), t.location.describeError(err)
	if f.piece != nil && kind != protocol.AnswerTransient {
		f.piece.stripe.excluded[m] = kind
	}
	isBlamed := kind != protocol.AnswerInvalid || !f.IsUnproven && f.piece == nil
	if isBlamed {
		m.recordFailure(f.File.Category)
	}
	if t.progress.response != nil || t.ctx.Err() != nil { // Quick refusals say nothing about speed.
		t.recordTiming()
	}
	switch kind {
	case protocol.AnswerMissing:
		m.breaker.RecordAnswer()
		if unreadable := archive.FindUnreadableLedger(err); unreadable != nil {
			f.unreadable = unreadable
			answer = answerState{kind: kind, reason: reason} // No cache has caused it.
		} else {
			f.blameMissingFile(t, reason)
		}
	case protocol.AnswerInvalid:
		m.breaker.RecordAnswer()
		if isBlamed && f.path != archive.RootStatePath {
			m.recordRejection(protocol.RejectedFile{Path: t.request.path, Reason: reason})
		}
	case protocol.AnswerTransient:
		m.recordTransientError(t.request.path, reason)
		m.applyBackoff(err, t.start, now)
		answer.failureCount++
		answer.retryAt = now.Add(m.breaker.ComputeDelay(answer.failureCount, isThrottling(err)))
		if f.failingSince.IsZero() {
			f.failingSince = now.Add(t.monitor.stallStart.waited - t.getProgress().waited) // when the mirror fell silent
		}
	}
	f.storeAnswer(t, answer, kind, reason)
}

// storeAnswer keeps answer, updated with the failure of t. It requires Pool.mutex.
func (f *fetch) storeAnswer(t *transfer, answer answerState, kind protocol.AnswerKind, reason string) {
	answer.recheckTime = time.Now().Add(trust.RetryInterval)
	if f.File.Category == archive.CategoryBucket {
		answer.recheckTime = answer.recheckTime.Add(recheckPauseFactor * time.Since(t.start))
	}
	// A definite answer stands, whatever a later transient error.
	isDefinite := answer.kind == protocol.AnswerMissing || answer.kind == protocol.AnswerInvalid
	answer.needsRevalidation = kind == protocol.AnswerMissing && !isDefinite && t.location.base != nil
	if !isDefinite || kind == protocol.AnswerInvalid {
		answer.kind, answer.reason = kind, reason
	}
	if f.answers == nil {
		f.answers = make(map[*mirror]answerState)
	}
	f.answers[t.mirror] = answer
	if !isDefinite && kind == protocol.AnswerInvalid {
		f.reopenTransientAnswers()
	}
}

// reopenTransientAnswers makes f ask each mirror once more whose retry is overdue. No retry
// starts while the consumer reads another copy, so that time says nothing about the mirror.
func (f *fetch) reopenTransientAnswers() {
	for m, answer := range f.answers {
		if answer.kind == protocol.AnswerTransient && time.Since(answer.retryAt) > httpclient.MaxBackoff {
			answer.failureCount = min(answer.failureCount, minTransientFailures-1)
			f.answers[m] = answer
		}
	}
}

// blameMissingFile holds a 404 against the mirror of t if that should have the file. It requires Pool.mutex.
func (f *fetch) blameMissingFile(t *transfer, reason string) {
	m := t.mirror
	if f.object != nil && f.object.IsDue(m.name) {
		m.recordRejection(protocol.RejectedFile{Path: t.request.path, Reason: reason})
	} else if f.object == nil && !f.IsUnproven && f.answers[m].kind != protocol.AnswerMissing && f.path != archive.RootStatePath {
		f.pool.recordMissingFile(t.ctx, m, f.File, reason)
	}
}

func classifyFailure(t *transfer, err error, previous answerState) protocol.AnswerKind {
	switch {
	case IsMissingError(err), archive.FindUnreadableLedger(err) != nil:
		return protocol.AnswerMissing
	case errors.Is(err, archive.ErrLimitExceeded), errors.Is(err, errOtherCopy):
		return protocol.AnswerInvalid
	case t.hasFailed():
		return protocol.AnswerTransient
	case t.progress.response.isCloseDelimited && errors.Is(err, io.ErrUnexpectedEOF):
		return protocol.AnswerTransient // Truncation cannot be told from a lost connection.
	case t.wasResumed && previous.failureCount == 0:
		return protocol.AnswerTransient // The file may have been replaced between the requests.
	default:
		return protocol.AnswerInvalid
	}
}

func (f *fetch) recordSuccess(winner *transfer) {
	pool, category, size := f.pool, f.File.Category, winner.progress.receivedBytes
	winner.recordTiming()
	if f.statedBytes != nil {
		return // nothing was verified
	}
	winner.mirror.recordSuccess(category, time.Now())
	if f.piece == nil {
		winner.mirror.stats.FilesVerified++
	} else {
		winner.mirror.stats.PiecesFetched++
		f.piece.stripe.hasSupplied[winner.mirror] = true
	}
	winner.mirror.publication.recordServed(f.File.Checkpoint)
	pool.highestVerified = max(pool.highestVerified, f.File.Checkpoint)
	pool.typicalBytes[category] = updateAverage(pool.typicalBytes[category], float64(size))
	pool.hedging.verifiedBytes += size
	pool.hedging.addSample(cmp.Or(winner.progress.firstBlockWaited, winner.progress.waited))
	for _, loser := range f.running {
		if loser == winner {
			continue
		}
		// The mirror may have sent bytes that were not read yet.
		current := loser.getProgress()
		pool.hedging.duplicateBytes += current.receivedBytes + min(max(size-current.receivedBytes, 0), blockBytes)/2
		if loser.monitor.lateCount > 0 && loser.start.Before(winner.start) {
			// The speed of a stalled transfer is an outlier that would delay later hedges.
			if loser.mirror != winner.mirror {
				loser.mirror.recordLatency(current.waited)
			}
			loser.mirror.recordFailure(category)
			loser.mirror.recordTransientError(f.path, "stalled; a later request finished first")
		}
	}
}

// recordTiming adds the sample of t, once.
func (t *transfer) recordTiming() {
	if t.isSampled {
		return
	}
	t.isSampled = true
	current := t.getProgress()
	t.mirror.recordTiming(current.latency, current.waited-current.latency+current.throttled, current.receivedBytes)
}
