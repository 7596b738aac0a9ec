package index

import (
	"encoding/binary"

	"ledgersync/internal/stellar/chain"
)

// A data block of key rules 1 and 2 is a sequence of groups, one for each key:
//
//	group = prefix u64, [suffix 2×u64], ledger u32, (ledger delta uvarint > 0)*, 0x00
//
// appendLegacyEntries decodes payload and appends its entries to entries.
func appendLegacyEntries(entries []Entry, payload []byte) ([]Entry, error) {
	for len(payload) > 0 {
		var entry Entry
		if len(payload) <= 8+4 {
			return nil, newCorruptionError("data block ends inside a group header")
		}
		switch entry.Key.Prefix = byteOrder.Uint64(payload); {
		case !entry.Key.getKind().hasLongSuffix():
			entry.Ledger, payload = chain.Sequence(byteOrder.Uint32(payload[8:])), payload[8+4:]
		case len(payload) > fixedEntryBytes:
			entry, payload = parseFixedEntry(payload), payload[fixedEntryBytes:]
		default:
			return nil, newCorruptionError("data block ends inside a group header")
		}
		for {
			entries = append(entries, entry)
			delta, size := binary.Uvarint(payload)
			if size <= 0 {
				return nil, newCorruptionError("data block has an invalid ledger delta")
			}
			payload = payload[size:]
			if delta == 0 {
				break
			}
			entry.Ledger += chain.Sequence(delta)
		}
	}
	return entries, nil
}
