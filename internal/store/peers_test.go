package store

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
)

func TestSwarmIsNotDelayedBySlowOrDeadWorkers(t *testing.T) {
	const workerCount, pieceCount, pieceTime = 100, 50, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var table peerTable
		var group sync.WaitGroup
		var mutex sync.Mutex
		heldCounts, sentCounts, startTime := map[string]int{"": pieceCount}, map[string]int{}, time.Now()
		for index := range workerCount {
			group.Go(func() {
				piece := storeclient.Piece{PeerAddress: fmt.Sprint(index)}
				for number := range pieceCount {
					piece.Offset = int64(number) * storeclient.PieceBytes
					source, err := table.chooseSource(t.Context(), chain.Hash{1}, piece)
					mutex.Lock()
					if sentCounts[source]++; err != nil || heldCounts[source] <= number {
						t.Errorf("source %q of piece %d holds %d pieces; error %v", source, number, heldCounts[source], err)
					}
					mutex.Unlock()
					if index%20 == 0 && number == 5 {
						return // without a further request
					}
					if time.Sleep(pieceTime); source == "1" {
						time.Sleep(10 * pieceTime)
					}
					mutex.Lock()
					heldCounts[piece.PeerAddress]++
					mutex.Unlock()
				}
				piece.Offset = storeclient.CompleteOffset
				_, _ = table.chooseSource(t.Context(), chain.Hash{1}, piece)
			})
		}
		group.Wait()
		// The store alone would take 120 s.
		if elapsed := time.Since(startTime); elapsed > 3*pieceCount*pieceTime || sentCounts["1"] > pieceCount/3 {
			t.Errorf("expected at most 15 s and few pieces from the slow worker, actual %v and %d", elapsed, sentCounts["1"])
		}
	})
}
