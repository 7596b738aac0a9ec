// Package lake writes the meta of a generated chain as a SEP-54 data lake.
package lake

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// lakePartitionLedgers is the intended number of ledgers in one directory of a lake.
const lakePartitionLedgers = 64000

// GetDirectory returns where the data lake of the chain in directory is kept, if it has one.
func GetDirectory(directory string) string { return filepath.Join(directory, "lake") }

// NewConfig returns the manifest of a simulated lake.
func NewConfig(passphrase string, ledgersPerBatch int) sep54.Config {
	return sep54.NewConfig(passphrase, uint32(ledgersPerBatch), uint32(max(lakePartitionLedgers/ledgersPerBatch, 1)))
}

// IsComplete reports whether directory holds a complete lake with the given manifest.
func IsComplete(directory string, config sep54.Config) bool {
	data, err := os.ReadFile(filepath.Join(directory, sep54.ConfigPath))
	return err == nil && string(data) == string(config.Encode())
}

// WriteBatch writes the batch of consecutive ledgers from first, each given as its LedgerCloseMeta.
func WriteBatch(directory string, config sep54.Config, first chain.Sequence, records [][]byte) error {
	_, err := generator.WriteBytes(filepath.Join(directory, config.GetPath(first)), sep54.EncodeBatch(first, records))
	return err
}

// WriteConfig writes the manifest, which marks a lake as complete.
func WriteConfig(directory string, config sep54.Config) error {
	_, err := generator.WriteBytes(filepath.Join(directory, sep54.ConfigPath), config.Encode())
	return err
}

// Generate closes the chain of manifest again and writes its meta into
// directory as a SEP-54 data lake. The last batch may be short. report, unless it is nil, receives the last closed ledger.
func Generate(ctx context.Context, manifest *generator.Manifest, directory string, ledgersPerBatch int, report func(chain.Sequence)) error {
	stream, err := generator.OpenStream(ctx, generator.StreamOptions{Chain: manifest.Chain, HasMeta: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	config := NewConfig(manifest.Passphrase, ledgersPerBatch)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var records [][]byte
	for sequence := chain.Sequence(1); sequence <= manifest.Tip && err == nil; sequence++ {
		var closed generator.ClosedLedger
		if closed, err = stream.CloseLedger(groupContext); err != nil || sequence < sep54.FirstLedger {
			continue
		}
		closed.Snapshot.Release()
		records = append(records, closed.Meta)
		if batch, complete := config.GetBatchRange(sequence), records; sequence == min(batch.Last, manifest.Tip) {
			group.Go(func() error { return WriteBatch(directory, config, batch.First, complete) })
			if records = nil; report != nil {
				report(sequence)
			}
		}
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	return WriteConfig(directory, config)
}
