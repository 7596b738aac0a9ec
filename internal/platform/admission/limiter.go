package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// targetLatency is the mean time of an accepted request under overload, unless Limiter.MinLimit requests take longer.
	targetLatency = 100 * time.Millisecond
	// burstDuration is how long requests beyond the limit are accepted, so that an idle store refuses no simultaneous ones.
	burstDuration = 50 * time.Millisecond
	// bucketCount is the number of parts in which the completions of the last targetLatency are counted.
	bucketCount    = 8
	bucketDuration = targetLatency / bucketCount
)

// Limiter refuses a request if more are in progress than have finished in the last targetLatency. By Little's law
// that bounds their mean latency, whether the processor, the disk or a peer limits the throughput.
// It is safe for concurrent use.
type Limiter struct {
	// MinLimit is the number of concurrent requests that are never refused.
	MinLimit int

	mutex       sync.Mutex
	activeCount int
	// finishCounts is a ring, whose element newestBucket % bucketCount ends at bucketEnd.
	finishCounts [bucketCount]int
	newestBucket int
	bucketEnd    time.Time
	// burstEnd is zero until the limit is reached, and again once half of it is free.
	burstEnd time.Time
}

// Permit is a request in progress. Its methods are not safe for concurrent use.
type Permit struct {
	limiter     *Limiter
	isSuspended bool
}

// advanceBuckets drops the counts that are older than targetLatency.
func (l *Limiter) advanceBuckets() {
	now := time.Now()
	if now.Sub(l.bucketEnd) > targetLatency {
		l.finishCounts = [bucketCount]int{}
		l.bucketEnd = now
	}
	for ; !now.Before(l.bucketEnd); l.bucketEnd = l.bucketEnd.Add(bucketDuration) {
		l.newestBucket++
		l.finishCounts[l.newestBucket%bucketCount] = 0
	}
}

// isOverloaded reports whether the limit is reached, and was first reached over burstDuration ago.
func (l *Limiter) isOverloaded() bool {
	l.advanceBuckets()
	var limit int
	for _, count := range l.finishCounts {
		limit += count
	}
	switch limit = max(limit, l.MinLimit); {
	case l.activeCount < limit/2:
		l.burstEnd = time.Time{}
	case l.activeCount < limit:
	case l.burstEnd.IsZero():
		l.burstEnd = time.Now().Add(burstDuration)
	default:
		return time.Now().After(l.burstEnd)
	}
	return false
}

// Acquire returns nil if the request is refused, which it never is if isRequired. The caller must call Release.
func (l *Limiter) Acquire(isRequired bool) *Permit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isOverloaded() && !isRequired {
		return nil
	}
	l.activeCount++
	return &Permit{limiter: l}
}

// Release ends the request. It has no effect on nil.
func (p *Permit) Release() {
	if p == nil || p.isSuspended {
		return
	}
	l := p.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceBuckets()
	l.finishCounts[l.newestBucket%bucketCount]++
	l.activeCount--
}

// Suspend excludes the request from those in progress, until Resume. The two must alternate.
func (p *Permit) Suspend() { p.setSuspended(true, -1) }

// Resume is never refused.
func (p *Permit) Resume() { p.setSuspended(false, 1) }

func (p *Permit) setSuspended(isSuspended bool, countChange int) {
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	p.isSuspended = isSuspended
	p.limiter.activeCount += countChange
}

type suspensionKey struct{}

// WithSuspension returns a context for which Suspend calls suspend.
func WithSuspension(ctx context.Context, suspend func() (resume func())) context.Context {
	return context.WithValue(ctx, suspensionKey{}, suspend)
}

// WithoutSuspension returns a context for which Suspend has no effect, for a wait beside which the request goes on.
func WithoutSuspension(ctx context.Context) context.Context {
	return context.WithValue(ctx, suspensionKey{}, nil)
}

// Suspend starts a wait whose length does not depend on the load, such as one for a quorum. The request of ctx
// may meanwhile give its resources to others. The caller must call resume once, which may wait for them.
func Suspend(ctx context.Context) (resume func()) {
	if suspend, isAdmitted := ctx.Value(suspensionKey{}).(func() func()); isAdmitted {
		return suspend()
	}
	return func() {}
}
