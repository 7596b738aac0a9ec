package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"

	"ledgersync/internal/command/report"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/wire/nodeclient"
)

// nodeQuery is one run of a client command. Every command that reads a node's history makes its requests through
// nodeFlags.runQuery, so none can answer as of the watermark without saying that the node is behind or halted.
type nodeQuery struct {
	// endsAtWatermark is true if no flag selects the last ledger.
	endsAtWatermark bool
	// exitsAtHalt is true if the command has an exit code for a halt, which it must give even if the node withholds its watermark.
	exitsAtHalt bool
	// parameters may have min_ledger.
	parameters url.Values

	// runQuery sets these. coverage is set before the command's requests if endsAtWatermark, so their answers have at least that history.
	client   *nodeclient.Client
	coverage report.Coverage

	// The command may set these. omitsLastLedger means that its output does not say at which ledger it ends.
	// reportsAbsence means that the output says that something does not exist, which depends on the watermark in any range.
	omitsLastLedger, reportsAbsence bool
}

// runQuery calls send, and then says on standard error where the node's history ends, if the result depends on that.
func (f *nodeFlags) runQuery(query nodeQuery, send func(*nodeQuery) error) (err error) {
	if query.client, err = f.newClient(); err != nil {
		return err
	}
	defer query.client.Close()
	ctx := f.command.Context()
	if err := query.checkWithheldHalt(ctx); err != nil {
		return err
	}
	if query.endsAtWatermark {
		if query.coverage, err = report.DescribeCoverage(ctx, query.client, query.parameters); err != nil {
			return cmp.Or(query.checkWithheldHalt(ctx), err) // The node may have halted during the retries.
		}
	}
	err = send(&query)
	reportsAbsence := query.reportsAbsence || report.IsNotFound(err)
	if reportsAbsence && !query.endsAtWatermark {
		var coverageError error
		if query.coverage, coverageError = report.DescribeCoverage(ctx, query.client, query.parameters); coverageError != nil {
			query.coverage = report.UnknownCoverage
		}
	}
	switch {
	case query.coverage.MayBeBehind:
		fmt.Fprintln(f.command.ErrOrStderr(), "warning:", statustext.Sanitize(query.coverage.Description))
	case query.coverage.Description != "" && (query.omitsLastLedger || reportsAbsence):
		printNotes(f.command, []string{query.coverage.Description})
	}
	return err
}

// checkWithheldHalt returns an error with the exit code of a halt if that keeps the node from reporting its watermark.
// It leaves every other failure to the command's own requests.
func (q *nodeQuery) checkWithheldHalt(ctx context.Context) error {
	if !q.exitsAtHalt {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusRetryTimeout)
	defer cancel()
	client := *q.client
	client.RetryTimeout = 0
	if _, err := client.GetStatus(ctx); statustext.HasHalt(err) {
		return &exitError{exitNoGoodCopy, fmt.Errorf("%w, and nothing was read or written: %w", statustext.ErrHalted, err)}
	}
	return nil
}
