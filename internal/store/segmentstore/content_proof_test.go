package segmentstore

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// proveSegments returns the ranges whose replicas it was asked to check while the store still held them.
func proveSegments(t *testing.T, s *Store) (checked []chain.Range) {
	s.ProveSegments(t.Context(), 1<<30, func(ledgers chain.Range) {
		require.True(t, s.Holds(ledgers))
		checked = append(checked, ledgers)
	})
	return checked
}

func uploadNewLedgers(t *testing.T, s *Store, file []byte) error {
	return s.PutUntrusted(t.Context(), bytes.NewReader(file), 0, func(chain.Sequence) bool { return false })
}

func stitchUpload(t *testing.T, s *Store, file []byte, ledgers chain.Range) {
	require.NoError(t, uploadNewLedgers(t, s, file))
	s.MarkStitched([]chain.SegmentID{s.getHeldID(ledgers)})
}

func TestShortUploadMustHaveItsStatedHashes(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 5})
	file := source.WriteSegment(t, source.GetRange())
	s := openTestStore(t, memfs.New(), testChainIdentity)
	defer s.Close()
	require.ErrorIs(t, uploadNewLedgers(t, s, segmenttest.ForgeCloseTime(file)), storeclient.ErrInvalidSegment)
	require.False(t, s.Holds(source.GetRange()))
	require.NoError(t, uploadNewLedgers(t, s, file))
}

func TestForgedSegmentIsQuarantinedAfterTheSync(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63})
	forged := segmenttest.ForgeCloseTime(source.WriteSegment(t, source.GetRange()))
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, memfs.New(), testChainIdentity)
		defer s.Close()
		stitchUpload(t, s, forged, source.GetRange())
		proveSegments(t, s)
		require.True(t, s.Holds(source.GetRange()), "no proof runs during a sync")
		time.Sleep(proofDelay)
		subscription := s.Subscribe(func() {})
		require.Equal(t, []chain.Range{source.GetRange()}, proveSegments(t, s))
		require.Equal(t, []protocol.SegmentChange{{Removed: source.GetRange()}}, subscription.TakeChanges())
		require.EqualValues(t, 1, s.Refutations.CountPending())
		require.True(t, s.suspects.isQuarantined(1))
	})
}

// No read has returned the damaged page, so no cache must be dropped.
func TestSegmentWithABadChecksumIsNotFalse(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63})
	file := source.WriteSegment(t, source.GetRange())
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		s := openTestStore(t, fileSystem, testChainIdentity)
		defer s.Close()
		stitchUpload(t, s, file, source.GetRange())
		file[100] ^= 1
		require.NoError(t, vfs.WriteFile(fileSystem, s.files.getPath(s.table.findExact(source.GetRange())), file))
		time.Sleep(proofDelay)
		subscription := s.Subscribe(func() {})
		require.Empty(t, proveSegments(t, s))
		require.Equal(t, []protocol.SegmentChange{{Removed: source.GetRange()}}, subscription.TakeChanges())
		require.Zero(t, s.Refutations.CountPending())
	})
}

func TestSegmentWithAForgedObjectIsQuarantinedAfterTheSync(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, memfs.New(), testChainIdentity)
		defer s.Close()
		for id := range objects {
			var forged bytes.Buffer
			require.NoError(t, segment.WriteObject(&forged, id, func(output io.Writer) error {
				return segment.EncodeFile(output, bytes.NewReader(archive.AppendRecord(nil, []byte("abcd"))))
			}))
			require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(forged.Len()), &forged))
		}
		stitchUpload(t, s, file, source.GetRange())
		time.Sleep(proofDelay)
		proveSegments(t, s)
		require.False(t, s.Holds(source.GetRange()))
	})
}

func TestProofOfASegmentOutlastsARestart(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 127})
	first, second := chain.Range{First: 1, Last: 63}, chain.Range{First: 64, Last: 127}
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		s := openTestStore(t, fileSystem, testChainIdentity)
		stitchUpload(t, s, source.WriteSegment(t, first), first)
		time.Sleep(proofDelay)
		proveSegments(t, s)
		stitchUpload(t, s, source.WriteSegment(t, second), second)
		require.NoError(t, s.FlushMarks())
		require.NoError(t, s.Close())

		s = openTestStore(t, fileSystem, testChainIdentity)
		defer s.Close()
		require.False(t, s.needsContentProof(s.table.findExact(first)))
		require.True(t, s.needsContentProof(s.table.findExact(second)))
	})
}
