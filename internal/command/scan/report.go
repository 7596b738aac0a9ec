package scan

import (
	"cmp"
	"fmt"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ProblemKind classifies a file that did not verify.
type ProblemKind string

// The kinds of problem.
const (
	ProblemMissing    ProblemKind = "missing"
	ProblemBad        ProblemKind = "bad"
	ProblemUnreadable ProblemKind = "unreadable" // only transient errors until the timeout
)

// Problem is one bad, missing or unreadable file.
type Problem struct {
	Path string      `json:"path"` // relative to the archive root
	Kind ProblemKind `json:"kind"`
	// Checkpoint is the file's checkpoint; for a bucket, one that references it.
	Checkpoint chain.Sequence `json:"checkpoint"`
	Reason     string         `json:"reason"`
}

// Report is the result of a scan.
type Report struct {
	URL   string      `json:"url"`   // without credentials
	Range chain.Range `json:"range"` // whole checkpoints
	// IsClean is true if the scan completed and Problems is empty.
	IsClean bool `json:"ok"`
	// IsAnchored is true if trusted hashes prove every requested ledger.
	// Otherwise a clean result shows only that the archive is self-consistent.
	IsAnchored bool `json:"anchored"`
	// AnchoredRanges are the scanned ledgers whose headers trusted hashes prove.
	AnchoredRanges []chain.Range `json:"anchored_ranges"`
	// LastHash is the archive's hash of Range.Last, if its header file is good.
	LastHash     *chain.Hash `json:"last_hash"`
	FilesChecked uint64      `json:"files_checked"`
	BytesFetched uint64      `json:"bytes_fetched"`
	// Problems is sorted by checkpoint and path.
	Problems []Problem `json:"problems"`
	// UnverifiedCheckpoints have no good header file, so their other files were
	// checked only for presence and format.
	UnverifiedCheckpoints []chain.Sequence `json:"unverified_checkpoints"`
	// InexactMerges counts the pending merges whose outputs agree with their inputs, but have
	// or omit a superseded entry of which no ledger that the scan could execute shows whether it was shadowed.
	InexactMerges uint64 `json:"inexact_merges"`
	// Incomplete is why the scan stopped early, or empty.
	Incomplete string `json:"incomplete,omitempty"`
}

// link is what remains of a self-consistent header file after its checkpoint was checked.
type link struct {
	checkpoint   chain.Sequence
	previousHash chain.Hash
	lastHash     chain.Hash
	anchored     chain.Sequence // the highest ledger in the file that has a trusted hash, or 0
}

// buildReport follows the links downward, as trust does. requested is the range before rounding to checkpoints.
func (s *scanner) buildReport(requested chain.Range) *Report {
	report := &Report{Range: s.ledgers, AnchoredRanges: []chain.Range{}, FilesChecked: s.fileCount.Load()}
	report.InexactMerges = s.inexactMergeCount.Load()
	slices.SortFunc(s.links, func(left, right link) int { return cmp.Compare(right.checkpoint, left.checkpoint) })
	var upper link // the good file above the current one, if any
	unlinked := make(map[chain.Sequence]bool)
	var linkProblems []Problem
	for _, current := range s.links {
		if upper.checkpoint == current.checkpoint+chain.CheckpointLedgers {
			switch {
			case upper.previousHash == current.lastHash && upper.anchored != 0:
				current.anchored = current.checkpoint
			case upper.previousHash == current.lastHash:
			case current.anchored == current.checkpoint:
				linkProblems = append(linkProblems, newLinkProblem(upper.checkpoint, upper, current))
				unlinked[upper.checkpoint] = true
			default:
				linkProblems = append(linkProblems, newLinkProblem(current.checkpoint, upper, current))
				unlinked[current.checkpoint], upper = true, link{}
				continue
			}
		}
		if current.checkpoint == s.ledgers.Last {
			report.LastHash = &current.lastHash
		}
		if current.anchored != 0 && current.checkpoint <= s.ledgers.Last {
			report.addAnchoredRange(chain.Range{First: current.checkpoint.CheckpointRange().First, Last: current.anchored})
		}
		upper = current
	}
	slices.Reverse(report.AnchoredRanges)
	report.IsAnchored = slices.ContainsFunc(report.AnchoredRanges, func(anchored chain.Range) bool { return anchored.Covers(requested) })

	report.Problems = s.selectProblems(linkProblems, unlinked)
	slices.SortFunc(report.Problems, func(left, right Problem) int {
		return cmp.Or(cmp.Compare(left.Checkpoint, right.Checkpoint), cmp.Compare(left.Path, right.Path))
	})
	report.UnverifiedCheckpoints = []chain.Sequence{}
	for _, problem := range report.Problems {
		if file, _ := archive.ParsePath(problem.Path); file.Category == archive.CategoryLedger && s.ledgers.Contains(file.Checkpoint) {
			report.UnverifiedCheckpoints = append(report.UnverifiedCheckpoints, file.Checkpoint)
		}
	}
	return report
}

// selectProblems returns linkProblems and the first problem of each other file. unlinked holds the checkpoints of linkProblems.
func (s *scanner) selectProblems(linkProblems []Problem, unlinked map[chain.Sequence]bool) []Problem {
	problems, isListed := append([]Problem{}, linkProblems...), map[string]bool{}
	for _, problem := range s.problems {
		// A mismatch with a header file that is itself wrong is no evidence against a file.
		hasNoEvidence := problem.isHeaderMismatch && (unlinked[problem.Checkpoint] || unlinked[problem.evidenceCheckpoint])
		if !hasNoEvidence && !isListed[problem.Path] {
			isListed[problem.Path] = true
			problems = append(problems, problem.Problem)
		}
	}
	return problems
}

// addAnchoredRange adds a range below all earlier ones.
func (r *Report) addAnchoredRange(ledgers chain.Range) {
	if count := len(r.AnchoredRanges); count > 0 && r.AnchoredRanges[count-1].First == ledgers.Last+1 {
		r.AnchoredRanges[count-1].First = ledgers.First
		return
	}
	r.AnchoredRanges = append(r.AnchoredRanges, ledgers)
}

func newLinkProblem(checkpoint chain.Sequence, upper, lower link) Problem {
	return Problem{
		Path: archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), Kind: ProblemBad, Checkpoint: checkpoint,
		Reason: fmt.Sprintf("broken hash chain: ledger %d has hash %s, but ledger %d follows %s",
			lower.checkpoint, lower.lastHash, lower.checkpoint+1, upper.previousHash),
	}
}
