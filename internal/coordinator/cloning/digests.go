package cloning

import (
	"cmp"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// ContentDigests proves the meta of a prefix of the chain. The zero value proves nothing.
type ContentDigests struct {
	// Checkpoints holds the content digest at each checkpoint up to End, or up to the aligned range of End.
	Checkpoints []chain.Hash
	End         chain.Anchor
}

// extendDigests returns checkpoints, content digests from genesis, continued by runningDigests, of which the last is that of ledger.
func extendDigests(checkpoints, runningDigests []chain.Hash, ledger chain.Sequence) ContentDigests {
	extended := ContentDigests{Checkpoints: append([]chain.Hash{}, checkpoints...), End: chain.Anchor{Ledger: ledger}}
	if len(checkpoints) > 0 {
		extended.End.Hash = checkpoints[len(checkpoints)-1]
	}
	for _, running := range runningDigests {
		extended.End.Hash = chain.ComputeContentDigest(extended.End.Hash, running)
		extended.Checkpoints = append(extended.Checkpoints, extended.End.Hash)
	}
	extended.Checkpoints = extended.Checkpoints[:(ledger + 1).CheckpointIndex()]
	return extended
}

// findDigest returns the first digest at or after ledger, or d.End.
func (d *ContentDigests) findDigest(ledger chain.Sequence) chain.Anchor {
	if index := ledger.CheckpointIndex(); index < len(d.Checkpoints) {
		return chain.Anchor{Ledger: ledger.Checkpoint(), Hash: d.Checkpoints[index]}
	}
	return d.End
}

// NeedsDigests reports whether ledgers up to the configured content digest cannot be cloned before SetDigests.
func (p *Planner) NeedsDigests() bool {
	return p.contentDigest.Ledger > max(p.configured.End.Ledger, p.stitched.End.Ledger)
}

// SetDigests sets the running digests that were checked against the configured content digest.
func (p *Planner) SetDigests(runningDigests []chain.Hash) {
	if p.configured.End.Ledger == 0 {
		p.configured = extendDigests(nil, runningDigests, p.contentDigest.Ledger)
	}
}

// SetStitched sets the node's own digests, which prove the meta of a repair.
func (p *Planner) SetStitched(stitched ContentDigests) { p.stitched = stitched }

// GetCloneLimit returns the last ledger that may be cloned once a source has it. The others are left to replay.
func (p *Planner) GetCloneLimit(target chain.Sequence) chain.Sequence {
	if !p.hasMeta {
		return target
	}
	return min(target, max(p.contentDigest.Ledger, p.stitched.End.Ledger))
}

// getProvableEnd is GetCloneLimit with the digests that are known now.
func (p *Planner) getProvableEnd(target chain.Sequence) chain.Sequence {
	if p.NeedsDigests() {
		return min(target, p.stitched.End.Ledger)
	}
	return p.GetCloneLimit(target)
}

// listDigests returns protocol.CloneRequest.PreviousDigest and Digests for ledgers. The stitched digests precede the configured ones.
func (p *Planner) listDigests(ledgers chain.Range) (previous chain.Hash, digests []chain.Anchor) {
	next := ledgers.First
	for _, known := range []*ContentDigests{&p.stitched, &p.configured} {
		if next > min(known.End.Ledger, ledgers.Last) {
			continue
		}
		if digests == nil && next > 1 {
			previous = known.findDigest(next - 1).Hash
		}
		digests = append(digests, known.findDigest(ledgers.Last))
		next = known.End.Ledger + 1
	}
	return previous, digests
}

// SelectInputDigests returns protocol.Lease.CloneDigests for a lease of ledgers. An open-ended lease has no last ledger.
func (p *Planner) SelectInputDigests(ledgers chain.Range) protocol.CloneDigests {
	selected := protocol.CloneDigests{Last: p.contentDigest.Ledger, ByLedger: map[chain.Sequence]chain.Hash{}}
	for _, known := range []*ContentDigests{&p.configured, &p.stitched} {
		end := known.End
		if end.Ledger.CheckpointIndex() > len(known.Checkpoints) { // No single checkpoint can be compared with it.
			end.Ledger = chain.Sequence(len(known.Checkpoints) * chain.CheckpointLedgers).LastCheckpoint()
		}
		selected.Last = max(selected.Last, end.Ledger)
		for ledger := max(ledgers.First, 2) - 1; ledger <= min(end.Ledger, cmp.Or(ledgers.Last, end.Ledger)); ledger = ledger.Checkpoint() + 1 {
			digest := known.findDigest(ledger)
			selected.ByLedger[digest.Ledger] = digest.Hash
		}
	}
	return selected
}
