package bucketlist

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// The expectations of these tests follow from stellar-core's bucket merge. No recorded chain reaches these rules.

// newNamedChange returns a change of one account's data entry. Such entries are ordered by name.
func newNamedChange(t *testing.T, kind Kind, name string) Change {
	if entry := newDataEntry(1, name, 1); kind != Dead {
		return Change{kind, entry}
	}
	return Change{Dead, getEntryKey(t, newDataEntry(1, name, 1))}
}

// encodeBucket returns the content of a bucket with changes, which are in order, by the SDK's encoder.
func encodeBucket(t *testing.T, version uint32, changes ...Change) (content []byte) {
	if version >= 11 {
		content = archive.AppendRecord(nil, encodeXDR(xdr.BucketEntry{Type: xdr.BucketEntryTypeMetaentry, MetaEntry: &xdr.BucketMetadata{LedgerVersion: xdr.Uint32(version)}}))
	}
	for _, change := range changes {
		record := xdr.BucketEntry{Type: xdr.BucketEntryTypeLiveentry, LiveEntry: &xdr.LedgerEntry{}}
		if change.Kind == Dead {
			record = xdr.BucketEntry{Type: xdr.BucketEntryTypeDeadentry, DeadEntry: &xdr.LedgerKey{}}
			require.NoError(t, record.DeadEntry.UnmarshalBinary(change.Data))
		} else {
			require.NoError(t, record.LiveEntry.UnmarshalBinary(change.Data))
		}
		content = archive.AppendRecord(content, encodeXDR(record))
	}
	return content
}

func requireCurrBucket(t *testing.T, name string, list *List, level int, expected []byte) {
	t.Helper()
	if actual := list.getBucket(BucketID{Level: level, IsCurr: true}); actual.Hash() != sha256.Sum256(expected) {
		t.Errorf("%s: curr of level %d has %d bytes and another hash than the expected %x", name, level, actual.SizeBytes(), expected)
	}
}

// Ledger 8 starts the merge of ledgers 1 to 3, of protocol 10, into level 2. Its shadows are ledgers 4 and 5, and 6 and 7.
func TestShadowsBelowProtocol12RaiseTheVersionOfAMerge(t *testing.T) {
	kept, tombstone := newNamedChange(t, Live, "kept"), newNamedChange(t, Dead, "recreated")
	batches := map[chain.Sequence][]Change{
		1: {kept, newNamedChange(t, Live, "recreated"), newNamedChange(t, Live, "updated")},
		2: {tombstone},
		4: {newNamedChange(t, Live, "other")},
		6: {newNamedChange(t, Init, "recreated"), newNamedChange(t, Live, "updated")},
	}
	for name, test := range map[string]struct {
		shadowVersions [2]uint32
		expected       []byte
	}{
		"shadows of 10":        {[2]uint32{10, 10}, encodeBucket(t, 10, kept)},
		"shadows of 10 and 11": {[2]uint32{10, 11}, encodeBucket(t, 11, kept, tombstone)},
		"shadows of 11 and 12": {[2]uint32{11, 12}, encodeBucket(t, 11, kept, tombstone)},
		"shadows of 12":        {[2]uint32{12, 12}, encodeBucket(t, 10, kept)},
	} {
		list := New(nil)
		for ledger := chain.Sequence(1); ledger <= 16; ledger++ {
			version := slices.Concat([]uint32{10, 10}, test.shadowVersions[:])[min(ledger/2, 3)]
			require.NoError(t, list.AddBatch(ledger, version, batches[ledger]))
		}
		requireCurrBucket(t, name, list, 2, test.expected)
		list.Close()
	}
}

// Ledger 2^20 commits the merges into levels 9 and 10.
func TestOnlyLevel10DropsTombstones(t *testing.T) {
	const version, commitLedger = 19, 1 << 20
	added, older := newNamedChange(t, Live, "added"), newNamedChange(t, Live, "older")
	spilled := encodeBucket(t, version, added, newNamedChange(t, Dead, "removed"), newNamedChange(t, Dead, "unmatched"))
	for name, test := range map[string]struct{ previous, expected []byte }{
		"first spill": {nil, encodeBucket(t, version, added)},
		"later spill": {encodeBucket(t, version, older, newNamedChange(t, Live, "removed")), encodeBucket(t, version, added, older)},
	} {
		server := bucketServer{contents: map[chain.Hash][]byte{sha256.Sum256(spilled): spilled, sha256.Sum256(test.previous): test.previous}}
		var levels [LevelCount]Level
		for index := range levels {
			levels[index].HasNext = index > 0 && index < 9 // with an empty output
		}
		if levels[8].Snap, levels[9].Snap = sha256.Sum256(spilled), sha256.Sum256(spilled); test.previous != nil {
			levels[10].Curr = sha256.Sum256(test.previous)
		}
		list, err := Restore(t.Context(), nil, commitLedger-1, levels, server.fetchBucket)
		require.NoError(t, err)
		require.NoError(t, list.AddBatch(commitLedger, version, nil))
		requireCurrBucket(t, name, list, 9, spilled)
		requireCurrBucket(t, name, list, 10, test.expected)
		list.Close()
	}
}
