package runner

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// OutcomeStalled is the outcome of a run that neither synced nor halted.
const OutcomeStalled = "stalled"

// Report is the result of a run. Times count from the start of the processes.
// Costs are taken when the outcome is first reached, and cover the cluster's processes only.
type Report struct {
	Name    string           `json:"name"`
	Cluster scenario.Cluster `json:"cluster"`
	// Figures is "emulated" if the replay time is, and otherwise "measured".
	Figures string `json:"figures"`

	// RunHash covers the log and all traffic of a run in the simulator.
	RunHash string `json:"run_hash,omitempty"`

	Outcome       string         `json:"outcome"`
	Halt          string         `json:"halt,omitempty"`
	Watermark     chain.Sequence `json:"watermark"`
	StateHash     chain.Hash     `json:"state_hash"`
	ContentDigest chain.Hash     `json:"content_digest"`
	// ComparedLedger is the last generated checkpoint up to the watermark. Its
	// digest is comparable between runs however far the live chain grew.
	ComparedLedger        chain.Sequence `json:"compared_ledger"`
	ComparedContentDigest chain.Hash     `json:"compared_content_digest"`
	ComparedWithCleanRun  bool           `json:"compared_with_clean_run"`
	// DataChecked is true if the ledgers and the recorded replies were compared with the reference.
	DataChecked bool `json:"data_checked"`

	SecondsToSynced *float64 `json:"seconds_to_synced"` // null unless the node synced
	SecondsToHalted float64  `json:"seconds_to_halted,omitempty"`
	// SecondsToResume is the time from the repair of a mirror to synced.
	SecondsToResume   float64            `json:"seconds_to_resume,omitempty"`
	CoreSeconds       float64            `json:"core_seconds"`
	CoreSecondsByRole map[string]float64 `json:"core_seconds_by_role"`
	// PeakAnonymousBytes is the highest sample of any one process of each role.
	PeakAnonymousBytes map[string]int64 `json:"peak_anonymous_bytes"`
	MirrorBytesFetched int64            `json:"mirror_bytes_fetched"`
	MirrorBytesNeeded  int64            `json:"mirror_bytes_needed"`
	// The bytes of the lakes are not part of those of the mirrors.
	LakeBytesFetched int64         `json:"lake_bytes_fetched,omitempty"`
	LakeBytesNeeded  int64         `json:"lake_bytes_needed,omitempty"`
	SegmentsRedone   int           `json:"segments_redone"`
	LedgersCloned    int           `json:"ledgers_cloned,omitempty"`
	LiveLatency      *LiveLatency  `json:"live_latency,omitempty"`
	Lookups          *LookupReport `json:"lookups,omitempty"` // nil without cluster.remote_level

	FaultsFired []FiredFault `json:"faults_fired"`
	// MirrorFaultsNotDrawn lists the mirror faults that were too improbable, for
	// the requests that their mirror received, to count as planned.
	MirrorFaultsNotDrawn []string `json:"mirror_faults_not_drawn,omitempty"`
	QueryReport
	// UnavailableSeconds is the value that expected.max_unavailable_ms bounds.
	UnavailableSeconds float64 `json:"unavailable_seconds"`
	// LagSeconds is the value that expected.max_lag_ms bounds.
	LagSeconds float64             `json:"lag_seconds"`
	Violations []checker.Violation `json:"violations"`
}

// FiredFault is a process fault, or one kind of fault of one mirror.
type FiredFault struct {
	Action  string   `json:"action"`
	Role    string   `json:"role"` // "mirror" for a mirror fault
	Targets []string `json:"targets"`
	Count   int64    `json:"count"` // of processes, or of affected requests
	*ProcessFaultResult
}

// ProcessFaultResult is when a process fault fired and how the cluster recovered.
type ProcessFaultResult struct {
	// RestorationSeconds is the time from the fault of a zone until every segment had its replicas in one replica group again.
	RestorationSeconds float64 `json:"restoration_seconds,omitempty"`
	PlannedProgress    float64 `json:"planned_progress"`
	Progress           float64 `json:"progress"`
	Seconds            float64 `json:"seconds"`
	// Late is true if the fault was planned for the sync but hit the synced node.
	Late bool `json:"late,omitempty"`
	// Overlapped is true if another fault was active before the recovery from this one.
	Overlapped bool `json:"overlapped,omitempty"`
	// ReassignmentSeconds is the time until the targets' ranges were running again, if they had any.
	ReassignmentSeconds float64 `json:"reassignment_seconds,omitempty"`
	// FailoverSeconds is the time until a new leadership answered, if the leader was a target.
	FailoverSeconds float64 `json:"failover_seconds,omitempty"`
	// BlameSeconds is the time until status blamed the local disk for a full or failing disk or a damaged file.
	BlameSeconds float64 `json:"blame_seconds,omitempty"`
	// RemovedMembers lists the targets that were removed as lost because a cold start waited for them.
	RemovedMembers []string `json:"removed_members,omitempty"`
	// LookupRetries counts the lookups that workers repeated after a fault of the stage lookup, up to the next one.
	LookupRetries int64 `json:"lookup_retries,omitempty"`
	// DataQueries counts the queries of stitched data that other stores received while one
	// store, and no other, was down. FailedDataQueries counts those without an answer.
	DataQueries       int `json:"data_queries,omitempty"`
	FailedDataQueries int `json:"failed_data_queries,omitempty"`
}

