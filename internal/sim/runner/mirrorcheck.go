package runner

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// minExpectedFaults is the expected count from which a fault that is drawn at
// random counts as planned. The chance that it then never fires is 2e-9.
const minExpectedFaults = 20

// countEligibleRequests returns how many requests a fault of kind could have affected, or 0 if that is unknown.
func countEligibleRequests(kind scenario.FaultKind, counters *mirrorserver.Counters) int64 {
	switch kind {
	case scenario.FaultResetLargeBucket:
		return 0
	case scenario.FaultContentEncoding, scenario.FaultGzipBomb, scenario.FaultEmptyGzip, scenario.FaultHugeRecord:
		return counters.GzipRequests
	}
	return counters.Requests
}

// checkMirrorFaults lists the mirror faults that fired and reports the planned ones that did not.
func (r *run) checkMirrorFaults(allCounters []mirrorserver.Counters) {
	var noGoodCopyCount int64
	for index, description := range r.Scenario.Mirrors {
		name, counters := fmt.Sprintf("mirror-%d", index), allCounters[index]
		isUnusedByClone := r.Scenario.Clone != nil && counters.Requests == 0 // A clone may need no file of a mirror.
		noGoodCopyCount += counters.Faults[mirrorserver.CounterNoGoodCopy]
		for _, kind := range slices.Sorted(maps.Keys(counters.Faults)) {
			r.report.FaultsFired = append(r.report.FaultsFired, FiredFault{Action: string(kind), Role: "mirror", Targets: []string{name}, Count: counters.Faults[kind]})
		}
		for _, kind := range slices.Sorted(maps.Keys(description.Faults)) {
			fraction := description.Faults[kind]
			switch {
			case fraction == 0 || counters.Faults[kind] > 0:
			case counters.Requests == 0 && !isUnusedByClone || fraction*float64(countEligibleRequests(kind, &counters)) >= minExpectedFaults:
				r.report.addViolation(checker.ViolationFaultNotFired, "%s of %s, with the fraction %v, affected none of %d requests", kind, name, fraction, counters.Requests)
			default:
				r.report.MirrorFaultsNotDrawn = append(r.report.MirrorFaultsNotDrawn, name+" "+string(kind))
			}
		}
		if description.ForkFrom != nil {
			r.report.FaultsFired = append(r.report.FaultsFired, FiredFault{Action: "fork_from", Role: "mirror", Targets: []string{name}, Count: counters.Requests})
		}
		if len(description.Outages) > 0 && isUnusedByClone {
			r.report.MirrorFaultsNotDrawn = append(r.report.MirrorFaultsNotDrawn, name+" "+string(mirrorserver.CounterOutage))
		} else if len(description.Outages) > 0 && counters.Faults[mirrorserver.CounterOutage] == 0 {
			r.report.addViolation(checker.ViolationFaultNotFired, "no request reached %s during its outages", name)
		}
	}
	if slices.ContainsFunc(r.Scenario.NoGoodCopy, scenario.NoGoodCopy.IsHalting) && noGoodCopyCount == 0 {
		r.report.addViolation(checker.ViolationFaultNotFired, "no file of no_good_copy was requested")
	}
}

// checkBlame reports a file that status holds against a mirror that served it
// correctly, and a mirror whose many wrong files status does not name.
func (r *run) checkBlame(status *protocol.Status, allCounters []mirrorserver.Counters) {
	r.checkEngineFailures(status)
	if !r.Scenario.UsesMirrors() {
		return
	}
	for index, description := range r.Scenario.Mirrors {
		url := r.environment.mirrors.urls[index]
		statusIndex := slices.IndexFunc(status.Mirrors, func(mirror protocol.MirrorStatus) bool { return strings.TrimSuffix(mirror.URL, "/") == url })
		if statusIndex < 0 {
			r.report.addViolation(checker.ViolationWrongBlame, "status does not list mirror-%d at %s", index, url)
			continue
		}
		faulted, wrongCount := map[string]bool{}, 0
		for kind, paths := range allCounters[index].FaultedFiles {
			for _, path := range paths {
				faulted[path] = faulted[path] || !kind.IsHarmless()
			}
			if kind == scenario.FaultTampered || kind == scenario.FaultWrongCheckpoint || kind == scenario.FaultTruncated || kind == scenario.FaultBitFlip {
				wrongCount += len(paths)
			}
		}
		rejected := append(listLakeRejections(status, url), status.Mirrors[statusIndex].RejectedFiles...)
		// A failover and a killed worker both lose counters.
		if wrongCount >= minExpectedFaults && len(r.Scenario.ProcessFaults) == 0 && len(rejected) == 0 {
			r.report.addViolation(checker.ViolationWrongBlame, "mirror-%d served %d wrong files, but status names none", index, wrongCount)
		}
		for _, file := range rejected {
			parsed, _ := archive.ParsePath(file.Path)
			isLive := parsed.Checkpoint > r.environment.manifest.Tip // the mirror may have lacked it at the time
			if !faulted[file.Path] && description.ForkFrom == nil && !isLive {
				r.report.addViolation(checker.ViolationWrongBlame, "status rejects %s of mirror-%d, which served it correctly: %s",
					file.Path, index, file.Reason)
			}
		}
	}
}

// checkHalt checks that the watermark stops before the lowest file of no_good_copy and that status names it.
func (r *run) checkHalt(status *protocol.Status) {
	var lowest chain.Sequence
	var paths []string
	for _, file := range r.Scenario.NoGoodCopy {
		if !file.IsHalting() {
			continue
		}
		checkpoint := r.Scenario.Chain.GetCheckpointAt(file.At)
		if lowest == 0 || checkpoint < lowest {
			lowest, paths = checkpoint, nil
		}
		if checkpoint == lowest {
			paths = append(paths, archive.GetCheckpointPath(archive.Category(file.Category), checkpoint))
		}
	}
	if lowest == 0 {
		return
	}
	expected := lowest.CheckpointRange().First - 1
	isHeaderBad := slices.ContainsFunc(r.Scenario.NoGoodCopy, func(file scenario.NoGoodCopy) bool { return file.Category == scenario.CategoryLedger })
	if isHeaderBad && len(r.environment.anchors) <= 1 {
		expected = 0 // no trusted hash lies below the file
	}
	if status.Watermark != expected {
		r.report.addViolation(checker.ViolationWrongBlame, "watermark of the halt at checkpoint %d: expected %d, actual %d",
			lowest, expected, status.Watermark)
	}
	if file := status.Halt.File; file == nil || !slices.Contains(paths, file.Path) || len(file.Answers) != len(r.Scenario.Mirrors) {
		r.report.addViolation(checker.ViolationWrongBlame, "the halt should name one of %v with the reasons of %d mirrors, but names %+v",
			paths, len(r.Scenario.Mirrors), file)
	}
}
