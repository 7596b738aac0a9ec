// Package verify checks what a node stores. The stores reread every copy of each
// segment and recompute its hashes; Run collects the recomputed receipts over the
// public port and checks what no single segment shows: the number of copies,
// their agreement, the header chain, the content digest and a trusted hash.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/query/verifyapi"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

const (
	// requestConcurrency leaves half of the handler's slots to another client.
	requestConcurrency = verifyapi.MaxConcurrentRequests / 2
	requestSegments    = 32
)

// ErrInvalidRange reports options that do not fit the node's watermark or each other.
var ErrInvalidRange = errors.New("invalid range")

// Options configures Run.
type Options struct {
	// From and To limit the ledgers. Zero means genesis and the watermark.
	From, To chain.Sequence
	// TrustedHashes holds ledgers in that range and their expected hashes.
	TrustedHashes []chain.Anchor
	// TrustedHashList holds more of them. It may extend beyond the range.
	TrustedHashList []chain.Anchor
	// Progress, if not nil, receives the ledgers checked so far. Calls do not overlap.
	Progress func(doneCount, totalCount uint64)
}

// Damage is a range of ledgers that failed a check.
type Damage struct {
	Range  chain.Range `json:"range"`
	Store  string      `json:"store,omitempty"` // empty unless one copy is at fault
	Reason string      `json:"reason"`
}

// Report is the result of Run.
type Report struct {
	Range         chain.Range    `json:"range"`
	Watermark     chain.Sequence `json:"watermark"`
	CopiesChecked int            `json:"copies_checked"`
	// AnchoredAt is the ledger up to which the trusted hashes prove Range. It is 0 if any of them differs.
	AnchoredAt    chain.Sequence `json:"anchored_at"`
	DamagedRanges []Damage       `json:"damaged_ranges"`
	// MissingRange is what the latest run of a backup has not finished, if anything.
	MissingRange *chain.Range `json:"missing_range,omitempty"`
	// UnprovenMergesFrom is the first checkpoint of a backup with a pending merge that its ledgers cannot prove, or 0.
	UnprovenMergesFrom chain.Sequence `json:"unproven_merges_from,omitempty"`
	// Problems lists unreachable stores, ranges that were not checked completely, and damaged derived files.
	Problems []protocol.Problem `json:"problems"`
}

// IsIntact reports whether every check ran and passed.
func (r *Report) IsIntact() bool { return len(r.DamagedRanges) == 0 && len(r.Problems) == 0 }

// GetError returns nil if r is intact, and otherwise a summary.
func (r *Report) GetError() error {
	if r.IsIntact() {
		return nil
	}
	return fmt.Errorf("verify failed: damaged ranges: %d, other problems: %d", len(r.DamagedRanges), len(r.Problems))
}

func (r *Report) addDamage(ledgers chain.Range, format string, arguments ...any) {
	r.DamagedRanges = append(r.DamagedRanges, Damage{Range: ledgers, Reason: fmt.Sprintf(format, arguments...)})
}

// addAbsence reports copies of ledgers that were not found. That is damage only if the stores were checked completely.
func (r *Report) addAbsence(ledgers chain.Range, reason string) {
	if !slices.ContainsFunc(r.Problems, func(problem protocol.Problem) bool { return problem.Party == protocol.PartyCluster }) {
		r.addDamage(ledgers, "%s", reason)
		return
	}
	message := fmt.Sprintf("ledgers %s were not checked completely: on the stores that answered, %s", ledgers, reason)
	r.Problems = append(r.Problems, protocol.Problem{Party: protocol.PartyCluster, Message: message, Range: &ledgers, Time: time.Now()})
}

