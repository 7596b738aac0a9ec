package coordinator

import (
	"context"
	"errors"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
)

const (
	// The follower polls for ledgers itself; the leader needs the tip only for the target and for anchors.
	syncingPollInterval = 250 * time.Millisecond
	syncedPollInterval  = time.Second
	pollTimeout         = 5 * time.Second
	// networkDownDelay is how long polls fail before chunks take over from the follower, which costs a snapshot.
	networkDownDelay = 5 * time.Second
)

// networkState is what the leader knows of the trusted network.
type networkState struct {
	wasPolled bool
	tip       chain.Sequence
	err       error // of the last poll
}

// pollNetwork tracks the tip and anchors its newest checkpoint, until the leadership ends.
func (l *leader) pollNetwork() {
	var anchored chain.Sequence
	for answerTime := time.Now(); ; {
		latest, anchor, err := fetchTip(l.ctx, l.survey.network, anchored)
		if err == nil {
			answerTime = time.Now()
		}
		l.mutex.Lock()
		l.scheduler.SetNetworkDown(time.Since(answerTime) > networkDownDelay)
		if err != nil && l.network.err == nil && l.ctx.Err() == nil {
			l.logger.Warn("the network endpoint failed", "error", err)
		}
		l.network = networkState{wasPolled: true, tip: max(l.network.tip, latest.Ledger), err: err}
		if conflict := errors.Join(l.anchors.Check(latest), l.anchors.Add(anchor)); conflict != nil {
			l.end(newRefusal("network %s: %v", l.survey.network, conflict))
		} else if anchor.Ledger > 0 {
			anchored = anchor.Ledger
			l.unsavedAnchors = append(l.unsavedAnchors, []chain.Anchor{anchor})
		}
		if l.options.Engine != engine.NameNone {
			l.scheduler.SetTip(l.network.tip)
		}
		interval := syncingPollInterval
		if !l.condition.caughtUpTime.IsZero() {
			interval = syncedPollInterval
		}
		l.mutex.Unlock()
		l.wakeStep.Notify()
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// fetchTip returns the newest ledger, and the newest checkpoint if it is above
// anchored and the endpoint still retains it.
func fetchTip(ctx context.Context, network *tip.Client, anchored chain.Sequence) (latest, checkpoint chain.Anchor, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if latest, err = network.GetLatestAnchor(ctx); err != nil {
		return chain.Anchor{}, chain.Anchor{}, err
	}
	switch ledger := latest.Ledger.LastCheckpoint(); {
	case ledger <= anchored:
	case ledger == latest.Ledger:
		checkpoint = latest
	default:
		if checkpoint, err = network.GetAnchor(ctx, ledger); err != nil {
			checkpoint = chain.Anchor{}
		}
		if _, expired := errors.AsType[*tip.OutOfWindowError](err); expired {
			err = nil // the next checkpoint anchors this one
		}
	}
	return latest, checkpoint, err
}

// getTarget returns the ledger that the node is syncing to.
func (l *leader) getTarget() chain.Sequence {
	target := max(l.anchors.GetHighest(), l.network.tip)
	if l.options.Engine == engine.NameNone {
		target = target.LastCheckpoint()
	}
	return max(target, l.reported.Ledger)
}
