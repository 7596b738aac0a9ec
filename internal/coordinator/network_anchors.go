package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/transport"
)

const (
	// anchorOriginKey is the catalog key of the network URLs from which the saved anchors may derive.
	anchorOriginKey = "anchor_origin"
	// anchorResetInterval is how long a leadership that began by discarding anchors waits before it does so again.
	anchorResetInterval = time.Minute
)

var (
	errNetworkChanged = errors.New("the network endpoints have changed")
	errAnchorsReset   = errors.New("the sources of trust contradict anchors above the watermark, which are derived again")
)

// networkTrust is the relation of a leadership's anchors to the network endpoints.
type networkTrust struct {
	// urls are the endpoints at the start of the leadership.
	urls []string
	// followsReset is true if the leadership began after errAnchorsReset.
	followsReset bool
	withdrawal   tipWithdrawal
}

// revokeAnchors discards the saved anchors above the watermark if an endpoint that may have supplied them was
// removed, or if they were contradicted, and those above a withdrawn tip's anchorLimit. It precedes their load. Header walks extend them, so their ledger decides and not their origin.
func (l *leader) revokeAnchors(ctx context.Context, stored *metadata) error {
	settings := stored.Record.Settings
	l.trust = networkTrust{urls: mergeSettings(settings, l.options, len(stored.Record.Members)).NetworkURLs, followsReset: l.resetsAnchors}
	// A catalog without the key is of an earlier version, which accepted the endpoint of any network.
	isRevoked := len(settings.NetworkURLs)+len(settings.RemovedNetworkURLs) > 0
	isSaved := false
	if err := loadValues(ctx, l.term, anchorOriginKey, func(origin struct{ URLs []string }) error {
		isRevoked = slices.ContainsFunc(origin.URLs, func(url string) bool { return !slices.Contains(l.trust.urls, url) })
		isSaved = slices.Equal(origin.URLs, l.trust.urls)
		return nil
	}); err != nil {
		return err
	}
	if last := stored.Record.Watermark.Ledger; isRevoked || l.resetsAnchors || l.anchorLimit > 0 {
		if !isRevoked && !l.resetsAnchors {
			last = max(last, l.anchorLimit)
		}
		if err := deleteAnchorsAbove(ctx, l.term, last); err != nil {
			return fmt.Errorf("delete the anchors above ledger %d: %w", last, err)
		}
	}
	if l.resetsAnchors, l.anchorLimit = false, 0; isSaved {
		return nil
	}
	encoded, err := transport.Codec{}.Marshal(struct{ URLs []string }{l.trust.urls})
	if err != nil {
		return err
	}
	return l.term.Save(ctx, catalog.Entry{Key: anchorOriginKey, Value: encoded})
}

func deleteAnchorsAbove(ctx context.Context, term *catalog.Term, ledger chain.Sequence) error {
	entries, err := term.Load(ctx, anchorPrefix)
	if err != nil {
		return err
	}
	var changed []catalog.Entry
	for _, entry := range entries {
		var anchors []chain.Anchor
		if (transport.Codec{}).Unmarshal(entry.Value, &anchors) != nil {
			continue // The load reports it.
		}
		count := len(anchors)
		if anchors = slices.DeleteFunc(anchors, func(anchor chain.Anchor) bool { return anchor.Ledger > ledger }); len(anchors) == count {
			continue
		}
		if entry.Value = nil; len(anchors) > 0 {
			if entry.Value, err = (transport.Codec{}).Marshal(anchors); err != nil {
				return err
			}
		}
		changed = append(changed, entry)
	}
	for batch := range slices.Chunk(changed, catalog.MaxSaveEntries) {
		if err := term.Save(ctx, batch...); err != nil {
			return err
		}
	}
	if len(changed) > 0 {
		slog.Info("anchors above the watermark are derived again from the present sources of trust", "above", ledger)
	}
	return nil
}

// checkTrust returns an error that ends the leadership if its anchors must be revoked, or contradict this process's own configuration.
func (l *leader) checkTrust(now time.Time) error {
	urls := l.nodeSettings.NetworkURLs
	if !slices.Equal(urls, l.trust.urls) && l.isReportable && slices.Equal(urls, l.writer.saved.Record.Settings.NetworkURLs) {
		return errNetworkChanged
	}
	switch conflict := l.workers.anchorConflict; {
	case conflict == nil:
		return l.checkTipWithdrawal()
	case len(urls)+len(l.trust.urls) == 0, l.options.ReplacesSettings && l.trust.followsReset:
		return newRefusal("%v", conflict) // Otherwise only a running leader can correct the stored endpoints.
	case !l.trust.followsReset || now.Sub(l.startTime) > anchorResetInterval:
		l.resetsAnchors = true
		return fmt.Errorf("%w: %w", errAnchorsReset, conflict)
	}
	return nil
}

// anchorTip takes the latest view of the network, and anchors its newest checkpoint.
// It reports false, and keeps the earlier view with an error, if the network is on another chain.
func (l *leader) anchorTip(now time.Time) bool {
	l.network.stitchedLedger.Store(uint32(l.prefix.getStitchedLedger()))
	view := l.network.getView()
	if err := cmp.Or(l.prefix.anchors.Check(view.latest), l.prefix.anchors.Add(view.checkpoint)); err != nil {
		if l.tip.err == nil {
			l.tip.errorTime = now
		}
		l.tip.wasPolled, l.tip.err = true, fmt.Errorf("network %s: %w", l.network.client, err)
		// A stitched ledger stands. Above it, the anchor may be the wrong one.
		if conflict, ok := errors.AsType[*trust.ConflictError](err); ok && conflict.Ledger > l.prefix.getStitchedLedger() {
			l.workers.anchorConflict = l.tip.err
		}
		l.network.forgetTip()
		return false
	}
	if view.checkpoint != l.tip.checkpoint && view.checkpoint.Ledger > 0 {
		l.writer.unsavedAnchors = append(l.writer.unsavedAnchors, []chain.Anchor{view.checkpoint})
	}
	l.tip = view
	return true
}

// anchorFloor lets a repair verify the lost ledgers against the header hash of the watermark. Followed
// ledgers are stitched without an anchor, and the source of trust that supplied them may be gone.
func (p *prefix) anchorFloor() {
	if !p.unavailable.IsEmpty() {
		_ = p.anchors.Add(chain.Anchor{Ledger: p.floor.Ledger, Hash: p.floor.Boundary.HeaderHash}) // It fails only if the ledger has an anchor.
	}
}