func (r *Report) addViolation(kind checker.ViolationKind, format string, arguments ...any) {
	r.Violations = append(r.Violations, checker.NewViolation(kind, format, arguments...))
}

// writeSourceBytes writes the row of a kind of source, unless that was neither used nor needed.
func writeSourceBytes(table io.Writer, source string, fetchedBytes, neededBytes int64) {
	fetched, needed := humanize.Bytes(uint64(fetchedBytes)), humanize.Bytes(uint64(neededBytes))
	if neededBytes > 0 {
		fmt.Fprintf(table, "%s bytes\t%s fetched, %s needed (%.2f times)\n", source, fetched, needed, float64(fetchedBytes)/float64(neededBytes))
	} else if fetchedBytes > 0 {
		fmt.Fprintf(table, "%s bytes\t%s fetched\n", source, fetched)
	}
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "outcome\t%s at ledger %d", r.Outcome, r.Watermark)
	if r.Outcome == scenario.OutcomeHalted {
		fmt.Fprintf(table, " after %.2fs (%s): %s", r.SecondsToHalted, r.Figures, statustext.Sanitize(r.Halt))
	} else if r.SecondsToSynced != nil {
		fmt.Fprintf(table, ", first after %.2fs (%s)", *r.SecondsToSynced, r.Figures)
	}
	fmt.Fprintf(table, "\nstate hash\t%s\ncontent digest\t%s\n", r.StateHash, r.ContentDigest)
	if r.ComparedWithCleanRun {
		fmt.Fprintf(table, "clean run\tcontent digest compared at ledger %d\n", r.ComparedLedger)
	}
	if r.LedgersCloned > 0 {
		fmt.Fprintf(table, "clone\t%d ledgers\n", r.LedgersCloned)
	}
	if r.SecondsToResume > 0 {
		fmt.Fprintf(table, "resumed\tsynced %.2fs after the repair of a mirror\n", r.SecondsToResume)
	}
	fmt.Fprintf(table, "cpu\t%.1f core-seconds (%s), %d segments redone\n", r.CoreSeconds, r.Figures, r.SegmentsRedone)
	writeSourceBytes(table, "mirror", r.MirrorBytesFetched, r.MirrorBytesNeeded)
	writeSourceBytes(table, "lake", r.LakeBytesFetched, r.LakeBytesNeeded)
	if lookups := r.Lookups; lookups != nil {
		fmt.Fprintf(table, "deep lookups\t%d rounds, %d misses, %d retries, %d fallbacks to a whole snapshot\n", lookups.Rounds, lookups.Misses, lookups.Retries, lookups.Fallbacks)
	}
	r.writeRows(table)
	var mirrorFaults int64
	for _, fault := range r.FaultsFired {
		if fault.ProcessFaultResult == nil {
			mirrorFaults += fault.Count
			continue
		}
		fmt.Fprintf(table, "process fault\t%s %s at %.0f%%", fault.Action, strings.Join(fault.Targets, " "), 100*fault.Progress)
		if fault.Late {
			fmt.Fprintf(table, " (late: planned at %.0f%%)", 100*fault.PlannedProgress)
		}
		if fault.ReassignmentSeconds > 0 {
			fmt.Fprintf(table, ", reassigned in %.2fs", fault.ReassignmentSeconds)
		}
		if fault.FailoverSeconds > 0 {
			fmt.Fprintf(table, ", failover in %.2fs", fault.FailoverSeconds)
		}
		if fault.BlameSeconds > 0 {
			fmt.Fprintf(table, ", blamed on the disk in %.2fs", fault.BlameSeconds)
		}
		if fault.LookupRetries > 0 {
			fmt.Fprintf(table, ", %d lookups repeated", fault.LookupRetries)
		}
		if fault.DataQueries > 0 {
			fmt.Fprintf(table, ", %d of %d data queries failed", fault.FailedDataQueries, fault.DataQueries)
		}
		fmt.Fprintln(table)
	}
	if live := r.LiveLatency; live != nil {
		fmt.Fprintf(table, "live ledgers\tdurable during the sync: %s; queryable once synced: %s\n", live.Durable, live.Queryable)
	}
	fmt.Fprintf(table, "mirror faults\t%d requests affected\n", mirrorFaults)
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "VIOLATION\t%s: %s\n", violation.Kind, statustext.Sanitize(violation.Message))
	}
	if len(r.Violations) == 0 && !r.DataChecked {
		fmt.Fprintln(table, "result\tpassed: the watermark never moved back; ledgers and replies were not compared with the reference")
	} else if len(r.Violations) == 0 {
		fmt.Fprintln(table, "result\tpassed: every ledger and every recorded reply equals the reference, and the watermark never moved back")
	}
	return table.Flush()
}
