package tip

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
)

func TestExtractInputOfARealLedger(t *testing.T) {
	version1, err := os.ReadFile(filepath.Join(testutil.GetReferenceDirectory(t), "pubnet-ledger-close-meta", "ledger-53312000.xdr"))
	require.NoError(t, err)
	var decoded xdr.LedgerCloseMeta
	require.NoError(t, decoded.UnmarshalBinary(version1))
	version2, err := xdr.LedgerCloseMeta{V: 2, V2: &xdr.LedgerCloseMetaV2{
		Ext: xdr.LedgerCloseMetaExt{V: 1, V1: &xdr.LedgerCloseMetaExtV1{}}, LedgerHeader: decoded.V1.LedgerHeader, TxSet: decoded.V1.TxSet,
	}}.MarshalBinary()
	require.NoError(t, err)
	for _, meta := range [][]byte{version1, version2} {
		ledger, err := extractInput(meta)
		require.NoError(t, err)
		requireEqual(t, "hash", "2a56300b28dd50abf3776786a69de1d8ffe068355d8d2aee4643389f21d7b13a", ledger.Hash.String())
		envelopes, err := archive.AppendEnvelopes(nil, ledger.Transactions)
		require.NoError(t, err)
		requireEqual(t, "transaction count", 163, len(envelopes))
	}
	version2[len(version2)/2] ^= 1
	if _, err := extractInput(version2); err == nil {
		t.Fatal("a changed transaction was accepted")
	}
}

func FuzzExtractInput(f *testing.F) {
	header := xdr.LedgerHeaderHistoryEntry{Header: xdr.LedgerHeader{LedgerSeq: 2}}
	header.Hash, _ = xdr.HashXdr(&header.Header)
	seed, err := xdr.LedgerCloseMeta{V0: &xdr.LedgerCloseMetaV0{LedgerHeader: header}}.MarshalBinary()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, meta []byte) {
		if ledger, err := extractInput(meta); err == nil {
			parsed, err := archive.ParseHeader(ledger.Header)
			require.NoError(t, err)
			_, err = archive.VerifyTransactionsRecord(&parsed, ledger.Transactions)
			require.NoError(t, err)
		}
	})
}
