package recording

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
// In a directory other than an archive, such as a data lake, each file of ledgers is replayed independently.
func Replay(ctx context.Context, path string, options ReplayOptions, report *rerun.Report) error {
	paths, err := listRecordings(path)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := replayRecording(ctx, path, options, report); err != nil {
			return err
		}
	}
	return nil
}

// listRecordings returns the files of ledgers below root, or root itself if it is a file, is an archive or has none.
func listRecordings(root string) (paths []string, err error) {
	// The error is ErrNotExist only for a directory that is not an archive, or for a missing root, which Read reports.
	if _, err := os.Stat(filepath.Join(root, string(archive.CategoryLedger))); !errors.Is(err, fs.ErrNotExist) {
		return []string{root}, nil
	}
	// The separator makes WalkDir follow a root that is a symbolic link.
	err = filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && slices.Contains([]string{".xdr", ".zst", ".zstd"}, filepath.Ext(path)) {
			paths = append(paths, path)
		}
		return err
	})
	if len(paths) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return []string{root}, nil
	}
	return paths, err
}

func replayRecording(ctx context.Context, path string, options ReplayOptions, report *rerun.Report) error {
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
		return c.reportProof(path, options.Passphrase, genesis, report)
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

func (c *Chain) reportProof(path, passphrase string, genesis *Genesis, report *rerun.Report) error {
	result, err := c.ProveMeta(passphrase, genesis)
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
