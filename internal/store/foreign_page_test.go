package store_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
)

// Page checksums cover only the first ledger and the offset.
func TestArchiveFileWithAPageOfAnotherChainIsReadFromAReplica(t *testing.T) {
	runInBubble(t, testArchiveFileWithAPageOfAnotherChainIsReadFromAReplica)
}

func testArchiveFileWithAPageOfAnotherChainIsReadFromAReplica(t *testing.T) {
	const pageBytes = segment.ObjectPageBytes
	source, ledgers := newChain(t, 1), segmentSize.Range(0)
	name := archive.File{Category: archive.CategoryLedger, Checkpoint: ledgers.Last}
	_, stores := startReplicatedCluster(t, source)
	s := stores[0]
	readFile := func() []byte {
		file, err := s.reader.OpenArchiveFile(t.Context(), name, reader.AccessRandom)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		return content
	}
	expected := readFile()
	stored, err := source.OpenSegment(t, ledgers).OpenFile(name)
	require.NoError(t, err)
	_, contentOffset, sizeBytes := stored.Outer()
	pageOffset := (contentOffset + sizeBytes/2) / (pageBytes - 4) * pageBytes
	file, err := s.options.FS.OpenReadWrite(s.listFiles("segments")[0])
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(newOtherChain(t, 1).WriteSegment(t, ledgers)[pageOffset:][:pageBytes], pageOffset)
	require.NoError(t, err)
	testutil.WaitUntil(t, "the segment is quarantined", func() bool {
		if !bytes.Equal(readFile(), expected) {
			t.Fatalf("%s has other bytes", name.Path())
		}
		return len(s.listFiles("segments")) == 0
	})
}
