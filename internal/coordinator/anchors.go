package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/replication"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// anchorResetInterval is how long a leadership that began by discarding anchors waits before it does so again.
const anchorResetInterval = httpclient.LongStallTimeout

var (
	errNetworkChanged = fmt.Errorf("%w: the network endpoints have changed", errRestart)
	errAnchorsReset   = fmt.Errorf("%w: the sources of trust contradict anchors above the watermark, which are derived again", errRestart)
)

// networkTrust is the relation of a leadership's anchors to the network endpoints.
type networkTrust struct {
	// urls are the endpoints at the start of the leadership.
	urls []string
	// isAfterReset is true if the leadership began after errAnchorsReset.
	isAfterReset bool
	withdrawal   networktip.Withdrawal
}

// selectValidAnchors returns the saved anchors that this leadership may use. It revokes those above the watermark
// if an endpoint that may have supplied them was removed, or if they were contradicted, and those above a
// withdrawn tip. Header walks extend anchors, so their ledger decides and not their origin.
func (l *leader) selectValidAnchors(ctx context.Context, saved []replication.AnchorBatch) (valid [][]chain.Anchor, _ error) {
	urls := l.record.Settings.NetworkURLs
	l.trust = networkTrust{urls: urls, isAfterReset: l.restart.resetsAnchors}
	previous := l.record.Anchors
	isEndpointRemoved := slices.ContainsFunc(previous.NetworkURLs, func(url string) bool { return !slices.Contains(urls, url) })
	last := trust.MaxLedger
	if isEndpointRemoved || l.restart.resetsAnchors {
		last = l.getSettled().Ledger
	} else if l.restart.anchorLimit > 0 {
		last = max(l.getSettled().Ledger, l.restart.anchorLimit)
	}
	scope := protocol.AnchorScope{Revision: previous.Revision, NetworkURLs: urls}
	if last < trust.MaxLedger {
		scope.Revision++
		slog.Info("anchors above the watermark are derived again from the present sources of trust", "above", last)
	}
	record, err := l.term.Update(ctx, func(record *protocol.Record) error {
		if record.Anchors.Revision != scope.Revision || !slices.Equal(record.Anchors.NetworkURLs, urls) {
			record.Anchors = scope
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("commit the sources of the anchors: %w", err)
	}
	l.record = record
	l.restart.resetsAnchors = false
	l.restart.anchorLimit = 0
	for _, batch := range saved {
		if batch.Revision == previous.Revision {
			valid = append(valid, slices.DeleteFunc(slices.Clone(batch.Anchors), func(anchor chain.Anchor) bool { return anchor.Ledger > last }))
		}
	}
	return valid, nil
}

// checkTrust returns an error that ends the leadership if its anchors must be revoked, or contradict this process's own configuration.
func (l *leader) checkTrust(now time.Time) error {
	urls := l.nodeSettings.NetworkURLs
	if !slices.Equal(urls, l.trust.urls) && l.isReportable {
		return errNetworkChanged
	}
	switch conflict := l.workers.AnchorConflict; {
	case conflict == nil:
		return l.checkTipWithdrawal()
	case len(urls)+len(l.trust.urls) == 0, l.options.isRunBySync() && l.trust.isAfterReset:
		return newRefusal("%v", conflict) // Otherwise only a running leader can correct the stored endpoints.
	case !l.trust.isAfterReset || now.Sub(l.startTime) > anchorResetInterval:
		l.restart.resetsAnchors = true
		return fmt.Errorf("%w: %w", errAnchorsReset, conflict)
	}
	return nil
}

// anchorTip takes the latest view of the network, and anchors its newest checkpoint.
// It reports false, and keeps the earlier view with an error, if the network is on another chain.
func (l *leader) anchorTip(now time.Time) bool {
	l.network.SetStitchedLedger(l.prefix.GetStitchedLedger())
	l.network.SetWatermark(l.record.Watermark.Ledger)
	view := l.network.GetView()
	if err := cmp.Or(l.prefix.Anchors.Check(view.Latest), l.prefix.Anchors.Add(view.Checkpoint)); err != nil {
		l.tip.SetRefusal(now, fmt.Errorf("network %s: %w", l.network.Client, err))
		// A stitched ledger stands. Above it, the anchor may be the wrong one.
		if conflict, ok := errors.AsType[*trust.ConflictError](err); ok && conflict.Ledger > l.prefix.GetStitchedLedger() {
			l.workers.AnchorConflict = l.tip.Err
		}
		l.network.ForgetTip()
		return false
	}
	if view.Checkpoint != l.tip.Checkpoint && view.Checkpoint.Ledger > 0 {
		l.unsavedAnchors = append(l.unsavedAnchors, view.Checkpoint)
	}
	if !view.AnswerTime.IsZero() {
		l.summary.tipAdvance = view.InheritAdvance(networktip.Advance(l.summary.restored.TipAdvance))
	}
	l.tip = view
	return true
}

var errTipWithdrawn = fmt.Errorf("%w: the network no longer reports a ledger that it has reported; "+
	"an endpoint may have led to another chain", errRestart)

// checkTipWithdrawal returns an error that ends the leadership if its target rests only on a withdrawn answer of the network.
func (l *leader) checkTipWithdrawal() error {
	confirmed := max(l.tip.AnsweredLedger, l.prefix.GetStitchedLedger(), l.prefix.Floor.Ledger, l.workers.VerifiedCheckpoint)
	if hashes := l.options.TrustedHashes; len(hashes) > 0 {
		confirmed = max(confirmed, hashes[len(hashes)-1].Ledger)
	}
	highest := max(l.tip.Latest.Ledger, l.prefix.Anchors.GetHighest(), l.workers.Scheduler.GetTip())
	if !l.trust.withdrawal.ApplyView(&l.tip, confirmed < highest) {
		return nil
	}
	l.restart.anchorLimit = confirmed
	return fmt.Errorf("%w: expected at least ledger %d, actual %d", errTipWithdrawn, highest, l.tip.AnsweredLedger)
}
