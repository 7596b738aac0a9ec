package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// maxBlockOffers bounds the bytes that a search reads, and that an insertion or a removal moves.
const maxBlockOffers = 32

// offerRank orders the offers of a market.
type offerRank struct {
	price float64 // stellar-core ranks offers by this quotient, not by the exact fraction
	id    int64
}

func (r offerRank) compare(other offerRank) int {
	if r.price != other.price {
		return cmp.Compare(r.price, other.price)
	}
	return cmp.Compare(r.id, other.id)
}

// bookOffer is an offer's rank and key. The amount stays in the ledger entry.
type bookOffer struct {
	offerRank
	seller envelope.AccountID
}

// market holds the offers that sell one asset for another, as non-empty blocks
// in ascending rank. Blocks are unsorted from the scan until the first use.
type market struct {
	blocks [][]bookOffer
	// bounds holds, for each block but the first, a rank above all earlier blocks and at most
	// that of its first offer. A search then reads one block, and that is likely to miss the CPU's caches.
	bounds   []offerRank
	isSorted bool
	// firstUnpredicted is the rank from which the owners of the offers have not been fetched, or nil.
	firstUnpredicted *offerRank
}

// orderBook maps the concatenated selling and buying assets to their market.
type orderBook map[string]*market

// parseBookOffer returns the market key and the rank of an offer's xdr(LedgerEntry).
func parseBookOffer(value []byte) (assets []byte, offer bookOffer) {
	terms := parseOfferTerms(value)
	return value[offerAssetsOffset:terms.getAmountOffset()], bookOffer{
		offerRank: offerRank{
			price: float64(terms.Price.Numerator) / float64(terms.Price.Denominator),
			id:    int64(binary.BigEndian.Uint64(value[offerIDOffset:])),
		},
		seller: envelope.AccountID(value[offerIDOffset-len(envelope.AccountID{}):]),
	}
}

// FindBestOffer returns the offer with the lowest price, then the lowest ID, that
// sells selling for buying. The first call reads every offer once.
func (s *State) FindBestOffer(selling, buying envelope.Asset) (offer Offer, isFound bool) {
	if s.book == nil {
		s.loadOrderBook()
	}
	m := s.book[string(append(append(s.keyBuffer[:0], selling...), buying...))]
	if m == nil {
		return Offer{}, false
	}
	m.sort()
	s.fetchNextOwners(m)
	best := &m.blocks[0][0]
	offer = s.LoadOffer(&best.seller, best.id)
	// Only a failed read, which Err reports, makes an offer of the book absent.
	return offer, offer.Exists()
}

func (s *State) loadOrderBook() {
	s.book = orderBook{}
	keyPrefix := getTypePrefix(xdr.LedgerEntryTypeOffer)
	changedIDs := map[int64]bool{}
	for e := range s.listChanged(keyPrefix) {
		changedIDs[Offer{Entry{entry: e}}.ID()] = true
		if len(e.value) > 0 {
			assets, offer := parseBookOffer(e.value)
			s.book.getMarket(assets).appendUnsorted(offer)
		}
	}
	s.scanReader(keyPrefix, func(entry []byte) {
		if assets, offer := parseBookOffer(entry); !changedIDs[offer.id] {
			s.book.getMarket(assets).appendUnsorted(offer)
		}
	})
}

func (b orderBook) getMarket(assets []byte) *market {
	m := b[string(assets)]
	if m == nil {
		m = new(market)
		b[string(assets)] = m
	}
	return m
}

// replace updates the book when an offer's xdr(LedgerEntry) changes. Either value may be empty.
func (b orderBook) replace(before, after []byte) {
	var oldAssets, newAssets []byte
	var oldOffer, newOffer bookOffer
	if len(before) > 0 {
		oldAssets, oldOffer = parseBookOffer(before)
	}
	if len(after) > 0 {
		newAssets, newOffer = parseBookOffer(after)
	}
	if oldOffer.price == newOffer.price && bytes.Equal(oldAssets, newAssets) {
		return
	}
	if oldAssets != nil {
		m := b.getMarket(oldAssets)
		if m.remove(oldOffer); len(m.blocks) == 0 {
			delete(b, string(oldAssets))
		}
	}
	if newAssets != nil {
		b.getMarket(newAssets).insert(newOffer)
	}
}

func (m *market) appendUnsorted(offer bookOffer) {
	if len(m.blocks) == 0 || len(m.blocks[len(m.blocks)-1]) == maxBlockOffers {
		// Most markets are small, so only their further blocks are allocated whole.
		m.blocks = append(m.blocks, make([]bookOffer, 0, min(len(m.blocks), 1)*maxBlockOffers))
	}
	last := &m.blocks[len(m.blocks)-1]
	*last = append(*last, offer)
}

func (m *market) sort() {
	if m.isSorted {
		return
	}
	offers := slices.Concat(m.blocks...)
	slices.SortFunc(offers, func(a, b bookOffer) int { return a.compare(b.offerRank) })
	for _, block := range m.blocks {
		m.bounds = append(m.bounds, offers[0].offerRank)
		offers = offers[copy(block, offers):]
	}
	m.isSorted = true
}

// find returns where offer is or belongs. m has at least one block.
func (m *market) find(offer bookOffer) (blockIndex, index int, isFound bool) {
	m.sort()
	blockIndex = sort.Search(len(m.blocks)-1, func(index int) bool { return m.bounds[index+1].compare(offer.offerRank) > 0 })
	block := m.blocks[blockIndex]
	// Unlike those of a bisection, the cache misses of a scan overlap.
	for index < len(block) && (block[index].price < offer.price || block[index].compare(offer.offerRank) < 0) {
		index++
	}
	return blockIndex, index, index < len(block) && block[index].compare(offer.offerRank) == 0
}

func (m *market) insert(offer bookOffer) {
	if len(m.blocks) == 0 {
		m.blocks, m.bounds, m.isSorted = [][]bookOffer{{offer}}, []offerRank{offer.offerRank}, true
		return
	}
	blockIndex, index, _ := m.find(offer)
	if block := m.blocks[blockIndex]; len(block) == maxBlockOffers {
		const half = maxBlockOffers / 2
		m.blocks = slices.Replace(m.blocks, blockIndex, blockIndex+1, block[:half], append(make([]bookOffer, 0, maxBlockOffers), block[half:]...))
		m.bounds = slices.Insert(m.bounds, blockIndex+1, block[half].offerRank)
		if index > half {
			blockIndex, index = blockIndex+1, index-half
		}
	}
	m.blocks[blockIndex] = slices.Insert(m.blocks[blockIndex], index, offer)
}

func (m *market) remove(offer bookOffer) {
	if len(m.blocks) == 0 {
		return
	}
	blockIndex, index, isFound := m.find(offer)
	if !isFound {
		return
	}
	switch block := slices.Delete(m.blocks[blockIndex], index, index+1); {
	case len(block) == 0:
		m.blocks, m.bounds = slices.Delete(m.blocks, blockIndex, blockIndex+1), slices.Delete(m.bounds, blockIndex, blockIndex+1)
	case len(block) < cap(block)/8:
		m.blocks[blockIndex] = slices.Clone(block)
	default:
		m.blocks[blockIndex] = block
	}
}
