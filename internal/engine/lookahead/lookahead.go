// Package lookahead schedules the lookups of a session with shallow bucket lists, so
// that the entries of announced ledgers arrive while earlier ledgers are closed.
package lookahead

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// FetchFunc fetches the entries that consecutive ledgers are predicted to read. It runs on its own goroutine.
// It returns no error, because the read of an entry that is still missing repeats the request.
type FetchFunc func(ledgers []chain.Ledger)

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
	done  chan struct{}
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
	for ; len(w.rounds) > 0 && w.rounds[0].first <= lastClosed+chain.Sequence(count); w.rounds = w.rounds[1:] {
		<-w.rounds[0].done
	}
	w.announced = slices.Delete(w.announced, 0, count)
	w.requestedCount -= count
}

// startRound starts fetch for the announced ledgers before index end that have no round.
func (w *Window) startRound(end int, fetch FetchFunc) {
	ledgers := slices.Clone(w.announced[w.requestedCount:end])
	started := round{first: ledgers[0].Sequence, done: make(chan struct{})}
	w.rounds = append(w.rounds, started)
	w.requestedCount = end
	go func() {
		defer close(started.done)
		fetch(ledgers)
	}()
}
