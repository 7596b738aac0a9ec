package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"ledgersync/internal/stellar/chain"
)

// maxTipAge is the age of its newest tip beyond which a following node must not say that history ends; see docs/horizon.md.
const maxTipAge = 15 * time.Second

// CloseTimes says when the ledgers of the chain closed.
type CloseTimes struct {
	// InitialTip had closed, and was trusted, before the node started.
	InitialTip chain.Sequence
	// GetCloseTime returns the time from which the network gave a later ledger, or false if it never did. It is nil without a network.
	GetCloseTime func(chain.Sequence) (time.Time, bool)
	// SyncsOnlyCheckpoints is true for the engine none.
	SyncsOnlyCheckpoints bool
}

// LeaderTarget is the target in a status, and the term of the leader that gave it.
type LeaderTarget struct {
	Epoch  uint64         `json:"epoch"`
	Ledger chain.Sequence `json:"ledger"`
}

// validateHistoryEnds checks each reply that says that history ends at the watermark. That watermark must cover every ledger that the
// leader had named as its target before the request, and every ledger that had closed maxTipAge before it.
// Both bounds count from the sending of the request, so a slow client or node cannot cause a violation.
func validateHistoryEnds(history []*Operation, closeTimes CloseTimes, violations *violationList) {
	timeline := newTimeline(history)
	for _, operation := range history {
		if !operation.EndsHistory || operation.Defect != nil {
			continue
		}
		end := min(operation.AtMost, timeline.getUpperBoundAt(operation.Returned))
		if end == unbounded {
			continue
		}
		if cause := closeTimes.describeOmission(end, operation.Invoked); cause != "" {
			violations.add(ViolationFalseEnd, "%s says that history ends by ledger %d, but %s", operation, end, cause)
		} else if status := timeline.findPrecedingStatus(operation); status != nil && status.Target.Ledger > end {
			violations.add(ViolationFalseEnd, "%s says that history ends by ledger %d, but the earlier %s has the target %d",
				operation, end, status, status.Target.Ledger)
		}
	}
}

// timeline orders a history by time.
type timeline struct {
	byInvocation []*Operation
	// upperBounds[i] is the lowest AtMost of byInvocation[i:].
	upperBounds []chain.Sequence
	// These hold the operations with a Target.
	statusesByInvocation, statusesByReturn []*Operation
}

func newTimeline(history []*Operation) *timeline {
	t := &timeline{upperBounds: make([]chain.Sequence, len(history)+1)}
	t.byInvocation = slices.SortedFunc(slices.Values(history), func(a, b *Operation) int { return cmp.Compare(a.Invoked, b.Invoked) })
	t.upperBounds[len(history)] = unbounded
	for index, operation := range slices.Backward(t.byInvocation) {
		t.upperBounds[index] = min(t.upperBounds[index+1], operation.AtMost)
	}
	t.statusesByInvocation = slices.DeleteFunc(slices.Clone(t.byInvocation), func(o *Operation) bool { return o.Target == nil })
	t.statusesByReturn = slices.SortedFunc(slices.Values(t.statusesByInvocation), func(a, b *Operation) int {
		return cmp.Compare(a.Returned, b.Returned)
	})
	return t
}

func findFirstInvokedAfter(byInvocation []*Operation, moment time.Duration) int {
	return sort.Search(len(byInvocation), func(index int) bool { return byInvocation[index].Invoked > moment })
}

// getUpperBoundAt returns a ledger that the watermark had not passed at moment, as later requests show.
func (t *timeline) getUpperBoundAt(moment time.Duration) chain.Sequence {
	return t.upperBounds[findFirstInvokedAfter(t.byInvocation, moment)]
}

// findPrecedingStatus returns the last status before operation, or nil unless the same leader also gave the first status after it.
// A new leader asks the network itself, and may know less than its predecessor did at the end of its term.
func (t *timeline) findPrecedingStatus(operation *Operation) *Operation {
	count := sort.Search(len(t.statusesByReturn), func(index int) bool { return t.statusesByReturn[index].Returned >= operation.Invoked })
	next := findFirstInvokedAfter(t.statusesByInvocation, operation.Returned)
	if count == 0 || next == len(t.statusesByInvocation) {
		return nil
	}
	if preceding := t.statusesByReturn[count-1]; preceding.Target.Epoch == t.statusesByInvocation[next].Target.Epoch {
		return preceding
	}
	return nil
}

// describeOmission returns why a request that was sent at invoked must not find the end of history at the ledger end, or "".
func (c CloseTimes) describeOmission(end chain.Sequence, invoked time.Duration) string {
	next := end + 1
	if c.SyncsOnlyCheckpoints {
		next = next.Checkpoint()
	}
	if next <= c.InitialTip {
		return fmt.Sprintf("ledger %d had closed before the node started", next)
	}
	if c.GetCloseTime == nil {
		return ""
	}
	closeTime, isClosed := c.GetCloseTime(next)
	if age := invoked - closeTime.Sub(clockStart); isClosed && age > maxTipAge {
		return fmt.Sprintf("ledger %d had closed %v before the request, expected at most %v", next, age.Round(time.Millisecond), maxTipAge)
	}
	return ""
}
