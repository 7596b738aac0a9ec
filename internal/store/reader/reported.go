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

// acceptWatermark records a watermark before a client receives it, so that its ledgers are served after a restart without a leader.
func (r *Reader) acceptWatermark(ledger chain.Sequence) {
	r.RaiseReportedLedger(ledger)
	if r.local.Load() == nil {
		return // The directory may be another node's.
	}
	ledger = min(ledger, r.GetReportedLedger())
	for record, w := r.options.Record, &r.reportedWriter; record != nil && record.GetState().Reported < ledger; {
		w.mutex.Lock()
		if w.done == nil {
			w.done, w.ledger, w.deadline = make(chan struct{}), r.GetReportedLedger(), time.Now().Add(reportedWriteTimeout)
			go func(written chain.Sequence) {
				_ = record.Update(nil, written) // The periodic flush repeats it, and reports the error.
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
