// Package lookahead schedules the lookups of a session with shallow bucket lists, so
// that the entries of announced ledgers arrive while earlier ledgers are closed.
package lookahead

import (
	"errors"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// FetchFunc fetches the entries that consecutive ledgers are predicted to read. It runs on its own goroutine.
// Its error fails no ledger, because the read of an entry that is still missing repeats the request.
type FetchFunc func(ledgers []chain.Ledger) error

// Window holds the ledgers that are announced and not closed. It belongs to one goroutine.
type Window struct {
	// announced holds consecutive ledgers. Rounds have been started for the first requestedCount.
	announced      []chain.Ledger
	requestedCount int
	rounds         []round
}

// round is the fetch for the ledgers from first to the next round's.
type round struct {
	first chain.Sequence
	// result receives the error of the fetch, or nil.
	result chan error
}

// Announce adds the ledgers of input that continue the window, which starts after lastClosed.
func (w *Window) Announce(lastClosed chain.Sequence, input []chain.Ledger) {
	offset := int(lastClosed) + 1 + len(w.announced) - int(input[0].Sequence)
	if offset >= 0 && offset < len(input) {
		w.announced = append(w.announced, input[offset:]...)
	}
}

// ForgetRounds makes Wait fetch for every announced ledger again, as is necessary after a list is rebased.
func (w *Window) ForgetRounds() {
	w.requestedCount = 0
	w.rounds = nil
}

// Wait returns once the fetches for inputs, which follow lastClosed, have ended, and removes
// inputs from the window. It calls newFetch on the caller's goroutine for each round that it starts.
func (w *Window) Wait(lastClosed chain.Sequence, inputs [][]chain.Ledger, newFetch func() FetchFunc) {
	count := 0
	for _, input := range inputs {
		w.Announce(lastClosed, input)
		count += len(input)
	}
	count = min(count, len(w.announced)) // The caller rejects inputs with a gap.
	if w.requestedCount < count {
		w.startRound(count, newFetch())
	}
	// Each round costs a request to every remote bucket, so one starts only when half of the later ledgers lack one.
	if len(w.announced)-w.requestedCount >= max(w.requestedCount-count, 1) {
		w.startRound(len(w.announced), newFetch())
	}
	// The ledgers of a failed round must not read their entries one request at a time. The end of a lease cancels
	// the rounds for the ledgers after it, which the same session may close under the next lease.
	last := lastClosed + chain.Sequence(count)
	if w.waitForRounds(last) != nil {
		w.ForgetRounds()
		w.startRound(count, newFetch())
		_ = w.waitForRounds(last) // The first read of a missing entry reports the failure.
	}
	w.announced = slices.Delete(w.announced, 0, count)
	w.requestedCount -= count
}

// waitForRounds removes the rounds that start at or before last once they have ended, and returns their errors.
func (w *Window) waitForRounds(last chain.Sequence) (err error) {
	for ; len(w.rounds) > 0 && w.rounds[0].first <= last; w.rounds = w.rounds[1:] {
		err = errors.Join(err, <-w.rounds[0].result)
	}
	return err
}

// startRound starts fetch for the announced ledgers before index end that have no round.
func (w *Window) startRound(end int, fetch FetchFunc) {
	ledgers := slices.Clone(w.announced[w.requestedCount:end])
	started := round{first: ledgers[0].Sequence, result: make(chan error, 1)}
	w.rounds = append(w.rounds, started)
	w.requestedCount = end
	go func() { started.result <- fetch(ledgers) }()
}
