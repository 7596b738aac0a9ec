package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/store/reader"
)

func TestPausedStoresDelayASearchBriefly(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newChain(t, 6)
		_, stores := startReplicatedCluster(t, source)
		// searchForSeconds returns the longest of the searches that it starts ten times a second, and the time that they took in all.
		searchForSeconds := func(seconds int, expected error) (longest, total time.Duration) {
			for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				start := time.Now()
				_, err := stores[0].reader.FindTransactionUpTo(t.Context(), absentHash, source.GetRange().Last)
				requireError(t, err, expected)
				longest, total = max(longest, time.Since(start)), total+time.Since(start)
			}
			return longest, total
		}
		for _, paused := range stores[1:] { // The plan has one of them.
			searchForSeconds(2, reader.ErrNotFound)
			paused.host.setPaused(true)
			if longest, total := searchForSeconds(10, reader.ErrNotFound); longest > 50*time.Millisecond || total > 500*time.Millisecond {
				t.Errorf("%s is paused: a search took up to %v, and all took %v", paused.Name, longest, total)
			}
			paused.host.setPaused(false)
		}
		stores[1].host.setPaused(true)
		stores[2].host.setPaused(true)
		if longest, _ := searchForSeconds(6, reader.ErrUnavailable); longest > 5*time.Second {
			t.Errorf("without a copy, a refusal took %v", longest)
		}
		if longest, _ := searchForSeconds(20, reader.ErrUnavailable); longest > 1200*time.Millisecond {
			t.Errorf("once the stores are known to be silent, a refusal took %v", longest)
		}
		stores[2].host.setPaused(false)
		time.Sleep(100 * time.Millisecond)
		searchForSeconds(1, reader.ErrNotFound)
	})
}

// One holder is paused. The other refuses the first two attempts, and can answer long before the read's timeout.
func TestPendingReadIsAnsweredByAHolderThatRestarts(t *testing.T) {
	const restartDelay, maxDuration = 1500 * time.Millisecond, 2500 * time.Millisecond
	ledger := segmentSize.Range(1).Last // held by stores 1 and 2
	for name, read := range map[string]func(*testing.T, *reader.Reader){
		"search": func(t *testing.T, r *reader.Reader) {
			_, err := r.FindTransactionUpTo(t.Context(), absentHash, ledger)
			assert.ErrorIs(t, err, reader.ErrNotFound)
		},
		"ledger": func(t *testing.T, r *reader.Reader) {
			_, err := r.ReadLedger(t.Context(), ledger)
			assert.NoError(t, err)
		},
	} {
		runSubtest(t, name, func(t *testing.T) {
			c, stores := startReplicatedCluster(t, newChain(t, 3))
			stores[1].host.setPaused(true)
			stores[2].stop()
			startTime, durations := time.Now(), make(chan time.Duration, 1)
			go func() {
				read(t, stores[0].reader)
				durations <- time.Since(startTime)
			}()
			time.Sleep(restartDelay)
			options := stores[2].options
			options.Address = stores[2].Address
			c.startStore(options)
			duration := <-durations
			require.GreaterOrEqual(t, duration, restartDelay)
			require.Less(t, duration, maxDuration)
		})
	}
}

// The store that is asked holds the segment, which the leader marks as stitched during the second attempt. The other holder is paused.
func TestPendingReadIsAnsweredLocallyAfterALateMark(t *testing.T) {
	const markDelay, maxDuration = 1500 * time.Millisecond, 2500 * time.Millisecond
	ledgers := segmentSize.Range(0)
	for name, read := range map[string]func(*testing.T, *reader.Reader){
		"search": func(t *testing.T, r *reader.Reader) {
			_, err := r.FindTransactionUpTo(t.Context(), absentHash, ledgers.Last)
			assert.ErrorIs(t, err, reader.ErrNotFound)
		},
		"ledger": func(t *testing.T, r *reader.Reader) {
			_, err := r.ReadLedger(t.Context(), ledgers.Last)
			assert.NoError(t, err)
		},
	} {
		runSubtest(t, name, func(t *testing.T) {
			source, c := newChain(t, 1), newCluster(t)
			c.withholdsMarks.Store(true)
			stores := c.startStores(2)
			stores[0].uploadRanges(source, ledgers)
			stores[1].host.setPaused(true)
			c.commitWatermark(newWatermark(source, ledgers.Last))
			stores[0].waitForRecord()
			startTime, durations := time.Now(), make(chan time.Duration, 1)
			go func() {
				read(t, stores[0].reader)
				durations <- time.Since(startTime)
			}()
			time.Sleep(markDelay)
			stores[0].stitch(source, ledgers)
			duration := <-durations
			require.GreaterOrEqual(t, duration, markDelay)
			require.Less(t, duration, maxDuration)
		})
	}
}

func TestReadsAvoidASlowStoreUntilItRecovers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newChain(t, 6)
		_, stores := startReplicatedCluster(t, source)
		// readForSeconds returns the longest of the searches and excerpts that it starts ten times a second.
		readForSeconds := func(seconds int) (longest time.Duration) {
			for count := range 10 * seconds {
				start := time.Now()
				_, err := stores[0].reader.FindTransactionUpTo(t.Context(), absentHash, source.GetRange().Last)
				requireError(t, err, reader.ErrNotFound)
				_, err = stores[0].reader.ReadExcerpt(t.Context(), segmentSize.Range(count%6).Last, ledgerview.Selection{})
				require.NoError(t, err)
				longest = max(longest, time.Since(start))
				time.Sleep(100 * time.Millisecond)
			}
			return longest
		}
		const delay = 20 * time.Millisecond // below the hedge delay
		for _, slow := range []*testStore{stores[1], stores[2], stores[1]} {
			removeDelay := slow.host.addDelay(stores[0].host, delay)
			readForSeconds(10)
			if longest := readForSeconds(10); longest >= delay {
				t.Errorf("%s replies %v late: expected faster reads, actual up to %v", slow.Name, delay, longest)
			}
			removeDelay()
		}
	})
}
