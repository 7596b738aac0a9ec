package state

import (
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/envelope"
)

// keyOffset is where the fields of the LedgerKey start in a LedgerEntry, after lastModifiedLedgerSeq.
const keyOffset = 4

// handle is the part common to all accessors. Every write goes through Touch.
type handle struct {
	state *State
	entry *entry
}

// Exists reports whether the ledger entry exists. Getters and setters require that it does.
func (h handle) Exists() bool { return len(h.entry.value) > 0 }

// Touch records the entry as changed in the open step.
func (h handle) Touch() {
	if h.entry.stepID != h.state.stepID {
		h.state.saveForUndo(h.entry)
	}
}

// Remove deletes the ledger entry.
func (h handle) Remove() {
	h.Touch()
	h.entry.value = h.entry.value[:0]
}

// resetValue replaces the value with the key fields followed by bodyBytes zero bytes.
func (h handle) resetValue(bodyBytes int) {
	h.Touch()
	h.entry.value = append(append(h.entry.value[:0], 0, 0, 0, 0), h.entry.key...)
	h.entry.value = append(h.entry.value, make([]byte, bodyBytes)...)
}

// getBodyOffset returns the offset of the first field after the key fields.
func (h handle) getBodyOffset() int { return keyOffset + len(h.entry.key) }

func (h handle) getUint32(offset int) uint32 { return binary.BigEndian.Uint32(h.entry.value[offset:]) }

func (h handle) getInt64(offset int) int64 {
	return int64(binary.BigEndian.Uint64(h.entry.value[offset:]))
}

func (h handle) setUint32(offset int, value uint32) {
	h.Touch()
	binary.BigEndian.PutUint32(h.entry.value[offset:], value)
}

func (h handle) setInt64(offset int, value int64) {
	h.Touch()
	binary.BigEndian.PutUint64(h.entry.value[offset:], uint64(value))
}

func (h handle) replaceBytes(start, end int, replacement []byte) {
	h.Touch()
	h.entry.value = slices.Replace(h.entry.value, start, end, replacement...)
}

// Liabilities are the amounts that open offers reserve.
type Liabilities struct{ Buying, Selling int64 }

// getLiabilities reads the extension at offset, of an account or a trust line.
func (h handle) getLiabilities(offset int) Liabilities {
	if h.getUint32(offset) == 0 {
		return Liabilities{}
	}
	return Liabilities{Buying: h.getInt64(offset + 4), Selling: h.getInt64(offset + 12)}
}

// startKey returns the start of a LedgerKey, valid until the next call.
func (s *State) startKey(kind xdr.LedgerEntryType, account *envelope.AccountID) []byte {
	binary.BigEndian.PutUint64(s.keyBuffer[:], uint64(kind)<<32)
	*(*envelope.AccountID)(s.keyBuffer[8:]) = *account
	return s.keyBuffer[:8+len(account)]
}

func appendOpaque(buffer, field []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(field))), field...)
	return append(buffer, make([]byte, envelope.PadLength(len(field))-len(field))...)
}

// checkSupported validates an xdr(LedgerEntry), so that accessors can index it,
// and refuses features whose rules the engine does not implement.
func checkSupported(value []byte) error {
	if err := xdr.LedgerEntryView(value).ValidateFull(); err != nil {
		return err
	}
	h := handle{entry: &entry{value: value}}
	var entryExtensionOffset int
	switch xdr.LedgerEntryType(h.getUint32(keyOffset)) {
	case xdr.LedgerEntryTypeAccount:
		var isSponsorshipUsed bool
		if entryExtensionOffset, isSponsorshipUsed = (Account{h}).inspectExtensions(); isSponsorshipUsed {
			return &engine.UnsupportedError{Feature: "sponsorship"}
		}
	case xdr.LedgerEntryTypeTrustline:
		var isPoolUsed bool
		if entryExtensionOffset, isPoolUsed = (TrustLine{h}).inspectExtensions(); isPoolUsed {
			return &engine.UnsupportedError{Feature: "liquidity pool shares"}
		}
	case xdr.LedgerEntryTypeData:
		entryExtensionOffset = Data{h}.findEnd()
	default:
		return nil
	}
	if h.getUint32(entryExtensionOffset) != 0 {
		return &engine.UnsupportedError{Feature: "sponsorship"}
	}
	return nil
}
