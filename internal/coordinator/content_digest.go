package coordinator

import (
	"errors"
	"fmt"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// digestCheck compares the stitched ledgers with the configured content digest. Each leadership
// repeats it from the stored segments. The zero value has no digest and holds nothing back.
type digestCheck struct {
	expected chain.Anchor
	// actual is zero until the node's own content digest at that ledger is known.
	actual                 chain.Hash
	requestTime, knownTime time.Time
}

// holdsBack reports whether ledger must not become the watermark, or count as synced.
func (c *digestCheck) holdsBack(ledger chain.Sequence) bool {
	return c.expected.Ledger > 0 && ledger >= c.expected.Ledger && (c.actual.IsZero() || c.actual != c.expected.Hash)
}

func (c *digestCheck) describeMismatch() string {
	return fmt.Sprintf("--content-digest is %d:%s, but this node's content digest at that ledger is %s", c.expected.Ledger, c.expected.Hash, c.actual)
}

// listBlocks returns the halt at the watermark floor, if the digests differ.
func (c *digestCheck) listBlocks(floor chain.Sequence) []scheduler.BlockedRange {
	if c.actual.IsZero() || c.actual == c.expected.Hash {
		return nil
	}
	return []scheduler.BlockedRange{{Cause: protocol.OutcomeOtherDigest, Boundary: floor, Message: c.describeMismatch(), Since: c.knownTime}}
}

// checkContentDigest finds the node's content digest at the configured ledger, once that is stitched.
// Cloned meta was checked before it was stored, so the cause of a difference is a wrong argument or data of an earlier run.
func (l *leader) checkContentDigest(now time.Time) error {
	c, stitched := &l.prefix.digestCheck, l.prefix.stitcher.GetWatermark()
	switch ledger := c.expected.Ledger; {
	case ledger == 0 || !c.actual.IsZero():
		return nil
	case stitched.Ledger < ledger:
		return l.checkDigestIsReachable()
	case ledger.IsCheckpoint():
		c.actual = l.prefix.stitcher.GetDigests()[ledger.CheckpointIndex()]
	case ledger == stitched.Ledger && ledger == l.getTarget() && l.network == nil:
		c.actual = stitched.ContentDigest
	default:
		if now.Sub(c.requestTime) > timers.ReplyTimeout && l.stores.requestRunningDigest(ledger) {
			c.requestTime = now
		}
		return nil
	}
	if c.actual != c.expected.Hash {
		return &ConfigurationError{errors.New(c.describeMismatch())}
	}
	l.prefix.advanceFloor()
	return nil
}

// checkDigestIsReachable refuses a content digest above every trusted hash, which the node would never compare.
func (l *leader) checkDigestIsReachable() error {
	ledger := l.options.ContentDigest.Ledger
	end, isFinal := l.findFinalTarget()
	if ledger <= end || !isFinal {
		return nil
	}
	return &FlagError{&ConfigurationError{fmt.Errorf("--content-digest is at ledger %d, but the trusted hashes end the sync at ledger %d; "+
		"add a --trusted-hash at or above ledger %[1]d, such as the one that backup printed, or a --network", ledger, end)}}
}

// requestRunningDigest reports whether a store could be asked.
func (s *storeSet) requestRunningDigest(ledger chain.Sequence) (isSent bool) {
	for name, store := range s.members {
		if store.Condition == inventory.Connected {
			s.requestReads(name, func(reads *protocol.ReadRequests) { reads.RunningDigest, isSent = ledger, true })
		}
	}
	return isSent
}

// applyRunningDigest accepts an answer, which may be nil, if it comes from a segment that agrees with the stitched ones.
func (s *storeSet) applyRunningDigest(name string, answer *protocol.RunningDigest) {
	c, store := &s.prefix.digestCheck, s.members[name]
	if answer == nil || answer.IsFound || store == nil || !c.actual.IsZero() || !s.prefix.table.HasCopy(store.Store, answer.Segment) || answer.Segment.Last > s.prefix.stitcher.GetWatermark().Ledger {
		return
	}
	var previous chain.Hash
	if index := c.expected.Ledger.CheckpointIndex(); index > 0 {
		previous = s.prefix.stitcher.GetDigests()[index-1]
	}
	c.actual, c.knownTime = chain.ComputeContentDigest(previous, answer.Digest), time.Now()
	s.wakeStep.Notify()
}
