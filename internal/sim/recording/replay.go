package recording

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/rerun"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
)

// ReplayOptions configures [Replay].
type ReplayOptions struct {
	Passphrase string
	// Engine is engine.NameReplay to execute the transactions, or engine.NameMeta to prove their meta.
	Engine string
	// GenesisDirectory, which may be empty, is for [Chain.FindGenesis].
	GenesisDirectory string
	// Buckets, which may be nil, holds the large buckets of an archive's snapshots.
	Buckets *bucketlist.Directory
}

// Replay closes the ledgers at path again and adds the outcome to report. An error means that path could not be used.
func Replay(ctx context.Context, path string, options ReplayOptions, report *rerun.Report) error {
	chains, err := Read(path)
	if invalid, isInvalid := errors.AsType[*InvalidLedgerError](err); isInvalid {
		report.Mismatches = append(report.Mismatches, rerun.Mismatch{Path: path, Ledger: invalid.Ledger, Detail: invalid.Error()})
		return nil
	} else if err != nil {
		return err
	}
	for index := range chains {
		if err := chains[index].replay(ctx, path, options, report); err != nil {
			return fmt.Errorf("replay %s: %w", path, err)
		}
	}
	return nil
}

func (c *Chain) replay(ctx context.Context, path string, options ReplayOptions, report *rerun.Report) error {
	genesis, err := c.FindGenesis(options.Passphrase, options.GenesisDirectory)
	if err != nil {
		return err
	}
	if options.Engine == engine.NameMeta {
		return c.reportProof(path, genesis, report)
	}
	input := &rerun.Chain{Path: path, Passphrase: options.Passphrase, Ledgers: c.Ledgers}
	if c.Archive != nil {
		input.Archive, input.Buckets = c.Archive, options.Buckets
	}
	if genesis != nil {
		input.GenesisEntries, input.GenesisVersion = genesis.Entries, genesis.Version
	}
	return report.AddChain(ctx, input)
}

func (c *Chain) reportProof(path string, genesis *Genesis, report *rerun.Report) error {
	result, err := c.ProveMeta(genesis)
	report.Ledgers += len(c.Ledgers)
	if result.HasCompleteState {
		report.HeaderHashesMatched += len(result.Checked)
	}
	for _, ledger := range result.Checked {
		report.TransactionsMatched += archive.CountResults(ledger.Results)
	}
	for _, invalid := range result.Mismatches {
		report.Mismatches = append(report.Mismatches, rerun.Mismatch{Path: path, Ledger: invalid.Ledger, Detail: invalid.Detail})
	}
	return err
}
