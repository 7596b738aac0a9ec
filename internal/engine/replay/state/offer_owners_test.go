package state

import (
	"testing"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/chain"
)

// recordingFetcher is an OwnerFetcher for which the first ledger is remote.
type recordingFetcher struct {
	addedKeys    []string
	fetchedKeys  map[string]bool
	requestCount int
}

func (f *recordingFetcher) AddKey(key []byte)                         { f.addedKeys = append(f.addedKeys, string(key)) }
func (f *recordingFetcher) AddScan([]byte)                            {}
func (f *recordingFetcher) IsRemote(lastModified chain.Sequence) bool { return lastModified <= 1 }

func (f *recordingFetcher) FetchAdded() error {
	for _, key := range f.addedKeys {
		f.fetchedKeys[key] = true
	}
	f.addedKeys = nil
	f.requestCount++
	return nil
}

func TestOwnersAreFetchedBeforeATradeReachesTheirOffers(t *testing.T) {
	const recentCount, offerCount, keysPerOffer = 40, 2 * maxPredictedOffers, 2
	s, closeLedger := newTestState(t)
	native, credit := envelope.Asset{3: 0}, envelope.Asset{3: 1, 43: 1}
	createOffers := func(ledger uint32, firstID, lastID int32) {
		for id := firstID; id <= lastID; id++ {
			terms := OfferTerms{Selling: credit, Buying: native, Amount: 1, Price: envelope.Price{Numerator: id, Denominator: 1}}
			s.LoadOffer(&envelope.AccountID{byte(id), byte(id >> 8)}, int64(id)).Create(terms, NoExtension)
		}
		s.EndStep(ledger, nil)
		closeLedger()
	}
	createOffers(1, recentCount+1, offerCount)
	createOffers(2, 1, recentCount)

	fetcher := &recordingFetcher{fetchedKeys: map[string]bool{}}
	if err := s.FetchOfferOwners(func() OwnerFetcher { return fetcher }); err != nil {
		t.Fatal(err)
	}
	if expected := keysPerOffer * (recentCount + initialRemoteOffers); len(fetcher.fetchedKeys) != expected {
		t.Fatalf("keys of the first request: expected %d, actual %d", expected, len(fetcher.fetchedKeys))
	}
	for range offerCount {
		offer, _ := s.FindBestOffer(credit, native)
		if !fetcher.fetchedKeys[string(s.getTrustLineKey(offer.Owner(), credit))] {
			t.Fatalf("the trust line of offer %d was not fetched", offer.ID())
		}
		offer.Remove()
	}
	if fetcher.requestCount != 3 {
		t.Errorf("requests for %d offers: expected 3, actual %d", offerCount, fetcher.requestCount)
	}
}
