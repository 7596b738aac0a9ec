package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

var errFinished = errors.New("segment writer is finished")

// checkpointCategories maps the kinds below kindBucket to their categories.
var checkpointCategories = [...]archive.Category{
	kindState:        archive.CategoryHistory,
	kindHeaders:      archive.CategoryLedger,
	kindTransactions: archive.CategoryTransactions,
	kindResults:      archive.CategoryResults,
}

// WriterOptions describes the segment to write.
type WriterOptions struct {
	Engine    string
	NetworkID chain.Hash
	First     chain.Sequence
	// Start is the boundary after ledger First-1, or zero for genesis.
	Start chain.Boundary
	// Earlier holds the closed ledgers of First's checkpoint before First. They
	// enter the running digest and the checkpoint's files.
	Earlier []chain.Ledger
	// PreviousDigest, unless zero, is the running digest of ledger First-1. Earlier then needs no Meta.
	PreviousDigest chain.Hash
	// CreateObject returns the output of a large bucket's object, which is complete when the calling
	// Append returns. If CreateObject is nil, such a bucket is stored within the segment.
	CreateObject func(ObjectID) (io.Writer, error)
	// DeferObject, if not nil, receives the function that writes such an object, which Append then does not wait for. The caller keeps the bucket until it returns.
	DeferObject func(write func() error)
	// ReferenceObject is called instead for a stored chain.RemoteBucket. It reports whether that needs an object, which the caller has another
	// process make. Such a bucket must be loaded before Finish, and any other at once. It may be nil if no remote bucket is appended.
	ReferenceObject func(chain.RemoteBucket) (needsObject bool, _ error)
	// IsTemporary marks a segment at the tip, which a full one will replace. It stores no bucket
	// that is a merge of others, so a large bucket does not delay its ledgers.
	IsTemporary bool
	// SkipIndex saves the work for GetUploadPrefix, which then must not be called.
	SkipIndex bool
	// MaxRetainedMetaBytes, unless 0, bounds the meta that is kept to derive buckets, which is otherwise that of 32 ledgers.
	// It does not affect the bytes, so it does not cover the 8 MiB of the open block.
	MaxRetainedMetaBytes int
	// Concurrency is the number of goroutines that hash, index and compress within
	// one Append; below 2, the caller's goroutine does. It does not affect the bytes.
	Concurrency int
}

// Writer streams one segment. It retains the ledgers of one checkpoint, the
// index entries and the tables. It is not safe for concurrent use. After an
// error, every call returns that error. An abandoned Writer needs no cleanup.
type Writer struct {
	options WriterOptions
	pages   *pageWriter
	indexer *index.Builder
	footer  footer // End and Last describe the newest ledger
	err     error

	checkpoint []chain.Ledger // the open checkpoint, from its first ledger
	// The ledgers of the open block are the last of checkpoint, and are not written yet.
	block blockCutter
	// applyIndexes has Trace.ApplyIndexes, or nil, for each ledger of the open block.
	applyIndexes [][]int32

	runningDigest chain.Hash
	ledgerRows    []ledgerRow
	fileRows      []fileRow
	// remoteObjects holds the buckets whose rows get their sizes in Finish, by the index of the row.
	remoteObjects map[int]chain.RemoteBucket
	provenance    []chain.Provenance
	lastUnproven  chain.Sequence // the newest ledger whose state does not follow from its meta
	spans         spanTracker
	// scanning counts the task that fills indexer and spans. Tasks that read spans wait for it.
	scanning sync.WaitGroup
}

