package runner

import (
	"bufio"
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

// LookupReport is how the chunks have used the deep buckets of the stores. A worker that was killed takes its counts with it.
type LookupReport struct {
	// Rounds includes Misses, for which the engine waited.
	Rounds    int64 `json:"rounds"`
	Misses    int64 `json:"misses"`
	Retries   int64 `json:"retries"`
	Fallbacks int64 `json:"fallbacks"`
	// SentBytes is the size of the requests, and ReceivedBytes that of the compressed replies.
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
}

// addCounters adds the integer series of process to counters, by their names with labels. A process that does not answer adds none.
func addCounters(counters map[string]int64, process *Process) {
	for lines := bufio.NewScanner(bytes.NewReader(process.ReadMetrics())); lines.Scan(); {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			counters[series] += int64(value)
		}
	}
}

// countLookups sums the counters of the workers that no fault affects.
func (i *injector) countLookups() *LookupReport {
	const prefix = "ledgersync_worker_"
	counters := map[string]int64{}
	for _, worker := range selectRole(i.cluster, cluster.RoleWorker) {
		if i.affected[worker] == nil {
			addCounters(counters, worker)
		}
	}
	missCount := counters[prefix+`lookup_seconds_count{kind="miss"}`]
	return &LookupReport{
		Rounds: counters[prefix+`lookup_seconds_count{kind="prefetch"}`] + missCount, Misses: missCount,
		Retries: counters[prefix+"lookup_retries_total"], Fallbacks: counters[prefix+"whole_snapshot_fallbacks_total"],
		SentBytes:     counters[prefix+`lookup_bytes_total{direction="sent"}`],
		ReceivedBytes: counters[prefix+`lookup_bytes_total{direction="received"}`],
	}
}

// selectLookupStores returns those of stores that have answered lookups since its last call for f, the busiest first.
func (f *plannedFault) selectLookupStores(stores []*Process) []*Process {
	previous, growth := f.lookupCounts, map[*Process]int64{}
	f.lookupCounts = map[*Process]int64{}
	for _, store := range stores {
		counters := map[string]int64{}
		addCounters(counters, store)
		f.lookupCounts[store] = counters["ledgersync_store_bucket_queries_total"]
		if before, isKnown := previous[store]; isKnown {
			growth[store] = f.lookupCounts[store] - before
		}
	}
	slices.SortStableFunc(stores, func(a, b *Process) int { return cmp.Compare(growth[b], growth[a]) })
	return slices.DeleteFunc(stores, func(store *Process) bool { return growth[store] <= 0 })
}

// checkLookups fills in the counts of lookups, and reports the faults that were meant for them and have hit none.
func (r *run) checkLookups(status *protocol.Status, allCounters []mirrorserver.Counters) {
	if !r.Scenario.Cluster.HasRemoteLevel() {
		return
	}
	lookups := r.injector.countLookups()
	r.report.Lookups = lookups
	faults := slices.DeleteFunc(slices.Clone(r.injector.faults), func(fault *plannedFault) bool { return fault.Stage != scenario.StageLookup || fault.targets == nil })
	slices.SortFunc(faults, func(a, b *plannedFault) int { return b.firedAt.Compare(a.firedAt) })
	laterCount := lookups.Retries
	for _, fault := range faults {
		if fault.report.LookupRetries, laterCount = laterCount-fault.earlierRetryCount, fault.earlierRetryCount; fault.report.LookupRetries <= 0 {
			r.report.addViolation(checker.ViolationFaultNotFired, "%s of %v made no worker repeat a lookup", fault.Action, fault.report.Targets)
		}
	}
	expected := r.Scenario.Expected.Fallbacks
	if expected == nil {
		return
	}
	if lookups.Rounds == 0 || *expected != (lookups.Fallbacks > 0) {
		r.report.addViolation(checker.ViolationWrongOutcome, "expected lookups and expected.fallbacks=%v, actual %+v", *expected, *lookups)
	}
	if status == nil || slices.ContainsFunc(r.Scenario.NoGoodCopy, scenario.NoGoodCopy.IsHalting) {
		return
	}
	paths := allCounters[0].FaultedFiles[mirrorserver.CounterNoGoodCopy]
	if len(paths) != len(r.Scenario.NoGoodCopy) {
		r.report.addViolation(checker.ViolationFaultNotFired, "of %d files of no_good_copy, only %v were requested", len(r.Scenario.NoGoodCopy), paths)
	}
	for _, path := range paths {
		if !slices.ContainsFunc(status.Mirrors, func(mirror protocol.MirrorStatus) bool {
			return slices.ContainsFunc(mirror.RejectedFiles, func(file protocol.RejectedFile) bool { return file.Path == path })
		}) {
			r.report.addViolation(checker.ViolationWrongBlame, "status does not name %s, which has no good copy", path)
		}
	}
}
