package state

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/xdrcursor"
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
	extensionV2Bytes = 4 + 4 + 4 + 4 // without the elements of signerSponsoringIDs
	extensionV3Bytes = 4 + 4 + 4 + 8
)

// Account accesses an account entry.
type Account struct{ Entry }

// LoadAccount returns the accessor of an account, which may not exist.
func (s *State) LoadAccount(id *envelope.AccountID) Account {
	return Account{s.Load(s.startKey(xdr.LedgerEntryTypeAccount, id))}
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
func (a Account) SubentryCount() int64 { return int64(a.getUint32(subentryCountOffset)) }

// AddSubentries adds delta to numSubEntries.
func (a Account) AddSubentries(delta int64) {
	a.setUint32(subentryCountOffset, uint32(a.SubentryCount()+delta))
}

func (a Account) getFlagsOffset() int {
	return inflationOffset + a.getOptionalAccountIDBytes(inflationOffset)
}

// SetInflationDestination sets inflationDest.
func (a Account) SetInflationDestination(id *envelope.AccountID) {
	a.replaceBytes(inflationOffset, a.getFlagsOffset(), appendOptionalAccountID(make([]byte, 0, 4+36), id))
}

// Flags returns the account flags.
func (a Account) Flags() xdr.AccountFlags { return xdr.AccountFlags(a.getUint32(a.getFlagsOffset())) }

// SetFlags replaces the account flags.
func (a Account) SetFlags(flags xdr.AccountFlags) { a.setUint32(a.getFlagsOffset(), uint32(flags)) }

func (a Account) getThresholdsOffset() int {
	homeDomainOffset := a.getFlagsOffset() + 4
	return homeDomainOffset + 4 + xdrcursor.PadLength(int(a.getUint32(homeDomainOffset)))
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

// SetLiabilities sets the native liabilities, and creates extension V1 if it is missing.
func (a Account) SetLiabilities(liabilities Liabilities) {
	a.setLiabilities(a.getExtensionOffset(), liabilities)
}

// findExtensionV2 returns the offset of the discriminant of extension V2, or 0 if there is no such extension.
func (a Account) findExtensionV2() int {
	if offset := a.getExtensionOffset(); a.getUint32(offset) != 0 && a.getUint32(offset+extensionV1Bytes) != 0 {
		return offset + extensionV1Bytes
	}
	return 0
}

// HasExtensionV2 reports whether the account has the extension for sponsorship.
func (a Account) HasExtensionV2() bool { return a.findExtensionV2() != 0 }

// ensureExtensionV2 creates the missing extensions up to V2, and returns its offset.
func (a Account) ensureExtensionV2() int {
	offset := a.getExtensionOffset()
	a.ensureExtension(offset, 1, extensionV1Bytes)
	if offset += extensionV1Bytes; a.getUint32(offset) == 0 {
		a.ensureExtension(offset, 2, extensionV2Bytes+4*a.SignerCount())
		a.setUint32(offset+extensionV2Bytes-4, uint32(a.SignerCount()))
	}
	return offset
}

// SponsorshipCounts returns numSponsored and numSponsoring.
func (a Account) SponsorshipCounts() (sponsored, sponsoring int64) {
	offset := a.findExtensionV2()
	if offset == 0 {
		return 0, 0
	}
	return int64(a.getUint32(offset + 4)), int64(a.getUint32(offset + 8))
}

// AddSponsorshipCounts adds to numSponsored and numSponsoring, and creates the missing extensions.
func (a Account) AddSponsorshipCounts(sponsored, sponsoring int64) {
	offset := a.ensureExtensionV2()
	a.setUint32(offset+4, a.getUint32(offset+4)+uint32(sponsored))
	a.setUint32(offset+8, a.getUint32(offset+8)+uint32(sponsoring))
}

// findSignerSponsor returns the offset of an element of signerSponsoringIDs in the extension V2 at extensionOffset.
func (a Account) findSignerSponsor(extensionOffset, signerIndex int) int {
	offset := extensionOffset + extensionV2Bytes
	for range signerIndex {
		offset += a.getOptionalAccountIDBytes(offset)
	}
	return offset
}

func (a Account) getOptionalAccountIDBytes(offset int) int { return 4 + 36*int(a.getUint32(offset)) }

// skipExtensionV2 returns the offset of the discriminant of extension V3.
func (a Account) skipExtensionV2(offset int) int {
	return a.findSignerSponsor(offset, int(a.getUint32(offset+extensionV2Bytes-4)))
}

// SequenceStamp returns seqLedger and seqTime, which are zero without extension V3.
func (a Account) SequenceStamp() (ledgerSequence uint32, closeTime uint64) {
	if offset := a.findExtensionV2(); offset != 0 {
		if offset = a.skipExtensionV2(offset); a.getUint32(offset) != 0 {
			return a.getUint32(offset + 8), uint64(a.getInt64(offset + 12))
		}
	}
	return 0, 0
}

// SetSequenceStamp sets seqLedger and seqTime, and creates the missing extensions.
func (a Account) SetSequenceStamp(ledgerSequence uint32, closeTime uint64) {
	offset := a.skipExtensionV2(a.ensureExtensionV2())
	a.ensureExtension(offset, 3, extensionV3Bytes-4)
	a.setUint32(offset+8, ledgerSequence)
	a.setInt64(offset+12, int64(closeTime))
}
