package worker

import (
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
)

const (
	minPollInterval = maxPollInterval / 50
	maxPollInterval = httpclient.StallTimeout / 10
	// pollsPerClose is the number of polls from the earliest to the usual close time.
	pollsPerClose = 4
	// Until a time between closes is known, polls are initialPollInterval apart. They slow
	// down to one for each initialBackoffDivisor of the time waited, in case the network has stopped.
	initialPollInterval   = maxPollInterval / 4
	initialBackoffDivisor = 32
	// closeGapCount is the number of recent times between closes that predict the next.
	closeGapCount = 8
)

// pollSchedule spends about five polls on each close, around its expected time.
// Two followers and the coordinator then send under 4 requests a second at 5 s closes.
type pollSchedule struct {
	lastArrival time.Time // or the time of the first poll
	hasArrival  bool
	gaps        []time.Duration
}

// recordArrival notes that ledgerCount ledgers arrived, the last of which is the newest.
func (s *pollSchedule) recordArrival(now time.Time, ledgerCount int) {
	if s.hasArrival {
		s.gaps = append(s.gaps[max(0, len(s.gaps)-closeGapCount+1):], now.Sub(s.lastArrival)/time.Duration(ledgerCount))
	}
	s.lastArrival, s.hasArrival = now, true
}

// getDelay returns the time until the next poll.
func (s *pollSchedule) getDelay(now time.Time) time.Duration {
	if s.lastArrival.IsZero() {
		s.lastArrival = now
	}
	elapsed := now.Sub(s.lastArrival)
	if len(s.gaps) == 0 {
		return min(max(min(elapsed/2, initialPollInterval), elapsed/initialBackoffDivisor, minPollInterval), maxPollInterval)
	}
	sorted := slices.Sorted(slices.Values(s.gaps))
	// A poll before the shortest gap lets the schedule follow a network that speeds up.
	earliest, usual := sorted[(len(sorted)-1)/4]*23/25, sorted[(len(sorted)-1)/2]
	if elapsed < earliest {
		return min(earliest-elapsed, 5*maxPollInterval)
	}
	return min(max((usual-earliest)/pollsPerClose, (elapsed-usual)/2, minPollInterval), maxPollInterval)
}
