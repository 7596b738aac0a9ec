package segment

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// minProtocolWithoutShadows is the first protocol whose merges depend only on their two inputs.
const minProtocolWithoutShadows = 12

// HasShadows reports whether a merge whose newest ledger has protocol omits the keys of other buckets.
func HasShadows(protocol uint32) bool { return protocol < minProtocolWithoutShadows }

// History supplies what the rows of a segment depend on before its first ledger. Its errors must not match ErrCorrupt.
type History interface {
	// GetState returns the state file of the last checkpoint before the segment's first one.
	GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error)
	// HasShadows applies the function of that name to a ledger in one of ListHistoryCheckpoints.
	HasShadows(ctx context.Context, ledger chain.Sequence) (bool, error)
}

// getPendingInputLedger returns the newest ledger in the inputs of the merge
// that is pending into level after ledger, or 0 if there is no such merge.
func getPendingInputLedger(level int, ledger chain.Sequence) chain.Sequence {
	if level == 0 {
		return 0
	}
	interval := chain.Sequence(1) << (2*level - 1)
	if ledger < interval {
		return 0
	}
	// At each level above the snap that spilled, its newest changes have waited for two spills.
	return ledger - ledger%interval - 1 - 2*(interval-2)/3
}

// getCommittedInputLedger is getPendingInputLedger for the first merge into level that checkpoint commits.
func getCommittedInputLedger(level int, checkpoint chain.Sequence) chain.Sequence {
	return getPendingInputLedger(level, checkpoint.CheckpointRange().First-1)
}

// ListHistoryCheckpoints returns, in ascending order, the checkpoints with the ledgers
// that the check of segments within ledgers may pass to History.HasShadows.
func ListHistoryCheckpoints(ledgers chain.Range) (checkpoints []chain.Sequence) {
	for last := ledgers.First.CheckpointRange().First - 1; last <= ledgers.Last; last = (last + 1).Checkpoint() {
		for level := range archive.LevelCount {
			if ledger := getPendingInputLedger(level, last); ledger > 0 && ledger < ledgers.First {
				checkpoints = append(checkpoints, ledger.Checkpoint())
			}
		}
	}
	slices.Sort(checkpoints)
	return slices.Compact(checkpoints)
}

// ShadowCache answers History.HasShadows from the headers that it has seen, since protocols
// only rise. The zero value is empty. It is safe for concurrent use.
type ShadowCache struct {
	mutex sync.Mutex
	// Each bound is 0 while it is unknown.
	lastWith, firstWithout chain.Sequence
}

// HasShadows calls readHeaders for the proven headers of the checkpoint of ledger, unless c has the answer.
func (c *ShadowCache) HasShadows(ledger chain.Sequence, readHeaders func(checkpoint chain.Sequence) ([]chain.Ledger, error)) (bool, error) {
	c.mutex.Lock()
	isKnown := ledger <= c.lastWith || c.firstWithout > 0 && ledger >= c.firstWithout
	c.mutex.Unlock()
	var ledgers []chain.Ledger
	if !isKnown {
		var err error
		if ledgers, err = readHeaders(ledger.Checkpoint()); err != nil {
			return false, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range ledgers {
		switch header, err := archive.ParseHeader(ledgers[i].Header); {
		case err != nil:
			return false, err
		case HasShadows(header.Version):
			c.lastWith = max(c.lastWith, ledgers[i].Sequence)
		case c.firstWithout == 0 || ledgers[i].Sequence < c.firstWithout:
			c.firstWithout = ledgers[i].Sequence
		}
	}
	return ledger <= c.lastWith, nil
}

// DecodeHeaders returns the ledgers of a header file in either stored encoding. anchor may be nil.
func DecodeHeaders(stored []byte, checkpoint chain.Sequence, anchor *chain.Anchor) (ledgers []chain.Ledger, err error) {
	err = DecodeFile(bytes.NewReader(stored), func(content io.Reader) (err error) {
		ledgers, err = archive.ReadHeaders(content, checkpoint, anchor)
		return err
	})
	return ledgers, err
}
