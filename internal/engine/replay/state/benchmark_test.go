package state

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"testing"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/bucketlist"
)

// buildLargeList returns a list in files with accountCount accounts, half of which vote, and
// offerCount offers, half of which are in one market. The entries are spread over the levels of 500 ledgers.
func buildLargeList(b *testing.B, accountCount, offerCount int) *bucketlist.List {
	const ledgerCount = 500
	directory, err := bucketlist.OpenDirectory(b.TempDir(), bucketlist.DirectoryOptions{})
	if err != nil {
		b.Fatal(err)
	}
	list := bucketlist.New(directory)
	b.Cleanup(list.Close)
	s := New(list, 0)
	deriveID := func(number int) *envelope.AccountID {
		return new(sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number))))
	}
	for ledger := range ledgerCount {
		for number := ledger; number < accountCount; number += ledgerCount {
			account := s.LoadAccount(deriveID(number))
			if account.Create(2*minVoterBalance, 0); number/ledgerCount%2 == 0 {
				account.SetInflationDestination(deriveID(number % 1000))
			}
		}
		for number := ledger; number < offerCount; number += ledgerCount {
			price := envelope.Price{Numerator: 1 + int32(uint32(number)*2654435761>>8), Denominator: 1000}
			terms := OfferTerms{Selling: newBenchmarkAsset(number / ledgerCount % 2 * (number % 9973)), Buying: envelope.Asset{3: 0}, Amount: 1, Price: price}
			s.LoadOffer(deriveID(number/5), int64(number+1)).Create(terms, NoExtension)
		}
		s.Commit()
		if err := s.FinishLedger(func(changes []bucketlist.Change) error { return list.AddBatch(list.Ledger()+1, 11, changes) }); err != nil {
			b.Fatal(err)
		}
	}
	return list
}

func newBenchmarkAsset(number int) envelope.Asset {
	return binary.BigEndian.AppendUint32(envelope.Asset{3: 1, 39: 0}, uint32(number))
}

// BenchmarkOpenChunk measures what the first trade and the first inflation of a chunk add, on 10M accounts and 1M offers.
func BenchmarkOpenChunk(b *testing.B) {
	list := buildLargeList(b, 10_000_000, 1_000_000)
	measureHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // the second cycle empties the pools
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for name, open := range map[string]func(*State) bool{
		"order book": func(s *State) bool {
			_, isFound := s.FindBestOffer(newBenchmarkAsset(0), envelope.Asset{3: 0})
			return isFound
		},
		"inflation tally": func(s *State) bool { return len(s.ListCandidates(1)) > 0 },
	} {
		b.Run(name, func(b *testing.B) {
			var s *State
			before := measureHeapBytes()
			for b.Loop() {
				if s = New(list, 0); !open(s) {
					b.Fatalf("nothing was found: %v", s.Err())
				}
			}
			b.ReportMetric((measureHeapBytes()-before)/1e6, "retained-MB")
			runtime.KeepAlive(s)
		})
	}
}
