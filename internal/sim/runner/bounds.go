package runner

import (
	"time"

	"ledgersync/internal/sim/checker"
	"ledgersync/internal/wire/protocol"
)

// checkAvailability measures how long queries failed after each fault, and compares that with the scenario's bound.
func (r *run) checkAvailability(history []*checker.Operation) {
	var disturbances []checker.Disturbance
	for _, fault := range r.injector.faults {
		if fault.targets == nil {
			continue
		}
		disturbances = append(disturbances, fault.getDisturbance())
	}
	duration, operation := checker.MeasureUnavailability(history, disturbances)
	r.report.UnavailableSeconds = duration.Seconds()
	bound := r.Scenario.Expected.MaxUnavailableMilliseconds
	if bound != nil && duration > time.Duration(*bound)*time.Millisecond {
		r.report.addViolation(checker.ViolationUnavailable, "queries were unavailable for %v after a fault, expected at most %d ms: %s: %s",
			duration.Round(time.Millisecond), *bound, operation, operation.Detail)
	}
}

func (f *plannedFault) getDisturbance() checker.Disturbance {
	disturbance := checker.Disturbance{Start: f.firedAt, End: f.returnedAt}
	for _, target := range f.targets {
		disturbance.Endpoints = append(disturbance.Endpoints, "http://"+target.QueryAddress)
	}
	return disturbance
}

// measureLag records the age of the ledger after the watermark, from the first status that is synced.
func (r *run) measureLag(status *protocol.Status) {
	if r.Scenario.Live == nil || r.report.SecondsToSynced == nil {
		return
	}
	if next, isClosed := r.environment.network.GetClose(status.Watermark + 1); isClosed {
		r.report.LagSeconds = max(r.report.LagSeconds, time.Since(next.ClosedAt).Seconds())
	}
}

func (r *run) checkLag() {
	bound := r.Scenario.Expected.MaxLagMilliseconds
	if bound != nil && 1000*r.report.LagSeconds > float64(*bound) {
		r.report.addViolation(checker.ViolationUnavailable, "the watermark lagged by %.1fs, expected at most %d ms", r.report.LagSeconds, *bound)
	}
}