// NewWriter returns a Writer that writes to output in pieces of 256 KiB.
func NewWriter(output io.Writer, options WriterOptions) (*Writer, error) {
	if options.First == 0 || len(options.Engine) > engineNameBytes {
		return nil, fmt.Errorf("create segment: invalid first ledger %d or engine %q", options.First, options.Engine)
	}
	checkpointStart := options.First.CheckpointRange().First
	if expected := int(options.First - checkpointStart); len(options.Earlier) != expected {
		return nil, fmt.Errorf("create segment at ledger %d: it has %d earlier ledgers, expected %d", options.First, len(options.Earlier), expected)
	}
	digest := options.PreviousDigest
	for i := range options.Earlier {
		ledger, nextPreviousHash := &options.Earlier[i], options.Start.HeaderHash
		if i+1 < len(options.Earlier) {
			nextPreviousHash = options.Earlier[i+1].PreviousHash
		}
		if ledger.Sequence != checkpointStart+chain.Sequence(i) || ledger.Hash != nextPreviousHash {
			return nil, fmt.Errorf("create segment at ledger %d: earlier ledger %d does not lead to the start boundary", options.First, ledger.Sequence)
		}
		if options.PreviousDigest.IsZero() {
			digest = chain.ComputeRunningDigest(digest, ledger)
		}
	}
	w := &Writer{
		options: options, pages: newPageWriter(output, options.First), checkpoint: slices.Clone(options.Earlier), runningDigest: digest,
		footer: footer{Capabilities: chain.CapabilityMeta, baseFooter: baseFooter{
			NetworkID: options.NetworkID, Start: options.Start, End: options.Start, PreviousDigest: digest,
			Last: options.First - 1, Identity: newIdentity(options.First),
		}},
	}
	if w.options.Earlier = nil; !options.SkipIndex {
		w.indexer = index.NewBuilder(options.NetworkID)
	}
	copy(w.footer.Engine[:], options.Engine)
	_, err := w.pages.Write(appendStruct(nil, w.footer.Identity))
	return w, err
}

// SetConcurrency replaces WriterOptions.Concurrency for the following calls.
func (w *Writer) SetConcurrency(concurrency int) { w.options.Concurrency = concurrency }

// Append writes the next ledgers. It has read the buckets of batch when it
// returns, and does not release them. How ledgers are divided into batches does
// not affect the bytes.
func (w *Writer) Append(batch chain.Batch) error {
	if w.err == nil && len(batch.Ledgers) > 0 {
		if err := w.appendBatch(batch); err != nil {
			w.err = fmt.Errorf("write ledgers %d..%d to segment: %w", batch.Ledgers[0].Sequence, batch.Ledgers[len(batch.Ledgers)-1].Sequence, err)
		}
	}
	return w.err
}

func (w *Writer) appendBatch(batch chain.Batch) error {
	ledgers := batch.Ledgers
	last := ledgers[len(ledgers)-1].Sequence
	switch {
	case ledgers[0].Sequence.Checkpoint() != last.Checkpoint():
		return errors.New("batch spans checkpoints")
	case last.IsCheckpoint() != (batch.Snapshot != nil):
		return errors.New("batch must have a snapshot exactly if it ends a checkpoint")
	case len(w.ledgerRows)+len(ledgers) > MaxLedgerCount:
		return fmt.Errorf("segment exceeds the limit of %d ledgers", MaxLedgerCount)
	}
	// Tasks hold slices of both, so neither may be reallocated below.
	w.ledgerRows, w.checkpoint = slices.Grow(w.ledgerRows, len(ledgers)), slices.Grow(w.checkpoint, len(ledgers))
	rows := w.ledgerRows[len(w.ledgerRows):][:len(ledgers)]
	derivations := make([]derivation, len(ledgers))
	tasks := []task{
		{write: func(io.Writer) error {
			defer w.scanning.Done()
			return w.scanBatch(batch, derivations)
		}},
		{write: func(io.Writer) error {
			for i := range ledgers {
				w.runningDigest = chain.ComputeRunningDigest(w.runningDigest, &ledgers[i])
				rows[i].RunningDigest = w.runningDigest
			}
			return nil
		}},
	}
	for i := range ledgers {
		if !w.block.accepts(&ledgers[i]) {
			tasks = append(tasks, w.finishBlock())
		}
		var err error
		if derivations[i], err = w.addLedger(&ledgers[i], batch.GetTrace(i)); err != nil {
			return err
		}
		if w.block.addLedger(&ledgers[i]) {
			tasks = append(tasks, w.finishBlock())
		}
	}
	if batch.Snapshot != nil {
		var err error
		if tasks, err = w.appendFileTasks(tasks, batch.Snapshot); err != nil {
			return err
		}
	}
	w.scanning.Add(1) // The first task always runs.
	err := runTasks(w.pages, tasks, w.options.Concurrency)
	for i := range len(w.checkpoint) - w.block.ledgerCount {
		w.checkpoint[i].Meta = nil // The checkpoint's files do not need it, and it is most of a ledger.
	}
	if batch.Snapshot != nil {
		clear(w.checkpoint)
		w.checkpoint = w.checkpoint[:0]
	}
	return err
}

