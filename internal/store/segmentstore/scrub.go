package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

const (
	scrubBurstBytes = 1 << 20
	// fileCostBytes charges the rate limit for opening a file.
	fileCostBytes = 32 << 10
)

// rateLimitedSink discards data at a limited rate.
type rateLimitedSink struct {
	ctx     context.Context
	limiter *rate.Limiter
}

// NewScrubSink returns a writer that discards bytesPerSecond, and fails once ctx has ended.
func NewScrubSink(ctx context.Context, bytesPerSecond int64) io.Writer {
	return rateLimitedSink{ctx, rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurstBytes)}
}

func (w rateLimitedSink) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, scrubBurstBytes) {
		if err := w.limiter.WaitN(w.ctx, len(chunk)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// ScrubSegments verifies the checksums of every segment once, at the pace of
// sink, and quarantines the damaged ones. It starts at a random segment,
// so that a store that restarts often still reaches all of them.
func (s *Store) ScrubSegments(ctx context.Context, sink io.Writer) {
	fileCost := make([]byte, fileCostBytes)
	entries := s.table.listEntries()
	start := rand.IntN(len(entries) + 1)
	for _, held := range slices.Concat(entries[start:], entries[:start]) {
		if _, err := sink.Write(fileCost); err != nil {
			return
		}
		_, err := s.validate(held, sink)
		switch {
		case err == nil, ctx.Err() != nil:
		case errors.Is(err, ErrNotHeld), s.files.isUnreadable(held, err): // handleReadError has reported it.
		default:
			s.problems.report(&held.id.Range, fmt.Errorf("scrub segment: %w", err))
		}
	}
}

// VerifySegment verifies the checksums of the segment of id and of its objects, and quarantines it if it is damaged.
func (s *Store) VerifySegment(ctx context.Context, id chain.SegmentID) error {
	held := s.table.findByID(id)
	if held == nil {
		return ErrNotHeld
	}
	_, err := s.validate(held, newUnlimitedSink(ctx))
	return err
}

// VerifyStitched is VerifySegment for each stitched segment that intersects within. It returns the intact ones.
func (s *Store) VerifyStitched(ctx context.Context, within chain.Range) (checks []Check) {
	for _, held := range s.table.listIntersecting(within) {
		if !held.isStitched.Load() {
			continue
		}
		if receipt, err := s.validate(held, newUnlimitedSink(ctx)); err == nil {
			checks = append(checks, Check{Range: held.id.Range, Receipt: receipt, IsStitched: true})
		}
	}
	return checks
}

func newUnlimitedSink(ctx context.Context) io.Writer {
	return rateLimitedSink{ctx, rate.NewLimiter(rate.Inf, 0)}
}

// ScrubIndex verifies the index files at the pace of sink. A damaged one is reported and rebuilt.
func (s *Store) ScrubIndex(ctx context.Context, sink io.Writer) error {
	return s.index.Scrub(ctx, sink)
}

// ReconcileDirectory removes the segments whose files or objects were deleted, and adds those
// whose files have returned, as after a remount. It also deletes the objects without a segment,
// unless isAwaited reports that a segment with their checkpoint may still arrive.
func (s *Store) ReconcileDirectory(ctx context.Context, isAwaited func(checkpoint chain.Sequence) bool) {
	entries := s.table.listEntries()
	names, err := s.options.FS.List(s.files.directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = s.options.FS.MkdirAll(s.files.directory)
	}
	if err != nil {
		s.problems.report(nil, fmt.Errorf("list segments: %w", err))
		return
	}
	slices.Sort(names)
	for _, held := range entries {
		if _, isPresent := slices.BinarySearch(names, held.getName()); !isPresent {
			_ = s.handleReadError(held, s.readUncached(held, func(*handle) error { return nil }))
		}
	}
	for _, file := range parseNames(names) {
		if ctx.Err() != nil {
			break
		}
		// A file that is being published or removed is found here too; adoptFile then changes nothing.
		if !s.Holds(file.id.Range) {
			_ = s.adoptFile(ctx, s.files.getPath(file), file) // The next call tries again.
		}
	}
	s.recheckDeletedObjects()
	s.removeOrphanObjects(isAwaited)
	s.checksums.removeOrphans()
	s.Objects.RemoveOrphanLayouts()
	s.Foreign.ReportFiles()
}

// Check is the result of the deep check of one segment.
type Check struct {
	Range   chain.Range
	Receipt *chain.Receipt // nil if the check failed
	Damage  string         // empty if the segment is intact
	// IsStitched is true for an intact segment that is marked as stitched.
	IsStitched bool
}

// CheckSegments reopens each segment that intersects within, recomputes all its
// checksums and hashes, and quarantines it if it is damaged.
func (s *Store) CheckSegments(ctx context.Context, within chain.Range) ([]Check, error) {
	entries := slices.DeleteFunc(s.table.listEntries(), func(held *entry) bool { return !held.intersects(within) })
	checks := make([]Check, len(entries))
	var group errgroup.Group
	group.SetLimit(machine.GetCoreCount())
	for i, held := range entries {
		group.Go(func() error {
			if err := s.checker.slots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.checker.slots.Release(1)
			var receipt *chain.Receipt
			err := s.handleReadError(held, s.checkMember(ctx, held, func(source *segment.Reader) error {
				receipt = &source.Info().Receipt
				return s.checker.checkContent(ctx, source)
			}))
			switch damage, isDamaged := errors.AsType[*damageError](err); {
			case err == nil:
				checks[i] = Check{Range: held.id.Range, Receipt: receipt, IsStitched: held.isStitched.Load()}
			case isDamaged:
				checks[i] = Check{Range: held.id.Range, Damage: damage.message}
			case !errors.Is(err, ErrNotHeld):
				return fmt.Errorf("check segment %s: %w", held.id.Range, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(checks, func(check Check) bool { return check.Range.First == 0 }), nil
}

// CheckMerges quarantines the stitched segment of checkpoint if that state file has a false pending merge.
// unprovenCause is not empty if Options.ProveMerges has no proof of it.
func (s *Store) CheckMerges(ctx context.Context, checkpoint chain.Sequence) (unprovenCause string, _ error) {
	err := s.ReadInScope(ScopeStitched, checkpoint, func(source *segment.Reader) (err error) {
		unprovenCause, err = s.checker.checkMerges(ctx, source, checkpoint)
		return err
	})
	return unprovenCause, err
}

// IsCloned reports whether the stitched copy of ledger came from a clone source.
func (s *Store) IsCloned(ledger chain.Sequence) (isCloned bool, _ error) {
	err := s.ReadInScope(ScopeStitched, ledger, func(source *segment.Reader) error {
		isCloned = source.Info().Receipt.IsCloned(ledger)
		return nil
	})
	return isCloned, err
}
