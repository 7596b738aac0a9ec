package networktip

import (
	"time"

	"ledgersync/internal/stellar/chain"
)

// Withdrawal detects that the network continues below a ledger that it has reported. No check of the passphrase
// excludes that, since the request for it may reach another server than the request for the ledger.
type Withdrawal struct {
	// startTime and startLedger are those of the first of the consecutive healthy answers below that ledger.
	startTime   time.Time
	startLedger chain.Sequence
}

// ApplyView reports whether the answers have been healthy and isBelow for evidenceLifetime, and have advanced.
// An endpoint that is down or frozen withdraws nothing.
func (w *Withdrawal) ApplyView(view *View, isBelow bool) bool {
	switch {
	case !isBelow || view.Unhealthy != nil:
		*w = Withdrawal{}
	case w.startTime.IsZero():
		w.startTime = view.AnswerTime
		w.startLedger = view.AnsweredLedger
	default:
		w.startLedger = min(w.startLedger, view.AnsweredLedger)
		return view.AnswerTime.Sub(w.startTime) > evidenceLifetime && view.AnsweredLedger > w.startLedger
	}
	return false
}
