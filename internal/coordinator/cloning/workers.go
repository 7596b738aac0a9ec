package cloning

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// requestsPerCore keeps a core busy while other segments arrive or are uploaded.
	requestsPerCore = 3
	// coresPerLargeRequest is about what the inflate and the hash of an object use at the speed of an upload.
	coresPerLargeRequest = 2
	// stallTimeout is how long a worker's requests may show no progress before they are
	// offered to others. It exceeds the time after which a worker gives up on a source.
	stallTimeout = httpclient.StallTimeout * 3 / 2
	// maxWorkerDelay bounds the backoff of a worker whose requests fail.
	maxWorkerDelay = 8 * minRetryDelay
)

// worker is a connected worker.
type worker struct {
	coreCount    int
	storedCount  int // requests that have succeeded
	activity     uint64
	activityTime time.Time // of the latest report that showed progress or no request
	fetchedBytes uint64
	fetchTime    time.Time // of the latest report that showed received bytes or no request
	failureCount int       // consecutive reports with only transient failures
	retryTime    time.Time
}

func (w *worker) isStalled(now time.Time) bool { return now.Sub(w.activityTime) > stallTimeout }

// getRequestLimit grows with each success. Uploads pace the later fetches, but the first ones all start at once and fill the source's links.
func (w *worker) getRequestLimit() int {
	return min(w.coreCount+1+w.storedCount, requestsPerCore*w.coreCount)
}

// ApplyReport records the state of the named worker, and adopts its running requests.
func (p *Planner) ApplyReport(now time.Time, name string, report *protocol.CloneReport) {
	w := p.workers[name]
	if w == nil {
		w = &worker{activityTime: now, fetchTime: now}
		p.workers[name] = w
	}
	if report.Activity != w.activity || len(report.Running) == 0 {
		w.activityTime = now
	}
	if report.FetchedBytes != w.fetchedBytes || len(report.Running)+len(report.Results) == 0 {
		w.fetchedBytes = report.FetchedBytes
		w.fetchTime = now
	}
	w.coreCount = report.Cores
	w.activity = report.Activity
	for i := range report.Results {
		p.applyResult(now, name, &report.Results[i])
		if report.Results[i].IsStored {
			w.storedCount++
		}
	}
	if slices.ContainsFunc(report.Results, func(result protocol.CloneResult) bool { return !result.IsTransient }) {
		w.failureCount = 0
		w.retryTime = time.Time{}
	} else if len(report.Results) > 0 {
		w.failureCount, w.retryTime = w.failureCount+1, now.Add(getRetryDelay(w.failureCount, maxWorkerDelay))
	}
	for _, ledgers := range report.Running {
		if index := p.size.Index(ledgers.First); p.attempts[index] == nil && !w.isStalled(now) {
			p.attempts[index] = &attempt{worker: name, ledgers: ledgers}
		}
	}
}

// DisconnectWorker offers the requests of a worker again.
func (p *Planner) DisconnectWorker(name string) {
	delete(p.workers, name)
	for _, state := range p.attempts {
		if state.worker == name {
			state.worker = ""
		}
	}
}

// ListRunning returns the ranges of the running requests by worker, in ascending order.
func (p *Planner) ListRunning() map[string][]chain.Range {
	running := map[string][]chain.Range{}
	for _, state := range p.attempts {
		if state.worker != "" {
			running[state.worker] = append(running[state.worker], state.ledgers)
		}
	}
	for _, ranges := range running {
		slices.SortFunc(ranges, func(a, b chain.Range) int { return cmp.Compare(a.First, b.First) })
	}
	return running
}

// workerLoad is the requests of one worker, and its limits.
type workerLoad struct {
	name                   string
	count, limit           int
	largeCount, largeLimit int
}

// freeWorkers holds the workers that can take another request.
type freeWorkers []*workerLoad

// listFreeWorkers also offers the requests of the stalled workers again.
func (p *Planner) listFreeWorkers(now time.Time) (free freeWorkers) {
	loads := map[string]*workerLoad{}
	for name, w := range p.workers {
		if w.isStalled(now) {
			continue
		}
		load := &workerLoad{name: name, limit: w.getRequestLimit(), largeLimit: max(1, w.coreCount/coresPerLargeRequest)}
		loads[name] = load
		if w.failureCount > 0 {
			load.limit = min(load.limit, requestsPerCore)
		}
		if !now.Before(w.retryTime) {
			free = append(free, load)
		}
	}
	for index, state := range p.attempts {
		load := loads[state.worker]
		if load == nil {
			state.worker = ""
			continue
		}
		load.count++
		if p.isLarge(index) {
			load.largeCount++
		}
	}
	slices.SortFunc(free, func(a, b *workerLoad) int { return cmp.Compare(a.name, b.name) })
	return slices.DeleteFunc(free, func(load *workerLoad) bool { return load.count >= load.limit })
}

// takeWorker returns the name of the least loaded worker, or "" if none is free. It returns avoided only if that is the only one.
func (f *freeWorkers) takeWorker(isLarge bool, avoided string) string {
	getShare := func(load *workerLoad) float64 {
		if isLarge {
			return float64(load.largeCount) / float64(load.largeLimit)
		}
		return float64(load.count) / float64(load.limit)
	}
	var chosen *workerLoad
	for _, load := range *f {
		switch {
		case getShare(load) >= 1:
		case chosen == nil, chosen.name == avoided:
			chosen = load
		case load.name != avoided && getShare(load) < getShare(chosen):
			chosen = load
		}
	}
	if chosen == nil {
		return ""
	}
	if isLarge {
		chosen.largeCount++
	}
	chosen.count++
	if chosen.count == chosen.limit {
		*f = slices.DeleteFunc(*f, func(load *workerLoad) bool { return load == chosen })
	}
	return chosen.name
}
