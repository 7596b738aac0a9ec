package segment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// maxUnprovenMetaBytes bounds the meta of earlier ledgers that a check holds. A forged span could have 32 blocks of maxBlockBytes.
var maxUnprovenMetaBytes = 16 << 20

// CheckOptions is what a check knows beyond the segment.
type CheckOptions struct {
	// History, if not nil, lets the check cover the rows that depend on earlier ledgers.
	History History
	// IsFull is true if the segment fills its aligned range, so that no other will replace it.
	IsFull bool
	// BuildsIndex asks for CheckResult.UploadPrefix, which is built in the same pass.
	BuildsIndex bool
}

// CheckResult is what a successful check has found.
type CheckResult struct {
	// UploadPrefix is what Writer.GetUploadPrefix returns for the segment.
	UploadPrefix []byte
}

// CheckContent is Check without options.
func (r *Reader) CheckContent(ctx context.Context) error {
	_, err := r.Check(ctx, CheckOptions{})
	return err
}

// Check rereads the whole segment and recomputes what it states: page
// checksums, the header chain from the start to the end boundary, transaction
// set, result set, bucket list and bucket hashes, the archive files and their rows,
// running digests and the receipt. A mismatch matches ErrCorrupt; an error of the History is passed on.
//
// An object needs CheckObject. The caller compares the receipt with its neighbors and with a trusted hash.
func (r *Reader) Check(ctx context.Context, options CheckOptions) (result CheckResult, err error) {
	c := &contentChecker{ctx: ctx, CheckOptions: options}
	if options.BuildsIndex {
		c.indexer = index.NewBuilder(r.info.NetworkID)
	}
	if err := r.checkContent(c); err != nil {
		return result, fmt.Errorf("check segment %s: %w", r.info.Receipt.Range, err)
	}
	if options.BuildsIndex {
		result.UploadPrefix, err = buildUploadPrefix(c.indexer)
	}
	return result, err
}

// contentChecker recomputes a segment's receipt.
type contentChecker struct {
	CheckOptions
	ctx    context.Context
	reader *Reader
	files  []fileRow // those not checked yet
	// indexer, if not nil, receives the ledgers and the buckets.
	indexer *index.Builder
	// spans is filled if a bucket is derived from ledgers.
	spans            spanTracker
	hasLedgerBuckets bool

	receipt       chain.Receipt
	runningDigest chain.Hash
	lastShadowed  chain.Sequence // the segment's newest ledger so far of a protocol with shadows, or 0
	state         *archive.State // of the previous checkpoint, if that ends in the segment
}

func (r *Reader) checkContent(c *contentChecker) error {
	ctx := c.ctx
	if _, _, err := CopyValidated(io.Discard, &contextReader{ctx: ctx, source: r.pages.openFile()}); err != nil {
		return err
	}
	files, err := r.readFileRows()
	if err != nil {
		return err
	}
	expected := &r.info.Receipt
	c.reader, c.files, c.runningDigest = r, files, r.footer.PreviousDigest
	c.hasLedgerBuckets = slices.ContainsFunc(files, func(row fileRow) bool { return row.kind == kindLedgerBucket })
	c.receipt = chain.Receipt{Range: expected.Range, Start: expected.Start, End: expected.Start}
	decoder := r.newDecoder()
	defer decoder.release()
	decoder.isChecking = true
	// Only an unfinished span refers to earlier ledgers.
	decoder.mayReuseMemory = func() bool { return c.spans.open == nil || c.spans.open.retainedBytes == 0 }
	var checkErr error
	err = decoder.visitLedgers(expected.Range, func(ledger chain.Ledger, summary Summary) bool {
		if checkErr = c.checkLedger(&ledger, summary); checkErr != nil {
			checkErr = newCorruptionError("ledger %d: %w", ledger.Sequence, checkErr)
		} else if ledger.Sequence.IsCheckpoint() {
			checkErr = c.checkFiles(&ledger)
		}
		return checkErr == nil
	})
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil || checkErr != nil:
		return errors.Join(err, checkErr)
	case len(c.files) > 0:
		return newCorruptionError("unexpected file %s", c.files[0].getFile().Path())
	case !c.receipt.Equal(expected):
		return newCorruptionError("receipt: stored %+v, recomputed %+v", *expected, c.receipt)
	}
	return nil
}

func (c *contentChecker) checkLedger(ledger *chain.Ledger, stored Summary) error {
	if ledger.PreviousHash != c.receipt.End.HeaderHash {
		return fmt.Errorf("previous hash: expected %s, actual %s", c.receipt.End.HeaderHash, ledger.PreviousHash)
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return err
	}
	transactions, err := archive.VerifyTransactionsRecord(&header, ledger.Transactions)
	if err != nil {
		return err
	}
	results, err := archive.VerifyResultsRecord(&header, ledger.Results)
	if err != nil {
		return err
	}
	if !bytes.Equal(transactions, ledger.Transactions) || !bytes.Equal(results, ledger.Results) {
		return errors.New("transactions or results are not in canonical form")
	}
	if ledger.Meta == nil && c.reader.info.Capabilities.Has(chain.CapabilityMeta) {
		return errors.New("meta is absent although the segment states that it has meta")
	}
	if err := c.spans.addLedger(ledger, ledger.Meta != nil && c.hasLedgerBuckets, c.indexer); err != nil {
		return err
	}
	if c.spans.open != nil {
		c.spans.open.limitRetainedMeta(maxUnprovenMetaBytes)
	}
	if HasShadows(header.Version) {
		c.lastShadowed = ledger.Sequence
	}
	c.runningDigest = chain.ComputeRunningDigest(c.runningDigest, ledger)
	if actual := (Summary{RunningDigest: c.runningDigest, CloseTime: header.CloseTime}); actual != stored {
		return fmt.Errorf("running digest and close time: stored %v, recomputed %v", stored, actual)
	}
	c.receipt.End = chain.Boundary{HeaderHash: ledger.Hash, StateHash: ledger.StateHash}
	c.receipt.CloseTime = header.CloseTime
	c.receipt.TransactionCount += uint64(archive.CountResults(results))
	if ledger.Sequence.IsCheckpoint() || ledger.Sequence == c.receipt.Range.Last {
		c.receipt.CheckpointDigests = append(c.receipt.CheckpointDigests, c.runningDigest)
	}
	return nil
}

// contextReader ends when ctx does, and records the failure of its source so
// that it is not mistaken for invalid content.
type contextReader struct {
	ctx    context.Context
	source io.Reader
	err    error
}

func (r *contextReader) Read(buffer []byte) (count int, err error) {
	if err = r.ctx.Err(); err == nil {
		count, err = r.source.Read(buffer)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}
