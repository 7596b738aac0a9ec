package checker

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	requestTimeout = 10 * time.Second
	statusInterval = 250 * time.Millisecond
	// maxRequestsPerEndpoint bounds the requests that wait for a paused store; further ones are not sent.
	maxRequestsPerEndpoint = 256
)

// Recorder is the clients of a node and their history. It is safe for concurrent use.
type Recorder struct {
	clients []client

	mutex     sync.Mutex
	history   []*Operation
	watermark chain.Sequence // the highest that a reply has shown
	status    *protocol.Status
}

// NewRecorder returns a recorder for the query endpoints at the given base URLs. hasNoMeta is as in Reference.
func NewRecorder(endpoints []string, hasNoMeta bool) *Recorder {
	return &Recorder{clients: newClients(endpoints, requestTimeout, hasNoMeta)}
}

func (r *Recorder) record(operation *Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history = append(r.history, operation)
	r.watermark = max(r.watermark, operation.AtLeast)
}

func (r *Recorder) getWatermark() chain.Sequence {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.watermark
}

// GetHistory returns the operations that have returned, in that order.
func (r *Recorder) GetHistory() []*Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.history)
}

// GetLatestStatus returns the status that a poll of Run received last, or nil.
func (r *Recorder) GetLatestStatus() *protocol.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

func (r *Recorder) pollStatus(c client, ctx context.Context) *Operation {
	operation, status := c.getStatus(ctx)
	if operation.Outcome == OutcomeOK {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.status = status
	}
	return operation
}

// RecordLeaderStatus records a status that was requested from the leading coordinator at invoked and has just arrived.
func (r *Recorder) RecordLeaderStatus(invoked time.Time, status *protocol.Status) {
	operation := &Operation{
		Endpoint: status.Leader, Kind: kindLeaderStatus, Request: "status", Outcome: OutcomeOK,
		Invoked: invoked.Sub(clockStart), Returned: time.Since(clockStart),
	}
	operation.addStatus(status)
	r.record(operation)
}

// Run polls the status of every endpoint until ctx ends. With a workload it also sends perSecond requests a second and
// those of its applications, and runs two deposit monitors. Requests that ctx interrupts are not recorded.
func (r *Recorder) Run(ctx context.Context, workload *Workload, perSecond float64) {
	var group sync.WaitGroup
	defer r.clients[0].http.CloseIdleConnections()
	defer group.Wait()
	record := func(operation *Operation) {
		if ctx.Err() == nil {
			r.record(operation)
		}
	}
	for _, c := range r.clients {
		group.Go(func() {
			for wait.Sleep(ctx, statusInterval) {
				record(r.pollStatus(c, ctx))
			}
		})
	}
	if workload == nil {
		return
	}
	if workload.hasMeta && len(workload.transactions) > 0 {
		group.Go(func() { r.monitorDeposits(ctx, workload.transactions[len(workload.transactions)/4].source, 0) })
		group.Go(func() { r.monitorTip(ctx) })
	}
	group.Go(func() {
		r.startSessions(ctx, min(applicationRateShare*perSecond, maxApplicationsPerSecond), workload.applications.drawSession, record)
	})
	r.startSessions(ctx, perSecond, func(watermark chain.Sequence) session { return newSession(workload.drawRequest(watermark)) }, record)
}

// startSessions starts perSecond sessions a second, in turn at each endpoint and without waiting for earlier ones.
// It returns once ctx and all of them have ended.
func (r *Recorder) startSessions(ctx context.Context, perSecond float64, draw func(chain.Sequence) session, record func(*Operation)) {
	var group sync.WaitGroup
	defer group.Wait()
	slots := make([]chan struct{}, len(r.clients))
	for index := range slots {
		slots[index] = make(chan struct{}, maxRequestsPerEndpoint)
	}
	start := time.Now()
	for count := 0; wait.Sleep(ctx, time.Until(start.Add(time.Duration(float64(count)/perSecond*float64(time.Second))))); count++ {
		index, run := count%len(r.clients), draw(r.getWatermark())
		select {
		case slots[index] <- struct{}{}:
			group.Go(func() {
				run(ctx, r.clients, index, record)
				<-slots[index]
			})
		default:
		}
	}
}
