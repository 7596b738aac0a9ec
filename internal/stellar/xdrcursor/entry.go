package xdrcursor

import (
	"encoding/binary"
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"
)

const (
	accountIDBytes     = 4 + 32
	liabilitiesBytes   = 8 + 8
	maxSigners         = 20
	maxHomeDomainBytes = 32
	// unmeasured is an offset beyond any value. The functions below return at least that for a form that they do not know.
	unmeasured = math.MaxInt32 / 2
)

// ReadEntry is ReadValue for a LedgerEntry. Accounts, trust lines, offers, contract data and TTLs make up most of the meta,
// and are measured without the SDK's call for each field. The SDK measures all other forms, and reports malformed ones.
func (c *Cursor) ReadEntry() []byte {
	return readMeasured[xdr.LedgerEntryView](c, words(*c).measureEntry())
}

// MeasureTrustLineAsset returns the size of the TrustLineAsset at the start of data.
func MeasureTrustLineAsset(data []byte) (int, error) {
	if sizeBytes := words(data).skipAsset(0); sizeBytes <= min(len(data), unmeasured-1) {
		return sizeBytes, nil
	}
	asset, err := xdr.TrustLineAssetView(data).Raw()
	return len(asset), err
}

// words is XDR. Each skip method takes the offset of a value and returns the offset after it.
type words []byte

// getWord returns math.MaxUint32 beyond the end, which is no known discriminant or length.
func (w words) getWord(offset int) uint32 {
	if offset+4 > len(w) {
		return math.MaxUint32
	}
	return binary.BigEndian.Uint32(w[offset : offset+4])
}

// skipZero skips sizeBytes that start with the discriminant 0.
func (w words) skipZero(offset, sizeBytes int) int {
	if w.getWord(offset) != 0 {
		return unmeasured
	}
	return offset + sizeBytes
}

func (w words) skipOptionalAccountID(offset int) int {
	if w.getWord(offset) == 1 {
		return w.skipZero(offset+4, accountIDBytes)
	}
	return w.skipZero(offset, 4)
}

func (w words) skipAsset(offset int) int {
	switch xdr.AssetType(w.getWord(offset)) {
	case xdr.AssetTypeAssetTypeCreditAlphanum4:
		return w.skipZero(offset+4+4, accountIDBytes)
	case xdr.AssetTypeAssetTypeCreditAlphanum12:
		return w.skipZero(offset+4+12, accountIDBytes)
	default:
		return w.skipZero(offset, 4)
	}
}

func (w words) measureEntry() int {
	offset := w.skipZero(4+4, accountIDBytes)
	switch xdr.LedgerEntryType(w.getWord(4)) {
	case xdr.LedgerEntryTypeAccount:
		offset = w.skipAccountExtension(w.skipAccountFields(offset))
	case xdr.LedgerEntryTypeTrustline:
		offset = w.skipTrustLineExtension(w.skipAsset(offset) + 8 + 8 + 4) // balance, limit and flags
	case xdr.LedgerEntryTypeOffer:
		offset = w.skipOfferTerms(offset)
	case xdr.LedgerEntryTypeContractData:
		offset = w.skipValue(w.skipContractDataKey(w.skipZero(4+4, 4)), 0)
	case xdr.LedgerEntryTypeTtl:
		offset = 4 + 4 + hashBytes + 4
	default:
		return unmeasured
	}
	if w.getWord(offset) == 1 {
		offset = w.skipOptionalAccountID(offset + 4) // sponsoringID
	}
	return w.skipZero(offset, 4)
}

// skipOfferTerms skips an OfferEntry after its seller.
func (w words) skipOfferTerms(offset int) int {
	return w.skipZero(w.skipAsset(w.skipAsset(offset+8))+8+8+4, 4) // offerID; amount, price and flags
}

// skipAccountFields skips the fields from balance to signers.
func (w words) skipAccountFields(offset int) int {
	offset = w.skipOptionalAccountID(offset+8+8+4) + 4 // balance, seqNum and numSubEntries; flags
	offset = w.skipOpaque(offset, maxHomeDomainBytes)
	signerCount := w.getWord(offset + 4) // after thresholds
	if signerCount > maxSigners {
		return unmeasured
	}
	offset += 4 + 4
	for range signerCount {
		if w.getWord(offset) > uint32(xdr.SignerKeyTypeSignerKeyTypeHashX) {
			return unmeasured
		}
		offset += 4 + 32 + 4
	}
	return offset
}

func (w words) skipAccountExtension(offset int) int {
	if w.getWord(offset) != 1 {
		return w.skipZero(offset, 4)
	}
	if offset += 4 + liabilitiesBytes; w.getWord(offset) != 2 {
		return w.skipZero(offset, 4)
	}
	offset += 4 + 4 + 4 // numSponsored and numSponsoring
	sponsorCount := w.getWord(offset)
	if sponsorCount > maxSigners {
		return unmeasured
	}
	offset += 4
	for range sponsorCount {
		offset = w.skipOptionalAccountID(offset)
	}
	if w.getWord(offset) != 3 {
		return w.skipZero(offset, 4)
	}
	return w.skipZero(offset+4, 4+4+8) // ExtensionPoint, seqLedger and seqTime
}

func (w words) skipTrustLineExtension(offset int) int {
	if w.getWord(offset) == 1 {
		if offset += 4 + liabilitiesBytes; w.getWord(offset) == 2 {
			offset += 4 + 4 // liquidityPoolUseCount
		}
	}
	return w.skipZero(offset, 4)
}
