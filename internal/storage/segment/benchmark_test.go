package segment_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
)

func BenchmarkSegment(b *testing.B) {
	for _, load := range []struct {
		name                  string
		transactionsPerLedger float64
	}{{"empty", 0}, {"mean=13", 13}, {"mean=300", 300}} {
		source := newReplayedChain(b, 255, load.transactionsPerLedger)
		file, reader := source.WriteSegment(b, source.GetRange()), source.OpenSegment(b, source.GetRange())
		// runPerItem reports time per transaction, or per ledger if there are none.
		itemCount := float64(max(reader.Info().Receipt.TransactionCount, 255))
		runPerItem := func(name string, operation func() error) {
			b.Run(load.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, operation())
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/itemCount, "ns/item")
				b.ReportMetric(float64(len(file))/itemCount, "file-B/item")
			})
		}
		runPerItem("write", func() error {
			writer, err := segment.NewWriter(io.Discard, source.GetWriterOptions(1))
			for checkpoint := chain.Sequence(63); err == nil && checkpoint <= 255; checkpoint += 64 {
				err = writer.Append(source.GetBatch(checkpoint.CheckpointRange()))
			}
			if err == nil {
				_, err = writer.Finish()
			}
			return err
		})
		runPerItem("index", func() error {
			builder := index.NewBuilder(source.NetworkID)
			for i := range source.Ledgers {
				require.NoError(b, builder.AddLedger(&source.Ledgers[i]))
			}
			return builder.Finish(io.Discard)
		})
		runPerItem("validate", func() error {
			_, _, err := segment.CopyValidated(io.Discard, bytes.NewReader(file))
			return err
		})
		runPerItem("scan", func() error {
			return reader.VisitLedgers(source.GetRange(), func(*segment.LocatedLedger) bool { return true })
		})
		runPerItem("check", func() error { return reader.CheckContent(b.Context()) })

		b.Run(load.name+"/read-transaction", func(b *testing.B) {
			hashes := make([]chain.Hash, 256)
			for _, ledger := range source.Ledgers {
				if transactions, _ := ledgerview.GetTransactions(&ledger, source.NetworkID); len(transactions) > 0 {
					hashes[ledger.Sequence] = transactions[len(transactions)/2].Hash
				}
			}
			for sequence := chain.Sequence(1); b.Loop(); sequence = sequence%255 + 1 {
				_, err := reader.ReadExcerpt(sequence, &ledgerview.Selection{Hash: hashes[sequence], MetaScope: ledgerview.MetaOfAll}, nil)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkDerive derives the files of one checkpoint that a segment does not store.
func BenchmarkDerive(b *testing.B) {
	source := newReplayedChain(b, 127, 300)
	reader := source.OpenSegment(b, source.GetRange())
	state, err := archive.ParseState(source.Snapshots[127].State)
	require.NoError(b, err)
	for name, file := range map[string]archive.File{
		"bucket":  {Category: archive.CategoryBucket, Bucket: state.Levels[2].Curr},
		"results": {Category: archive.CategoryResults, Checkpoint: 127},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if derived, err := reader.OpenFile(file); err != nil || derived.Derived == nil {
					b.Fatalf("%s is not derived; error %v", file.Path(), err)
				}
			}
		})
	}
}
