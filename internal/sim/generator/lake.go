package generator

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/chain"
)

// lakePartitionLedgers is the intended number of ledgers in one directory of a lake.
const lakePartitionLedgers = 64000

// GetLakeDirectory returns where the data lake of the chain in directory is kept, if it has one.
func GetLakeDirectory(directory string) string { return filepath.Join(directory, "lake") }

// NewLakeConfig returns the manifest of a simulated lake.
func NewLakeConfig(passphrase string, ledgersPerBatch int) datalake.Config {
	return datalake.NewConfig(passphrase, uint32(ledgersPerBatch), uint32(max(lakePartitionLedgers/ledgersPerBatch, 1)))
}

// HasLake reports whether directory holds a complete lake with the given manifest.
func HasLake(directory string, config datalake.Config) bool {
	data, err := os.ReadFile(filepath.Join(directory, datalake.ConfigPath))
	return err == nil && string(data) == string(config.Encode())
}

// WriteLakeBatch writes the batch of consecutive ledgers from first, each given as its LedgerCloseMeta.
func WriteLakeBatch(directory string, config datalake.Config, first chain.Sequence, records [][]byte) error {
	_, err := writeBytes(filepath.Join(directory, config.GetPath(first)), datalake.EncodeBatch(first, records))
	return err
}

// WriteLakeConfig writes the manifest, which marks a lake as complete.
func WriteLakeConfig(directory string, config datalake.Config) error {
	_, err := writeBytes(filepath.Join(directory, datalake.ConfigPath), config.Encode())
	return err
}

// GenerateLake closes the chain of manifest again and writes its meta into
// directory as a SEP-54 data lake. The last batch may be short. report, unless it is nil, receives the last closed ledger.
func GenerateLake(ctx context.Context, manifest *Manifest, directory string, ledgersPerBatch int, report func(chain.Sequence)) error {
	stream, err := OpenStream(ctx, StreamOptions{Chain: manifest.Chain, HasMeta: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	config := NewLakeConfig(manifest.Passphrase, ledgersPerBatch)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var records [][]byte
	for sequence := chain.Sequence(1); sequence <= manifest.Tip && err == nil; sequence++ {
		var closed ClosedLedger
		if closed, err = stream.CloseLedger(groupContext); err != nil || sequence < datalake.FirstLedger {
			continue
		}
		closed.Snapshot.Release()
		records = append(records, closed.Meta)
		if batch, complete := config.GetBatchRange(sequence), records; sequence == min(batch.Last, manifest.Tip) {
			group.Go(func() error { return WriteLakeBatch(directory, config, batch.First, complete) })
			if records = nil; report != nil {
				report(sequence)
			}
		}
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	return WriteLakeConfig(directory, config)
}
