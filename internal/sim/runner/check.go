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
	"path/filepath"

	"ledgersync/internal/command/cluster"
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
	violations, err := checkNode(ctx, checker.Options{Reference: r.environment.reference, Endpoints: endpoints, History: history}, r.SkipDataCheck, r.Diagnostics)
	if err != nil {
		return err
	}
	r.report.Violations, r.report.DataChecked = append(r.report.Violations, violations...), !r.SkipDataCheck
	if !r.SkipDataCheck && len(endpoints) == r.Scenario.Cluster.Stores && status.Watermark > 0 {
		if err := r.initializeUnwritableStores(ctx); err != nil {
			r.report.addViolation(checker.ViolationGap, "%v", err)
		} else if err := verifyNode(ctx, endpoints[0]); err != nil {
			r.report.addViolation(checker.ViolationGap, "verify: %v", err)
		}
	}
	if ledger := min(status.Watermark, r.environment.manifest.Tip).LastCheckpoint(); ledger > 0 && len(r.report.Violations) == 0 {
		r.report.ComparedLedger = ledger
		r.report.ComparedContentDigest, err = checker.ReadContentDigest(ctx, endpoints, ledger)
	}
	return err
}

// verifyNode checks every replica, which the queries of the final check do not.
func verifyNode(ctx context.Context, nodeURL string) error {
	client, err := nodeclient.New(nodeURL, "")
	if err != nil {
		return err
	}
	report, err := verify.Run(ctx, client, verify.Options{})
	if err == nil && !report.IsIntact() {
		err = fmt.Errorf("damaged ranges %+v, problems %+v", report.DamagedRanges, report.Problems)
	}
	return err
}

// compareWithCleanRun compares the content digest with that of a sync from one correct mirror.
func (r *run) compareWithCleanRun(ctx context.Context) error {
	const fileName = "content-digest"
	key := []any{r.Scenario.Chain, r.environment.reference.HasNoMeta, r.report.ComparedLedger}
	directory, err := r.generateOnce("clean", key, func(directory string) error {
		digest, err := r.syncWithoutFaults(ctx)
		if err != nil {
			return err
		}
		return errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, fileName), []byte(digest.String()), 0o644))
	})
	if err != nil {
		return err
	}
	expected, err := os.ReadFile(filepath.Join(directory, fileName))
	if err != nil {
		return err
	}
	r.report.ComparedWithCleanRun = true
	if string(expected) != r.report.ComparedContentDigest.String() {
		r.report.addViolation(checker.ViolationWrongDigest, "content digest at ledger %d: a run without faults gives %s, this run %s",
			r.report.ComparedLedger, expected, r.report.ComparedContentDigest)
	}
	return nil
}

// syncWithoutFaults returns the content digest at the compared ledger. A violation is an error.
func (r *run) syncWithoutFaults(ctx context.Context) (digest chain.Hash, err error) {
	description := &scenario.Scenario{
		Chain: r.Scenario.Chain, Mirrors: []scenario.Mirror{{}}, Expected: scenario.Expected{Outcome: scenario.OutcomeSynced},
		Cluster: scenario.Cluster{Coordinators: 1, Stores: 1, Workers: min(cluster.GetDefaultWorkerCount(), r.Scenario.Cluster.Workers+1)},
	}
	if r.environment.reference.HasNoMeta { // Otherwise the digest must be that of execution.
		description.Cluster.Engine = r.Scenario.Cluster.Engine
	}
	options := Options{
		Scenario: description, WorkDirectory: filepath.Join(r.WorkDirectory, "clean"), ChainDirectory: filepath.Dir(r.environment.reference.ArchiveDirectory),
		Backend: r.Backend, SkipDataCheck: true, Environment: r.Environment, Diagnostics: io.Discard,
		Inspect: func(ctx context.Context, nodeURL string) (err error) {
			digest, err = checker.ReadContentDigest(ctx, []string{nodeURL}, r.report.ComparedLedger)
			return err
		},
	}
	fmt.Fprintln(r.Diagnostics, "Syncing again without faults, to compare the content digests.")
	clean, err := Run(ctx, options)
	if err == nil && len(clean.Violations) > 0 {
		err = fmt.Errorf("%d violations, first %s: %s", len(clean.Violations), clean.Violations[0].Kind, clean.Violations[0].Message)
	}
	return digest, err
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
