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

// CheckContent rereads the whole segment and recomputes what it states: page
// checksums, the header chain from the start to the end boundary, transaction
// set, result set, bucket list and bucket hashes, the archive files, running
// digests and the receipt. A mismatch matches ErrCorrupt.
//
// It cannot see beyond the segment file: an object needs CheckObject, and a merge of
// earlier buckets is proven when it is derived. The caller compares the receipt with its
// neighbors and with a trusted hash.
func (r *Reader) CheckContent(ctx context.Context) error {
	return r.runChecker(contentChecker{ctx: ctx})
}

// CheckForUpload is CheckContent, and builds in the same pass what Writer.GetUploadPrefix returns. If other
// evidence proves the meta, skipsDerivations leaves the buckets that follow from it to be proven when they are served.
func (r *Reader) CheckForUpload(ctx context.Context, skipsDerivations bool) (uploadPrefix []byte, err error) {
	indexer := index.NewBuilder(r.info.NetworkID)
	if err := r.runChecker(contentChecker{ctx: ctx, indexer: indexer, skipsDerivations: skipsDerivations}); err != nil {
		return nil, err
	}
	return buildUploadPrefix(indexer)
}

func (r *Reader) runChecker(c contentChecker) error {
	if err := r.checkContent(c); err != nil {
		return fmt.Errorf("check segment %s: %w", r.info.Receipt.Range, err)
	}
	return nil
}

// contentChecker recomputes a segment's receipt.
type contentChecker struct {
	ctx    context.Context
	reader *Reader
	files  []fileRow // those not checked yet
	// indexer, if not nil, receives the ledgers and the buckets.
	indexer          *index.Builder
	skipsDerivations bool

	receipt       chain.Receipt
	runningDigest chain.Hash
	spans         spanTracker
	version       uint32         // the protocol of the newest ledger
	state         *archive.State // of the previous checkpoint, if that ends in the segment
}

func (r *Reader) checkContent(c contentChecker) error {
	ctx := c.ctx
	file := io.NewSectionReader(r.pages.file, 0, r.pages.fileBytes)
	if _, _, err := CopyValidated(io.Discard, &contextReader{ctx: ctx, source: file}); err != nil {
		return err
	}
	files, err := r.readFileRows()
	if err != nil {
		return err
	}
	expected := &r.info.Receipt
	c.reader, c.files, c.runningDigest = r, files, r.footer.PreviousDigest
	c.receipt = chain.Receipt{Range: expected.Range, Start: expected.Start, End: expected.Start}
	var checkErr error
	err = r.visitLedgers(expected.Range, func(ledger chain.Ledger, summary Summary) bool {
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
	if err := c.spans.addLedger(ledger, ledger.Meta != nil && !c.skipsDerivations, c.indexer); err != nil {
		return err
	}
	c.version = header.Version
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

// checkFiles checks the files of the checkpoint that ends with last.
func (c *contentChecker) checkFiles(last *chain.Ledger) error {
	count := 0
	for count < len(c.files) && c.files[count].checkpoint == last.Sequence {
		if min(c.files[count].kind, kindBucket) != min(fileKind(count), kindBucket) {
			return newCorruptionError("unexpected file %s", c.files[count].getFile().Path())
		}
		count++
	}
	if count < int(kindBucket) {
		return newCorruptionError("checkpoint %d has only %d files", last.Sequence, count)
	}
	files := c.files[:count]
	c.files = c.files[count:]

	// The hash of last proves these files, as it proves the ledger blocks.
	var ledgers []chain.Ledger
	var buckets []chain.Hash
	for i := int(kindHeaders); i < len(files); i++ {
		if files[i].kind >= kindBucket {
			if buckets = append(buckets, files[i].hash); c.indexer != nil {
				c.indexer.AddBucket(files[i].hash, last.Sequence)
			}
		}
		if files[i].isDerived() || files[i].kind > kindBucket {
			continue
		}
		err := c.decodeFile(&files[i], func(content io.Reader) (err error) {
			switch files[i].kind {
			case kindHeaders:
				ledgers, err = archive.ReadHeaders(content, last.Sequence, &chain.Anchor{Ledger: last.Sequence, Hash: last.Hash})
			case kindTransactions:
				err = archive.ReadTransactions(content, ledgers)
			case kindResults:
				err = archive.ReadResults(content, ledgers)
			case kindBucket:
				_, err = io.Copy(io.Discard, archive.NewBucketReader(content, files[i].hash))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := c.checkState(&files[kindState], last, buckets); err != nil {
		return err
	}
	for i := int(kindBucket); i < len(files); i++ {
		if err := c.checkDerivation(&files[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkDerivation checks a bucket of c.state that is not stored.
func (c *contentChecker) checkDerivation(row *fileRow) error {
	const minProtocolWithoutShadows = 12
	switch row.kind {
	case kindLedgerBucket:
		if c.skipsDerivations {
			return nil
		}
		source := c.spans.findSpan(c.state, row.hash)
		if source.ledgers != row.getLedgers() {
			return newCorruptionError("%s is derived from ledgers %s, expected %s", row.getFile().Path(), row.getLedgers(), source.ledgers)
		}
		content, err := source.getContent()
		if err != nil {
			return newCorruptionError("%s: %w", row.getFile().Path(), err)
		}
		return checkLedgerBucket(row, content)
	case kindMergedBucket:
		if level := int(row.offset); c.version < minProtocolWithoutShadows || !isMergeOfPrevious(c.state, level) || c.state.Levels[level].Curr != row.hash {
			return newCorruptionError("%s is not a merge into level %d at checkpoint %d", row.getFile().Path(), level, row.checkpoint)
		}
	}
	return nil
}

// checkState checks a state file and that buckets are exactly its new ones. For
// the segment's first checkpoint the previous state is unknown, unless it starts
// at genesis, so there buckets need only be referenced.
func (c *contentChecker) checkState(file *fileRow, last *chain.Ledger, buckets []chain.Hash) error {
	content, err := c.reader.readExtent(file.extent)
	if err != nil {
		return err
	}
	state, err := archive.VerifyState(content, last)
	if err != nil {
		return newCorruptionError("%s: %w", file.getFile().Path(), err)
	}
	expected := state.ListNewBuckets(c.state)
	if c.state == nil && last.Sequence.CheckpointIndex() > 0 {
		expected = slices.DeleteFunc(expected, func(hash chain.Hash) bool { return !slices.Contains(buckets, hash) })
	}
	if !slices.Equal(expected, buckets) {
		return newCorruptionError("new buckets of checkpoint %d: expected %v, actual %v", last.Sequence, expected, buckets)
	}
	c.state = state
	return nil
}

// decodeFile passes the uncompressed content of a stored file to check.
func (c *contentChecker) decodeFile(file *fileRow, check func(io.Reader) error) error {
	source := &contextReader{ctx: c.ctx, source: c.reader.openExtent(file.extent)}
	err := DecodeFile(source, check)
	if source.err != nil {
		return source.err
	}
	if err != nil {
		return newCorruptionError("%s: %w", file.getFile().Path(), err)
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
