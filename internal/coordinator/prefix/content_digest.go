package prefix

import (
	"errors"
	"fmt"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// digestCheck compares the stitched ledgers with the configured content digest. Each leadership
// repeats it from the stored segments. The zero value has no digest and holds nothing back.
type digestCheck struct {
	expected chain.Anchor
	// actual is zero until the node's own content digest at that ledger is known.
	actual    chain.Hash
	knownTime time.Time
}

// IsUnproven reports whether ledger must not become the watermark, or count as synced.
func (p *Prefix) IsUnproven(ledger chain.Sequence) bool {
	c := &p.digestCheck
	if c.expected.Ledger == 0 || ledger < c.expected.Ledger {
		return false
	}
	return c.actual.IsZero() || c.actual != c.expected.Hash
}

func (c *digestCheck) describeMismatch() string {
	return fmt.Sprintf("--content-digest is %d:%s, but this node's content digest at that ledger is %s", c.expected.Ledger,
		c.expected.Hash, c.actual)
}

// ListBlocks returns the halt at the watermark floor, if the digests differ.
func (p *Prefix) ListBlocks() []scheduler.BlockedRange {
	c := &p.digestCheck
	if c.actual.IsZero() || c.actual == c.expected.Hash {
		return nil
	}
	return []scheduler.BlockedRange{
		{Cause: protocol.OutcomeOtherDigest, Boundary: p.Floor.Ledger, Message: c.describeMismatch(), Since: c.knownTime},
	}
}

// AwaitsContentDigest reports whether a content digest is configured, and the node's own at that ledger is unknown.
func (p *Prefix) AwaitsContentDigest() bool {
	return p.digestCheck.expected.Ledger > 0 && p.digestCheck.actual.IsZero()
}

// CompareContentDigest returns an error if the configured digest, whose ledger is stitched, is not the node's. isFinal states
// that the sync ends at that ledger. isKnown is false if the comparison needs ApplyRunningDigest.
func (p *Prefix) CompareContentDigest(isFinal bool) (isKnown bool, _ error) {
	c, stitched := &p.digestCheck, p.Stitcher.GetWatermark()
	switch ledger := c.expected.Ledger; {
	case ledger.IsCheckpoint():
		c.actual = p.Stitcher.GetDigests()[ledger.CheckpointIndex()]
	case ledger == stitched.Ledger && isFinal:
		c.actual = stitched.ContentDigest
	default:
		return false, nil
	}
	if c.actual != c.expected.Hash {
		return true, errors.New(c.describeMismatch())
	}
	p.advanceFloor()
	return true, nil
}

// ApplyRunningDigest accepts the answer of store if it comes from a segment that agrees with the stitched ones.
func (p *Prefix) ApplyRunningDigest(now time.Time, store *inventory.Store, answer *protocol.RunningDigest) (isAccepted bool) {
	c := &p.digestCheck
	if answer.IsFound || !c.actual.IsZero() {
		return false
	}
	if !p.Table.HasCopy(store, answer.Segment) || answer.Segment.Last > p.Stitcher.GetWatermark().Ledger {
		return false
	}
	var previous chain.Hash
	if index := c.expected.Ledger.CheckpointIndex(); index > 0 {
		previous = p.Stitcher.GetDigests()[index-1]
	}
	c.actual = chain.ComputeContentDigest(previous, answer.Digest)
	c.knownTime = now
	return true
}
