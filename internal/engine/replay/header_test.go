package replay

import (
	"bytes"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
)

func FuzzParseHeader(f *testing.F) {
	entry := xdr.LedgerHeaderHistoryEntry{Header: xdr.LedgerHeader{LedgerSeq: 2, ScpValue: xdr.StellarValue{Upgrades: []xdr.UpgradeType{{0, 0, 0, 1, 0, 0, 0, 19}}}}}
	seed, err := entry.MarshalBinary()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, record []byte) {
		parsed, err := parseHeader(record)
		if err != nil {
			return
		}
		expected, _ := archive.ParseHeader(record)
		if actual := parsed.appendXDR(nil); !bytes.Equal(expected.XDR, actual) {
			t.Errorf("encoded header: expected %x, actual %x", expected.XDR, actual)
		}
	})
}
