package rerun

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
)

// defaultBalance is half of the largest amount, so that a default entry can both send and receive.
const defaultBalance = math.MaxInt64 / 2

// defaults says what stands in for accounts, trust lines and offers that the record lacks.
// Other unrecorded entries are taken not to exist.
type defaults struct {
	// isDestinationInverted makes the accounts that the transaction creates exist, and those that it pays not exist.
	isDestinationInverted bool
	areLinesAbsent        bool
	lineBalance           int64
	// offerPrice, unless it is 0, adds one large offer at that price to each market that the transaction reads.
	offerPrice int32
}

// allDefaults are tried in order on a transaction that failed, and the first also on one that succeeded.
var allDefaults = []defaults{
	{lineBalance: defaultBalance},
	{areLinesAbsent: true},
	{lineBalance: 0},
	{isDestinationInverted: true, areLinesAbsent: true},
	{lineBalance: defaultBalance, offerPrice: 2},
	{lineBalance: defaultBalance, offerPrice: 1000},
	{lineBalance: defaultBalance, offerPrice: 1_000_000},
}

// view is the state.Reader and the signature.Verifier of one execution. It
// supplies defaults, and notes what the execution read beyond the record.
type view struct {
	known       *knownEntries
	transaction *transaction
	defaults    defaults

	// offers holds the default offers by key.
	offers map[string][]byte

	readKeys                          []string
	hasReadUncertain                  bool
	hasReadDefault                    bool // of any type but a pool
	hasReadDefaultLine                bool
	hasReadOrderBook, hasReadAllVotes bool
}

func (v *view) Get(buffer, key []byte) (entry []byte, found bool, err error) {
	v.readKeys = append(v.readKeys, string(key))
	v.hasReadUncertain = v.hasReadUncertain || v.known.uncertain[string(key)]
	value, isKnown, err := v.known.findValue(key)
	if !isKnown {
		value = v.createDefault(key)
	}
	return append(buffer, value...), value != nil, err
}

func (v *view) Scan(keyPrefix []byte, visit func(entry []byte)) error {
	switch kind := getKeyType(keyPrefix); {
	case len(keyPrefix) == ownerPrefixBytes:
	case kind == xdr.LedgerEntryTypeAccount:
		v.hasReadAllVotes = true
	case kind == xdr.LedgerEntryTypeOffer:
		v.hasReadOrderBook = true
		for market := range listMarkets(v.transaction.parsed) {
			v.known.visitGroup([]byte(market), visit)
			if v.defaults.offerPrice != 0 {
				v.hasReadDefault = true
				visit(v.createDefaultOffer(market))
			}
		}
		return nil
	}
	return v.known.scan(keyPrefix, visit)
}

// listMarkets returns the markets in which tx can take offers. Leaving out the others saves a scan of all offers.
func listMarkets(tx *envelope.Transaction) map[string]bool {
	markets := map[string]bool{}
	for _, op := range tx.Operations {
		if op.CounterAsset != nil {
			assets := append(op.Path.AppendAssets([]envelope.Asset{op.Asset}), op.CounterAsset)
			for index, received := range assets[1:] {
				markets[string(received)+string(assets[index])] = true
			}
		}
	}
	return markets
}

// placeholderKeyPrefix starts the keys of default signers, which end with a signature's index and hint, and of default makers.
var placeholderKeyPrefix = bytes.Repeat([]byte{0xff}, 32-1-4)

func (v *view) Verify(key *[32]byte, message []byte, candidate *[64]byte) bool {
	return bytes.HasPrefix(key[:], placeholderKeyPrefix) && v.hasReadDefault || signature.Exact{}.Verify(key, message, candidate)
}

func (v *view) createDefault(encodedKey []byte) []byte {
	var key xdr.LedgerKey
	if key.UnmarshalBinary(encodedKey) != nil || key.Type == xdr.LedgerEntryTypeLiquidityPool {
		return nil
	}
	v.hasReadDefault = true
	isMaker := bytes.HasPrefix(encodedKey[8:], placeholderKeyPrefix)
	entry := xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: key.Type}}
	switch key.Type {
	case xdr.LedgerEntryTypeOffer:
		return v.offers[string(encodedKey)]
	case xdr.LedgerEntryTypeAccount:
		if entry.Data.Account = v.createDefaultAccount(key.Account.AccountId); entry.Data.Account != nil {
			if isMaker {
				entry.Data.Account.NumSubEntries++
				entry.Data.Account.Ext = xdr.AccountEntryExt{V: 1, V1: &xdr.AccountEntryExtensionV1{Liabilities: makerLiabilities}}
			}
			return encode(entry)
		}
	case xdr.LedgerEntryTypeTrustline:
		if v.hasReadDefaultLine = true; !v.defaults.areLinesAbsent && key.TrustLine.Asset.Type != xdr.AssetTypeAssetTypePoolShare {
			entry.Data.TrustLine = &xdr.TrustLineEntry{
				AccountId: key.TrustLine.AccountId, Asset: key.TrustLine.Asset, Balance: xdr.Int64(v.defaults.lineBalance), Limit: math.MaxInt64,
				Flags: xdr.Uint32(xdr.TrustLineFlagsAuthorizedFlag),
			}
			if isMaker {
				entry.Data.TrustLine.Ext = xdr.TrustLineEntryExt{V: 1, V1: &xdr.TrustLineEntryV1{Liabilities: makerLiabilities}}
			}
			return encode(entry)
		}
	}
	return nil
}

