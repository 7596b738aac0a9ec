package worker

import (
	"fmt"
	"io"
	"runtime"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// maxQueuedBatches bounds the queue of small batches; a byteBudget bounds that of large ones.
const maxQueuedBatches = 16

// minConcurrentBatchBytes is the size from which a batch always has several goroutines.
const minConcurrentBatchBytes = 4 << 20

// queuedBatch is a batch on its way to the segment writer.
type queuedBatch struct {
	chain.Batch
	// tip is the newest ledger that the follower knows of, or 0 in a chunk.
	tip           chain.Sequence
	reservedBytes int64
}

// openSegment is a segment that is being written.
type openSegment struct {
	writer *segment.Writer
	spool  *spool
}

// segmentSink turns the batches of one lease into segments and uploads them,
// on its own goroutine. A failure aborts the lease.
type segmentSink struct {
	lease   *lease
	budget  *byteBudget
	batches chan queuedBatch
	done    chan struct{}

	// The remaining fields belong to the goroutine.
	uploads  *uploadQueue
	boundary chain.Boundary // after the last written ledger
	earlier  []chain.Ledger // the written ledgers of the unfinished checkpoint, if isAtTip
	// full starts at the aligned start. short starts after the last uploaded ledger.
	full, short *openSegment
	// isAtTip is true if the present aligned range is also uploaded in short segments.
	isAtTip bool
}

// startSink starts a sink whose first ledger starts an aligned range and follows start.
func startSink(l *lease, budget *byteBudget, start chain.Boundary) *segmentSink {
	s := &segmentSink{
		lease: l, budget: budget, boundary: start, uploads: newUploadQueue(l),
		batches: make(chan queuedBatch, maxQueuedBatches), done: make(chan struct{}),
	}
	go s.writeBatches()
	return s
}

// addBatch takes ownership of a batch that is not empty. It waits while the writer is behind.
func (s *segmentSink) addBatch(batch chain.Batch, tip chain.Sequence) {
	s.batches <- queuedBatch{Batch: batch, tip: tip, reservedBytes: s.budget.reserveBytes(s.lease.ctx, countBytes(batch.Ledgers))}
}

// finish returns once every added ledger is on a store, or the lease is aborted.
func (s *segmentSink) finish() {
	close(s.batches)
	<-s.done
}

func countBytes(ledgers []chain.Ledger) int64 {
	sizeBytes := 0
	for index := range ledgers {
		ledger := &ledgers[index]
		sizeBytes += len(ledger.Header) + len(ledger.Transactions) + len(ledger.Results) + len(ledger.Meta)
	}
	return int64(sizeBytes)
}

func (s *segmentSink) writeBatches() {
	defer close(s.done)
	for batch := range s.batches {
		if s.lease.ctx.Err() == nil {
			s.abortOnError(s.writeBatch(batch))
		}
		batch.Snapshot.Release()
		s.budget.releaseBytes(batch.reservedBytes)
	}
	if s.lease.ctx.Err() == nil {
		if s.isAtTip {
			s.abortOnError(s.finishSegment(&s.short))
		} else {
			s.abortOnError(s.finishSegment(&s.full))
		}
	}
	for _, abandoned := range []*openSegment{s.full, s.short} {
		if abandoned != nil {
			abandoned.spool.release()
		}
	}
	s.uploads.waitForUploads()
}

func (s *segmentSink) abortOnError(err error) {
	if err != nil {
		s.lease.abort(fmt.Errorf("write a segment: %w", err))
	}
}

func (s *segmentSink) writeBatch(batch queuedBatch) error {
	segmentSize := s.lease.node.identity.SegmentSize
	last := &batch.Ledgers[len(batch.Ledgers)-1]
	alignedEnd := segmentSize.Range(segmentSize.Index(last.Sequence)).Last
	if s.full == nil {
		s.isAtTip = batch.tip != 0 && batch.tip < alignedEnd
	}
	// The short segment goes first, because queries wait for it.
	if s.isAtTip {
		isLast := last.Sequence >= min(batch.tip, alignedEnd)
		if err := s.appendBatch(&s.short, batch.Batch, isLast); err != nil {
			return err
		}
	}
	if err := s.appendBatch(&s.full, batch.Batch, last.Sequence == alignedEnd); err != nil {
		return err
	}
	s.boundary = chain.Boundary{HeaderHash: last.Hash, StateHash: last.StateHash}
	if last.Sequence.IsCheckpoint() || !s.isAtTip {
		s.earlier = nil
	} else {
		s.earlier = append(s.earlier, batch.Ledgers...)
	}
	return nil
}

// appendBatch appends to *target, which it opens if it is nil and finishes if isLast.
func (s *segmentSink) appendBatch(target **openSegment, batch chain.Batch, isLast bool) error {
	l := s.lease
	if *target == nil {
		content := l.worker.spooler.newSpool(l.ctx)
		writer, err := segment.NewWriter(activityWriter{content, l}, segment.WriterOptions{
			Engine: l.node.identity.Engine, NetworkID: l.node.networkID, First: batch.Ledgers[0].Sequence,
			Start: s.boundary, Earlier: slices.Clip(s.earlier),
		})
		if err != nil {
			content.release()
			return err
		}
		*target = &openSegment{writer: writer, spool: content}
	}
	(*target).writer.SetConcurrency(s.chooseConcurrency(batch))
	if err := (*target).writer.Append(batch); err != nil || !isLast {
		return err
	}
	return s.finishSegment(target)
}

// chooseConcurrency writes small batches on one goroutine while that keeps up with the engine. On a
// busy machine more would only add wake-ups and cache misses; see journal/time-to-synced.md.
func (s *segmentSink) chooseConcurrency(batch chain.Batch) int {
	if len(s.batches) < maxQueuedBatches*3/4 && countBytes(batch.Ledgers) < minConcurrentBatchBytes {
		return 1
	}
	return runtime.GOMAXPROCS(0)
}

// finishSegment starts the upload of *target, if it is open, and sets it to nil.
func (s *segmentSink) finishSegment(target **openSegment) error {
	if *target == nil {
		return nil
	}
	receipt, err := (*target).writer.Finish()
	if err != nil {
		return err
	}
	s.uploads.startUpload(receipt.Range, (*target).spool)
	*target = nil
	return nil
}

// activityWriter counts each write as activity of a lease.
type activityWriter struct {
	destination io.Writer
	lease       *lease
}

func (w activityWriter) Write(content []byte) (int, error) {
	w.lease.noteActivity()
	return w.destination.Write(content)
}
