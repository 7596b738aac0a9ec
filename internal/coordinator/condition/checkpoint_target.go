package condition

import (
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// checkpointGrace is how long a new checkpoint may be missing from a node that becomes synced.
const checkpointGrace = httpclient.StallTimeout / 2

// checkpointTarget tracks the target of a node that advances by whole checkpoints. If a checkpoint takes
// longer to store than the next takes to close, the watermark keeps pace but never equals the target.
type checkpointTarget struct {
	target, previous chain.Sequence
	changeTime       time.Time
}

// getDueTarget records target, and returns the ledger from which the node is at the tip.
func (c *checkpointTarget) getDueTarget(now time.Time, target chain.Sequence) chain.Sequence {
	if target != c.target {
		c.target, c.previous, c.changeTime = target, c.target, now
	}
	if c.previous > 0 && c.previous+chain.CheckpointLedgers == target && now.Sub(c.changeTime) < checkpointGrace {
		return c.previous
	}
	return target
}