// makerLiabilities cover the one offer of a default maker.
var makerLiabilities = xdr.Liabilities{Buying: defaultBalance / 2, Selling: defaultBalance / 2}

// createDefaultOffer returns an offer of its own default maker in market.
func (v *view) createDefaultOffer(market string) []byte {
	id := xdr.Int64(math.MaxInt64 - len(v.offers))
	maker := binary.BigEndian.AppendUint32(append(slices.Clone(placeholderKeyPrefix), 0), uint32(id))
	offer := xdr.OfferEntry{
		SellerId: xdr.AccountId{Ed25519: (*xdr.Uint256)(maker)}, OfferId: id,
		Amount: makerLiabilities.Buying / xdr.Int64(v.defaults.offerPrice), Price: xdr.Price{N: xdr.Int32(v.defaults.offerPrice), D: 1},
	}
	// Both assets come from a parsed envelope.
	_, _ = offer.Selling.UnmarshalBinary([]byte(market)), offer.Buying.UnmarshalBinary([]byte(market[len(envelope.SliceAsset([]byte(market))):]))
	entry := encode(xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeOffer, Offer: &offer}})
	v.offers[string(entry[4:][:ownerPrefixBytes+8])] = entry
	return entry
}

// createDefaultAccount returns a funded account for which the transaction's signatures are exactly those needed, or nil.
func (v *view) createDefaultAccount(id xdr.AccountId) *xdr.AccountEntry {
	tx, key := v.transaction.parsed, (*envelope.AccountID)(id.Ed25519)
	for _, op := range tx.Operations {
		isCreated := op.Type == xdr.OperationTypeCreateAccount
		if op.Destination != nil && *op.Destination == *key {
			if isCreated != v.defaults.isDestinationInverted {
				return nil
			}
			break
		}
	}
	threshold := byte(len(tx.Signatures))
	account := &xdr.AccountEntry{
		AccountId: id, Balance: defaultBalance, NumSubEntries: xdr.Uint32(threshold), Flags: xdr.Uint32(v.inferIssuerFlags(key)),
		Thresholds: xdr.Thresholds{0, threshold, threshold, threshold},
	}
	for index, candidate := range tx.Signatures {
		key := xdr.SignerKey{Type: xdr.SignerKeyTypeSignerKeyTypeHashX, HashX: new(xdr.Uint256(sha256.Sum256(candidate.Bytes)))}
		if len(candidate.Bytes) == ed25519.SignatureSize {
			key = xdr.SignerKey{Ed25519: (*xdr.Uint256)(binary.BigEndian.AppendUint32(append(slices.Clone(placeholderKeyPrefix), byte(index)), candidate.Hint))}
		}
		account.Signers = append(account.Signers, xdr.Signer{Key: key, Weight: 1})
	}
	return account
}

// inferIssuerFlags returns flags under which issuer can change any authorization,
// and which give a trust line that the transaction created its recorded flags.
func (v *view) inferIssuerFlags(issuer *envelope.AccountID) xdr.AccountFlags {
	flags := xdr.AccountFlagsAuthRequiredFlag | xdr.AccountFlagsAuthRevocableFlag
	for _, change := range slices.Concat(v.transaction.meta.Operations...) {
		if change.Type != xdr.LedgerEntryChangeTypeLedgerEntryCreated || getKeyType(change.Key) != xdr.LedgerEntryTypeTrustline ||
			!envelope.Asset(change.Key[ownerPrefixBytes:]).IsIssuedBy(issuer) {
			continue
		}
		lineFlags := xdr.TrustLineFlags(xdr.LedgerEntryView(change.Entry).MustData().MustTrustLine().MustFlags().MustValue())
		if lineFlags.IsAuthorized() {
			flags &^= xdr.AccountFlagsAuthRequiredFlag
		}
		if lineFlags.IsClawbackEnabledFlag() {
			flags |= xdr.AccountFlagsAuthClawbackEnabledFlag
		}
		break
	}
	return flags
}
