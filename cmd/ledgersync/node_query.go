package main

import (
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
	if query.endsAtWatermark {
		if query.coverage, err = report.DescribeCoverage(ctx, query.client, query.parameters); err != nil {
			return err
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
