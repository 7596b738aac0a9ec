package state

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// Data accesses a data entry.
type Data struct{ handle }

// LoadData returns the accessor of a data entry, which may not exist.
func (s *State) LoadData(account *envelope.AccountID, name []byte) Data {
	return Data{s.load(appendOpaque(s.startKey(xdr.LedgerEntryTypeData, account), name))}
}

// SetValue creates the entry or replaces its value.
func (d Data) SetValue(value []byte) {
	d.resetValue(0)
	var extensions [4 + 4]byte
	d.entry.value = append(appendOpaque(d.entry.value, value), extensions[:]...)
}

// findEnd returns the end of the DataEntry.
func (d Data) findEnd() int {
	valueOffset := accountKeyEnd + 4 + envelope.PadLength(int(d.getUint32(accountKeyEnd)))
	return valueOffset + 4 + envelope.PadLength(int(d.getUint32(valueOffset))) + 4
}
