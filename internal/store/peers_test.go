package store

import (
	"fmt"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
)

func TestEachSourceHasAskedEarlierAndSendsTwoCopies(t *testing.T) {
	var table peerTable
	now, sentCounts := time.Now(), map[string]int{"": 0}
	for index := range 200 {
		address := fmt.Sprint("worker-", index)
		source := table.chooseSource(now, chain.Hash{1}, address)
		if count, hasAsked := sentCounts[source]; !hasAsked || count == peerFanOut {
			t.Fatalf("source %q of %s: it has asked: %v; it has sent %d copies", source, address, hasAsked, count)
		}
		sentCounts[source]++
		sentCounts[address] = 0
	}
	if source := table.chooseSource(now, chain.Hash{1}, "worker-0"); source != "" {
		t.Errorf("source of a repeated request: expected the store, actual %s", source)
	}
	if source := table.chooseSource(now.Add(2*storeclient.PeerRetention), chain.Hash{1}, "late"); source != "" {
		t.Errorf("source after the retention: expected the store, actual %s", source)
	}
}
