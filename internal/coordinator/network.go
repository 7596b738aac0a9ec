package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
)

const (
	// The follower polls for ledgers itself; the leader needs the tip only for the target and for anchors.
	pollInterval   = httpclient.StallTimeout / 10
	healthInterval = httpclient.StallTimeout / 2
	// networkDownDelay is how long polls fail before the lag is unknown and chunks take over from the follower.
	networkDownDelay = 4 * pollInterval
	// evidenceLifetime is how long an answer shows that the node knows the tip. It outlasts a call that waits for a rate limit.
	evidenceLifetime = httpclient.StallTimeout * 3 / 2
	// frozenTipDelay is how long a tip that has moved before may stand still. Stellar RPC calls itself unhealthy after the same time.
	frozenTipDelay = 3 * httpclient.StallTimeout
)

// tipView is what the leader knows of the trusted network.
type tipView struct {
	wasPolled bool
	// latest is the highest ledger that the network has given, and checkpoint its newest anchored checkpoint.
	latest, checkpoint chain.Anchor
	// answeredLedger is the newest ledger in the last answers of the endpoints, which may be below latest.
	answeredLedger chain.Sequence
	// answerTime is that of the last answer, and advanceTime that of the last which raised an earlier latest.
	answerTime, advanceTime time.Time
	// err is that of the last poll, which has recurred since errorTime.
	err       error
	errorTime time.Time
	// unhealthy is set while the endpoint says that it is behind the network itself, as it has since unhealthyTime.
	unhealthy     error
	unhealthyTime time.Time
	// isRateLimited is true while the endpoints make polls wait.
	isRateLimited bool
}

// getDownDelay returns how long the network may give no answer before it counts as down.
func (v *tipView) getDownDelay() time.Duration {
	if v.isRateLimited {
		return evidenceLifetime
	}
	return networkDownDelay
}

// describeDoubt returns why latest may not be the network's tip, or "". The text holds no address.
func (v *tipView) describeDoubt(now time.Time) string {
	switch {
	case v.answerTime.IsZero():
		return "the network has not answered yet"
	case now.Sub(v.answerTime) > evidenceLifetime:
		return fmt.Sprintf("the network has not answered for over %v", evidenceLifetime)
	case v.unhealthy != nil:
		return "the network endpoint reports that it is not current"
	case !v.advanceTime.IsZero() && v.answerTime.Sub(v.advanceTime) > frozenTipDelay:
		return fmt.Sprintf("the network endpoint has had no new ledger for over %v", frozenTipDelay)
	}
	return ""
}

// networkMonitor polls the trusted network. It is safe for concurrent use.
type networkMonitor struct {
	urls   []string
	client *tip.Client
	stop   context.CancelFunc
	// isTipRefuted makes the next poll replace the tip, even by a lower one.
	isTipRefuted atomic.Bool
	// stitchedLedger is the last ledger of the stitched prefix.
	stitchedLedger atomic.Uint32

	mutex sync.Mutex
	view  tipView
}

// startNetworkMonitor polls urls in background until ctx ends or stop is called, and notifies changed after each poll.
// passphrase is empty while it is not known.
func startNetworkMonitor(ctx context.Context, background *sync.WaitGroup, relays *networkRelays, urls []string, passphrase string, changed wait.Signal) (*networkMonitor, error) {
	client, err := relays.newClient(urls)
	if err != nil {
		return nil, &ConfigurationError{err}
	}
	client.RequirePassphrase(passphrase)
	m := &networkMonitor{urls: urls, client: client}
	ctx, m.stop = context.WithCancel(ctx)
	background.Go(func() {
		defer client.Close()
		for view, healthTime := (tipView{}), (time.Time{}); ctx.Err() == nil; wait.Sleep(ctx, max(pollInterval, client.GetMinPollInterval())) {
			checksHealth := view.unhealthy != nil || view.err != nil || time.Since(healthTime) >= healthInterval
			if checksHealth {
				healthTime = time.Now()
			}
			m.poll(ctx, &view, checksHealth)
			view.isRateLimited = client.GetMinPollInterval() > 0
			m.mutex.Lock()
			m.view = view
			m.mutex.Unlock()
			changed.Notify()
		}
	})
	return m, nil
}

// forgetTip states that the tip of the view is of another chain.
func (m *networkMonitor) forgetTip() { m.isTipRefuted.Store(true) }

func (m *networkMonitor) getView() tipView {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.view
}

func (m *networkMonitor) poll(parent context.Context, view *tipView, checksHealth bool) {
	ctx, cancel := context.WithTimeout(parent, evidenceLifetime/2)
	defer cancel()
	if view.wasPolled = true; m.isTipRefuted.Swap(false) {
		view.latest, view.checkpoint, view.answerTime = chain.Anchor{}, chain.Anchor{}, time.Time{}
	}
	latest, checkpoint, err := m.client.FetchTip(ctx, view.checkpoint.Ledger)
	if err != nil && view.err == nil && parent.Err() == nil {
		view.errorTime = time.Now()
		slog.Warn("the network endpoint failed", "error", err)
	}
	if view.err = err; latest.Ledger == 0 {
		return
	}
	if view.answerTime = time.Now(); latest.Ledger > view.latest.Ledger && view.latest.Ledger > 0 {
		view.advanceTime = view.answerTime
	}
	if view.answeredLedger = max(latest.Ledger, m.client.GetLatestSeen()); latest.Ledger >= view.latest.Ledger {
		view.latest = latest
	}
	if checkpoint.Ledger > 0 {
		view.checkpoint = cmp.Or(m.findCorrection(ctx, view.checkpoint), checkpoint)
	}
	if checksHealth {
		_, err := m.client.CheckHealth(ctx)
		if _, isUnhealthy := errors.AsType[*tip.UnhealthyError](err); isUnhealthy || err == nil {
			if view.unhealthy == nil {
				view.unhealthyTime = view.answerTime
			}
			view.unhealthy = err
		}
	}
}

// findCorrection returns the network's present anchor of the ledger of previous, if that is not stitched and
// has another hash, and otherwise the zero anchor. An endpoint may have led to another chain when it gave previous.
func (m *networkMonitor) findCorrection(ctx context.Context, previous chain.Anchor) chain.Anchor {
	if uint32(previous.Ledger) > m.stitchedLedger.Load() {
		if present, err := m.client.GetAnchor(ctx, previous.Ledger); err == nil && present != previous {
			return present
		}
	}
	return chain.Anchor{}
}
