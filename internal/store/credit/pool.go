// Package credit is the only flow control between workers and a store. A large upload waits for byte credit
// before its body is sent, and returns the credit when it is durable. Queries take credit without waiting,
// so the more of them are unfinished, the fewer uploads run. See journal/flow-control.md.
package credit

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	creditBytesPerCore = 8 << 20
	// maxChargeBytes is the most that one request takes: it never occupies more than a connection and a core.
	maxChargeBytes = 2 << 20
)

// Pool grants credit in order of arrival. It is no semaphore, since queries lower its limit without waiting.
// It is safe for concurrent use.
type Pool struct {
	capacityBytes int64

	mutex                       sync.Mutex
	grantedBytes, priorityBytes int64
	queue                       []*creditRequest
	// unfinished holds the requests of queue and those that have credit.
	unfinished []*creditRequest
	// progressTime is when a holder of credit last advanced.
	progressTime time.Time
}

// NewPool returns the pool of a store with coreCount cores.
func NewPool(coreCount int) *Pool { return &Pool{capacityBytes: creditBytesPerCore * int64(coreCount)} }

type creditRequest struct {
	sizeBytes int64
	granted   chan struct{}
	startTime time.Time
}

// acquireCredit waits for the credit of a transfer of sizeBytes. release is idempotent.
func (p *Pool) acquireCredit(ctx context.Context, sizeBytes int64) (release func(), _ error) {
	request := &creditRequest{sizeBytes: min(sizeBytes, maxChargeBytes), granted: make(chan struct{}), startTime: time.Now()}
	p.update(func() {
		p.queue = append(p.queue, request)
		p.unfinished = append(p.unfinished, request)
	})
	release = sync.OnceFunc(func() {
		p.update(func() {
			p.unfinished = slices.DeleteFunc(p.unfinished, func(other *creditRequest) bool { return other == request })
			if index := slices.Index(p.queue, request); index >= 0 {
				p.queue = slices.Delete(p.queue, index, index+1)
			} else {
				p.grantedBytes -= request.sizeBytes
			}
		})
	})
	select {
	case <-request.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, context.Cause(ctx)
	}
}

// TakePriorityCredit takes the credit of one request without waiting.
func (p *Pool) TakePriorityCredit() (release func()) {
	p.update(func() { p.priorityBytes += maxChargeBytes })
	return func() { p.update(func() { p.priorityBytes -= maxChargeBytes }) }
}

// update calls modify under the mutex, and then grants what fits. A quarter of the capacity is reserved for uploads.
func (p *Pool) update(modify func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	modify()
	limitBytes := max(p.capacityBytes-p.priorityBytes, p.capacityBytes/4)
	for ; len(p.queue) > 0 && p.grantedBytes+p.queue[0].sizeBytes <= limitBytes; p.queue = p.queue[1:] {
		p.grantedBytes += p.queue[0].sizeBytes
		p.progressTime = time.Now()
		close(p.queue[0].granted)
	}
}

func (p *Pool) noteProgress() { p.update(func() { p.progressTime = time.Now() }) }

// isAdvancing reports whether a holder of credit has advanced within timeout.
func (p *Pool) isAdvancing(timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.progressTime) < timeout
}

// HasWaitingUpload reports whether the store limits its senders.
func (p *Pool) HasWaitingUpload() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.queue) > 0
}

// GetMeanAge returns the mean time since the arrival of the requests that hold or wait for credit, or 0.
func (p *Pool) GetMeanAge() (age time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, request := range p.unfinished {
		age += now.Sub(request.startTime) / time.Duration(len(p.unfinished))
	}
	return age
}
