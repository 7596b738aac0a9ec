package runner

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/verify"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// checkNode checks the history and, unless skipData is set, the final data.
func checkNode(ctx context.Context, options checker.Options, skipData bool, diagnostics io.Writer) ([]checker.Violation, error) {
	if skipData {
		return checker.CheckHistory(options.History), nil
	}
	reporter := progress.Start(diagnostics, "check", "ledgers")
	defer reporter.Finish()
	options.ReportProgress = func(checked, total uint64) { reporter.Update(progress.State{Done: checked, Total: total}) }
	result, err := checker.Check(ctx, options)
	if err != nil {
		return nil, err
	}
	return result.Violations, nil
}

func (r *run) checkData(ctx context.Context, status *protocol.Status, history []*checker.Operation) error {
	endpoints := r.listEndpoints()
	if len(endpoints) == 0 {
		r.report.addViolation(checker.ViolationGap, "no store is left to serve ledgers 1 to %d", status.Watermark)
		return nil
	}
	options := checker.Options{
		Reference: r.environment.reference, Endpoints: endpoints, History: history, CloseTimes: r.environment.getCloseTimes(),
	}
	violations, err := checkNode(ctx, options, r.SkipDataCheck, r.Diagnostics)
	if err != nil {
		return err
	}
	r.report.Violations, r.report.DataChecked = append(r.report.Violations, violations...), !r.SkipDataCheck
	if !r.SkipDataCheck && len(endpoints) == r.Scenario.Cluster.Stores && status.Watermark > 0 {
		if err := r.initializeUnwritableStores(ctx); err != nil {
			r.report.addViolation(checker.ViolationGap, "%v", err)
		} else if err := verifyNode(ctx, endpoints[0], r.Scenario.ProcessFaults); err != nil {
			r.report.addViolation(checker.ViolationGap, "verify: %v", err)
		}
	}
	if ledger := min(status.Watermark, r.environment.manifest.Tip).LastCheckpoint(); ledger > 0 && len(r.report.Violations) == 0 {
		r.report.ComparedLedger = ledger
		r.report.ComparedContentDigest, err = checker.ReadContentDigest(ctx, endpoints, ledger)
	}
	return err
}

func (e *environment) getCloseTimes() checker.CloseTimes {
	times := checker.CloseTimes{InitialTip: e.manifest.Tip, SyncsOnlyCheckpoints: e.reference.HasNoMeta}
	if e.network != nil {
		times.GetCloseTime = func(sequence chain.Sequence) (time.Time, bool) {
			closed, isClosed := e.network.GetClose(sequence)
			return closed.ClosedAt, isClosed
		}
	}
	return times
}

// verifyNode checks every replica, which the queries of the final check do not.
// Only a search or verify finds damage in an index shard, so that is expected if one of faults has caused some.
func verifyNode(ctx context.Context, nodeURL string, faults []scenario.ProcessFault) error {
	client, err := nodeclient.New(nodeURL, "")
	if err != nil {
		return err
	}
	report, err := verify.Run(ctx, client, verify.Options{})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(faults, func(fault scenario.ProcessFault) bool { return fault.File == scenario.FileShard }) {
		report.Problems = slices.DeleteFunc(report.Problems, isOnlyShardDamage)
	}
	if !report.IsIntact() {
		return fmt.Errorf("damaged ranges %+v, problems %+v", report.DamagedRanges, report.Problems)
	}
	return nil
}

// isOnlyShardDamage reports whether each error that a store has joined in problem names a file of its shard.
func isOnlyShardDamage(problem protocol.Problem) bool {
	isOtherError := func(line string) bool { return !strings.Contains(line, "/index-shard/") }
	return problem.Party == protocol.PartyLocalDisk && !slices.ContainsFunc(strings.Split(problem.Message, "\n"), isOtherError)
}

// saveHistory writes one operation per line, and then the last status.
func saveHistory(path string, history []*checker.Operation, status *protocol.Status) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	encoder := json.NewEncoder(output)
	for _, operation := range history {
		err = cmp.Or(err, encoder.Encode(operation))
	}
	return errors.Join(err, encoder.Encode(status), output.Flush(), file.Close())
}
