package index

import (
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
)

func TestPackedBlockKeepsAnyEntries(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		kind := keyKind(rapid.IntRange(0, 7).Draw(r, "kind"))
		keys := rapid.SliceOfN(rapid.Custom(func(r *rapid.T) Key {
			key := Key{Prefix: uint64(kind)<<kindShift | rapid.Uint64Max(1<<kindShift-1).Draw(r, "prefix")}
			if kind.hasSuffix() {
				key.Suffix[0] = rapid.Uint64().Draw(r, "suffix")
			}
			if kind.hasLongSuffix() {
				key.Suffix[1] = rapid.Uint64().Draw(r, "suffix")
			}
			return key
		}), 1, maxBlockEntries).Draw(r, "keys")
		expected := make([]Entry, rapid.IntRange(1, maxBlockEntries).Draw(r, "count"))
		for i := range expected {
			expected[i].Key = rapid.SampledFrom(keys).Draw(r, "key")
			expected[i].Ledger = chain.Sequence(rapid.Uint32().Draw(r, "ledger"))
			expected[i].Flags = Flags(rapid.Uint8().Draw(r, "flags"))
		}
		slices.SortFunc(expected, compareEntries)
		expected = slices.CompactFunc(expected, func(a, b Entry) bool { return compareEntries(a, b) == 0 })
		var writer runWriter
		for i := range expected {
			writer.addEntry(&expected[i])
		}
		payload, _ := writer.block.appendPacked(nil)
		actual, err := parsePackedBlock(nil, payload, expected[0].Key)
		if err != nil || !slices.Equal(actual, expected) || len(payload) > math.MaxUint16-checksumBytes {
			r.Fatalf("expected %v, actual %v from %d bytes, error %v", expected, actual, len(payload), err)
		}
		if _, err := parsePackedBlock(nil, payload[:len(payload)-1], expected[0].Key); !errors.Is(err, ErrCorrupt) {
			r.Fatalf("truncated block: expected ErrCorrupt, actual %v", err)
		}
	})
}

func TestSearchByRoleReadsOnlyTheBlocksWithThatRole(t *testing.T) {
	const ledgerCount = 200_000
	account, payments := getTestHash(1), []chain.Sequence{1, 256, 257, 32_768, 32_769, 150_000, ledgerCount}
	var entries []Entry
	for ledger := chain.Sequence(1); ledger <= ledgerCount; ledger++ {
		entries = append(entries, Entry{Key: NewAccountKey(account), Ledger: ledger})
	}
	for _, ledger := range payments {
		entries = append(entries, Entry{Key: NewParticipantKey(account, RolePayment, false), Ledger: ledger})
	}
	for neighbor := range 20 {
		entries = append(entries, Entry{Key: NewParticipantKey(getTestHash(2+neighbor), RolePayment, false), Ledger: 9})
	}
	snapshot, source := newSingleRunSnapshot(t, entries)
	for _, within := range []chain.Range{allLedgers, {First: 2, Last: ledgerCount - 1}, {First: 258, Last: 32_767}, {First: 257, Last: 257}} {
		expected := slices.DeleteFunc(slices.Clone(payments), func(ledger chain.Sequence) bool { return !within.Contains(ledger) })
		for _, order := range []Order{Ascending, Descending} {
			source.readCount = 0
			actual, err := collectSearch(snapshot, NewParticipantKey(account, RolePayment, false), within, order)
			if err != nil || !slices.Equal(actual, expected) || source.readCount > 20 {
				t.Errorf("%s, order %d: expected %v, actual %v after %d reads, error %v", within, order, expected, actual, source.readCount, err)
			}
			slices.Reverse(expected)
		}
	}
}
