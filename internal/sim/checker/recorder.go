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

// Run polls the status of every endpoint until ctx ends. With a workload it
// also sends perSecond requests a second, in turn to each endpoint and without
// waiting for earlier replies, and runs two deposit monitors. Requests that ctx interrupts are not recorded.
func (r *Recorder) Run(ctx context.Context, workload *Workload, perSecond float64) {
	var group sync.WaitGroup
	defer r.clients[0].http.CloseIdleConnections()
	defer group.Wait()
	perform := func(c client, request request) {
		if operation := request(c, ctx); ctx.Err() == nil {
			r.record(operation)
		}
	}
	slots := make([]chan struct{}, len(r.clients))
	for index, c := range r.clients {
		slots[index] = make(chan struct{}, maxRequestsPerEndpoint)
		group.Go(func() {
			for wait.Sleep(ctx, statusInterval) {
				perform(c, r.pollStatus)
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
	start := time.Now()
	for count := 0; wait.Sleep(ctx, time.Until(start.Add(time.Duration(float64(count)/perSecond*float64(time.Second))))); count++ {
		index, request := count%len(r.clients), workload.drawRequest(r.getWatermark())
		select {
		case slots[index] <- struct{}{}:
			group.Go(func() {
				perform(r.clients[index], request)
				<-slots[index]
			})
		default:
		}
	}
}