// derivation is whether buckets may be derived from the meta of a ledger.
type derivation uint8

const (
	derivationNone   derivation = iota
	derivationNetted            // if the net changes of the meta give them, or with a patch
	derivationExact             // without a check
)

func (w *Writer) addLedger(ledger *chain.Ledger, trace chain.Trace) (derivation, error) {
	if ledger.Sequence != w.footer.Last+1 || ledger.PreviousHash != w.footer.End.HeaderHash {
		return derivationNone, fmt.Errorf("ledger %d with previous hash %s does not follow ledger %d with hash %s",
			ledger.Sequence, ledger.PreviousHash, w.footer.Last, w.footer.End.HeaderHash)
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return derivationNone, fmt.Errorf("ledger %d: %w", ledger.Sequence, err)
	}
	method := cmp.Or(ledger.Method, getDefaultMethod(ledger.Meta != nil))
	w.provenance = chain.AppendProvenance(w.provenance, chain.Provenance{Range: chain.Range{First: ledger.Sequence, Last: ledger.Sequence}, Method: method})
	if ledger.Meta == nil {
		w.footer.Capabilities &^= chain.CapabilityMeta
	}
	if ledger.Meta == nil || !method.IsStateProven() {
		w.lastUnproven = ledger.Sequence
	}
	w.footer.Last, w.footer.CloseTime = ledger.Sequence, header.CloseTime
	w.footer.End = chain.Boundary{HeaderHash: ledger.Hash, StateHash: ledger.StateHash}
	w.footer.TransactionCount += uint64(archive.CountResults(ledger.Results))
	w.ledgerRows = append(w.ledgerRows, ledgerRow{Summary: Summary{CloseTime: header.CloseTime}})
	w.checkpoint = append(w.checkpoint, *ledger)
	w.applyIndexes = append(w.applyIndexes, trace.ApplyIndexes)
	switch {
	case w.options.IsTemporary || w.lastUnproven == ledger.Sequence:
		return derivationNone, nil
	case trace.HasAllChanges && !HasShadows(header.Version):
		return derivationExact, nil
	}
	return derivationNetted, nil
}

// scanBatch adds batch to the spans and the index. derivations has one element for each ledger.
func (w *Writer) scanBatch(batch chain.Batch, derivations []derivation) (err error) {
	for i := range batch.Ledgers {
		if w.indexer != nil {
			w.indexer.SetApplyIndexes(batch.GetTrace(i).ApplyIndexes)
		}
		if derivations[i] == derivationExact {
			err = w.spans.addExactLedger(&batch.Ledgers[i], w.indexer)
		} else {
			err = w.spans.addLedger(&batch.Ledgers[i], derivations[i] == derivationNetted, w.indexer)
		}
		if err != nil {
			return err
		}
		if w.spans.open != nil && w.options.MaxRetainedMetaBytes > 0 {
			w.spans.open.limitRetainedMeta(w.options.MaxRetainedMetaBytes)
		}
	}
	if w.indexer != nil && batch.Snapshot != nil {
		for _, bucket := range batch.Snapshot.NewBuckets {
			w.indexer.AddBucket(bucket.Hash(), batch.Ledgers[len(batch.Ledgers)-1].Sequence)
		}
	}
	return nil
}

