package state

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/xdrcursor"
)

// Data accesses a data entry.
type Data struct{ Entry }

// LoadData returns the accessor of a data entry, which may not exist.
func (s *State) LoadData(account *envelope.AccountID, name []byte) Data {
	return Data{s.Load(s.getDataKey(account, name))}
}

func (s *State) getDataKey(account *envelope.AccountID, name []byte) []byte {
	return appendOpaque(s.startKey(xdr.LedgerEntryTypeData, account), name)
}

// Create creates the entry with an empty value.
func (d Data) Create() { d.resetValue(4 + 4 + 4) }

// SetValue replaces dataValue.
func (d Data) SetValue(value []byte) {
	offset := d.getBodyOffset()
	d.replaceBytes(offset, offset+4+xdrcursor.PadLength(int(d.getUint32(offset))), appendOpaque(make([]byte, 0, 4+64), value))
}
