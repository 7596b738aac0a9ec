package index

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
)

// drawEntries draws from few keys and ledgers, so that the entries of several runs interleave and repeat, and a key can fill blocks.
func drawEntries(r *rapid.T) (entries []Entry) {
	for range rapid.IntRange(0, 12).Draw(r, "group count") {
		kind := keyKind(rapid.IntRange(0, 7).Draw(r, "kind"))
		key := Key{Prefix: uint64(kind)<<kindShift | rapid.Uint64Max(3).Draw(r, "prefix")<<40}
		if kind.hasSuffix() {
			key.Suffix[0] = rapid.Uint64Max(2).Draw(r, "suffix")
		}
		ledger, step := rapid.IntRange(1, 500).Draw(r, "ledger"), rapid.IntRange(1, 3).Draw(r, "step")
		flags := rapid.IntRange(0, 255).Draw(r, "flags")
		for i := range rapid.IntRange(1, 3*maxBlockEntries).Draw(r, "entry count") {
			entries = append(entries, Entry{Key: key, Ledger: chain.Sequence(ledger + i*step), Flags: Flags(flags * (i % 3))})
		}
	}
	return entries
}

func writeEntries(r *rapid.T, entries []Entry) []byte {
	var encoded bytes.Buffer
	writer := runWriter{output: &encoded}
	for i := range entries {
		writer.addEntry(&entries[i])
	}
	require.NoError(r, writer.finish(nil))
	return encoded.Bytes()
}

func openEncodedRun(r *rapid.T, encoded []byte) *run {
	reader, _, err := openRun(bytes.NewReader(encoded), int64(len(encoded)))
	require.NoError(r, err)
	return newRun(reader, nil)
}

func TestMergeWritesTheRunOfTheOwnedEntries(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var job merge
		var expected []Entry
		for range rapid.IntRange(1, 6).Draw(r, "input count") {
			entries := slices.SortedFunc(slices.Values(drawEntries(r)), compareEntries)
			job.inputs = append(job.inputs, openEncodedRun(r, writeEntries(r, entries)))
			var owned *CoveragePart
			if last := chain.Sequence(rapid.IntRange(0, 3000).Draw(r, "last owned")); last > 2 {
				owned = &CoveragePart{Ranges: []chain.Range{{First: 1, Last: last / 3}, {First: last/2 + 1, Last: last}}}
				entries = slices.DeleteFunc(entries, func(entry Entry) bool { return !owned.contains(entry.Ledger) })
			}
			job.owned, expected = append(job.owned, owned), append(expected, entries...)
		}
		slices.SortFunc(expected, compareEntries)
		var actual bytes.Buffer
		require.NoError(r, job.writeRun(t.Context(), &actual))
		require.True(r, bytes.Equal(writeEntries(r, expected), actual.Bytes()), "the merge differs from the run of its entries")
	})
}

// Only checksums protect an uploaded run.
func TestMergeOfUnsortedRunsEnds(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var job merge
		for range rapid.IntRange(1, 3).Draw(r, "input count") {
			job.inputs = append(job.inputs, openEncodedRun(r, writeEntries(r, drawEntries(r))))
		}
		if err := job.writeRun(t.Context(), new(bytes.Buffer)); err != nil {
			require.ErrorIs(r, err, ErrCorrupt)
		}
	})
}
