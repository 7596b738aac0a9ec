package main

import (
	"context"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

const (
	windowCount = 16
	// The archive holds every bucket from level 4 on. The levels below it turn over in windowLedgers.
	sampledLevelCount = 4
	windowLedgers     = 128

	// hashedBytesPerLedger is the header, the transaction set's prefix, level 0 and the list of levels.
	hashedBytesPerLedger = 384 + 64 + 128 + 384
	metaBytesPerLedger   = 420
	// signaturePayloadPrefixBytes is the network ID.
	signaturePayloadPrefixBytes = 32
	decoratedSignatureBytes     = 72
	// bucketRecordPrefixBytes is the record mark and the entry type.
	bucketRecordPrefixBytes = 8
	metaBlockBytes          = 64 << 10
)

// replayedSample holds means for one transaction, and blocks of meta.
type replayedSample struct {
	// outerSignatures are those of fee bumps, which stellar-core does not check in replay.
	outerSignatures float64
	// hashedBytes covers the transaction's hashes, the sets, and the buckets below sampledLevelCount.
	hashedBytes  float64
	metaBytes    float64
	applySeconds float64
	meta         [][]byte
}

// replaySample replays windows that divide the chain's transactions equally.
func replaySample(ctx context.Context, archiveDirectory, bucketDirectory string, manifest *generator.Manifest) (*replayedSample, error) {
	buckets, err := bucketlist.OpenDirectory(bucketDirectory, bucketlist.DirectoryOptions{})
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(bucketDirectory)
	var starts []chain.Sequence
	var passedCount int64
	for index, counts := range manifest.Checkpoints {
		for passedCount += int64(counts.Transactions); 2*windowCount*passedCount > manifest.TransactionCount*int64(2*len(starts)+1); {
			latestStart := max(int(manifest.Tip.LastCheckpoint())-windowLedgers, 0)
			starts = append(starts, max(chain.Sequence(min(index*chain.CheckpointLedgers, latestStart)).LastCheckpoint(), chain.CheckpointLedgers-1))
		}
	}
	windows := make([]replayedSample, len(starts))
	err = runInParallel(len(starts), func(index int) error {
		source := generator.DirectorySource{archiveDirectory}
		start, err := source.ReadHeader(ctx, starts[index])
		if err != nil {
			return err
		}
		ledgers, err := replayWindow(ctx, source, buckets, manifest, start)
		if err != nil {
			return err
		}
		if windows[index].applySeconds, err = measureApply(ctx, source, buckets, manifest.Passphrase, start, ledgers); err != nil {
			return err
		}
		return windows[index].countLedgers(ledgers)
	})
	sample := &replayedSample{}
	for _, window := range windows {
		sample.outerSignatures += window.outerSignatures / windowCount
		sample.hashedBytes += window.hashedBytes / windowCount
		sample.metaBytes += window.metaBytes / windowCount
		sample.applySeconds += window.applySeconds / windowCount
		sample.meta = append(sample.meta, window.meta...)
	}
	return sample, err
}

// replayWindow closes up to windowLedgers ledgers after header, a checkpoint ledger.
func replayWindow(ctx context.Context, source generator.DirectorySource, buckets *bucketlist.Directory, manifest *generator.Manifest, header *chain.Ledger) (ledgers []chain.Ledger, err error) {
	start := header.Sequence
	session, err := replay.NewEngine(replay.Options{Passphrase: manifest.Passphrase, Buckets: buckets}, source).Open(ctx, header)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	last := min(start+windowLedgers, manifest.Tip.LastCheckpoint())
	for checkpoint := (start + 1).Checkpoint(); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		var input []chain.Ledger
		err := source.ReadCompressedFile(ctx, archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), func(content io.Reader) (err error) {
			if input, err = archive.ReadHeaders(content, checkpoint, nil); err != nil {
				return err
			}
			return source.ReadCompressedFile(ctx, archive.GetCheckpointPath(archive.CategoryTransactions, checkpoint), func(content io.Reader) error {
				return archive.ReadTransactions(content, input)
			})
		})
		if err != nil {
			return nil, err
		}
		batch, err := session.Advance(ctx, input, last)
		if err != nil {
			return nil, err
		}
		batch.Snapshot.Release()
		ledgers = append(ledgers, batch.Ledgers...)
	}
	return ledgers, nil
}

// addPadding returns the bytes that SHA-256 processes for a message.
func addPadding(messageBytes int) float64 { return float64((messageBytes + 9 + 63) / 64 * 64) }

func (s *replayedSample) countLedgers(ledgers []chain.Ledger) error {
	var transactionCount float64
	var meta []byte
	changes := make([]map[string][]byte, len(ledgers))
	for index, ledger := range ledgers {
		envelopes, err := archive.AppendEnvelopes(nil, ledger.Transactions)
		if err != nil {
			return err
		}
		for _, encoded := range envelopes {
			var envelope xdr.TransactionEnvelope
			if err := xdr.SafeUnmarshal(encoded, &envelope); err != nil {
				return err
			}
			// The envelope's hash decides the apply order, and the payload's is signed.
			payloadBytes := signaturePayloadPrefixBytes + len(encoded) - decoratedSignatureBytes*len(envelope.Signatures())
			s.hashedBytes += addPadding(len(encoded)) + addPadding(payloadBytes)
			if envelope.IsFeeBump() {
				s.outerSignatures += float64(len(envelope.FeeBumpSignatures()))
				s.hashedBytes += addPadding(payloadBytes)
			}
		}
		transactionCount += float64(len(envelopes))
		s.hashedBytes += float64(len(ledger.Transactions) + len(ledger.Results))
		s.metaBytes += float64(len(ledger.Meta) - metaBytesPerLedger)
		if len(meta) < maxSampleBytes {
			meta = append(meta, ledger.Meta...)
		}
		if changes[index], err = ledgerview.GetFinalEntries(ledger.Meta, func([]byte) bool { return true }); err != nil {
			return err
		}
	}
	s.hashedBytes += float64(countMergedBytes(changes))
	transactionCount = max(transactionCount, 1)
	s.outerSignatures, s.hashedBytes, s.metaBytes = s.outerSignatures/transactionCount, s.hashedBytes/transactionCount, s.metaBytes/transactionCount
	s.meta = slices.Collect(slices.Chunk(meta, metaBlockBytes))
	return nil
}

// countMergedBytes returns the size of the distinct buckets that the levels below
// sampledLevelCount hold while each ledger's changes enter an empty list. Level i
// receives a bucket 4 times (level 0: twice) before it spills. The first becomes
// the level unchanged, so only level 0 has to hash it.
func countMergedBytes(incoming []map[string][]byte) (totalBytes int) {
	for level, arrivalCount := range [sampledLevelCount]int{2, 4, 4, 4} {
		var spilled []map[string][]byte
		for arrivals := range slices.Chunk(incoming, arrivalCount) {
			bucket := map[string][]byte{}
			for index, arrival := range arrivals {
				if maps.Copy(bucket, arrival); len(arrival) == 0 || level > 0 && index == 0 {
					continue
				}
				for key, entry := range bucket {
					totalBytes += bucketRecordPrefixBytes + max(len(key), len(entry))
				}
			}
			spilled = append(spilled, bucket)
		}
		incoming = spilled
	}
	return totalBytes
}
