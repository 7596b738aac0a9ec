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

func (a Account) getExtensionOffset() int { return a.skipSigners(MaxSigners) }

// skipSigners returns the offset after the first maxCount signers.
func (a Account) skipSigners(maxCount int) int {
	offset := a.getSignersOffset() + 4
	for range min(int(a.getUint32(offset-4)), maxCount) {
		offset += len(envelope.SliceSignerKey(a.entry.value[offset:])) + 4
	}
	return offset
}

// findSigner returns the index and the offset at which the signer with key is, or would be inserted.
func (a Account) findSigner(key envelope.SignerKey) (index, offset int, isFound bool) {
	offset = a.getSignersOffset() + 4
	for count := a.SignerCount(); index < count; index++ {
		candidate := envelope.SliceSignerKey(a.entry.value[offset:])
		if order := candidate.Compare(key); order >= 0 {
			return index, offset, order == 0
		}
		offset += len(candidate) + 4
	}
	return index, offset, false
}

// FindSigner returns the index of the signer with key.
func (a Account) FindSigner(key envelope.SignerKey) (index int, isFound bool) {
	index, _, isFound = a.findSigner(key)
	return index, isFound
}

// SetSigner sets the weight of a signer. A new signer has no sponsor, and numSubEntries does not change.
func (a Account) SetSigner(key envelope.SignerKey, weight uint32) (index int) {
	index, offset, isFound := a.findSigner(key)
	if isFound {
		a.setUint32(offset+len(key), weight)
		return index
	}
	a.replaceBytes(offset, offset, binary.BigEndian.AppendUint32(append(make([]byte, 0, 128), key...), weight))
	a.setUint32(a.getSignersOffset(), uint32(a.SignerCount()+1))
	if extension := a.findExtensionV2(); extension != 0 {
		offset = a.findSignerSponsor(extension, index)
		a.replaceBytes(offset, offset, []byte{0, 0, 0, 0})
		a.setUint32(extension+extensionV2Bytes-4, uint32(a.SignerCount()))
	}
	return index
}

// RemoveSigner removes a signer and its element of signerSponsoringIDs. No counter changes.
func (a Account) RemoveSigner(index int) {
	if extension := a.findExtensionV2(); extension != 0 {
		a.replaceBytes(a.findSignerSponsor(extension, index), a.findSignerSponsor(extension, index+1), nil)
		a.setUint32(extension+extensionV2Bytes-4, uint32(a.SignerCount()-1))
	}
	a.replaceBytes(a.skipSigners(index), a.skipSigners(index+1), nil)
	a.setUint32(a.getSignersOffset(), uint32(a.SignerCount()-1))
}

// SignerSponsor returns a copy of the sponsor of a signer, or nil.
func (a Account) SignerSponsor(index int) *envelope.AccountID {
	if extension := a.findExtensionV2(); extension != 0 {
		if offset := a.findSignerSponsor(extension, index); a.getUint32(offset) != 0 {
			return new(envelope.AccountID(a.entry.value[offset+8:]))
		}
	}
	return nil
}

// SetSignerSponsor sets the sponsor of a signer, which may be nil, and creates the missing extensions.
func (a Account) SetSignerSponsor(index int, sponsor *envelope.AccountID) {
	offset := a.findSignerSponsor(a.ensureExtensionV2(), index)
	a.replaceBytes(offset, offset+a.getOptionalAccountIDBytes(offset), appendOptionalAccountID(make([]byte, 0, sponsorBytes), sponsor))
}
