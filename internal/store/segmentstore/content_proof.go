package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/statefile"
)

// A full segment of new ledgers is stitched with the hashes that it states, since a proof of each would delay the sync.
// The store proves it once the sync has ended, which finds a forgery or a fault of the encoder. See journal/store-ingest.md.

// proofDelay is how long after the latest full segment a sync or a repair counts as running.
const proofDelay = 30 * time.Second

// ProveSegments recomputes the hashes of the stitched segments that this store has not proven, and quarantines the false ones.
// It uses half of one core and bytesPerSecond at most, and returns as soon as a sync runs.
// checkReplicas must make every store run CheckSegments for the range of a false segment.
func (s *Store) ProveSegments(ctx context.Context, bytesPerSecond int64, checkReplicas func(chain.Range)) {
	entries := slices.DeleteFunc(s.table.listByMark(true), func(held *entry) bool { return !s.needsContentProof(held) })
	sortEntries(entries)
	// A segment whose proof ends the process must not keep the others from theirs.
	first := rand.IntN(len(entries) + 1)
	for _, held := range slices.Concat(entries[first:], entries[:first]) {
		if s.isReceivingSync() {
			return
		}
		start := time.Now()
		s.proveMember(ctx, held, checkReplicas)
		elapsed := time.Since(start)
		readTime := time.Duration(float64(s.measureEntry(held)+fileCostBytes) / float64(bytesPerSecond) * float64(time.Second))
		if !wait.Sleep(ctx, max(elapsed, readTime-elapsed)) {
			return
		}
	}
}

func (s *Store) needsContentProof(held *entry) bool {
	return !held.isProven.Load() && s.table.isMember(held)
}

func (s *Store) isReceivingSync() bool {
	last := s.lastFullAddition.Load()
	return last != nil && time.Since(*last) < proofDelay
}

// proveMember reads no other segment, so that a false one cannot cause the quarantine of held.
func (s *Store) proveMember(ctx context.Context, held *entry, checkReplicas func(chain.Range)) {
	if !s.needsContentProof(held) {
		return
	}
	err := s.checkMember(ctx, held, func(source *segment.Reader) error {
		if err := source.CheckContent(ctx); err != nil {
			return err
		}
		return s.Objects.ReadObjects(source, func(id segment.ObjectID, object io.Reader) error {
			return segment.CheckObject(id, io.TeeReader(object, newUnlimitedSink(ctx)))
		})
	})
	if held.isFalse.Load() { // If the replicas left one by one, each would be restored from another with the same content.
		checkReplicas(held.id.Range)
	}
	switch err = s.handleReadError(held, err); {
	case err == nil, ctx.Err() != nil:
	case errors.Is(err, ErrNotHeld), s.files.isUnreadable(held, err): // handleReadError has reported it.
	default:
		s.problems.report(&held.id.Range, fmt.Errorf("prove segment: %w", err))
	}
}

// checkMember returns the result of check, which recomputes the hashes of held, and records it in held.
func (s *Store) checkMember(ctx context.Context, held *entry, check func(*segment.Reader) error) error {
	return s.readUncached(held, func(opened *handle) error {
		err := check(opened.reader)
		switch {
		case err == nil:
			s.markProven(held)
		case errors.Is(err, segment.ErrCorrupt):
			held.isFalse.Store(s.copyPages(opened.reader, newUnlimitedSink(ctx)) == nil)
		}
		return err
	})
}

func (s *Store) markProven(held *entry) {
	if wasProven := held.isProven.Swap(true); !wasProven {
		s.proven.Add(held.getFileID())
	}
}

func (s *Store) loadProvenLog() {
	// Without the log, every segment is proven again.
	log, ids, _ := statefile.OpenSegmentIDLog(s.options.FS, s.options.Directory, statefile.ProvenFileName, s.options.NodeID)
	s.proven = log
	for _, held := range s.table.listEntries() {
		held.isProven.Store(ids[held.getFileID()])
	}
}

func (s *Store) flushProvenLog(segmentCount int) error {
	return s.proven.Flush(segmentCount, func() (ids []chain.SegmentID) {
		for _, held := range s.table.listEntries() {
			if held.isProven.Load() {
				ids = append(ids, held.getFileID())
			}
		}
		return ids
	})
}
