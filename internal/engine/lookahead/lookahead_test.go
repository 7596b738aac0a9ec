package lookahead

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// fakeStores counts the successful fetches of each ledger. A fetch fails if isCanceled was set when its round started.
type fakeStores struct {
	isCanceled  bool
	roundCount  int
	mutex       sync.Mutex
	fetchCounts map[chain.Sequence]int
}

func (s *fakeStores) newFetch() FetchFunc {
	s.roundCount++
	isCanceled := s.isCanceled
	return func(ledgers []chain.Ledger) error {
		if isCanceled {
			return context.Canceled
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for index := range ledgers {
			s.fetchCounts[ledgers[index].Sequence]++
		}
		return nil
	}
}

func (s *fakeStores) getFetchCount(ledger chain.Sequence) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fetchCounts[ledger]
}

func newInput(ledger chain.Sequence) [][]chain.Ledger { return [][]chain.Ledger{{{Sequence: ledger}}} }

// newAnnouncedWindow returns a window of the ledgers from 1 to last.
func newAnnouncedWindow(last chain.Sequence) (*Window, *fakeStores) {
	window := &Window{}
	for ledger := chain.Sequence(1); ledger <= last; ledger++ {
		window.Announce(0, newInput(ledger)[0])
	}
	return window, &fakeStores{fetchCounts: map[chain.Sequence]int{}}
}

func TestEachLedgerIsFetchedOnceBeforeItCloses(t *testing.T) {
	window, stores := newAnnouncedWindow(9)
	for ledger := chain.Sequence(1); ledger <= 9; ledger++ {
		window.Wait(ledger-1, newInput(ledger), stores.newFetch)
		require.Equal(t, 1, stores.getFetchCount(ledger), "fetches of ledger %d", ledger)
	}
	require.Equal(t, 2, stores.roundCount)
}

func TestLedgersOfACanceledRoundAreFetchedAgain(t *testing.T) {
	window, stores := newAnnouncedWindow(9)
	// The lease ends with ledger 1, which cancels the second round, for the ledgers after it.
	window.Wait(0, newInput(1), func() FetchFunc {
		stores.isCanceled = stores.roundCount == 1
		return stores.newFetch()
	})
	stores.isCanceled = false
	for ledger := chain.Sequence(2); ledger <= 9; ledger++ {
		window.Wait(ledger-1, newInput(ledger), stores.newFetch)
		require.Equal(t, 1, stores.getFetchCount(ledger), "fetches of ledger %d", ledger)
	}
}

func TestWaitReturnsIfEveryRoundFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, stores := newAnnouncedWindow(1)
		stores.isCanceled = true
		window.Wait(0, newInput(1), stores.newFetch)
		require.Equal(t, 2, stores.roundCount)
	})
}
