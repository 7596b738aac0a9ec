package segment

import (
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// changeNetter computes the bucket of the net changes in the meta of consecutive ledgers, which it retains.
// Stored segments depend on its result, so that must never change.
// Where it differs from a real bucket, as in a parallel phase, a patch corrects it.
type changeNetter struct {
	set *bucketlist.ChangeSet
	// afterFees holds the changes of the open ledger that take effect after all its fees.
	afterFees []keyedChange
	// refunds holds those that take effect after all its transactions, and what follows them.
	refunds     []keyedChange
	lastHeader  []byte
	ledgerCount int
	// retainedBytes is the meta that set refers to, and detachedBytes the size of its copies.
	retainedBytes, detachedBytes int
	err                          error // the first malformed meta
}

type keyedChange struct {
	key []byte
	bucketlist.Change
}

var netterPool = sync.Pool{New: func() any { return new(changeNetter) }}

func newChangeNetter() *changeNetter {
	n := netterPool.Get().(*changeNetter)
	n.set = bucketlist.NewChangeSet()
	return n
}

// release drops the references to the meta. n must not be used afterwards.
func (n *changeNetter) release() {
	n.set.Release()
	clear(n.afterFees)
	clear(n.refunds)
	*n = changeNetter{afterFees: n.afterFees[:0], refunds: n.refunds[:0]}
	netterPool.Put(n)
}

// addChange adds the next change, in stored order, of the open ledger.
func (n *changeNetter) addChange(change *ledgerview.Change) {
	current := bucketlist.Change{Kind: bucketlist.Live, Data: change.After}
	if change.IsCreation {
		current.Kind = bucketlist.Init
	} else if change.After == nil {
		current = bucketlist.Change{Kind: bucketlist.Dead, Data: change.Key}
	}
	switch {
	case change.Stage == ledgerview.StageFee:
		n.set.Add(change.Key, current)
	case change.Stage < ledgerview.StageRefund:
		n.afterFees = append(n.afterFees, keyedChange{change.Key, current})
	default:
		n.refunds = append(n.refunds, keyedChange{change.Key, current})
	}
}

// finishLedger follows the addChange calls of ledger.
func (n *changeNetter) finishLedger(ledger *chain.Ledger) {
	for _, changes := range [...]*[]keyedChange{&n.afterFees, &n.refunds} {
		for _, change := range *changes {
			n.set.Add(change.key, change.Change)
		}
		clear(*changes)
		*changes = (*changes)[:0]
	}
	n.lastHeader = ledger.Header
	n.ledgerCount++
	n.retainedBytes += len(ledger.Meta)
}

// limitRetainedMeta drops the references to the meta once that exceeds maxBytes, and the cost of the copy.
func (n *changeNetter) limitRetainedMeta(maxBytes int) {
	if n.retainedBytes > max(maxBytes, n.detachedBytes) {
		n.retainedBytes, n.detachedBytes = 0, n.set.DetachChanges()
	}
}

// addLedger adds all changes of ledger. encodeBucket reports malformed meta.
func (n *changeNetter) addLedger(ledger *chain.Ledger) {
	if err := ledgerview.VisitLedgerMeta(ledger.Meta, ledgerview.MetaVisitor{VisitChange: n.addChange}); err != nil && n.err == nil {
		n.err = newCorruptionError("ledger %d: %w", ledger.Sequence, err)
	}
	n.finishLedger(ledger)
}

func (n *changeNetter) encodeBucket() ([]byte, error) {
	if n.err != nil {
		return nil, n.err
	}
	header, err := archive.ParseHeader(n.lastHeader)
	var content []byte
	if err == nil {
		content, err = n.set.EncodeBucket(header.Version)
	}
	if err != nil {
		return nil, newCorruptionError("net the changes of ledgers: %w", err)
	}
	return content, nil
}
