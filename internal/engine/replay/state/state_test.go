package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"testing"
	"unsafe"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/bucketlist"
)

func TestCacheStaysWithinBudget(t *testing.T) {
	const budgetEntries, accountCount, accountsPerLedger = 600, 5000, 100
	if size := unsafe.Sizeof(entry{}); size > entryBytes {
		t.Fatalf("an entry has %d bytes, expected at most %d", size, entryBytes)
	}
	list := bucketlist.New(nil)
	defer list.Close()
	s := New(list, budgetEntries*entryBytes)
	for index := range uint64(2 * accountCount) {
		var id envelope.AccountID
		binary.BigEndian.PutUint64(id[:], index%accountCount)
		switch account := s.LoadAccount(&id); {
		case index < accountCount:
			account.Create(int64(index), 0)
			for signer := range byte(index % 4) {
				account.SetSigner(append(make([]byte, 35), signer), 1)
			}
		case !account.Exists() || account.Balance() != int64(index-accountCount) || account.SignerCount() != int(index%4):
			t.Fatalf("account %d was not read back", index-accountCount)
		}
		if (index+1)%accountsPerLedger == 0 {
			s.Commit()
			if err := s.FinishLedger(func(changes []bucketlist.Change) error { return list.AddBatch(list.Ledger()+1, 19, changes) }); err != nil {
				t.Fatal(err)
			}
			allocated := len(s.cache.chunks) * entriesPerChunk
			if s.cache.getSizeBytes() > s.budgetBytes || allocated > budgetEntries+accountsPerLedger+entriesPerChunk {
				t.Fatalf("cache has %d bytes and %d allocated entries, budget %d bytes", s.cache.getSizeBytes(), allocated, s.budgetBytes)
			}
		}
	}
}

func TestCheckSupported(t *testing.T) {
	id := xdr.AccountId{Ed25519: new(xdr.Uint256)}
	newAccount := func(v2 xdr.AccountEntryExtensionV2) xdr.LedgerEntryData {
		return xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: id, Ext: xdr.AccountEntryExt{V: 1, V1: &xdr.AccountEntryExtensionV1{
			Ext: xdr.AccountEntryExtensionV1Ext{V: 2, V2: &v2},
		}}}}
	}
	newLine := func(code string, useCount xdr.Int32) xdr.LedgerEntryData {
		return xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeTrustline, TrustLine: &xdr.TrustLineEntry{
			AccountId: id, Asset: xdr.MustNewCreditAsset(code, id.Address()).ToTrustLineAsset(),
			Ext: xdr.TrustLineEntryExt{V: 1, V1: &xdr.TrustLineEntryV1{
				Ext: xdr.TrustLineEntryV1Ext{V: 2, V2: &xdr.TrustLineEntryExtensionV2{LiquidityPoolUseCount: useCount}},
			}},
		}}
	}
	for name, test := range map[string]struct {
		data     xdr.LedgerEntryData
		expected string // the unsupported feature, if the entry itself has no sponsor
	}{
		"account":          {newAccount(xdr.AccountEntryExtensionV2{SignerSponsoringIDs: []xdr.SponsorshipDescriptor{nil}}), ""},
		"sponsoring":       {newAccount(xdr.AccountEntryExtensionV2{NumSponsoring: 1}), "sponsorship"},
		"sponsored signer": {newAccount(xdr.AccountEntryExtensionV2{SignerSponsoringIDs: []xdr.SponsorshipDescriptor{nil, &id}}), "sponsorship"},
		"short code":       {newLine("USD", 0), ""},
		"long code":        {newLine("LONGCODE", 0), ""},
		"line in a pool":   {newLine("USD", 1), "liquidity pool shares"},
		"data":             {xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeData, Data: &xdr.DataEntry{AccountId: id, DataName: "a", DataValue: []byte{1}}}, ""},
	} {
		ledgerEntry, expected := xdr.LedgerEntry{Data: test.data}, test.expected
		for range 2 {
			encoded, err := ledgerEntry.MarshalBinary()
			if err == nil {
				err = checkSupported(encoded)
			}
			if unsupported, ok := errors.AsType[*engine.UnsupportedError](err); ok && unsupported.Feature != expected || !ok && (err != nil || expected != "") {
				t.Errorf("%s with extension %d: expected feature %q, actual error %v", name, ledgerEntry.Ext.V, expected, err)
			}
			ledgerEntry.Ext = xdr.LedgerEntryExt{V: 1, V1: &xdr.LedgerEntryExtensionV1{SponsoringId: &id}}
			expected = cmp.Or(expected, "sponsorship")
		}
	}
}
