package worker

import (
	"context"
	"fmt"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// walkWindow is the number of header files that a walk fetches at once.
const walkWindow = 128

// headerFile is the outcome of one fetch of a header file.
type headerFile struct {
	ledgers []chain.Ledger
	mirror  string // URL without credentials; empty for the stores and the network
	err     error
}

// walkRange runs a LeaseWalk.
func (l *lease) walkRange() (*protocol.WalkResult, error) {
	var top *chain.Anchor
	if count := len(l.Anchors); count > 0 && l.Anchors[count-1].Ledger == l.Range.Last {
		top = &l.Anchors[count-1]
	}
	return l.walkHeaders(l.Range, top)
}

// walkHeaders links the headers of ledgers downward from top, the anchor of
// ledgers.Last, or from whatever a mirror serves if top is nil. Files are fetched
// in parallel before their link is known; one that does not link is fetched
// again with the link as its anchor. With an error it returns the part above the bad file.
func (l *lease) walkHeaders(ledgers chain.Range, top *chain.Anchor) (*protocol.WalkResult, error) {
	result := &protocol.WalkResult{First: ledgers.Last + 1}
	defer func() { slices.Reverse(result.Hashes) }()
	if top != nil {
		result.PreviousHash = top.Hash
	}
	fetcher := headerFetcher{lease: l, avoided: slices.Clone(l.AvoidMirrors), lowestIndex: ledgers.First.CheckpointIndex()}
	defer fetcher.stop()
	for result.First > ledgers.First {
		link := chain.Anchor{Ledger: result.First - 1, Hash: result.PreviousHash}
		isAnchored := top != nil || link.Ledger < ledgers.Last
		var file headerFile
		if top != nil && !link.Ledger.IsCheckpoint() { // A source may end at top, before the end of its checkpoint.
			file = l.node.source.getHeaderFile(l.ctx, mirror.HeaderRequest{Checkpoint: link.Ledger, Anchor: &link})
		} else {
			file = fetcher.takeFile(link.Ledger.CheckpointIndex())
		}
		first := link.Ledger.CheckpointRange().First
		if isAnchored && file.err == nil && file.ledgers[link.Ledger-first].Hash != link.Hash {
			fetcher.avoidMirror(file.mirror)
			file = l.node.source.getHeaderFile(l.ctx, mirror.HeaderRequest{Checkpoint: link.Ledger, Anchor: &link, IsUnproven: top == nil})
		}
		if top != nil {
			file.err = wrapPartError(file.err, protocol.Part{Kind: protocol.PartHeaders, Anchor: link})
		}
		if file.err != nil {
			return result, fmt.Errorf("walk the headers of %s: %w", ledgers, file.err)
		}
		result.Hashes = append(result.Hashes, chain.Anchor{Ledger: link.Ledger, Hash: file.ledgers[link.Ledger-first].Hash})
		result.First = max(first, ledgers.First)
		result.PreviousHash = file.ledgers[result.First-first].PreviousHash
		if !slices.Contains(result.Mirrors, file.mirror) {
			result.Mirrors = append(result.Mirrors, file.mirror)
		}
		if top != nil && file.mirror != "" {
			l.node.source.noteVerified(link.Ledger)
		}
		l.noteActivity()
	}
	return result, nil
}

// headerFetcher fetches unanchored header files in descending order.
type headerFetcher struct {
	lease       *lease
	avoided     []string
	lowestIndex int
	window      []chan headerFile
	ctx         context.Context
	cancel      context.CancelFunc
}

// takeFile returns the file with the given checkpoint index, which is one less than in the previous call.
func (f *headerFetcher) takeFile(index int) headerFile {
	if f.cancel == nil {
		f.ctx, f.cancel = context.WithCancel(f.lease.ctx)
	}
	for next := index - len(f.window); len(f.window) < walkWindow && next >= f.lowestIndex; next-- {
		pending, ctx, avoided := make(chan headerFile, 1), f.ctx, f.avoided
		f.window = append(f.window, pending)
		go func() {
			pending <- f.lease.node.source.getHeaderFile(ctx, mirror.HeaderRequest{Checkpoint: chain.Sequence(next * chain.CheckpointLedgers).Checkpoint(), AvoidMirrors: avoided})
		}()
	}
	file := <-f.window[0]
	f.window = f.window[1:]
	return file
}

// avoidMirror restarts the window without a mirror that is on another chain,
// since each of its files would otherwise cost a serial round trip.
func (f *headerFetcher) avoidMirror(mirrorURL string) {
	if !slices.Contains(f.avoided, mirrorURL) {
		f.avoided = append(slices.Clip(f.avoided), mirrorURL)
		f.stop()
	}
}

func (f *headerFetcher) stop() {
	if f.cancel != nil {
		f.cancel()
	}
	for _, pending := range f.window {
		<-pending
	}
	f.window, f.cancel = nil, nil
}
