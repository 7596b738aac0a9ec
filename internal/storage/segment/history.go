package segment

import (
	"bytes"
	"context"
	"io"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// minProtocolWithoutShadows is the first protocol whose merges depend only on their two inputs.
const minProtocolWithoutShadows = 12

// HasShadows reports whether a merge whose newest ledger has protocol omits the keys of other buckets.
func HasShadows(protocol uint32) bool { return protocol < minProtocolWithoutShadows }

// History supplies what the rows of a segment depend on before its first ledger. Its errors must not match ErrCorrupt.
type History interface {
	// GetState returns the state file of the last checkpoint before the segment's first one. The caller may modify it.
	GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error)
	// HasShadows applies the function of that name to a ledger in one of bucketlist.ListHistoryCheckpoints.
	HasShadows(ctx context.Context, ledger chain.Sequence) (bool, error)
}

// getCommittedInputLedger is bucketlist.GetPendingInputLedger for the first merge into level that checkpoint commits.
func getCommittedInputLedger(level int, checkpoint chain.Sequence) chain.Sequence {
	return bucketlist.GetPendingInputLedger(level, checkpoint.CheckpointRange().First-1)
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
