package worker

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// reportInterval leaves slack within protocol.HeartbeatInterval.
	reportInterval      = protocol.HeartbeatInterval * 4 / 5
	mirrorStatsInterval = 4 * protocol.HeartbeatInterval
)

// reporter holds what one session has been told.
type reporter struct {
	worker          *worker
	mirrorStats     []protocol.MirrorStats
	mirrorStatsTime time.Time
}

// sendReports sends the reports of one session. Its first report restates every lease.
func (w *worker) sendReports(ctx context.Context, send func(*protocol.WorkerReport) error) error {
	r := reporter{worker: w}
	w.problems.repeatLeaseFailure()
	hello := new(protocol.NewHello(w.options.Name))
	hello.Zone = w.options.Zone
	w.mutex.Lock()
	if w.node != nil {
		hello.Identity = &w.node.identity
	}
	w.mutex.Unlock()
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for ; ; hello = nil {
		report := r.makeReport()
		report.Hello = hello
		w.cloner.addToReport(report)
		if err := send(report); err != nil {
			return err
		}
		w.mutex.Lock()
		w.results = slices.Delete(w.results, 0, len(report.Results))
		w.mutex.Unlock()
		if report.Leaving {
			// The coordinator ends the session once it has the report, and the transport does if the coordinator is silent.
			<-ctx.Done()
			return context.Cause(ctx)
		}
		select {
		case <-ticker.C:
		case <-w.reportDue:
		case <-w.leaseContext.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// noteRejection reports the mirrors' statistics at once. The stores' receipts
// would otherwise complete a sync before its status lists the rejected file.
func (w *worker) noteRejection() {
	w.hasNewRejection.Store(true)
	w.reportDue.Notify()
}

func (r *reporter) makeReport() *protocol.WorkerReport {
	w := r.worker
	report := &protocol.WorkerReport{Problems: w.problems.listProblems(), Warnings: w.problems.takeWarnings(), Leaving: w.leaseContext.Err() != nil, ExitsWhenIdle: w.options.ExitWhenIdle, ChunkSlots: w.memory.chunkSlots}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.node == nil {
		return report
	}
	hasNewRejection := w.hasNewRejection.Swap(false)
	stats := append(w.node.source.pool.GetStats(), w.node.meta.GetStats()...)
	for _, id := range slices.Sorted(maps.Keys(w.leases)) {
		report.Leases = append(report.Leases, w.leases[id].sampleProgress())
	}
	report.Results, report.Waits = slices.Clone(w.results), w.sampleWaits()
	report.VerifiedCheckpoint = chain.Sequence(w.node.source.verifiedCheckpoint.Load())
	if w.retained != nil {
		report.RetainedLedger = w.retained.ledger
	}
	hasDemand := slices.ContainsFunc(slices.Concat(stats, r.mirrorStats), func(current protocol.MirrorStats) bool {
		return current.DemandMbitPerSecond > 0 || current.RequestUse != protocol.RequestUse{}
	})
	isDue := report.Leaving || hasDemand || hasNewRejection || time.Since(r.mirrorStatsTime) >= mirrorStatsInterval
	if len(report.Results) > 0 || isDue && !reflect.DeepEqual(stats, r.mirrorStats) {
		report.Mirrors, r.mirrorStats, r.mirrorStatsTime = stats, stats, time.Now()
	}
	return report
}
