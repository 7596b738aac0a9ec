package storeset

import (
	"testing"
	"time"

	"ledgersync/internal/coordinator/chaintest"
	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestDefaultStoreTimeoutIsTheTimeOfACopy(t *testing.T) {
	stores := New(newTestPrefix(t, chaintest.SegmentSize), session.Outputs{}, new(protocol.Record))
	store := &member{Store: stores.prefix.Table.AddStore(protocol.Member{Name: "a"})}
	for storedBytes, expected := range map[uint64]time.Duration{1e9: time.Minute, 60e9: 10 * time.Minute, 4e12: time.Hour} {
		store.StoredBytes = storedBytes
		if actual := stores.getDefaultTimeout(store); actual != expected {
			t.Errorf("%d bytes: expected %v, actual %v", storedBytes, expected, actual)
		}
	}
}

func TestPrefixChecksumEqualsThatOfAllItsDigests(t *testing.T) {
	var digests []chain.Hash
	for index := range 10 {
		digests = append(digests, chain.Hash{byte(index + 1), 7: byte(index * index)})
	}
	var cached prefixChecksum
	for _, test := range []struct{ length, count int }{{10, 7}, {10, 9}, {10, 2}, {10, 10}, {4, 3}, {10, 0}} {
		expected := chain.ComputeDigestChecksum(digests[:test.count])
		if actual := cached.computeChecksum(digests[:test.length], test.count); actual != expected {
			t.Errorf("%+v: expected %x, actual %x", test, expected, actual)
		}
	}
}

func newTestPrefix(t *testing.T, size chain.SegmentSize) *prefix.Prefix {
	t.Helper()
	p, err := prefix.New(prefix.Options{Size: size, HasMeta: true, Problems: new(problemlog.Log)})
	if err != nil {
		t.Fatal(err)
	}
	return p
}
