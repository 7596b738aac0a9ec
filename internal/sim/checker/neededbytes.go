package checker

import (
	"context"
	"os"
	"path/filepath"

	"ledgersync/internal/stellar/chain"
)

// ListNeededFiles returns the paths that a sync needs from the mirrors: every header file, each transactions
// file with a ledger before r.FirstMetaLedger, and the distinct snapshot files at the boundaries that
// divide the transactions equally among workerCount workers. transactionCounts
// has one element for each checkpoint in r.ArchiveDirectory.
func (r *Reference) ListNeededFiles(ctx context.Context, transactionCounts []uint64, workerCount int) (map[string]bool, error) {
	var total, before uint64
	for _, count := range transactionCounts {
		total += count
	}
	paths := map[string]bool{}
	nextWorker := uint64(1)
	for index, count := range transactionCounts {
		checkpoint := chain.SegmentSize(chain.CheckpointLedgers).Range(index).Last
		paths[getCheckpointPath("ledger", checkpoint)] = true
		if r.FirstMetaLedger == 0 || checkpoint.CheckpointRange().First < r.FirstMetaLedger {
			paths[getCheckpointPath("transactions", checkpoint)] = true
		}
		before += count
		// A worker starts after the first checkpoint that completes the shares of those before it.
		for ; total > 0 && nextWorker < uint64(workerCount) && before*uint64(workerCount) >= total*nextWorker; nextWorker++ {
			buckets, err := r.listBuckets(ctx, checkpoint)
			if err != nil {
				return nil, err
			}
			for _, path := range append(buckets, getCheckpointPath("history", checkpoint)) {
				paths[path] = true
			}
		}
	}
	delete(paths, "")
	return paths, nil
}

// ComputeBytesNeeded returns the total size of the files of ListNeededFiles.
func (r *Reference) ComputeBytesNeeded(ctx context.Context, transactionCounts []uint64, workerCount int) (int64, error) {
	paths, err := r.ListNeededFiles(ctx, transactionCounts, workerCount)
	if err != nil {
		return 0, err
	}
	var neededBytes int64
	for path := range paths {
		info, err := os.Stat(filepath.Join(r.ArchiveDirectory, path))
		if err != nil {
			return 0, err
		}
		neededBytes += info.Size()
	}
	return neededBytes, nil
}
