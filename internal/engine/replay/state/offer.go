package state

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// Offsets in the LedgerEntry of an offer.
const (
	offerIDOffset     = accountKeyEnd
	offerAssetsOffset = offerIDOffset + 8
	// offerTailBytes covers amount, price, flags and the extension of the OfferEntry.
	offerTailBytes = 8 + 8 + 4 + 4
)

// OfferTerms are the fields of an offer after its key.
type OfferTerms struct {
	Selling, Buying envelope.Asset
	Amount          int64
	Price           envelope.Price
	Flags           xdr.OfferEntryFlags
}

func parseOfferTerms(value []byte) OfferTerms {
	selling := envelope.SliceAsset(value[offerAssetsOffset:])
	buying := envelope.SliceAsset(value[offerAssetsOffset+len(selling):])
	tail := value[offerAssetsOffset+len(selling)+len(buying):]
	return OfferTerms{
		Selling: selling, Buying: buying, Amount: int64(binary.BigEndian.Uint64(tail)),
		Price: envelope.Price{Numerator: int32(binary.BigEndian.Uint32(tail[8:])), Denominator: int32(binary.BigEndian.Uint32(tail[12:]))},
		Flags: xdr.OfferEntryFlags(binary.BigEndian.Uint32(tail[16:])),
	}
}

func (t *OfferTerms) getAmountOffset() int { return offerAssetsOffset + len(t.Selling) + len(t.Buying) }

// Offer accesses an offer entry.
type Offer struct{ Entry }

// LoadOffer returns the accessor of an offer, which may not exist.
func (s *State) LoadOffer(seller *envelope.AccountID, id int64) Offer {
	return Offer{s.Load(s.getOfferKey(seller, id))}
}

// LoadNewOffer is LoadOffer for an ID that IDPool has just issued, and that the Reader therefore lacks.
func (s *State) LoadNewOffer(seller *envelope.AccountID, id int64) Offer {
	e, _ := s.cache.findOrInsert(s.getOfferKey(seller, id))
	return Offer{Entry{state: s, entry: e}}
}

func (s *State) getOfferKey(seller *envelope.AccountID, id int64) []byte {
	return binary.BigEndian.AppendUint64(s.startKey(xdr.LedgerEntryTypeOffer, seller), uint64(id))
}

// ListOffers returns the offers of seller, or all offers if seller is nil, in key order.
func (s *State) ListOffers(seller *envelope.AccountID) (offers []Offer) {
	keyPrefix := getTypePrefix(xdr.LedgerEntryTypeOffer)
	if seller != nil {
		keyPrefix = s.startKey(xdr.LedgerEntryTypeOffer, seller)
	}
	for _, key := range s.listKeys(keyPrefix) {
		if offer := (Offer{s.Load(key)}); offer.Exists() {
			offers = append(offers, offer)
		}
	}
	return offers
}

// Create creates the offer.
func (o Offer) Create(terms OfferTerms, extension Extension) {
	value := make([]byte, keyOffset, offerAssetsOffset+2*envelope.MaxAssetBytes+offerTailBytes+MaxExtensionBytes)
	value = append(append(append(value, o.entry.key...), terms.Selling...), terms.Buying...)
	value = binary.BigEndian.AppendUint64(value, uint64(terms.Amount))
	for _, field := range [...]uint32{uint32(terms.Price.Numerator), uint32(terms.Price.Denominator), uint32(terms.Flags), 0} {
		value = binary.BigEndian.AppendUint32(value, field)
	}
	o.Replace(append(value, extension...))
}

// ID returns offerID.
func (o Offer) ID() int64 {
	return int64(binary.BigEndian.Uint64(o.entry.key[offerIDOffset-keyOffset:]))
}

// Terms returns the assets, the amount, the price and the flags.
func (o Offer) Terms() OfferTerms { return parseOfferTerms(o.entry.value) }

// SetAmount sets the amount.
func (o Offer) SetAmount(amount int64) {
	terms := o.Terms()
	o.setInt64(terms.getAmountOffset(), amount)
}

// Body returns the xdr(OfferEntry).
func (o Offer) Body() []byte {
	terms := o.Terms()
	return o.entry.value[keyOffset+4 : terms.getAmountOffset()+offerTailBytes]
}
