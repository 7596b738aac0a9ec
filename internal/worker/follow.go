package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// publicationGrace is how long the follower waits for the files of the newest
	// checkpoint that it needs. Then it fetches them and reports a failure, and the coordinator decides whether they are due.
	publicationGrace = 2 * httpclient.StallTimeout
)

// follower is the state of a LeaseFollow.
type follower struct {
	*lease
	poller *poller
	// replayer and sink are nil until the start snapshot is loaded.
	replayer *replayer
	sink     *segmentSink
	// hasShortSegment is true once a short segment of the present aligned range has ended.
	hasShortSegment bool
}

// followTip runs an open-ended lease until it fails or is cancelled.
func (l *lease) followTip() error {
	if l.node.network.Load() == nil {
		return errors.New("a follow lease needs a network URL")
	}
	f := &follower{lease: l, poller: &poller{lease: l, pages: make(chan ledgerPage, maxQueuedPages)}}
	defer func() {
		if f.replayer != nil {
			f.sink.finish()
			f.replayer.close()
		}
	}()
	return f.followLedgers()
}

// followLedgers closes each ledger as soon as the network has it.
func (f *follower) followLedgers() error {
	ctx, cancel := context.WithCancel(f.getBackgroundContext())
	go func() {
		defer close(f.poller.pages)
		f.poller.pollLedgers(ctx, max(f.Range.First-1, 1))
	}()
	defer func() {
		cancel()
		for page := range f.poller.pages {
			f.poller.releasePage(page)
		}
	}()
	for page := range f.poller.pages {
		f.poller.releasePage(page)
		if err := f.closePage(page.ledgers); err != nil {
			return err
		}
	}
	return cmp.Or(context.Cause(f.ctx), f.poller.endErr)
}

func (f *follower) closePage(ledgers []chain.Ledger) (err error) {
	if cloned := f.findClonedEnd(&ledgers[len(ledgers)-1]); cloned >= ledgers[0].Sequence {
		index := int(cloned - ledgers[0].Sequence)
		if index >= len(ledgers) {
			return nil
		}
		if err := f.catchUp(getAnchor(&ledgers[index])); err != nil || index == len(ledgers)-1 {
			return err
		}
		ledgers = ledgers[index+1:]
	}
	switch first := &ledgers[0]; {
	case first.Sequence == f.Range.First-1:
		start := *first
		start.Transactions, ledgers = nil, ledgers[1:]
		err = f.start(f.openReplayer(&start))
	case first.Sequence == 1:
		err = f.start(f.openReplayer(nil))
	case f.replayer == nil || first.Sequence > f.replayer.ledger+1:
		err = f.catchUp(chain.Anchor{Ledger: first.Sequence - 1, Hash: first.PreviousHash})
	}
	for err == nil && len(ledgers) > 0 {
		count := min(len(ledgers), int(ledgers[0].Sequence.Checkpoint()-ledgers[0].Sequence)+1)
		err = f.closeLedgers(ledgers[:count], f.poller.getLatest())
		ledgers = ledgers[count:]
	}
	return err
}

// findClonedEnd returns the ledger up to which the follower takes the meta of a clone source instead of the network's, or 0.
// The content digest is that of the source's meta, which may differ in values that no hash covers. ledger is the last of a page.
func (f *follower) findClonedEnd(ledger *chain.Ledger) chain.Sequence {
	last := f.CloneDigests.Last
	if last <= max(f.node.getStitchedLedger(), chain.Sequence(f.replayed.Load())) {
		return 0
	}
	if f.mayUseMeta(ledger) && (f.CloneDigests.IsPending || f.isStored(chain.Anchor{Ledger: last})) {
		return last
	}
	return 0
}

func (f *follower) start(r *replayer, err error) error {
	if err == nil {
		f.replayer, f.sink = r, startSink(f.lease, f.worker.memory.followerBatches, r.boundary)
		f.isLoading.Store(false)
	}
	return err
}

// closeLedgers closes consecutive ledgers of one checkpoint. The first short segment of an aligned range
// ends at tip, and each later one holds one ledger. Any two followers' segments therefore form a chain,
// whichever of them the coordinator deletes as superseded.
func (f *follower) closeLedgers(ledgers []chain.Ledger, tip chain.Sequence) (err error) {
	size := f.node.identity.SegmentSize
	if first := ledgers[0].Sequence; first == size.Range(size.Index(first)).First {
		f.hasShortSegment = false
	}
	// The lease is open-ended, so every pending merge will be needed.
	const horizon = math.MaxUint32
	if !f.hasShortSegment {
		f.hasShortSegment = ledgers[len(ledgers)-1].Sequence >= tip
		return f.replayer.closeLedgers(ledgers, horizon, tip, f.sink)
	}
	for index := 0; index < len(ledgers) && err == nil; index++ {
		err = f.replayer.closeLedgers(ledgers[index:index+1], horizon, ledgers[index].Sequence, f.sink)
	}
	return err
}

