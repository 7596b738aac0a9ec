package state

import (
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/xdrcursor"
)

const (
	// keyOffset is where the fields of the LedgerKey start in a LedgerEntry, after lastModifiedLedgerSeq.
	keyOffset = 4
	// sponsorBytes is the size of a SponsorshipDescriptor that is set.
	sponsorBytes = 4 + 36
	// MaxExtensionBytes is the size of the longest extension of a LedgerEntry.
	MaxExtensionBytes = 4 + sponsorBytes + 4
)

// Entry accesses a ledger entry of any type, and is part of each typed accessor.
// Every write goes through Touch. Returned slices and pointers alias the entry.
type Entry struct {
	state *State
	entry *entry
}

// Exists reports whether the ledger entry exists. Getters and setters require that it does.
func (h Entry) Exists() bool { return len(h.entry.value) > 0 }

// Touch records the entry as changed in the open step.
func (h Entry) Touch() {
	if h.entry.undoNumber <= h.state.savepointStart {
		h.state.saveForUndo(h.entry)
	}
}

// Remove deletes the ledger entry.
func (h Entry) Remove() { h.Replace(nil) }

// Replace creates or overwrites the entry with an xdr(LedgerEntry) of the same key.
func (h Entry) Replace(value []byte) {
	h.Touch()
	h.state.replaceValue(h.entry, value)
}

// AppendValue appends the xdr(LedgerEntry) to buffer, or nothing if the entry does not exist.
func (h Entry) AppendValue(buffer []byte) []byte { return append(buffer, h.entry.value...) }

// Owner returns the account ID in the key of an account, a trust line, an offer or a data entry.
func (h Entry) Owner() *envelope.AccountID { return (*envelope.AccountID)(h.entry.key[8:]) }

// Type returns the entry type.
func (h Entry) Type() xdr.LedgerEntryType { return h.entry.getType() }

func (e *entry) getType() xdr.LedgerEntryType {
	return xdr.LedgerEntryType(binary.BigEndian.Uint32(e.key))
}

// ReserveCount returns the number of base reserves that the entry needs.
func (h Entry) ReserveCount() int64 {
	switch kind := h.Type(); {
	case kind == xdr.LedgerEntryTypeClaimableBalance:
		return int64(ClaimableBalance{h}.Claimants().Count())
	case kind == xdr.LedgerEntryTypeAccount, kind == xdr.LedgerEntryTypeTrustline && (TrustLine{h}).IsPoolShare():
		return 2
	}
	return 1
}

func (h Entry) getEntryExtensionOffset() int {
	// The value is valid XDR.
	data, _ := xdr.LedgerEntryDataView(h.entry.value[keyOffset:]).Raw()
	return keyOffset + len(data)
}

// Extension is the encoded extension of a LedgerEntry.
type Extension []byte

// NoExtension is extension V0.
var NoExtension = Extension{0, 0, 0, 0}

// AppendExtension appends extension V1 with sponsor, which may be nil.
func AppendExtension(buffer Extension, sponsor *envelope.AccountID) Extension {
	return append(appendOptionalAccountID(append(buffer, 0, 0, 0, 1), sponsor), 0, 0, 0, 0)
}

// Sponsor returns a copy of sponsoringID, or nil.
func (x Extension) Sponsor() *envelope.AccountID {
	if len(x) < MaxExtensionBytes {
		return nil
	}
	return new(envelope.AccountID(x[4+8:]))
}

// Extension returns the extension of the LedgerEntry.
func (h Entry) Extension() Extension { return h.entry.value[h.getEntryExtensionOffset():] }

// SetExtension replaces the extension of the LedgerEntry.
func (h Entry) SetExtension(extension Extension) {
	h.replaceBytes(h.getEntryExtensionOffset(), len(h.entry.value), extension)
}

// SetSponsor sets extension V1 with sponsor, which may be nil.
func (h Entry) SetSponsor(sponsor *envelope.AccountID) {
	h.SetExtension(AppendExtension(make(Extension, 0, MaxExtensionBytes), sponsor))
}

// resetValue replaces the value with the key fields followed by bodyBytes zero bytes.
func (h Entry) resetValue(bodyBytes int) {
	h.Touch()
	h.entry.value = append(append(h.entry.value[:0], 0, 0, 0, 0), h.entry.key...)
	h.entry.value = append(h.entry.value, make([]byte, bodyBytes)...)
}

// getBodyOffset returns the offset of the first field after the key fields.
func (h Entry) getBodyOffset() int { return keyOffset + len(h.entry.key) }

func (h Entry) getUint32(offset int) uint32 { return binary.BigEndian.Uint32(h.entry.value[offset:]) }

func (h Entry) getInt64(offset int) int64 {
	return int64(binary.BigEndian.Uint64(h.entry.value[offset:]))
}

func (h Entry) setUint32(offset int, value uint32) {
	h.Touch()
	binary.BigEndian.PutUint32(h.entry.value[offset:], value)
}

func (h Entry) setInt64(offset int, value int64) {
	h.Touch()
	binary.BigEndian.PutUint64(h.entry.value[offset:], uint64(value))
}

func (h Entry) replaceBytes(start, end int, replacement []byte) {
	h.Touch()
	h.entry.value = slices.Replace(h.entry.value, start, end, replacement...)
}

// Liabilities are the amounts that open offers reserve.
type Liabilities struct{ Buying, Selling int64 }

// extensionV1Bytes is the size of extension V1 of an account or a trust line,
// from its discriminant up to the next one.
const extensionV1Bytes = 4 + 8 + 8

// getLiabilities reads the extension at offset, of an account or a trust line.
func (h Entry) getLiabilities(offset int) Liabilities {
	if h.getUint32(offset) == 0 {
		return Liabilities{}
	}
	return Liabilities{Buying: h.getInt64(offset + 4), Selling: h.getInt64(offset + 12)}
}

func (h Entry) setLiabilities(offset int, liabilities Liabilities) {
	h.ensureExtension(offset, 1, extensionV1Bytes)
	h.setInt64(offset+4, liabilities.Buying)
	h.setInt64(offset+12, liabilities.Selling)
}

// ensureExtension gives the union at offset, if it is empty, a version and zero
// fields. The addedBytes end with the empty union of the next version, if there is one.
func (h Entry) ensureExtension(offset int, version uint32, addedBytes int) {
	if h.getUint32(offset) == 0 {
		var zeros [extensionV2Bytes + 4*MaxSigners]byte
		h.replaceBytes(offset+4, offset+4, zeros[:addedBytes])
		h.setUint32(offset, version)
	}
}

// startKey returns the start of a LedgerKey, valid until the next call. It also
// encodes a ClaimableBalanceID, which has the layout of an account ID.
func (s *State) startKey(kind xdr.LedgerEntryType, account *envelope.AccountID) []byte {
	binary.BigEndian.PutUint64(s.keyBuffer[:], uint64(kind)<<32)
	*(*envelope.AccountID)(s.keyBuffer[8:]) = *account
	return s.keyBuffer[:8+len(account)]
}

func appendOpaque(buffer, field []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(field))), field...)
	return append(buffer, make([]byte, xdrcursor.PadLength(len(field))-len(field))...)
}

func appendOptionalAccountID(buffer []byte, id *envelope.AccountID) []byte {
	if id == nil {
		return append(buffer, 0, 0, 0, 0)
	}
	return append(append(buffer, 0, 0, 0, 1, 0, 0, 0, 0), id[:]...)
}
