package main

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// minimumWork is what any node must do to sync a chain. Byte counts are uncompressed unless they say otherwise.
type minimumWork struct {
	Transactions float64
	// ApplySeconds is the CPU time of one transaction, from measureApply.
	ApplySeconds  float64
	Signatures    float64
	HashedBytes   float64 // SHA-256 input with its padding
	InflatedBytes float64
	DeflatedBytes float64
	MetaBytes     float64
	MirrorBytes   float64 // compressed, as the scenario report defines the bytes needed
	ArchiveBytes  float64 // compressed
}

// rateInputs is data of the chain on which the compression rates are measured.
type rateInputs struct{ inflate, deflate, meta [][]byte }

const (
	fileSampleCount = 64
	maxSampleBytes  = 512 << 10
)

// archiveFile is a gzip file of the archive.
type archiveFile struct {
	path       string
	plainBytes int64
	level      int // of a bucket: the lowest that holds it
}

// countWork reads the sizes of all archive files, and replays a sample for what the archive does not show.
func countWork(ctx context.Context, o *options, description *scenario.Scenario, manifest *generator.Manifest) (*minimumWork, *rateInputs, error) {
	directory := generator.GetArchiveDirectory(o.chainDirectory)
	counts := make([]uint64, manifest.Tip.LastCheckpoint().CheckpointIndex()+1)
	for index := range counts {
		counts[index] = uint64(manifest.Checkpoints[index].Transactions)
	}
	stored, err := listFiles(directory, len(counts))
	if err != nil {
		return nil, nil, err
	}
	reference := &checker.Reference{ArchiveDirectory: directory, Passphrase: manifest.Passphrase}
	neededPaths, err := reference.ListNeededFiles(ctx, counts, description.Cluster.Workers)
	if err != nil {
		return nil, nil, err
	}
	neededBytes, err := reference.ComputeBytesNeeded(ctx, counts, description.Cluster.Workers)
	if err != nil {
		return nil, nil, err
	}
	sample, err := replaySample(ctx, directory, filepath.Join(o.workDirectory, "buckets"), manifest)
	if err != nil {
		return nil, nil, err
	}
	ledgers, transactions := float64(manifest.Tip), float64(manifest.TransactionCount)
	work := &minimumWork{
		Transactions: transactions,
		ApplySeconds: sample.applySeconds,
		Signatures:   float64(manifest.SignatureCount) - transactions*sample.outerSignatures,
		HashedBytes:  ledgers*hashedBytesPerLedger + transactions*sample.hashedBytes,
		MetaBytes:    ledgers*metaBytesPerLedger + transactions*sample.metaBytes,
		MirrorBytes:  float64(neededBytes),
		ArchiveBytes: float64(manifest.ArchiveBytes),
	}
	work.HashedBytes += work.MetaBytes // for content_digest
	var fetched []archiveFile
	for _, file := range stored {
		work.DeflatedBytes += float64(file.plainBytes)
		if file.level >= sampledLevelCount {
			work.HashedBytes += float64(file.plainBytes)
		}
		if neededPaths[file.path] {
			fetched = append(fetched, file)
			work.InflatedBytes += float64(file.plainBytes)
			if parsed, _ := archive.ParsePath(file.path); parsed.Category == archive.CategoryBucket {
				work.HashedBytes += float64(file.plainBytes)
			}
		}
	}
	inputs := &rateInputs{meta: sample.meta}
	if inputs.inflate, err = readFileSample(directory, fetched, work.InflatedBytes); err == nil {
		inputs.deflate, err = readFileSample(directory, stored, work.DeflatedBytes)
	}
	return work, inputs, err
}

// listFiles returns every gzip file of the archive, once.
func listFiles(directory string, checkpointCount int) ([]archiveFile, error) {
	getCheckpoint := func(index int) chain.Sequence { return chain.SegmentSize(chain.CheckpointLedgers).Range(index).Last }
	states := make([]*archive.State, checkpointCount)
	err := runInParallel(checkpointCount, func(index int) error {
		content, err := os.ReadFile(filepath.Join(directory, archive.GetCheckpointPath(archive.CategoryHistory, getCheckpoint(index))))
		if err == nil {
			states[index], err = archive.ParseState(content)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var files []archiveFile
	isListed := map[chain.Hash]bool{{}: true}
	for index, state := range states {
		for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults} {
			files = append(files, archiveFile{path: archive.GetCheckpointPath(category, getCheckpoint(index))})
		}
		for level, buckets := range state.Levels {
			for _, hash := range []chain.Hash{buckets.Curr, buckets.Snap, buckets.Next.Output} {
				if !isListed[hash] {
					isListed[hash], files = true, append(files, archiveFile{path: archive.GetBucketPath(hash), level: level})
				}
			}
		}
	}
	return files, runInParallel(len(files), func(index int) (err error) {
		files[index].plainBytes, err = readPlainSize(filepath.Join(directory, files[index].path))
		return err
	})
}

// readPlainSize returns the size in a gzip trailer, which is correct below 4 GiB.
func readPlainSize(path string) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var sizeBytes uint32
	if _, err = file.Seek(-4, io.SeekEnd); err == nil {
		err = binary.Read(file, binary.LittleEndian, &sizeBytes)
	}
	return int64(sizeBytes), err
}

// readFileSample returns the start of files chosen with a probability proportional to their size.
func readFileSample(directory string, files []archiveFile, totalBytes float64) ([][]byte, error) {
	files = slices.Clone(files)
	slices.SortStableFunc(files, func(a, b archiveFile) int { return int(a.plainBytes - b.plainBytes) })
	var sample [][]byte
	var passedBytes float64
	for _, file := range files {
		for passedBytes += float64(file.plainBytes); passedBytes > totalBytes*(float64(len(sample))+0.5)/fileSampleCount; {
			err := generator.DirectorySource{directory}.ReadCompressedFile(context.Background(), file.path, func(reader io.Reader) error {
				content, err := io.ReadAll(io.LimitReader(reader, maxSampleBytes))
				sample = append(sample, content)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return sample, nil
}

// runInParallel calls run for each index below count, on all cores.
func runInParallel(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
