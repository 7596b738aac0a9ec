package replay

import (
	"bytes"
	"encoding/binary"

	"ledgersync/internal/stellar/chain"
)

// XDR encodings of zero.
const (
	emptyExtension = "\x00\x00\x00\x00"
	emptyList      = "\x00\x00\x00\x00"
	metaVersion0   = "\x00\x00\x00\x00"
)

// encodeMeta returns the LedgerCloseMeta V0 of ledger. processing is the encoded txProcessing list.
func encodeMeta(ledger *chain.Ledger, processing []byte, upgrades [][]byte) []byte {
	var set []byte
	if record := ledger.Transactions; record != nil {
		set = record[transactionSetOffset : len(record)-len(emptyExtension)]
	} else {
		set = append(append(make([]byte, 0, 64), ledger.PreviousHash[:]...), emptyList...)
	}
	tail := binary.BigEndian.AppendUint32(make([]byte, 0, 32), uint32(len(upgrades)))
	for _, upgrade := range upgrades {
		tail = append(append(tail, upgrade...), emptyList...) // no supported upgrade changes an entry
	}
	tail = append(tail, emptyList...) // scpInfo
	// Join allocates the exact size and does not zero it first.
	return bytes.Join([][]byte{[]byte(metaVersion0), ledger.Header, set, processing, tail}, nil)
}