// finishBlock returns the task that writes the unwritten ledgers as one block.
func (w *Writer) finishBlock() task {
	ledgers := w.checkpoint[len(w.checkpoint)-w.block.ledgerCount:]
	rows := w.ledgerRows[len(w.ledgerRows)-w.block.ledgerCount:]
	written := newBlockTask(w.options.NetworkID, ledgers, w.applyIndexes, rows)
	w.block, w.applyIndexes = blockCutter{}, nil
	return written
}

// newBlockTask returns the task that writes ledgers as one block and completes their rows.
func newBlockTask(networkID chain.Hash, ledgers []chain.Ledger, applyIndexes [][]int32, rows []ledgerRow) task {
	return task{
		write: func(output io.Writer) error { return writeBlock(output, networkID, ledgers, applyIndexes, rows) },
		setExtent: func(block extent) {
			for i := range rows {
				rows[i].block = block
			}
		},
	}
}

// Finish ends the segment at the last appended ledger and returns its receipt.
func (w *Writer) Finish() (chain.Receipt, error) {
	if w.err != nil {
		return chain.Receipt{}, w.err
	}
	receipt, err := w.writeEnd()
	if err != nil {
		w.err = fmt.Errorf("finish segment %s: %w", w.footer.getRange(), err)
		return chain.Receipt{}, w.err
	}
	w.err = errFinished
	return receipt, nil
}

func (w *Writer) writeEnd() (chain.Receipt, error) {
	if len(w.ledgerRows) == 0 {
		return chain.Receipt{}, errors.New("no ledger was appended")
	}
	if w.block.ledgerCount > 0 {
		if err := runTasks(w.pages, []task{w.finishBlock()}, 1); err != nil {
			return chain.Receipt{}, err
		}
	}
	if err := w.setObjectSizes(); err != nil {
		return chain.Receipt{}, err
	}
	w.footer.DataEnd, w.footer.TableOffset, w.footer.FileCount = w.pages.offset, w.pages.offset, uint32(len(w.fileRows))
	receipt := chain.Receipt{
		Range: w.footer.getRange(), Start: w.footer.Start, End: w.footer.End, PreviousDigest: w.footer.PreviousDigest,
		CloseTime: w.footer.CloseTime, TransactionCount: w.footer.TransactionCount, Provenance: w.provenance,
	}
	for i := range w.ledgerRows {
		if sequence := w.footer.Identity.First + chain.Sequence(i); sequence.IsCheckpoint() || sequence == w.footer.Last {
			receipt.CheckpointDigests = append(receipt.CheckpointDigests, w.ledgerRows[i].RunningDigest)
		}
	}
	receipt.Fingerprints = writeTables(w.pages, w.ledgerRows, w.fileRows, w.provenance)
	return receipt, writeTail(w.pages, w.footer, receipt.CheckpointDigests, receipt.Provenance, receipt.Fingerprints)
}

// writeTables writes the ledger table and the file table, and returns the fingerprints that provenance needs.
func writeTables(pages *pageWriter, ledgerRows []ledgerRow, fileRows []fileRow, provenance []chain.Provenance) (fingerprints []byte) {
	tables := make([]byte, 0, len(ledgerRows)*ledgerRowBytes+len(fileRows)*fileRowBytes)
	for i := range ledgerRows {
		tables = ledgerRows[i].appendTo(tables)
	}
	if chain.NeedsFingerprints(provenance) {
		fingerprints = listFingerprints(tables)
	}
	for i := range fileRows {
		tables = fileRows[i].appendTo(tables)
	}
	_, _ = pages.Write(tables) // Write errors are sticky.
	return fingerprints
}
