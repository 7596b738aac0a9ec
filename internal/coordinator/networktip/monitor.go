// Package networktip polls the trusted network for its newest ledger, and judges whether that is still current.
package networktip

import (
	"cmp"
	"context"
	"errors"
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

// Monitor polls the trusted network. It is safe for concurrent use.
type Monitor struct {
	URLs   []string
	Client *tip.Client
	Stop   context.CancelFunc
	// isTipRefuted makes the next poll replace the tip, even by a lower one.
	isTipRefuted atomic.Bool
	// stitchedLedger is the last ledger of the stitched prefix.
	stitchedLedger atomic.Uint32
	// watermark is the node's. An endpoint that is below it lags.
	watermark atomic.Uint32

	mutex sync.Mutex
	view  View
}

// StartMonitor polls urls in background until ctx ends or stop is called, and notifies changed after each poll.
// passphrase is empty while it is not known.
func StartMonitor(
	ctx context.Context, background *sync.WaitGroup, relays *Relays, urls []string, passphrase string,
	watermark chain.Sequence, changed wait.Signal,
) (*Monitor, error) {
	client, err := relays.newClient(urls)
	if err != nil {
		return nil, err
	}
	client.RequirePassphrase(passphrase)
	m := &Monitor{URLs: urls, Client: client, view: View{startWatermark: watermark}}
	m.SetWatermark(watermark)
	ctx, m.Stop = context.WithCancel(ctx)
	background.Go(func() {
		defer client.Close()
		m.pollUntilDone(ctx, changed)
	})
	return m, nil
}

func (m *Monitor) pollUntilDone(ctx context.Context, changed wait.Signal) {
	view := m.GetView()
	var healthTime time.Time
	for ctx.Err() == nil {
		hasFailed := view.Unhealthy != nil || view.Err != nil
		checksHealth := hasFailed || time.Since(healthTime) >= healthInterval
		if checksHealth {
			healthTime = time.Now()
		}
		m.poll(ctx, &view, checksHealth)
		view.isRateLimited = m.Client.GetMinPollInterval() > 0
		m.mutex.Lock()
		m.view = view
		m.mutex.Unlock()
		changed.Notify()
		wait.Sleep(ctx, max(pollInterval, m.Client.GetMinPollInterval()))
	}
}

// SetStitchedLedger states the last ledger whose anchor needs no correction.
func (m *Monitor) SetStitchedLedger(ledger chain.Sequence) {
	m.stitchedLedger.Store(uint32(ledger))
}

// SetWatermark states the node's committed watermark.
func (m *Monitor) SetWatermark(ledger chain.Sequence) { m.watermark.Store(uint32(ledger)) }

// ForgetTip states that the tip of the view is of another chain.
func (m *Monitor) ForgetTip() { m.isTipRefuted.Store(true) }

// GetView returns the result of the polls so far.
func (m *Monitor) GetView() View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := m.view
	view.readTime = time.Now()
	return view
}

func (m *Monitor) poll(parent context.Context, view *View, checksHealth bool) {
	ctx, cancel := context.WithTimeout(parent, evidenceLifetime/2)
	defer cancel()
	view.WasPolled = true
	if m.isTipRefuted.Swap(false) {
		view.Latest = chain.Anchor{}
		view.Checkpoint = chain.Anchor{}
		view.AnswerTime = time.Time{}
	}
	// The watermark is read first, since a follower may pass the answer of a current endpoint during the poll.
	startTime, watermark := time.Now(), chain.Sequence(m.watermark.Load())
	latest, checkpoint, err := m.Client.FetchTip(ctx, view.Checkpoint.Ledger)
	if err != nil && view.Err == nil && parent.Err() == nil {
		view.errorTime = time.Now()
		slog.Warn("the network endpoint failed", "error", err)
	}
	view.Err = err
	if latest.Ledger == 0 {
		return
	}
	view.AnswerTime = time.Now()
	view.answerLatency = getElapsed(startTime, view.AnswerTime)
	view.firstAnswerTime = cmp.Or(view.firstAnswerTime, view.AnswerTime)
	if view.isBelowWatermark = latest.Ledger < watermark; !view.isBelowWatermark {
		view.evidenceTime = startTime
	}
	if latest.Ledger > view.Latest.Ledger && view.Latest.Ledger > 0 {
		view.AdvanceTime = view.AnswerTime
	}
	view.AnsweredLedger = max(latest.Ledger, m.Client.GetLatestSeen())
	if latest.Ledger >= view.Latest.Ledger {
		view.Latest = latest
	}
	if checkpoint.Ledger > 0 {
		view.Checkpoint = cmp.Or(m.findCorrection(ctx, view.Checkpoint), checkpoint)
	}
	if checksHealth {
		_, err := m.Client.CheckHealth(ctx)
		if _, isUnhealthy := errors.AsType[*tip.UnhealthyError](err); isUnhealthy || err == nil {
			if view.Unhealthy == nil {
				view.unhealthyTime = view.AnswerTime
			}
			view.Unhealthy = err
		}
	}
}

// findCorrection returns the network's present anchor of the ledger of previous, if that is not stitched and
// has another hash, and otherwise the zero anchor. An endpoint may have led to another chain when it gave previous.
func (m *Monitor) findCorrection(ctx context.Context, previous chain.Anchor) chain.Anchor {
	if uint32(previous.Ledger) > m.stitchedLedger.Load() {
		if present, err := m.Client.GetAnchor(ctx, previous.Ledger); err == nil && present != previous {
			return present
		}
	}
	return chain.Anchor{}
}
