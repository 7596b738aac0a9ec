package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// cleanRunName names the directories of a CleanRun, in the WorkDirectory and in the CacheDirectory.
const cleanRunName = "clean"

// CleanRun is a sync from one correct mirror, without faults.
type CleanRun struct {
	Chain          scenario.Chain
	ChainDirectory string
	Engine         string
	WorkerCount    int
	// Ledger is where the content digest is read.
	Ledger chain.Sequence
}

// ComputeDigest runs the sync with the Backend, WorkDirectory and Environment of options. A violation is an error.
func (c CleanRun) ComputeDigest(ctx context.Context, options Options) (digest chain.Hash, err error) {
	description := &scenario.Scenario{
		Chain: c.Chain, Mirrors: []scenario.Mirror{{}}, Expected: scenario.Expected{Outcome: scenario.OutcomeSynced},
		Cluster: scenario.Cluster{Coordinators: 1, Stores: 1, Workers: c.WorkerCount, Engine: c.Engine},
	}
	clean, err := Run(ctx, Options{
		Scenario: description, WorkDirectory: filepath.Join(options.WorkDirectory, cleanRunName), ChainDirectory: c.ChainDirectory,
		Backend: options.Backend, SkipDataCheck: true, Environment: options.Environment, Diagnostics: io.Discard,
		Inspect: func(ctx context.Context, nodeURL string) (err error) {
			digest, err = checker.ReadContentDigest(ctx, []string{nodeURL}, c.Ledger)
			return err
		},
	})
	if err == nil && len(clean.Violations) > 0 {
		err = fmt.Errorf("%d violations, first %s: %s", len(clean.Violations), clean.Violations[0].Kind, clean.Violations[0].Message)
	}
	return digest, err
}

// compareWithCleanRun compares the content digest with that of a CleanRun.
func (r *run) compareWithCleanRun(ctx context.Context) error {
	const fileName = "content-digest"
	key := []any{r.Scenario.Chain, r.environment.reference.HasNoMeta, r.report.ComparedLedger}
	directory, err := r.generateOnce(cleanRunName, key, func(directory string) error {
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

func (r *run) syncWithoutFaults(ctx context.Context) (chain.Hash, error) {
	clean := CleanRun{
		Chain: r.Scenario.Chain, ChainDirectory: filepath.Dir(r.environment.reference.ArchiveDirectory),
		WorkerCount: min(cluster.GetDefaultWorkerCount(), r.Scenario.Cluster.Workers+1), Ledger: r.report.ComparedLedger,
	}
	if r.environment.reference.HasNoMeta { // Otherwise the digest must be that of execution.
		clean.Engine = r.Scenario.Cluster.Engine
	}
	if r.SyncCleanly != nil {
		return r.SyncCleanly(clean)
	}
	fmt.Fprintln(r.Diagnostics, "Syncing again without faults, to compare the content digests.")
	return clean.ComputeDigest(ctx, *r.Options)
}
