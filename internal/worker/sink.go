package worker

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// These bound the queue of small batches; a byteBudget bounds that of large ones.
const (
	maxQueuedBatches         = 16
	maxQueuedFollowerBatches = 1024
)

// minConcurrentBatchBytes is the size from which a batch always has several goroutines.
const minConcurrentBatchBytes = 4 << 20

// queuedBatch is a batch on its way to the writer of full segments.
type queuedBatch struct {
	chain.Batch
	start chain.Boundary // before its first ledger
	// isInShortSegments is true if the stores get the batch in a short segment too.
	isInShortSegments bool
	reservedBytes     int64
}

// openSegment is a segment that is being written.
type openSegment struct {
	first  chain.Sequence
	writer *segment.Writer
	spool  *spool
}

// segmentSink turns the batches of one lease into segments and uploads them. Full segments
// are written on a goroutine of their own, so that no short one waits for them. A failure aborts the lease.
type segmentSink struct {
	lease   *lease
	budget  *byteBudget
	batches chan queuedBatch
	done    chan struct{}
	// uploads advances the lease. The goroutine uses it only while it counts in unwrittenBatches.
	uploads          *uploadQueue
	unwrittenBatches sync.WaitGroup

	// These belong to the caller of addBatch.
	boundary chain.Boundary // after the last added ledger
	short    *openSegment   // starts after the last uploaded ledger
	// isAtTip is true if the present aligned range is also uploaded in short segments.
	isAtTip       bool
	earlier       []chain.Ledger // the ledgers of the unfinished checkpoint without their meta, if isAtTip
	runningDigest chain.Hash     // after the last finished short segment

	// These belong to the goroutine.
	full         *openSegment // starts at the aligned start
	replacements *uploadQueue // of the full segments that replace short ones
	// deferredObjects writes the objects of the batch that is being appended to full.
	deferredObjects []func() error
}

// startSink starts a sink whose first ledger starts an aligned range and follows start.
func startSink(l *lease, budget *byteBudget, start chain.Boundary) *segmentSink {
	queueLength := maxQueuedBatches
	if l.Kind.IsOpenEnded() {
		queueLength = maxQueuedFollowerBatches
	}
	s := &segmentSink{
		lease: l, budget: budget, boundary: start, uploads: newUploadQueue(l), replacements: newUploadQueue(l),
		batches: make(chan queuedBatch, queueLength), done: make(chan struct{}),
	}
	s.replacements.isReplacement = true
	go s.writeBatches()
	return s
}

// addBatch takes ownership of a batch that is not empty. tip is the newest ledger that
// a follower knows of, or 0 in a chunk. It waits while the writer is behind.
func (s *segmentSink) addBatch(batch chain.Batch, tip chain.Sequence) {
	first, last := batch.Ledgers[0].Sequence, &batch.Ledgers[len(batch.Ledgers)-1]
	segmentSize := s.lease.node.identity.SegmentSize
	aligned := segmentSize.Range(segmentSize.Index(first))
	if first == aligned.First {
		s.isAtTip = tip != 0 && tip < aligned.Last
	}
	if s.short != nil && s.short.first == aligned.First && last.Sequence == aligned.Last { // It would be the full segment.
		s.short.spool.release()
		s.short, s.isAtTip = nil, false
	}
	if s.isAtTip && s.lease.ctx.Err() == nil {
		s.abortOnError(s.appendShort(batch, last.Sequence >= min(tip, aligned.Last)))
	}
	if !s.isAtTip || last.Sequence.IsCheckpoint() {
		s.earlier, s.runningDigest = nil, chain.Hash{}
	}
	if !s.isAtTip {
		s.unwrittenBatches.Add(1)
	}
	s.batches <- queuedBatch{Batch: batch, start: s.boundary, isInShortSegments: s.isAtTip, reservedBytes: s.budget.reserveBytes(s.lease.ctx, countBytes(batch.Ledgers))}
	s.boundary = chain.Boundary{HeaderHash: last.Hash, StateHash: last.StateHash}
}

func (s *segmentSink) appendShort(batch chain.Batch, isLast bool) error {
	s.unwrittenBatches.Wait()
	options := segment.WriterOptions{Start: s.boundary, Earlier: slices.Clip(s.earlier), PreviousDigest: s.runningDigest, IsTemporary: true}
	if err := s.appendBatch(&s.short, batch, options); err != nil {
		return err
	}
	for _, ledger := range batch.Ledgers {
		ledger.Meta, ledger.StitchedMeta = nil, nil
		s.earlier = append(s.earlier, ledger)
	}
	if !isLast {
		return nil
	}
	receipt, err := s.finishSegment(&s.short, s.uploads)
	if err == nil {
		s.runningDigest = receipt.CheckpointDigests[len(receipt.CheckpointDigests)-1]
	}
	return err
}

// finish returns once every added ledger is on a store, or the lease is aborted.
func (s *segmentSink) finish() {
	s.finishOrDiscard(&s.short, true)
	close(s.batches)
	<-s.done
	s.finishOrDiscard(&s.full, !s.isAtTip)
	s.uploads.waitForUploads()
	s.replacements.waitForUploads()
}

// finishOrDiscard ends *target, which may be nil, before the end of its aligned range.
func (s *segmentSink) finishOrDiscard(target **openSegment, isNeeded bool) {
	if *target != nil && isNeeded && s.lease.ctx.Err() == nil {
		_, err := s.finishSegment(target, s.uploads)
		s.abortOnError(err)
	}
	if *target != nil {
		(*target).spool.release()
	}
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
			s.abortOnError(s.appendFull(batch))
		} else {
			batch.Snapshot.Release()
		}
		s.budget.releaseBytes(batch.reservedBytes)
		if !batch.isInShortSegments {
			s.unwrittenBatches.Done()
		}
	}
}

