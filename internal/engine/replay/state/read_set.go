package state

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// ReadSink receives the arguments of expected calls to a Reader, which it must not retain.
type ReadSink interface {
	AddKey(key []byte)
	AddScan(keyPrefix []byte)
}

// ReadSet names entries that a State is expected to load.
type ReadSet struct {
	Sink ReadSink
	// OmitsIssuers makes AddIssuer do nothing.
	OmitsIssuers bool
	keys         State // only its key buffer is used
}

// AddAccount adds an account, unless id is nil.
func (r *ReadSet) AddAccount(id *envelope.AccountID) {
	if id != nil {
		r.Sink.AddKey(r.keys.startKey(xdr.LedgerEntryTypeAccount, id))
	}
}

// AddIssuer adds the account that issues asset, which is not the native one.
func (r *ReadSet) AddIssuer(asset envelope.Asset) {
	if !r.OmitsIssuers {
		r.AddAccount(asset.Issuer())
	}
}

// AddTrustLine adds the trust line of account for asset, unless that is the native one.
func (r *ReadSet) AddTrustLine(account *envelope.AccountID, asset envelope.Asset) {
	if !asset.IsNative() {
		r.Sink.AddKey(r.keys.getTrustLineKey(account, asset))
	}
}

// AddTrustLines adds all trust lines of account.
func (r *ReadSet) AddTrustLines(account *envelope.AccountID) {
	r.Sink.AddScan(r.keys.startKey(xdr.LedgerEntryTypeTrustline, account))
}

// AddOffer adds an offer.
func (r *ReadSet) AddOffer(seller *envelope.AccountID, id int64) {
	r.Sink.AddKey(r.keys.getOfferKey(seller, id))
}

// AddData adds a data entry.
func (r *ReadSet) AddData(account *envelope.AccountID, name []byte) {
	r.Sink.AddKey(r.keys.getDataKey(account, name))
}

// AddClaimableBalance adds a claimable balance.
func (r *ReadSet) AddClaimableBalance(id *[32]byte) {
	r.Sink.AddKey(r.keys.startKey(xdr.LedgerEntryTypeClaimableBalance, id))
}

// AddDependencies adds the entries that a change of an xdr(LedgerEntry) may read although no
// transaction names them: its sponsor, and the account and the trust lines that back an offer.
func (r *ReadSet) AddDependencies(entry []byte) {
	data, err := xdr.LedgerEntryDataView(entry[keyOffset:]).Raw()
	if err != nil {
		return // Load reports it.
	}
	r.AddAccount(Extension(entry[keyOffset+len(data):]).Sponsor())
	if xdr.LedgerEntryType(binary.BigEndian.Uint32(data)) == xdr.LedgerEntryTypeOffer {
		terms := parseOfferTerms(entry)
		r.AddOfferBacking((*envelope.AccountID)(data[8:]), terms.Selling, terms.Buying)
	}
}

// AddOfferBacking adds the account and the trust lines that back an offer of owner.
func (r *ReadSet) AddOfferBacking(owner *envelope.AccountID, selling, buying envelope.Asset) {
	r.AddAccount(owner)
	r.AddTrustLine(owner, selling)
	r.AddTrustLine(owner, buying)
}
