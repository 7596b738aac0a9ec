package runner

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

// slowDiskPattern matches the errors that state a disk's latency, and no failure or damage.
var slowDiskPattern = regexp.MustCompile(`does not respond|is slow, so|disk is blocked|a write has not returned|the last write took`)

// checkHealthyParties reports the first error of each party in status that no fault of the scenario explains.
func (r *run) checkHealthyParties(status *protocol.Status) {
	for _, problem := range status.Errors {
		if r.wronglyBlamed[problem.Party] || r.mayBeBlamed(problem) {
			continue
		}
		r.wronglyBlamed[problem.Party] = true
		r.report.addViolation(checker.ViolationWrongBlame, "status blames the healthy party %s (source %q) after %.1fs: %s",
			problem.Party, problem.Source, time.Since(r.injector.start).Seconds(), problem.Message)
	}
}

func (r *run) mayBeBlamed(problem protocol.Problem) bool {
	switch problem.Party {
	case protocol.PartyLocalDisk:
		// A real disk can be slow without a fault of the scenario, so only a simulated one proves that such a report is false.
		if _, hasRealDisks := r.Backend.(localBackend); hasRealDisks && slowDiskPattern.MatchString(problem.Message) {
			return true
		}
		return r.injector.hasHadDiskFault(problem.Source)
	case protocol.PartyMirror:
		return r.Scenario.HasSourceFaults() || r.injector.hasDisturbedSources()
	case protocol.PartyCloneSource:
		return r.source != nil && r.source.HasFaults()
	case protocol.PartyReplay:
		return r.Scenario.Cluster.EngineFailureFraction > 0
	case protocol.PartyTrust:
		return r.injector.hasDisturbedSources()
	}
	return true
}

// hasDisturbedSources reports whether a fault has reset or held the connections of a process to its sources.
func (i *injector) hasDisturbedSources() bool {
	return slices.ContainsFunc(i.faults, func(fault *plannedFault) bool {
		return fault.targets != nil && (fault.Action == scenario.ActionResetConnections || fault.Action == scenario.ActionPause)
	})
}

// hasHadDiskFault reports whether a fault has damaged, slowed or stopped the disk of the process name, or of any if name is empty.
func (i *injector) hasHadDiskFault(name string) bool {
	return slices.ContainsFunc(i.faults, func(fault *plannedFault) bool {
		if fault.targets == nil || !fault.AffectsDisk() {
			return false
		}
		isSharedCache := fault.Role == scenario.RoleWorker && strings.HasPrefix(name, scenario.RoleWorker)
		return name == "" || isSharedCache || slices.Contains(fault.report.Targets, name)
	})
}

// checkOwnSegments reports a store that has moved a segment aside as that of another node. It has had only its own.
func (r *run) checkOwnSegments() {
	for _, store := range selectRole(r.cluster, cluster.RoleStore) {
		if moved := computeChecksums(store.GetFS(), filepath.Join(store.Directory, "foreign")); len(moved) > 0 {
			r.report.addViolation(checker.ViolationWrongBlame, "%s has moved %d of its own files to foreign/", store.Name, len(moved))
		}
	}
}
