package ledgercodec

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// minIDWord is the smallest word of an ID. One random key in 8,192 has a smaller one.
const minIDWord = 1 << 16

// ownerEnd is the offset in a classic entry after lastModifiedLedgerSeq, the type and an AccountID.
const ownerEnd = 3*wordBytes + hashBytes

// isID reports whether the 8 words of data from index on look like a key or a hash.
func isID(data []byte, index int) bool {
	if (index+idWords)*wordBytes > len(data) {
		return false
	}
	id := (*[hashBytes]byte)(data[index*wordBytes:])
	for offset := 0; offset < hashBytes; offset += 8 {
		if pair := binary.BigEndian.Uint64(id[offset:]); uint32(pair) < minIDWord || pair>>32 < minIDWord {
			return false
		}
	}
	return true
}

// accountFilter is the set of the fingerprints of the accounts and contracts in one transaction.
type accountFilter [4]uint64

func (f *accountFilter) add(fingerprint byte) { f[fingerprint/64] |= 1 << (fingerprint % 64) }

func (f *accountFilter) contains(fingerprint byte) bool {
	return f[fingerprint/64]>>(fingerprint%64)&1 == 1
}

// getFingerprint returns a byte that vanity keys do not choose.
func getFingerprint(account []byte) byte { return account[hashBytes/2] }

// addAccounts adds each ID in data that follows the type of an AccountID, of a contract's address or of a pool share,
// or the type and the number of a muxed account. The contract of an event follows the same word as an address, since it is optional.
// Stored blocks depend on this rule, so it must never change.
func (f *accountFilter) addAccounts(data []byte) {
	const (
		contract     = uint32(xdr.ScAddressTypeScAddressTypeContract)
		poolShare    = uint32(xdr.AssetTypeAssetTypePoolShare)
		muxedAccount = uint32(xdr.CryptoKeyTypeKeyTypeMuxedEd25519)
		muxedAddress = uint32(xdr.ScAddressTypeScAddressTypeMuxedAccount)
	)
	wordCount := len(data) / wordBytes
	// Each ID contains one of the probed words.
	for probe := idWords - 1; probe < wordCount; probe += idWords {
		if getWord(data, probe) < minIDWord {
			continue
		}
		start, end := probe, probe+1
		for start > 0 && getWord(data, start-1) >= minIDWord {
			start--
		}
		for end < wordCount && getWord(data, end) >= minIDWord {
			end++
		}
		// The number of a muxed account may have two large words.
		for index := start; index <= min(start+2, end-idWords); index++ {
			if (index >= 1 && (getWord(data, index-1) == 0 || getWord(data, index-1) == contract || getWord(data, index-1) == poolShare)) ||
				(index >= 3 && (getWord(data, index-3) == muxedAccount || getWord(data, index-3) == muxedAddress)) {
				f.add(getFingerprint(data[index*wordBytes:]))
			}
		}
		probe = end
	}
}

// addEntry adds the accounts of a well-formed LedgerEntry. Its owner and its issuers have fixed offsets, and most entries have no others.
// Stored blocks depend on this rule, so it must never change.
func (f *accountFilter) addEntry(entry []byte) {
	offset := ownerEnd
	switch xdr.LedgerEntryType(getWord(entry, 1)) {
	case xdr.LedgerEntryTypeAccount:
		offset += 8 + 8 + 4 // balance, seqNum and numSubEntries
	case xdr.LedgerEntryTypeTrustline:
		offset = f.addAsset(entry, offset) + 8 + 8 + 4 // balance, limit and flags
	case xdr.LedgerEntryTypeOffer:
		offset = f.addAsset(entry, f.addAsset(entry, offset+8)) + 8 + 8 + 4 // offerID; amount, price and flags
	default:
		f.addAccounts(entry)
		return
	}
	if f.add(getFingerprint(entry[ownerEnd-hashBytes:])); len(entry)-offset > wordBytes+hashBytes {
		f.addAccounts(entry[offset:])
	}
}

// addAsset adds the issuer or the pool of the TrustLineAsset at offset, and returns the offset after it.
func (f *accountFilter) addAsset(entry []byte, offset int) (end int) {
	sizesByType := [...]uint8{wordBytes, 3*wordBytes + hashBytes, 5*wordBytes + hashBytes, wordBytes + hashBytes}
	assetType := binary.BigEndian.Uint32(entry[offset:]) % uint32(len(sizesByType))
	if end = offset + int(sizesByType[assetType]); xdr.AssetType(assetType) != xdr.AssetTypeAssetTypeNative {
		f.add(getFingerprint(entry[end-hashBytes:]))
	}
	return end
}

// transactionHasher computes the hashes of transactions in one buffer.
type transactionHasher struct{ buffer []byte }

// computeHash returns the hash of the transaction whose envelope starts with signed, its type and what its signatures cover.
func (h *transactionHasher) computeHash(networkID *chain.Hash, signed []byte) chain.Hash {
	h.buffer = append(h.buffer[:0], networkID[:]...)
	if xdr.EnvelopeType(getWord(signed, 0)) == xdr.EnvelopeTypeEnvelopeTypeTxV0 { // Its type is the key type of the equivalent V1.
		h.buffer = binary.BigEndian.AppendUint32(h.buffer, uint32(xdr.EnvelopeTypeEnvelopeTypeTx))
	}
	h.buffer = append(h.buffer, signed...)
	return sha256.Sum256(h.buffer)
}

// getInnerOffset returns the offset of the inner envelope in that of a fee bump, which has at least 8 bytes.
func getInnerOffset(envelope []byte) int {
	const offset = 4 + 4 + hashBytes + 8 // the envelope type, the fee source and the fee
	if getWord(envelope, 1) != 0 {
		return offset + 8
	}
	return offset
}
