// Package scan checks a history archive by hashes, without a node. It verifies
// all checkpoints in parallel against their own header files, and then links
// those files to each other and to the trusted hashes. It also checks the
// pending merges of the state files, which no hash covers.
package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Defaults for zero values in Options.
const (
	DefaultConcurrency = 256
	DefaultTimeout     = httpclient.StallTimeout * 3 / 2
)

// A checkpoint in progress holds its records in memory. Beyond checkpointConcurrency
// of them, there is one for each requestsPerCheckpoint of Options.Concurrency.
const (
	checkpointConcurrency = 128
	requestsPerCheckpoint = 4
)

// A scan stops early beyond these limits.
const (
	maxProblems              = 1_000_000
	maxConsecutiveUnreadable = 200
)

// ErrInvalidOptions reports a URL, range or trusted hash that cannot be scanned.
var ErrInvalidOptions = errors.New("invalid argument")

// Options configures a scan.
type Options struct {
	// URL is an http, https or file URL, or a directory path.
	URL string
	// From and To select the checkpoints that contain these ledgers. The
	// defaults are genesis and the checkpoint in the root state file.
	From, To chain.Sequence
	// Anchors are trusted hashes in ascending order. To reach the nearest one
	// above To, the scan also reads the header files up to it.
	Anchors []chain.Anchor
	// Concurrency is the most requests in flight. The scan starts with a few,
	// and reduces their number when the server answers 429.
	Concurrency int
	// Timeout is how long a file may fail transiently.
	Timeout time.Duration
	// Progress, if set, receives counts of checkpoints. Calls are serialized.
	Progress func(doneCount, totalCount uint64)
}

type scanner struct {
	options      Options
	pool         *mirror.Pool
	ledgers      chain.Range     // whole checkpoints
	root         *archive.State  // nil if the root state file is bad
	ctx          context.Context // ends with stop
	stop         context.CancelCauseFunc
	bucketChecks errgroup.Group

	fileCount             atomic.Uint64
	inexactMergeCount     atomic.Uint64
	consecutiveUnreadable atomic.Int64

	mutex     sync.Mutex
	buckets   bucketTable
	states    []*stateRecord
	links     []link
	problems  []foundProblem
	doneCount uint64
	// statedPassphrases holds the distinct values of the state files.
	statedPassphrases []string
}

type foundProblem struct {
	Problem
	isHeaderMismatch bool
	// evidenceCheckpoint, unless it is 0, is a second checkpoint on whose header file the problem rests.
	evidenceCheckpoint chain.Sequence
}

// Run scans an archive. Bad and missing files are part of the report; an error
// means that no scan was possible or that ctx ended.
func Run(ctx context.Context, options Options) (*Report, error) {
	options.Concurrency = cmp.Or(options.Concurrency, DefaultConcurrency)
	pool, err := mirror.NewPool(mirror.Config{
		Mirrors:          []protocol.MirrorConfig{{URL: options.URL, MaxConcurrency: options.Concurrency}},
		TransientTimeout: cmp.Or(options.Timeout, DefaultTimeout),
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	defer pool.Close()
	scanContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s := &scanner{options: options, pool: pool, ctx: scanContext, stop: stop, buckets: newBucketTable()}
	requested, err := s.resolveRange(scanContext)
	if err != nil {
		return nil, err
	}
	s.ledgers = chain.Range{First: requested.First.CheckpointRange().First, Last: requested.Last.Checkpoint()}
	s.checkCheckpoints(scanContext, s.findLastHeaderFile(scanContext, requested.Last))
	s.checkRemainingMerges(scanContext)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	report := s.buildReport(requested)
	if cause := context.Cause(scanContext); cause != nil {
		report.Incomplete = cause.Error()
	}
	stats := pool.GetStats()[0]
	report.URL, report.BytesFetched = stats.URL, stats.BytesFetched
	report.IsClean = len(report.Problems) == 0 && report.Incomplete == ""
	return report, nil
}

// resolveRange reads the root state file and applies the defaults of From and To.
func (s *scanner) resolveRange(ctx context.Context) (chain.Range, error) {
	requested, anchors := chain.Range{First: max(s.options.From, 1), Last: s.options.To}, s.options.Anchors
	root := s.pool.GetRootStates(ctx, true)[0]
	s.recordOutcome(archive.RootStatePath, 0, root.Err, false)
	if s.root = root.State; s.root != nil && s.root.CurrentLedger != s.root.CurrentLedger.Checkpoint() {
		reason := fmt.Sprintf("currentLedger is %d, expected a checkpoint", s.root.CurrentLedger)
		s.addProblem(foundProblem{Problem: Problem{archive.RootStatePath, ProblemBad, 0, reason}})
		s.root, root.Err = nil, fmt.Errorf("%s: %s", archive.RootStatePath, reason)
	}
	switch {
	case requested.Last != 0:
	case root.Err == nil:
		requested.Last = s.root.CurrentLedger
	case len(anchors) > 0:
		requested.Last = anchors[len(anchors)-1].Ledger
	default:
		return requested, fmt.Errorf("the last ledger is unknown: %w", root.Err)
	}
	if requested.First > requested.Last {
		return requested, fmt.Errorf("%w: the first ledger %d is above the last ledger %d", ErrInvalidOptions, requested.First, requested.Last)
	}
	if first := requested.First.CheckpointRange().First; len(anchors) > 0 && anchors[len(anchors)-1].Ledger < first {
		return requested, fmt.Errorf("%w: the trusted hash of ledger %d proves no ledger from %d on",
			ErrInvalidOptions, anchors[len(anchors)-1].Ledger, first)
	}
	return requested, nil
}

// findLastHeaderFile returns the checkpoint of the nearest anchor at or above
// last, if the archive has it, and otherwise the last checkpoint of the scan.
func (s *scanner) findLastHeaderFile(ctx context.Context, last chain.Sequence) chain.Sequence {
	anchors, index := s.options.Anchors, s.findAnchor(last)
	if index == len(anchors) || anchors[index].Ledger <= s.ledgers.Last {
		return s.ledgers.Last
	}
	checkpoint := anchors[index].Ledger.Checkpoint()
	if _, _, err := s.pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: checkpoint}); err != nil {
		// With a lower anchor, an archive that ends before this one is still partly proven.
		if failure, ok := errors.AsType[*mirror.NoGoodCopyError](err); !ok || !failure.IsMissing() || index == 0 {
			s.recordOutcome(archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), checkpoint, err, false)
		}
		return s.ledgers.Last
	}
	return checkpoint
}

