// Package generator produces a synthetic Stellar chain and its
// history archive. The chain is a function of its parameters alone.
//
// Generation is a pipeline: a planner decides transactions from a compact model
// of the accounts, goroutines sign them, the replay engine closes the ledgers in
// order, and goroutines compress the checkpoints. For a chain on several machines,
// those plan, sign and keep the files, and one process closes and compresses.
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
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/storage/vfs"
)

// ErrDirectoryNotEmpty reports an output directory that holds something other
// than the requested chain.
var ErrDirectoryNotEmpty = errors.New("output directory is not empty")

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

// GenerateShard is Generate for one shard of the archive and the lake. It signs and closes the whole chain; ServeShard does not.
func GenerateShard(ctx context.Context, parameters scenario.Chain, shard Shard, directory string, progress func(Progress)) (*Manifest, error) {
	lock, err := claimDirectory(directory, parameters, shard)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	stateDirectory := filepath.Join(directory, "state")
	summary, err := closeChain(ctx, StreamOptions{Chain: parameters}, stateDirectory, newChainSink(directory, shard), progress)
	if err != nil {
		return nil, err
	}
	summary.Manifest.Shard = shard
	return summary.Manifest, summary.write(directory)
}

// chainSummary is what a generated directory holds beside the archive and the lake.
type chainSummary struct {
	Manifest *Manifest
	Anchors  []chain.Anchor
}

// write completes directory.
func (s *chainSummary) write(directory string) error {
	_, err := writeFile(GetTrustedHashesPath(directory), func(file io.Writer) error { return archive.WriteTrustedHashes(file, s.Anchors) })
	if err != nil {
		return err
	}
	return writeManifest(directory, s.Manifest)
}

// closeChain closes every ledger of a chain and writes its files. It keeps the large buckets in stateDirectory, which it removes.
func closeChain(ctx context.Context, options StreamOptions, stateDirectory string, sink fileSink,
	progress func(Progress)) (*chainSummary, error) {
	defer os.RemoveAll(stateDirectory)
	var err error
	options.Buckets, err = OpenBuckets(&options.Chain, stateDirectory)
	if err != nil {
		return nil, err
	}
	manifest, files := newManifest(options.Chain), &meteredSink{fileSink: sink}
	summary := &chainSummary{Manifest: manifest}
	manifest.FailedTransactionCount, err = writeChain(ctx, options, files, progress, func(ledger *ClosedLedger) {
		manifest.addLedger(ledger)
		if ledger.Sequence.IsCheckpoint() {
			summary.Anchors = append(summary.Anchors, chain.Anchor{Ledger: ledger.Sequence, Hash: ledger.Hash})
		}
	})
	if err == nil && options.Chain.NeedsMeta() {
		err = writeContent(files, LakePrefix+sep54.ConfigPath, GetContractLakeConfig(manifest.Passphrase).Encode)
	}
	manifest.IsComplete = true
	files.copySizes(manifest)
	return summary, err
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
	_, err = writeChain(ctx, StreamOptions{
		Chain: manifest.Chain, Start: (forkLedger - 1).LastCheckpoint(), ForkLedger: forkLedger,
		ArchiveDirectories: []string{GetArchiveDirectory(directory)},
	}, directorySink{archiveDirectory: overlayDirectory}, progress, func(*ClosedLedger) {})
	return err
}

// claimDirectory locks directory, removes the temporary files of a killed run, and marks it with an incomplete manifest.
func claimDirectory(directory string, parameters scenario.Chain, shard Shard) (io.Closer, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	manifest := newManifest(parameters)
	manifest.Shard = shard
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

// closedCheckpoint is the ledgers of a checkpoint, or the last ledgers of a chain, which have no snapshot.
type closedCheckpoint struct {
	chain.Batch
	plannedFailureCount int
	lakeLedgers         []ClosedLedger
}

// closeCheckpoint closes the ledgers up to last, and passes each to observe.
func closeCheckpoint(ctx context.Context, stream *Stream, last chain.Sequence, observe func(*ClosedLedger)) (*closedCheckpoint, error) {
	checkpoint := &closedCheckpoint{Batch: chain.Batch{Ledgers: make([]chain.Ledger, 0, chain.CheckpointLedgers)}}
	for {
		ledger, err := stream.CloseLedger(ctx)
		if err != nil {
			return nil, err
		}
		observe(&ledger)
		checkpoint.Ledgers = append(checkpoint.Ledgers, ledger.Ledger)
		checkpoint.plannedFailureCount += ledger.PlannedFailureCount
		if ledger.Sequence >= stream.closer.firstLakeLedger {
			checkpoint.lakeLedgers = append(checkpoint.lakeLedgers, ledger)
		}
		if ledger.Sequence == last {
			checkpoint.Snapshot = ledger.Snapshot
			return checkpoint, nil
		}
	}
}

// write writes the files of the archive, releases the snapshot, and returns the number of failed transactions.
func (c *closedCheckpoint) write(sink fileSink, parameters *scenario.Chain) (failureCount int, err error) {
	defer c.Snapshot.Release()
	failureCount, err = countFailures(c.Ledgers)
	if err == nil && parameters.Mix != scenario.MixPublic && failureCount != c.plannedFailureCount {
		err = fmt.Errorf("failed transactions from ledger %d: planned %d, actual %d", c.Ledgers[0].Sequence, c.plannedFailureCount, failureCount)
	}
	if err != nil || c.Snapshot == nil {
		return failureCount, err
	}
	return failureCount, writeCheckpoint(sink, c.Batch)
}

// writeChain closes the ledgers after options.Start up to the end of the chain, and passes each to observe.
// It writes the complete checkpoints and the lake, and returns the number of failed transactions.
func writeChain(ctx context.Context, options StreamOptions, sink fileSink, progress func(Progress),
	observe func(*ClosedLedger)) (int64, error) {
	options.lastLedger = options.Chain.Ledgers
	stream, err := OpenStream(ctx, options)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	writers, writerContext := errgroup.WithContext(ctx)
	writers.SetLimit(4 * runtime.GOMAXPROCS(0))
	var (
		failureCount atomic.Int64
		rootState    []byte
		last         = options.Chain.Ledgers
		totalWork    = sumLoad(options.Chain, options.Start+1, last) + ledgerWork*float64(last-options.Start)
		finishedWork float64
		lakeConfig   = GetContractLakeConfig(GetPassphrase(options.Chain))
	)
	for sequence := options.Start; sequence < last && writerContext.Err() == nil; {
		first := sequence + 1
		sequence = min(first.Checkpoint(), last)
		checkpoint, err := closeCheckpoint(ctx, stream, sequence, observe)
		if err != nil {
			return 0, errors.Join(err, writers.Wait())
		}
		if checkpoint.Snapshot != nil {
			rootState = checkpoint.Snapshot.State
		}
		writers.Go(func() error {
			count, err := checkpoint.write(sink, &options.Chain)
			failureCount.Add(int64(count))
			return err
		})
		writers.Go(func() error { return writeLakeObjects(sink, lakeConfig, checkpoint.lakeLedgers) })
		finishedWork += sumLoad(options.Chain, first, sequence) + ledgerWork*float64(len(checkpoint.Ledgers))
		if progress != nil {
			progress(Progress{Ledger: sequence, LedgerCount: last, Fraction: min(1, finishedWork/totalWork)})
		}
	}
	if err := errors.Join(writers.Wait(), ctx.Err()); err != nil {
		return 0, err
	}
	return failureCount.Load(), writeContent(sink, archive.RootStatePath, func() []byte { return rootState })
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