// Run verifies a node. It returns an error only if it could not ask the node;
// damage is in the report. Stores repair the damaged copies that they find.
func Run(ctx context.Context, client *nodeclient.Client, options Options) (*Report, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	ledgers, anchors, err := options.selectLedgers(status.Watermark)
	if err != nil {
		return nil, err
	}
	checks, err := collectChecks(ctx, *client, ledgers, status, options.Progress)
	if err != nil {
		return nil, err
	}
	report := &Report{Range: ledgers, Watermark: status.Watermark, CopiesChecked: len(checks.Copies), DamagedRanges: []Damage{}, Problems: checks.Problems}
	checkCopies(report, checks.Copies, fetchReplicaCount(ctx, client, status.Replicas))
	receipts := linkReceipts(report, checks.Copies)
	// These need the node to serve the range, and would only repeat its damage.
	if receipts != nil {
		if err := checkReportedHashes(ctx, client, report, receipts, status); err != nil {
			return nil, err
		}
		if err := checkTrustedHashes(ctx, client, report, anchors); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(report.DamagedRanges, func(a, b Damage) int { return cmp.Compare(a.Range.First, b.Range.First) })
	return report, nil
}

// fetchReplicaCount returns the copies to expect after a check that began with initialCount, since a lowered setting deletes some.
func fetchReplicaCount(ctx context.Context, client *nodeclient.Client, initialCount int) int {
	status, err := client.GetStatus(ctx)
	if err != nil { // The finished check is worth more than this value.
		return max(initialCount, 1)
	}
	return max(min(initialCount, status.Replicas), 1)
}

// collectChecks has the stores check ledgers and their derived files.
func collectChecks(ctx context.Context, client nodeclient.Client, ledgers chain.Range, status *protocol.Status, reportProgress func(uint64, uint64)) (*verifyapi.Reply, error) {
	client.StallTimeout += verifyapi.RequestTimeout // A reply starts only when its check ends.
	all := &verifyapi.Reply{Problems: []protocol.Problem{}}
	var mutex sync.Mutex
	var doneCount uint64
	addReply := func(reply *verifyapi.Reply, ledgerCount int) {
		mutex.Lock()
		defer mutex.Unlock()
		all.Copies = append(all.Copies, reply.Copies...)
		for _, problem := range reply.Problems {
			if !slices.ContainsFunc(all.Problems, func(known protocol.Problem) bool {
				return known.Source == problem.Source && known.Message == problem.Message
			}) {
				all.Problems = append(all.Problems, problem)
			}
		}
		if doneCount += uint64(ledgerCount); reportProgress != nil {
			reportProgress(doneCount, uint64(ledgers.Count()))
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	group.Go(func() error {
		var reply verifyapi.Reply
		err := client.GetJSON(ctx, verifyapi.DerivedFilesPath, &reply)
		addReply(&reply, 0)
		return err
	})
	segmentSize := status.Identity.SegmentSize
	batchSize := segmentSize * max(min(requestSegments, verifyapi.MaxRequestLedgers/segmentSize), 1)
	// The tip goes first, while its segments still end at the watermark.
	for index := batchSize.Index(ledgers.Last); index >= batchSize.Index(ledgers.First); index-- {
		batch := intersectRanges(batchSize.Range(index), ledgers)
		group.Go(func() error {
			var reply verifyapi.Reply
			err := client.GetJSON(ctx, fmt.Sprintf("%s?from=%d&to=%d", verifyapi.SegmentsPath, batch.First, batch.Last), &reply)
			addReply(&reply, batch.Count())
			return err
		})
	}
	return all, group.Wait()
}

// checkReportedHashes compares the node's hash and content digest with those
// recomputed from receipts, a chain that covers the report's range.
func checkReportedHashes(ctx context.Context, client *nodeclient.Client, report *Report, receipts []*chain.Receipt, status *protocol.Status) error {
	base, err := client.GetHeader(ctx, (receipts[0].Range.First - 1).LastCheckpoint())
	if err != nil {
		return err
	}
	last, digest := computeContentDigest(base.ContentDigest, receipts, status.Watermark)
	if last == 0 {
		return nil // The only segment ends beyond the watermark and before a checkpoint.
	}
	header, err := client.GetHeader(ctx, last)
	if err != nil {
		return err
	}
	compareHashes := func(name string, recomputed, reported chain.Hash) {
		if recomputed != reported {
			report.addDamage(report.Range, "%s of ledger %d: recomputed %s, but the node reports %s", name, last, recomputed, reported)
		}
	}
	compareHashes("content digest", digest, header.ContentDigest)
	if final := receipts[len(receipts)-1]; final.Range.Last == last {
		compareHashes("header hash", final.End.HeaderHash, header.Hash)
	}
	if last == status.Watermark {
		compareHashes("content digest in the status", digest, status.ContentDigest)
		compareHashes("header hash in the status", header.Hash, status.HeaderHash)
		compareHashes("state hash in the status", header.StateHash, status.StateHash)
	}
	return nil
}
