package statefile

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestDigestLogKeepsItsIntactPrefix(t *testing.T) {
	fileSystem, expected := memfs.New(), []chain.Hash{{1}, {2}, {3}, {4}}
	log, err := OpenDigestLog(fileSystem, "/")
	require.NoError(t, errors.Join(err, log.Append(0, expected[:3]), log.Flush(), log.Append(2, expected[2:]), log.Flush()))
	if log.Append(5, expected) == nil {
		t.Fatal("a gap was accepted")
	}
	intact, err := vfs.ReadFile(fileSystem, "/digests")
	require.NoError(t, err)
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for _, content := range [][]byte{flipped, intact[:offset], append(slices.Clone(intact[:offset/digestEntryBytes*digestEntryBytes]), make([]byte, 100)...)} {
			require.NoError(t, vfs.WriteFile(fileSystem, "/digests", content))
			log, err := OpenDigestLog(fileSystem, "/")
			if err != nil || !slices.Equal(log.digests, expected[:offset/digestEntryBytes]) {
				t.Fatalf("damage at offset %d: digests %v, %v", offset, log.digests, err)
			}
		}
	}
}

func TestFlippedBitRemovesOnlyItsSegmentID(t *testing.T) {
	fileSystem := memfs.New()
	ids := []chain.SegmentID{{Range: chain.Range{First: 1, Last: 63}, Digest: 7}, {Range: chain.Range{First: 64, Last: 70}, Digest: 8}}
	require.NoError(t, WriteSegmentIDs(fileSystem, "/", StitchedFileName, "node", ids))
	intact, err := vfs.ReadFile(fileSystem, "/stitched")
	require.NoError(t, err)
	for bit := range 8 * len(intact) {
		flipped := slices.Clone(intact)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, vfs.WriteFile(fileSystem, "/stitched", flipped))
		expected := map[chain.SegmentID]bool{ids[1-bit/8/idEntryBytes]: true}
		if _, actual, err := OpenSegmentIDLog(fileSystem, "/", StitchedFileName, "node"); err != nil || !maps.Equal(actual, expected) {
			t.Fatalf("bit %d: expected %v, actual %v, error %v", bit, expected, actual, err)
		}
	}
}
