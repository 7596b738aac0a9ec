// Package chaintest gives the coordinator's tests the receipts and anchors of a chain without content.
package chaintest

import (
	"fmt"
	"net/http"
	"sync/atomic"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// SegmentSize is that of Identity.
const SegmentSize = chain.SegmentSize(64)

// Identity is that of a node with this chain.
var Identity = protocol.Identity{
	FormatVersion: protocol.FormatVersion, Engine: engine.NameReplay, Passphrase: "test", SegmentSize: SegmentSize,
}

// NewBoundary returns the hashes after ledger.
func NewBoundary(ledger chain.Sequence) chain.Boundary {
	if ledger == 0 {
		return chain.Boundary{}
	}
	return chain.Boundary{
		HeaderHash: chain.Hash{1, byte(ledger), byte(ledger >> 8)}, StateHash: chain.Hash{2, byte(ledger), byte(ledger >> 8)},
	}
}

// NewReceipt returns the receipt of ledgers within one checkpoint.
func NewReceipt(first, last chain.Sequence) *chain.Receipt {
	return NewForkedReceipt(first, last, 0)
}

// NewRunningDigest returns the running digest of ledger if the ledgers from forkLedger on have other meta. 0 means no fork.
func NewRunningDigest(ledger, forkLedger chain.Sequence) chain.Hash {
	if ledger < forkLedger {
		forkLedger = 0
	}
	return chain.Hash{3, byte(ledger), byte(ledger >> 8), byte(forkLedger), byte(forkLedger >> 8)}
}

// NewForkedReceipt is NewReceipt with the running digests of NewRunningDigest.
func NewForkedReceipt(first, last, forkLedger chain.Sequence) *chain.Receipt {
	receipt := &chain.Receipt{
		Range: chain.Range{First: first, Last: last}, Start: NewBoundary(first - 1), End: NewBoundary(last),
		CheckpointDigests: []chain.Hash{NewRunningDigest(last, forkLedger)},
	}
	if first != first.CheckpointRange().First {
		receipt.PreviousDigest = NewRunningDigest(first-1, forkLedger)
	}
	return receipt
}

// ListReceipts returns the receipts of the full segments with the indexes first to last.
func ListReceipts(first, last int) (receipts []*chain.Receipt) {
	for index := first; index <= last; index++ {
		receipts = append(receipts, NewReceipt(SegmentSize.Range(index).First, SegmentSize.Range(index).Last))
	}
	return receipts
}

// NewTrueAnchor returns the anchor of ledger that NewBoundary agrees with.
func NewTrueAnchor(ledger chain.Sequence) chain.Anchor {
	return chain.Anchor{Ledger: ledger, Hash: NewBoundary(ledger).HeaderHash}
}

// NewFalseAnchor returns an anchor of ledger on another chain.
func NewFalseAnchor(ledger chain.Sequence) chain.Anchor {
	return chain.Anchor{Ledger: ledger, Hash: chain.Hash{9}}
}

// NewTipHandler answers every call as a network endpoint whose newest ledger is latest.
func NewTipHandler(passphrase string, latest *atomic.Pointer[chain.Anchor]) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		current := latest.Load()
		fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":%d}}`, passphrase, current.Hash, current.Ledger)
	}
}
