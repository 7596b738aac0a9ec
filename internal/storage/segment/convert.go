package segment

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// Convert writes a segment of an earlier version in the present one, and
// returns the receipt, which the caller compares. createObject is that of WriterOptions.
func (r *Reader) Convert(ctx context.Context, output io.Writer, createObject func(ObjectID) (io.Writer, error)) (chain.Receipt, error) {
	receipt := &r.info.Receipt
	// Only version 1 stores all buckets, which a Writer needs. It also needs the whole checkpoint.
	if r.info.FormatVersion > 1 || receipt.Range.First != receipt.Range.First.CheckpointRange().First {
		return *receipt, r.transcode(ctx, output)
	}
	rows, err := r.readFileRows()
	if err != nil {
		return chain.Receipt{}, err
	}
	writer, err := NewWriter(output, WriterOptions{
		Engine: r.info.Engine, NetworkID: r.info.NetworkID, First: receipt.Range.First, Start: receipt.Start, CreateObject: createObject, SkipIndex: true,
	})
	if err != nil {
		return chain.Receipt{}, err
	}
	var batch chain.Batch
	for ledger, err := range r.ReadLedgers(receipt.Range) {
		batch.Ledgers = append(batch.Ledgers, ledger)
		if err == nil && ledger.Sequence.IsCheckpoint() {
			batch.Snapshot, err = r.readSnapshot(ctx, rows, ledger.Sequence)
		}
		if err == nil && (batch.Snapshot != nil || ledger.Sequence == receipt.Range.Last) {
			err, batch = cmp.Or(ctx.Err(), writer.Append(batch)), chain.Batch{}
		}
		if err != nil {
			return chain.Receipt{}, err
		}
	}
	return writer.Finish()
}

func (r *Reader) readSnapshot(ctx context.Context, rows []fileRow, checkpoint chain.Sequence) (snapshot *chain.Snapshot, err error) {
	snapshot = new(chain.Snapshot)
	for i := 0; i < len(rows) && err == nil; i++ {
		switch row := &rows[i]; {
		case row.checkpoint != checkpoint || (row.kind != kindState && row.kind < kindBucket):
		case row.kind == kindState:
			snapshot.State, err = r.readExtent(row.extent)
		case row.kind == kindBucket:
			bucket := &inlineBucket{ctx: ctx, reader: r, row: row}
			bucket.sizeBytes, err = bucket.WriteTo(io.Discard)
			snapshot.NewBuckets = append(snapshot.NewBuckets, bucket)
		default:
			err = fmt.Errorf("convert bucket %s: it is not stored in the segment", row.hash)
		}
	}
	return snapshot, err
}

// inlineBucket is a chain.Bucket that is stored in a segment.
type inlineBucket struct {
	ctx       context.Context
	reader    *Reader
	row       *fileRow
	sizeBytes int64
}

func (b *inlineBucket) Hash() chain.Hash { return b.row.hash }
func (b *inlineBucket) SizeBytes() int64 { return b.sizeBytes }
func (b *inlineBucket) Release()         {}

func (b *inlineBucket) WriteTo(output io.Writer) (sizeBytes int64, err error) {
	err = DecodeFile(b.openStored(), func(content io.Reader) (err error) {
		sizeBytes, err = io.Copy(output, content)
		return err
	})
	return sizeBytes, err
}

func (b *inlineBucket) openStored() io.Reader {
	return &contextReader{ctx: b.ctx, source: b.reader.openExtent(b.row.extent)}
}

// canCopyStored reports whether the stored bytes are those that writeBucket would produce.
func (b *inlineBucket) canCopyStored() bool { return b.sizeBytes <= archive.MaxSerialBucketBytes }
