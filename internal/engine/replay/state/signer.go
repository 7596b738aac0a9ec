package state

import (
	"encoding/binary"

	"ledgersync/internal/engine/replay/envelope"
)

// MaxSigners is the limit on the signers of an account, the master key excluded.
const MaxSigners = 20

// Signer is a signer of an account. Key is valid until the account changes.
type Signer struct {
	Key    envelope.SignerKey
	Weight uint32
}

func (a Account) getSignersOffset() int { return a.getThresholdsOffset() + 4 }

// SignerCount returns the number of signers, the master key excluded.
func (a Account) SignerCount() int { return int(a.getUint32(a.getSignersOffset())) }

// AppendSigners appends the signers, which are sorted by key, to signers.
func (a Account) AppendSigners(signers []Signer) []Signer {
	offset := a.getSignersOffset() + 4
	for range a.getUint32(offset - 4) {
		key := envelope.SliceSignerKey(a.entry.value[offset:])
		signers = append(signers, Signer{Key: key, Weight: a.getUint32(offset + len(key))})
		offset += len(key) + 4
	}
	return signers
}

func (a Account) getExtensionOffset() int {
	offset := a.getSignersOffset() + 4
	for range a.getUint32(offset - 4) {
		offset += len(envelope.SliceSignerKey(a.entry.value[offset:])) + 4
	}
	return offset
}

// findSigner returns the offset at which the signer with key is, or would be inserted.
func (a Account) findSigner(key envelope.SignerKey) (offset int, isFound bool) {
	offset = a.getSignersOffset() + 4
	for range a.getUint32(offset - 4) {
		candidate := envelope.SliceSignerKey(a.entry.value[offset:])
		if order := candidate.Compare(key); order >= 0 {
			return offset, order == 0
		}
		offset += len(candidate) + 4
	}
	return offset, false
}

// HasSigner reports whether key is a signer of the account.
func (a Account) HasSigner(key envelope.SignerKey) bool {
	_, isFound := a.findSigner(key)
	return isFound
}

// SetSigner sets the weight of a signer. A new signer is inserted and counted as a subentry.
func (a Account) SetSigner(key envelope.SignerKey, weight uint32) {
	offset, isFound := a.findSigner(key)
	if isFound {
		a.setUint32(offset+len(key), weight)
		return
	}
	a.replaceBytes(offset, offset, binary.BigEndian.AppendUint32(append(make([]byte, 0, 128), key...), weight))
	a.addSignerCount(1)
}

// RemoveSigner removes a signer and its subentry. Without that signer, the account is not touched.
func (a Account) RemoveSigner(key envelope.SignerKey) {
	if offset, isFound := a.findSigner(key); isFound {
		a.replaceBytes(offset, offset+len(key)+4, nil)
		a.addSignerCount(-1)
	}
}

// addSignerCount updates the counts after one signer was inserted or removed.
func (a Account) addSignerCount(delta int) {
	count := a.SignerCount() + delta
	a.setUint32(a.getSignersOffset(), uint32(count))
	a.AddSubentries(delta)
	if version, offset := a.findExtension(1); version == 1 && a.getUint32(offset) != 0 {
		start := offset + extensionV2Bytes
		var nullSponsors [4 * MaxSigners]byte
		a.replaceBytes(start, start+4*int(a.getUint32(start-4)), nullSponsors[:4*count])
		a.setUint32(start-4, uint32(count))
	}
}
