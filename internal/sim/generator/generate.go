// Package generator produces a synthetic Stellar chain and its
// history archive. The chain is a function of its parameters alone.
//
// Generation is a pipeline: a planner decides transactions from a compact model
// of the accounts, goroutines sign them, the replay engine closes the ledgers in
// order, and goroutines compress the checkpoints.
package generator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/storage/vfs"
)

// ErrDirectoryNotEmpty reports an output directory that holds something other
// than the requested chain.
var ErrDirectoryNotEmpty = errors.New("output directory is not empty")

// maxMemoryBucketBytes bounds the memory of the buckets to about five times as much. Larger ones are files.
const maxMemoryBucketBytes = 256 << 20

// ledgerWork is the cost of closing an empty ledger, in transactions.
const ledgerWork = 1.5

// Progress is the state of a running generation.
type Progress struct {
	Ledger, LedgerCount chain.Sequence
	// Fraction is the finished share of the estimated work.
	Fraction float64
}

// Generate writes the archive, trusted hashes and manifest of a chain into
// directory, which must be absent, empty or from the same parameters. If
// progress is not nil, it is called on this goroutine after each checkpoint.
func Generate(ctx context.Context, parameters scenario.Chain, directory string, progress func(Progress)) (*Manifest, error) {
	return GenerateShard(ctx, parameters, Shard{}, directory, progress)
}

// GenerateShard is Generate for one shard of the archive. It executes the whole chain.
func GenerateShard(ctx context.Context, parameters scenario.Chain, shard Shard, directory string, progress func(Progress)) (*Manifest, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	manifest := &Manifest{Version: formatVersion, Chain: parameters, Passphrase: GetPassphrase(parameters), Shard: shard}
	lock, err := claimDirectory(directory, manifest)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	statePath := filepath.Join(directory, "state")
	defer os.RemoveAll(statePath)
	buckets, err := bucketlist.OpenDirectory(statePath, bucketlist.DirectoryOptions{MaxUnreferencedBytes: 1, MaxMemoryBucketBytes: maxMemoryBucketBytes})
	if err != nil {
		return nil, err
	}
	var anchors []chain.Anchor
	totals, err := writeArchive(ctx, StreamOptions{Chain: parameters, Buckets: buckets}, shard, GetArchiveDirectory(directory), GetContractLakeDirectory(directory), progress, func(ledger *ClosedLedger) {
		manifest.addLedger(ledger)
		if ledger.Sequence.IsCheckpoint() {
			anchors = append(anchors, chain.Anchor{Ledger: ledger.Sequence, Hash: ledger.Hash})
		}
	})
	if err != nil {
		return nil, err
	}
	if _, err := writeFile(GetTrustedHashesPath(directory), func(file io.Writer) error { return archive.WriteTrustedHashes(file, anchors) }); err != nil {
		return nil, err
	}
	if GetFirstLakeLedger(&parameters) <= parameters.Ledgers {
		configPath := filepath.Join(GetContractLakeDirectory(directory), sep54.ConfigPath)
		if _, err := WriteBytes(configPath, GetContractLakeConfig(manifest.Passphrase).Encode()); err != nil {
			return nil, err
		}
	}
	manifest.LakeBytes = totals.lakeBytes.Load()
	manifest.IsComplete, manifest.ArchiveBytes, manifest.FailedTransactionCount = true, totals.sizeBytes.Load(), totals.failureCount.Load()
	return manifest, writeManifest(directory, manifest)
}

// GenerateFork writes a self-consistent chain that differs from the one in
// directory from a fraction of its length on, and at the latest from its last
// checkpoint ledger. overlayDirectory gets the archive files from the first
// differing checkpoint on; the earlier ones are those of directory.
func GenerateFork(ctx context.Context, directory string, fraction float64, overlayDirectory string, progress func(Progress)) error {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return err
	}
	forkLedger := min(max(manifest.Chain.GetLedgerAt(fraction), upgradeLedger), manifest.Tip.LastCheckpoint())
	_, err = writeArchive(ctx, StreamOptions{
		Chain: manifest.Chain, Start: (forkLedger - 1).LastCheckpoint(), ForkLedger: forkLedger,
		ArchiveDirectories: []string{GetArchiveDirectory(directory)},
	}, Shard{}, overlayDirectory, "", progress, func(*ClosedLedger) {})
	return err
}

