package coordinator

import (
	"fmt"
	"time"

	"ledgersync/internal/stellar/chain"
)

var errTipWithdrawn = fmt.Errorf("%w: the network no longer reports a ledger that it has reported; "+
	"an endpoint may have led to another chain", errRestart)

// tipWithdrawal detects that the network continues below a ledger that it has reported. No check of the passphrase
// excludes that, since the request for it may reach another server than the request for the ledger.
type tipWithdrawal struct {
	// startTime and startLedger are those of the first of the consecutive healthy answers below that ledger.
	startTime   time.Time
	startLedger chain.Sequence
}

// applyView reports whether the answers have been healthy and isBelow for evidenceLifetime, and have advanced. An endpoint that is down or frozen withdraws nothing.
func (w *tipWithdrawal) applyView(view *tipView, isBelow bool) bool {
	switch {
	case !isBelow || view.unhealthy != nil:
		*w = tipWithdrawal{}
	case w.startTime.IsZero():
		w.startTime, w.startLedger = view.answerTime, view.answeredLedger
	default:
		w.startLedger = min(w.startLedger, view.answeredLedger)
		return view.answerTime.Sub(w.startTime) > evidenceLifetime && view.answeredLedger > w.startLedger
	}
	return false
}

// checkTipWithdrawal returns an error that ends the leadership if its target rests only on a withdrawn answer of the network.
func (l *leader) checkTipWithdrawal() error {
	confirmed := max(l.tip.answeredLedger, l.prefix.getStitchedLedger(), l.prefix.floor.Ledger, l.workers.verifiedCheckpoint)
	if hashes := l.options.TrustedHashes; len(hashes) > 0 {
		confirmed = max(confirmed, hashes[len(hashes)-1].Ledger)
	}
	highest := max(l.tip.latest.Ledger, l.prefix.anchors.GetHighest(), l.workers.scheduler.GetTip())
	if !l.trust.withdrawal.applyView(&l.tip, confirmed < highest) {
		return nil
	}
	l.restart.anchorLimit = confirmed
	return fmt.Errorf("%w: expected at least ledger %d, actual %d", errTipWithdrawn, highest, l.tip.answeredLedger)
}