// findAnchor returns the index of the first anchor at or above ledger.
func (s *scanner) findAnchor(ledger chain.Sequence) int {
	index, _ := slices.BinarySearchFunc(s.options.Anchors, ledger, func(anchor chain.Anchor, target chain.Sequence) int {
		return cmp.Compare(anchor.Ledger, target)
	})
	return index
}

// checkCheckpoints goes from the newest checkpoint down, so that the largest buckets start first.
func (s *scanner) checkCheckpoints(ctx context.Context, lastHeaderFile chain.Sequence) {
	firstIndex, lastIndex := s.ledgers.First.CheckpointIndex(), lastHeaderFile.CheckpointIndex()
	var checkpoints errgroup.Group
	checkpoints.SetLimit(max(min(s.options.Concurrency, checkpointConcurrency), s.options.Concurrency/requestsPerCheckpoint))
	s.bucketChecks.SetLimit(s.options.Concurrency)
	for index := lastIndex; index >= firstIndex && ctx.Err() == nil; index-- {
		checkpoints.Go(func() error {
			s.checkCheckpoint(ctx, chain.Sequence(index*chain.CheckpointLedgers).Checkpoint())
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.doneCount++; s.options.Progress != nil {
				s.options.Progress(s.doneCount, uint64(lastIndex-firstIndex+1))
			}
			return nil
		})
	}
	// The groups only limit concurrency; outcomes are recorded, not returned.
	_ = checkpoints.Wait()
	_ = s.bucketChecks.Wait()
}

// recordOutcome counts a file and lists it if err is the pool's verdict on it.
func (s *scanner) recordOutcome(path string, checkpoint chain.Sequence, err error, isHeaderMismatch bool) {
	s.fileCount.Add(1)
	failure, ok := errors.AsType[*mirror.NoGoodCopyError](err)
	if !ok { // The file is good, or the scan is stopping.
		s.consecutiveUnreadable.Store(0)
		return
	}
	problem := newFileProblem(path, checkpoint, failure)
	if problem.Kind != ProblemUnreadable {
		s.consecutiveUnreadable.Store(0)
	} else if s.consecutiveUnreadable.Add(1) >= maxConsecutiveUnreadable {
		s.stop(fmt.Errorf("%d consecutive files were unreadable", maxConsecutiveUnreadable))
	}
	s.addProblem(foundProblem{Problem: problem, isHeaderMismatch: isHeaderMismatch && problem.Kind == ProblemBad})
}

func newFileProblem(path string, checkpoint chain.Sequence, failure *mirror.NoGoodCopyError) Problem {
	answer, kind := failure.Failure.Answers[0], ProblemBad
	switch answer.Kind {
	case protocol.AnswerMissing:
		kind = ProblemMissing
	case protocol.AnswerTransient:
		kind = ProblemUnreadable
	}
	return Problem{path, kind, checkpoint, answer.Reason}
}

func (s *scanner) addProblem(problem foundProblem) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.problems = append(s.problems, problem); len(s.problems) >= maxProblems {
		s.stop(fmt.Errorf("the limit of %d problems was reached", maxProblems))
	}
}
