package replay

import (
	"bytes"

	"ledgersync/internal/stellar/chain"
)

// XDR encodings of zero.
const (
	emptyExtension = "\x00\x00\x00\x00"
	emptyList      = "\x00\x00\x00\x00"
	metaVersion0   = "\x00\x00\x00\x00"
)

// encodeMeta returns the LedgerCloseMeta V0 of ledger. processing and upgrades are the
// encoded lists txProcessing and upgradesProcessing. scpInfo is empty.
func encodeMeta(ledger *chain.Ledger, processing, upgrades []byte) []byte {
	var set []byte
	if record := ledger.Transactions; record != nil {
		set = record[transactionSetOffset : len(record)-len(emptyExtension)]
	} else {
		set = append(append(make([]byte, 0, 64), ledger.PreviousHash[:]...), emptyList...)
	}
	// Join allocates the exact size and does not zero it first.
	return bytes.Join([][]byte{[]byte(metaVersion0), ledger.Header, set, processing, upgrades, []byte(emptyList)}, nil)
}