// catchUp closes the ledgers up to top, which the network no longer retains, anchored by a header walk.
// It loads the start snapshot if need be.
func (f *follower) catchUp(top chain.Anchor) error {
	if err := f.waitForPublication(top); err != nil {
		return err
	}
	return f.replayThrough(top)
}

// replayBelow closes the ledgers up to the lease's highest anchor below the header file that walkError reports.
// It returns the lowest failure.
func (f *follower) replayBelow(walkError error) error {
	file := getFileFailure(walkError)
	for _, anchor := range slices.Backward(f.Anchors) {
		if file != nil && anchor.Ledger < file.Range.First && uint32(anchor.Ledger) > f.replayed.Load() {
			return cmp.Or(f.replayThrough(anchor), walkError)
		}
	}
	return walkError
}

func (f *follower) replayThrough(top chain.Anchor) error {
	next, last := chain.Sequence(f.replayed.Load())+1, top.Ledger
	start, anchors := top, []chain.Anchor(nil)
	if top.Ledger >= next {
		walk, err := f.walkHeaders(chain.Range{First: next, Last: top.Ledger}, &top)
		if err != nil {
			return f.replayBelow(err)
		}
		start, anchors = chain.Anchor{Ledger: next - 1, Hash: walk.PreviousHash}, walk.Hashes
	}
	input := startPrefetcher(f.lease, anchors, f.worker.memory.input)
	defer input.stop()
	if f.replayer == nil {
		if err := f.start(f.openAnchoredReplayer(start)); err != nil {
			return err
		}
	}
	for f.replayer.ledger < last {
		ledgers, inputErr := input.takeCheckpoint(last)
		if len(ledgers) == 0 || ledgers[len(ledgers)-1].Sequence <= f.replayer.ledger {
			return inputErr
		}
		ledgers = ledgers[f.replayer.ledger+1-ledgers[0].Sequence:]
		f.replayer.announceInput(ledgers, input)
		if err := cmp.Or(f.closeLedgers(ledgers, f.poller.getLatest()), inputErr); err != nil {
			return err
		}
	}
	return nil
}

// waitForPublication waits until some source has the ledger of anchor, or for publicationGrace.
// A failed probe is never reported: it does not retry, so it proves no lack of a good copy.
func (f *follower) waitForPublication(anchor chain.Anchor) error {
	if f.isStored(anchor) {
		return nil
	}
	// A backup never publishes the state file. The coordinator supplies the clone sources after the failure of a lease without them.
	if f.waitForCheckpoint(anchor); f.ctx.Err() != nil || f.node.hasOnlyBackups.Load() {
		return context.Cause(f.ctx)
	}
	startTime := time.Now()
	wait.Retry(f.ctx, wait.Constant(retryInterval), func() bool { return time.Since(startTime) >= publicationGrace || f.isPublished(anchor) })
	return context.Cause(f.ctx)
}

// isStored reports whether the node's stores or a clone source have the ledger of anchor.
func (f *follower) isStored(anchor chain.Anchor) bool {
	hasLedger := func(source protocol.CloneSource) bool { return source.End >= anchor.Ledger }
	return f.node.getStitchedLedger() >= anchor.Ledger || slices.ContainsFunc(f.CloneSources, hasLedger)
}

func (f *follower) isPublished(anchor chain.Anchor) bool {
	return f.isStored(anchor) || f.node.source.probePublication(f.ctx, anchor) == nil
}

// waitForCheckpoint waits until the checkpoint of anchor has closed, or the lease ends. A mirror may show that before the network does.
func (f *follower) waitForCheckpoint(anchor chain.Anchor) {
	defer f.worker.problems.clearProblem(problemWindow)
	checkpoint := anchor.Ledger.Checkpoint()
	for startTime := time.Now(); f.poller.getLatest() < checkpoint; {
		if network := f.node.network.Load(); network != nil {
			if latest, err := network.GetLatestAnchor(f.ctx); err == nil && latest.Ledger >= checkpoint {
				return
			}
		}
		if f.isPublished(anchor) || !wait.Sleep(f.ctx, maxPollInterval) {
			return
		}
		if time.Since(startTime) > problemDelay {
			f.worker.problems.raiseProblem(problemWindow, fmt.Errorf("ledger %d must come from a mirror, so the sync waits until checkpoint %d is published", anchor.Ledger, checkpoint))
		}
	}
}
