package reader

import (
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
)

// reportedWriteTimeout is how long replies wait for one write of the reported ledger. A blocked disk must not end them.
const reportedWriteTimeout = 100 * time.Millisecond

// reportedWriter shares the writes of the reported ledger among concurrent replies.
type reportedWriter struct {
	mutex sync.Mutex
	// done is nil unless a write is in progress. That write has ledger, and is awaited until deadline.
	done     chan struct{}
	ledger   chain.Sequence
	deadline time.Time
}

// acceptWatermark records a watermark before a client receives it, so that its ledgers are served after a restart without a quorum.
func (r *Reader) acceptWatermark(ledger chain.Sequence) {
	r.RaiseReportedLedger(ledger)
	if r.local.Load() == nil {
		return // It has nothing to serve.
	}
	defer r.logSlowStep("reported_write", "", "", time.Now(), nil)
	state, w := r.options.State, &r.reportedWriter
	for state.GetSnapshot().Committed < ledger {
		w.mutex.Lock()
		if w.done == nil {
			w.done, w.ledger, w.deadline = make(chan struct{}), r.GetReportedLedger(), time.Now().Add(reportedWriteTimeout)
			go func(written chain.Sequence) {
				_ = state.SaveCommitted(written) // The periodic flush repeats it, and reports the error.
				w.mutex.Lock()
				defer w.mutex.Unlock()
				close(w.done)
				w.done = nil
			}(w.ledger)
		}
		done, isSufficient, timeout := w.done, w.ledger >= ledger, time.Until(w.deadline)
		w.mutex.Unlock()
		select {
		case <-time.After(timeout):
			return
		case <-done:
			if isSufficient {
				return
			}
		}
	}
}
