package state

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// Offsets in the LedgerEntry of an account.
const (
	accountKeyEnd       = keyOffset + 4 + 36
	balanceOffset       = accountKeyEnd
	sequenceOffset      = balanceOffset + 8
	subentryCountOffset = sequenceOffset + 8
	inflationOffset     = subentryCountOffset + 4
	// newAccountBodyBytes covers the fields from balance to the LedgerEntry extension.
	newAccountBodyBytes = 8 + 8 + 4 + 4 + 4 + 4 + 4 + 4 + 4 + 4
)

// Sizes of the account extensions, each from its discriminant up to the next one.
const (
	extensionV1Bytes = 4 + 8 + 8
	extensionV2Bytes = 4 + 4 + 4 + 4 // without the elements of signerSponsoringIDs
	extensionV3Bytes = 4 + 4 + 4 + 8
)

// Account accesses an account entry.
type Account struct{ handle }

// LoadAccount returns the accessor of an account, which may not exist.
func (s *State) LoadAccount(id *envelope.AccountID) Account {
	return Account{s.load(s.startKey(xdr.LedgerEntryTypeAccount, id))}
}

// Create creates the account with master weight 1 and no extensions.
func (a Account) Create(balance, sequence int64) {
	a.resetValue(newAccountBodyBytes)
	a.SetBalance(balance)
	a.SetSequence(sequence)
	a.SetThreshold(xdr.ThresholdIndexesThresholdMasterWeight, 1)
}

// Balance returns the native balance.
func (a Account) Balance() int64 { return a.getInt64(balanceOffset) }

// SetBalance sets the native balance.
func (a Account) SetBalance(balance int64) { a.setInt64(balanceOffset, balance) }

// Sequence returns seqNum.
func (a Account) Sequence() int64 { return a.getInt64(sequenceOffset) }

// SetSequence sets seqNum.
func (a Account) SetSequence(sequence int64) { a.setInt64(sequenceOffset, sequence) }

// SubentryCount returns numSubEntries.
func (a Account) SubentryCount() int { return int(a.getUint32(subentryCountOffset)) }

// AddSubentries adds delta to numSubEntries.
func (a Account) AddSubentries(delta int) {
	a.setUint32(subentryCountOffset, uint32(a.SubentryCount()+delta))
}

func (a Account) getFlagsOffset() int {
	return inflationOffset + 4 + 36*int(a.getUint32(inflationOffset))
}

// SetInflationDestination sets inflationDest.
func (a Account) SetInflationDestination(id *envelope.AccountID) {
	field := [4 + 36]byte{3: 1}
	copy(field[8:], id[:])
	a.replaceBytes(inflationOffset, a.getFlagsOffset(), field[:])
}

// Flags returns the account flags.
func (a Account) Flags() xdr.AccountFlags { return xdr.AccountFlags(a.getUint32(a.getFlagsOffset())) }

// SetFlags replaces the account flags.
func (a Account) SetFlags(flags xdr.AccountFlags) { a.setUint32(a.getFlagsOffset(), uint32(flags)) }

func (a Account) getThresholdsOffset() int {
	homeDomainOffset := a.getFlagsOffset() + 4
	return homeDomainOffset + 4 + envelope.PadLength(int(a.getUint32(homeDomainOffset)))
}

// SetHomeDomain sets homeDomain.
func (a Account) SetHomeDomain(domain []byte) {
	var field [4 + 32]byte
	a.replaceBytes(a.getFlagsOffset()+4, a.getThresholdsOffset(), appendOpaque(field[:0], domain))
}

// Threshold returns the master weight or a threshold.
func (a Account) Threshold(index xdr.ThresholdIndexes) uint8 {
	return a.entry.value[a.getThresholdsOffset()+int(index)]
}

// SetThreshold sets the master weight or a threshold.
func (a Account) SetThreshold(index xdr.ThresholdIndexes, value uint8) {
	a.Touch()
	a.entry.value[a.getThresholdsOffset()+int(index)] = value
}

// Liabilities returns the native liabilities.
func (a Account) Liabilities() Liabilities { return a.getLiabilities(a.getExtensionOffset()) }

// findExtension returns the highest extension version of the account, up to
// maxVersion, and the offset of the discriminant that follows that version's fields.
// For version 3 it returns the end of the AccountEntry.
func (a Account) findExtension(maxVersion int) (version, offset int) {
	for offset = a.getExtensionOffset(); version < maxVersion && a.getUint32(offset) != 0; version++ {
		switch version {
		case 0:
			offset += extensionV1Bytes
		case 1:
			// Without sponsorship, every element of signerSponsoringIDs is null.
			offset += extensionV2Bytes + 4*int(a.getUint32(offset+extensionV2Bytes-4))
		default:
			offset += extensionV3Bytes
		}
	}
	return version, offset
}

// inspectExtensions returns the end of the AccountEntry, unless the account sponsors or is sponsored.
func (a Account) inspectExtensions() (end int, isSponsorshipUsed bool) {
	if version, offset := a.findExtension(1); version == 1 && a.getUint32(offset) != 0 {
		if a.getInt64(offset+4) != 0 { // numSponsored and numSponsoring
			return 0, true
		}
		for index := range int(a.getUint32(offset + extensionV2Bytes - 4)) {
			if a.getUint32(offset+extensionV2Bytes+4*index) != 0 {
				return 0, true
			}
		}
	}
	version, end := a.findExtension(3)
	if version < 3 {
		end += 4
	}
	return end, false
}

// SequenceStamp returns seqLedger and seqTime, which are zero without extension V3.
func (a Account) SequenceStamp() (ledgerSequence uint32, closeTime uint64) {
	version, end := a.findExtension(3)
	if version < 3 {
		return 0, 0
	}
	return a.getUint32(end - 12), uint64(a.getInt64(end - 8))
}

// SetSequenceStamp sets seqLedger and seqTime, and creates the missing extensions.
func (a Account) SetSequenceStamp(ledgerSequence uint32, closeTime uint64) {
	version, end := a.findExtension(3)
	if version < 3 {
		var buffer [extensionV1Bytes + extensionV2Bytes + 4*MaxSigners + extensionV3Bytes]byte
		size := 0
		if version < 1 {
			buffer[3] = 1
			size += extensionV1Bytes
		}
		if version < 2 {
			buffer[size+3] = 2
			binary.BigEndian.PutUint32(buffer[size+extensionV2Bytes-4:], uint32(a.SignerCount()))
			size += extensionV2Bytes + 4*a.SignerCount()
		}
		buffer[size+3] = 3
		size += extensionV3Bytes
		a.replaceBytes(end, end+4, buffer[:size])
		end += size
	}
	a.setUint32(end-12, ledgerSequence)
	a.setInt64(end-8, int64(closeTime))
}
