package state

import (
	"encoding/binary"

	"ledgersync/internal/stellar/chain"
)

// A trade reads the owner of each offer that it crosses, whom no transaction names. See journal/first-loads.md.
const (
	// maxPredictedOffers bounds the offers of one market whose owners are fetched in one request.
	maxPredictedOffers = 1024
	// initialRemoteOffers is the depth that trades are expected to reach among offers that have not changed recently.
	// Most offers are in markets that nobody trades in.
	initialRemoteOffers = 16
)

// OwnerFetcher makes the entries of one request available to a Reader that would otherwise wait for each.
type OwnerFetcher interface {
	ReadSink
	// IsRemote reports whether the Reader must request an entry that was last modified in a ledger.
	IsRemote(lastModified chain.Sequence) bool
	// FetchAdded requests the keys that were added.
	FetchAdded() error
}

// FetchOfferOwners fetches the dependencies of the best offers of every market of s, which is between
// ledgers. From then on, FindBestOffer fetches those of the next offers when a trade passes these.
func (s *State) FetchOfferOwners(newFetcher func() OwnerFetcher) error {
	if s.book == nil {
		s.loadOrderBook()
	}
	s.newOwnerFetcher = newFetcher
	fetcher := newFetcher()
	for _, m := range s.book {
		s.addOfferOwners(fetcher, m, initialRemoteOffers)
	}
	if s.err != nil {
		return s.err
	}
	return fetcher.FetchAdded()
}

// fetchNextOwners makes one request for the owners of many offers of m, if its best offer has not been predicted.
func (s *State) fetchNextOwners(m *market) {
	if m.firstUnpredicted == nil || m.blocks[0][0].compare(*m.firstUnpredicted) < 0 {
		return
	}
	fetcher := s.newOwnerFetcher()
	s.addOfferOwners(fetcher, m, maxPredictedOffers)
	_ = fetcher.FetchAdded() // The read of an entry that is still missing repeats the request.
}

// addOfferOwners adds the dependencies of the best offers of m, of which up to maxRemoteCount are remote, and sets m.firstUnpredicted.
func (s *State) addOfferOwners(fetcher OwnerFetcher, m *market, maxRemoteCount int) {
	m.sort()
	m.firstUnpredicted = nil
	reads := ReadSet{Sink: fetcher}
	var entry []byte
	offerCount, remoteCount := 0, 0
	for _, block := range m.blocks {
		for index := range block {
			if offerCount == maxPredictedOffers || remoteCount == maxRemoteCount {
				m.firstUnpredicted = new(block[index].offerRank)
				return
			}
			offerCount++
			var isFound bool
			// An offer of the open ledger is absent. LoadOffer reports a failed read.
			if entry, isFound, _ = s.reader.Get(entry[:0], reads.keys.getOfferKey(&block[index].seller, block[index].id)); !isFound {
				continue
			}
			reads.AddDependencies(entry)
			if fetcher.IsRemote(chain.Sequence(binary.BigEndian.Uint32(entry))) {
				remoteCount++
			}
		}
	}
}