func (s *segmentSink) abortOnError(err error) {
	if err != nil {
		s.lease.abort(fmt.Errorf("write a segment: %w", err))
	}
}

// appendFull releases the snapshot of batch. At the tip it does not wait for objects, since the
// ledgers that close while gigabytes are compressed would exhaust the budget and stop the follower.
func (s *segmentSink) appendFull(batch queuedBatch) error {
	segmentSize, last := s.lease.node.identity.SegmentSize, batch.Ledgers[len(batch.Ledgers)-1].Sequence
	options := segment.WriterOptions{Start: batch.start}
	if batch.isInShortSegments {
		options.DeferObject = func(write func() error) { s.deferredObjects = append(s.deferredObjects, write) }
	}
	err := s.appendBatch(&s.full, batch.Batch, options)
	s.startDeferredObjects(batch.Snapshot)
	if err != nil || last != segmentSize.Range(segmentSize.Index(last)).Last {
		return err
	}
	uploads := s.uploads
	if batch.isInShortSegments {
		uploads = s.replacements
	}
	if len(s.full.spool.remoteObjects) > 0 {
		s.finishAfterLoads(chain.Range{First: s.full.first, Last: last}, uploads)
		return nil
	}
	_, err = s.finishSegment(&s.full, uploads)
	return err
}

// startDeferredObjects writes them in the background, and then releases snapshot, which has their buckets.
func (s *segmentSink) startDeferredObjects(snapshot *chain.Snapshot) {
	writes := s.deferredObjects
	if s.deferredObjects = nil; len(writes) == 0 {
		snapshot.Release()
		return
	}
	s.full.spool.objectWriters.Go(func() {
		defer snapshot.Release()
		for _, write := range writes {
			s.abortOnError(write())
		}
	})
}

// appendBatch appends to *target. If that is nil, it opens it with options, which it completes.
func (s *segmentSink) appendBatch(target **openSegment, batch chain.Batch, options segment.WriterOptions) error {
	if l := s.lease; *target == nil {
		content := l.worker.spooler.newSpool(l.ctx)
		options.Engine, options.NetworkID, options.First = l.node.identity.Engine, l.node.networkID, batch.Ledgers[0].Sequence
		options.SkipIndex, options.MaxRetainedMetaBytes = l.worker.memory.skipsIndex, l.worker.memory.retainedMetaBytes
		options.CreateObject = func(id segment.ObjectID) (io.Writer, error) { return activityWriter{content.addObject(id), l}, nil }
		options.ReferenceObject = func(bucket chain.RemoteBucket) (bool, error) {
			needsObject, err := bucket.(*remoteBucket).checkNeedsObject(l)
			if needsObject {
				content.remoteObjects = append(content.remoteObjects, bucket.(*remoteBucket))
			}
			return needsObject, err
		}
		writer, err := segment.NewWriter(activityWriter{content, l}, options)
		if err != nil {
			content.release()
			return err
		}
		*target = &openSegment{first: options.First, writer: writer, spool: content}
	}
	(*target).writer.SetConcurrency(s.chooseConcurrency(batch))
	return (*target).writer.Append(batch)
}

// chooseConcurrency writes small batches on one goroutine while that keeps up with the engine. On a
// busy machine more would only add wake-ups and cache misses; see journal/time-to-synced.md.
func (s *segmentSink) chooseConcurrency(batch chain.Batch) int {
	if len(s.batches) < maxQueuedBatches*3/4 && countBytes(batch.Ledgers) < minConcurrentBatchBytes {
		return 1
	}
	return runtime.GOMAXPROCS(0)
}

// finishSegment starts the upload of *target and sets it to nil.
func (s *segmentSink) finishSegment(target **openSegment, uploads *uploadQueue) (chain.Receipt, error) {
	finished := *target
	receipt, err := s.writeEnd(finished)
	if err == nil {
		*target = nil
		uploads.startUpload(receipt.Range, finished.spool)
	}
	return receipt, err
}

// finishAfterLoads is finishSegment for the full segment of ledgers. Its end has the sizes of its remote
// objects, and is written in the background, so that the replay does not wait for the loads of gigabytes.
func (s *segmentSink) finishAfterLoads(ledgers chain.Range, uploads *uploadQueue) {
	finished := s.full
	s.full = nil
	finished.spool.objectWriters.Add(1)
	uploads.startUpload(ledgers, finished.spool)
	go func() {
		defer finished.spool.objectWriters.Done()
		_, err := s.writeEnd(finished)
		s.abortOnError(err)
	}()
}

// writeEnd completes the spool of finished, once the stores have loaded its remote objects.
func (s *segmentSink) writeEnd(finished *openSegment) (chain.Receipt, error) {
	for _, bucket := range finished.spool.remoteObjects {
		if err := bucket.loadAtStore(s.lease, false); err != nil {
			return chain.Receipt{}, fmt.Errorf("bucket %s: %w", bucket.Hash(), err)
		}
	}
	receipt, err := finished.writer.Finish()
	if err == nil && !s.lease.worker.memory.skipsIndex {
		finished.spool.prefix, err = finished.writer.GetUploadPrefix()
	}
	return receipt, err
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
