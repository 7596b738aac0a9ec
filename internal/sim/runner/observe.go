package runner

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// ObserveOptions configures Observe.
type ObserveOptions struct {
	ChainDirectory string
	ArchiveURL     string // see checker.Reference
	NetworkURL     string // empty if the cluster follows no network
	Endpoints      []string
	Queries        scenario.Queries // a zero rate only polls the status
	// The clients run for at least MinDuration, and at most Timeout unless that is 0.
	MinDuration, Timeout time.Duration
	SkipDataCheck        bool
	RecordedOnly         bool   // see checker.Options
	HistoryPath          string // if set, receives the history
	// Start is the time from which the report counts seconds. If zero, that is when the clients start.
	Start time.Time
	// Output receives the time to synced and the query statistics as soon as they are known, before the check.
	Output, Diagnostics io.Writer
}

// ObserveReport is the result of Observe.
type ObserveReport struct {
	Outcome string `json:"outcome"`
	// OutcomeAt is when a reply first showed the outcome. The status of each endpoint is polled four times a second.
	OutcomeAt       time.Time      `json:"outcome_at,omitzero"`
	SecondsToSynced *float64       `json:"seconds_to_synced"` // null unless the node synced
	Watermark       chain.Sequence `json:"watermark"`
	ContentDigest   chain.Hash     `json:"content_digest"`
	// ComparedLedger and ComparedContentDigest are as in Report. They are read when the node is first synced.
	ComparedLedger        chain.Sequence `json:"compared_ledger"`
	ComparedContentDigest chain.Hash     `json:"compared_content_digest"`
	QueryReport
	Violations []checker.Violation `json:"violations"`
}

// Observe runs the clients and the checker against a cluster that something else runs and disturbs.
func Observe(ctx context.Context, options ObserveOptions) (*ObserveReport, error) {
	manifest, err := generator.ReadManifest(options.ChainDirectory)
	if err == nil {
		err = manifest.CheckComplete(options.ArchiveURL)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is %w: %w", options.ChainDirectory, ErrWrongChain, err)
	}
	reference := &checker.Reference{
		ArchiveDirectory: generator.GetArchiveDirectory(options.ChainDirectory), ArchiveURL: options.ArchiveURL, Passphrase: manifest.Passphrase, NetworkURL: options.NetworkURL,
	}
	var workload *checker.Workload
	if options.Queries.PerSecond > 0 {
		if workload, err = checker.NewWorkload(ctx, reference, manifest.Tip.LastCheckpoint(), options.Queries.Zipf, manifest.Chain.Seed); err != nil {
			return nil, err
		}
	}
	options.Start = cmp.Or(options.Start, time.Now())
	recorder := checker.NewRecorder(options.Endpoints, reference.HasNoMeta)
	clientContext, stopClients := context.WithCancel(ctx)
	defer stopClients()
	report := &ObserveReport{Outcome: OutcomeStalled, Violations: []checker.Violation{}}
	var status *protocol.Status
	go func() {
		defer stopClients()
		status = report.waitForOutcome(ctx, recorder, &options, manifest.Tip)
	}()
	recorder.Run(clientContext, workload, options.Queries.PerSecond)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	history := recorder.GetHistory()
	report.QueryReport = newQueryReport(history, options.Start)
	table := tabwriter.NewWriter(options.Output, 0, 0, 2, ' ', 0)
	report.writeRows(table)
	report.writeLatencyTables(table, history, options.Start)
	if err = table.Flush(); err == nil && options.HistoryPath != "" {
		err = saveHistory(options.HistoryPath, history, status)
	}
	if err != nil {
		return nil, err
	}
	if status != nil {
		report.Watermark, report.ContentDigest = status.Watermark, status.ContentDigest
	}
	if report.Outcome == OutcomeStalled {
		report.Violations = append(report.Violations, checker.NewViolation(checker.ViolationWrongOutcome, "neither synced nor halted after %v; %s", options.Timeout, describeStatus(status)))
	}
	violations, err := checkNode(ctx, checker.Options{Reference: reference, Endpoints: options.Endpoints, History: history, RecordedOnly: options.RecordedOnly},
		options.SkipDataCheck || report.Outcome == OutcomeStalled, options.Diagnostics)
	report.Violations = append(report.Violations, violations...)
	return report, err
}

// waitForOutcome returns the last status, or nil if there was none.
func (r *ObserveReport) waitForOutcome(ctx context.Context, recorder *checker.Recorder, options *ObserveOptions, generatedTip chain.Sequence) (status *protocol.Status) {
	for start := time.Now(); ctx.Err() == nil && (options.Timeout == 0 || time.Since(start) < options.Timeout); time.Sleep(10 * time.Millisecond) {
		status, r.Outcome = recorder.GetLatestStatus(), OutcomeStalled
		switch {
		case status != nil && status.State == protocol.StateSynced:
			r.Outcome = scenario.OutcomeSynced
		case status != nil && status.Halt != nil && status.Halt.Settled:
			r.Outcome = scenario.OutcomeHalted
		default:
			continue
		}
		if r.OutcomeAt.IsZero() {
			r.OutcomeAt = time.Now()
		}
		if r.Outcome == scenario.OutcomeSynced && r.SecondsToSynced == nil {
			r.recordSynced(ctx, options, min(status.Watermark, generatedTip).LastCheckpoint())
		}
		if time.Since(start) >= options.MinDuration {
			break
		}
	}
	return status
}

// recordSynced records and prints the time to synced, and the content digest at comparedLedger unless that is 0.
func (r *ObserveReport) recordSynced(ctx context.Context, options *ObserveOptions, comparedLedger chain.Sequence) {
	r.SecondsToSynced = new(time.Since(options.Start).Seconds())
	fmt.Fprintf(options.Output, "synced after %.2fs, at Unix time %.2f\n", *r.SecondsToSynced, float64(time.Now().UnixMilli())/1000)
	if comparedLedger == 0 {
		return
	}
	digest, err := checker.ReadContentDigest(ctx, options.Endpoints, comparedLedger)
	if err != nil { // A fault may still be active. The check decides whether the data is missing.
		fmt.Fprintln(options.Diagnostics, statustext.Sanitize(err.Error()))
		return
	}
	r.ComparedLedger, r.ComparedContentDigest = comparedLedger, digest
	fmt.Fprintf(options.Output, "content digest at ledger %d, the last generated checkpoint: %s\n", comparedLedger, digest)
}
