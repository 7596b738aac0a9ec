package runner

import (
	"context"
	"fmt"
	"io"
	"time"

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
	Diagnostics          io.Writer
}

// ObserveReport is the result of Observe.
type ObserveReport struct {
	Outcome string `json:"outcome"`
	// OutcomeAt is when a reply first showed the outcome. The status of each endpoint is polled four times a second.
	OutcomeAt     time.Time                     `json:"outcome_at,omitzero"`
	Watermark     chain.Sequence                `json:"watermark"`
	ContentDigest chain.Hash                    `json:"content_digest"`
	Queries       map[string]checker.QueryStats `json:"queries"`
	Violations    []checker.Violation           `json:"violations"`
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
	recorder := checker.NewRecorder(options.Endpoints)
	clientContext, stopClients := context.WithCancel(ctx)
	defer stopClients()
	report := &ObserveReport{Outcome: OutcomeStalled, Violations: []checker.Violation{}}
	var status *protocol.Status
	go func() {
		defer stopClients()
		status = report.waitForOutcome(ctx, recorder, &options)
	}()
	recorder.Run(clientContext, workload, options.Queries.PerSecond)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	history := recorder.GetHistory()
	report.Queries = checker.SummarizeQueries(history)
	if status != nil {
		report.Watermark, report.ContentDigest = status.Watermark, status.ContentDigest
	}
	if report.Outcome == OutcomeStalled {
		report.Violations = append(report.Violations, checker.NewViolation(checker.ViolationWrongOutcome, "neither synced nor halted after %v; %s", options.Timeout, describeStatus(status)))
	}
	violations, err := checkNode(ctx, checker.Options{Reference: reference, Endpoints: options.Endpoints, History: history, RecordedOnly: options.RecordedOnly},
		options.SkipDataCheck || report.Outcome == OutcomeStalled, options.Diagnostics)
	report.Violations = append(report.Violations, violations...)
	if err == nil && options.HistoryPath != "" {
		err = saveHistory(options.HistoryPath, history, status)
	}
	return report, err
}

// waitForOutcome returns the last status, or nil if there was none.
func (r *ObserveReport) waitForOutcome(ctx context.Context, recorder *checker.Recorder, options *ObserveOptions) (status *protocol.Status) {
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
		if time.Since(start) >= options.MinDuration {
			break
		}
	}
	return status
}