// claimDirectory locks directory, removes the temporary files of a killed run, and marks it with an incomplete manifest.
func claimDirectory(directory string, manifest *Manifest) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, fmt.Errorf("create the output directory: %w", err)
	}
	lock, err := vfs.OS{}.Lock(directory)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err == nil && slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return parseTemporaryName(entry.Name()) != manifestName }) {
		if existing, readErr := decodeManifest(directory); readErr != nil || existing.Passphrase != manifest.Passphrase || existing.Shard != manifest.Shard {
			err = fmt.Errorf("%w: %s holds another chain, another shard or other files; remove it or choose another directory", ErrDirectoryNotEmpty, directory)
		}
	}
	if err == nil {
		err = removeTemporaryFiles(directory)
	}
	if err == nil {
		err = writeManifest(directory, manifest)
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// archiveTotals describes what writeArchive wrote.
type archiveTotals struct{ sizeBytes, lakeBytes, failureCount atomic.Int64 }

// writeArchive closes the ledgers after options.Start up to the end of the
// chain, passes each to observe, and writes the complete checkpoints.
func writeArchive(ctx context.Context, options StreamOptions, shard Shard, directory, lakeDirectory string, progress func(Progress), observe func(*ClosedLedger)) (*archiveTotals, error) {
	stream, err := OpenStream(ctx, options)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	writers, writerContext := errgroup.WithContext(ctx)
	writers.SetLimit(4 * runtime.GOMAXPROCS(0))
	var (
		totals          archiveTotals
		rootState       []byte
		last            = options.Chain.Ledgers
		totalWork       = sumLoad(options.Chain, options.Start+1, last) + ledgerWork*float64(last-options.Start)
		finishedWork    float64
		firstLakeLedger = GetFirstLakeLedger(&options.Chain)
		lakeConfig      = GetContractLakeConfig(GetPassphrase(options.Chain))
	)
	for sequence := options.Start; sequence < last && writerContext.Err() == nil; {
		checkpoint := chain.Batch{Ledgers: make([]chain.Ledger, 0, chain.CheckpointLedgers)}
		plannedFailureCount := 0
		var lakeLedgers []ClosedLedger
		for checkpoint.Snapshot == nil && sequence < last {
			ledger, err := stream.CloseLedger(ctx)
			if err != nil {
				return nil, errors.Join(err, writers.Wait())
			}
			observe(&ledger)
			sequence, checkpoint.Snapshot = ledger.Sequence, ledger.Snapshot
			checkpoint.Ledgers = append(checkpoint.Ledgers, ledger.Ledger)
			if lakeDirectory != "" && sequence >= firstLakeLedger {
				lakeLedgers = append(lakeLedgers, ledger)
			}
			plannedFailureCount += ledger.PlannedFailureCount
			finishedWork += ledgerWork + options.Chain.GetMeanLoad(sequence)
		}
		if checkpoint.Snapshot != nil {
			rootState = checkpoint.Snapshot.State
		}
		writers.Go(func() error {
			defer checkpoint.Snapshot.Release()
			failureCount, err := countFailures(checkpoint.Ledgers)
			if err == nil && options.Chain.Mix != scenario.MixPublic && failureCount != plannedFailureCount {
				err = fmt.Errorf("failed transactions from ledger %d: planned %d, actual %d", checkpoint.Ledgers[0].Sequence, plannedFailureCount, failureCount)
			}
			if totals.failureCount.Add(int64(failureCount)); err != nil || checkpoint.Snapshot == nil {
				return err
			}
			sizeBytes, err := shard.writeCheckpoint(directory, checkpoint)
			totals.sizeBytes.Add(sizeBytes)
			return err
		})
		writers.Go(func() error {
			sizeBytes, err := shard.writeLakeObjects(lakeDirectory, lakeConfig, lakeLedgers)
			totals.lakeBytes.Add(sizeBytes)
			return err
		})
		if progress != nil {
			progress(Progress{Ledger: sequence, LedgerCount: last, Fraction: min(1, finishedWork/totalWork)})
		}
	}
	if err := errors.Join(writers.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	return &totals, WriteRootState(directory, rootState)
}

// countFailures returns the failed transactions of ledgers. A transaction that consensus would not
// have accepted is an error, since the planner's model or the engine is wrong.
func countFailures(ledgers []chain.Ledger) (count int, err error) {
	const codeOffset, innerCodeOffset = sha256.Size + 8, 2*(sha256.Size+8) + 4
	for index := range ledgers {
		record := ledgers[index].Results
		for remaining, offset := archive.CountResults(record), 8; remaining > 0; remaining-- {
			pair, err := xdr.TransactionResultPairView(record[offset:]).Raw()
			if err != nil {
				return 0, fmt.Errorf("decode the results of ledger %d: %w", ledgers[index].Sequence, err)
			}
			code := xdr.TransactionResultCode(binary.BigEndian.Uint32(pair[codeOffset:]))
			if code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerFailed {
				code = xdr.TransactionResultCode(binary.BigEndian.Uint32(pair[innerCodeOffset:]))
			}
			if code == xdr.TransactionResultCodeTxFailed {
				count++
			} else if code != xdr.TransactionResultCodeTxSuccess {
				return 0, fmt.Errorf("transaction %x of ledger %d has the unplanned result %s", pair[:sha256.Size], ledgers[index].Sequence, code)
			}
			offset += len(pair)
		}
	}
	return count, nil
}
