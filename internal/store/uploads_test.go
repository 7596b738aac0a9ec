package store_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// settlingCases settle ledgers 1 to 63, each with less that the store knows of it.
var settlingCases = map[string]func(s *testStore){
	"in the record": func(s *testStore) {
		s.cluster.commit(func(record *protocol.Record) { record.Stitched = chain.Watermark{Ledger: 63} })
	},
	"at the voters":    func(s *testStore) { s.cluster.watermark.Store(63) },
	"without a quorum": func(s *testStore) { s.member.isCutOff.Store(true) },
}

func TestUploadOfSettledLedgersMustHaveItsStatedHashes(t *testing.T) {
	t.Parallel()
	source, ledgers := newChain(t, 1), segmentSize.Range(0)
	file := source.WriteSegment(t, ledgers)
	for name, settle := range settlingCases {
		runSubtest(t, name, func(t *testing.T) {
			s := newCluster(t).startStore(newMemoryOptions("store"))
			settle(s)
			requireError(t, s.upload(segmenttest.ForgeCloseTime(file)), storeclient.ErrInvalidSegment)
			require.Empty(t, s.listFiles("segments"))
			require.NoError(t, s.upload(file))
			s.waitForSegments(ledgers)
		})
	}
}

func TestUploadOfASettledObjectMustHaveItsHash(t *testing.T) {
	t.Parallel()
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	_, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	require.NotEmpty(t, objects)
	for name, settle := range settlingCases {
		runSubtest(t, name, func(t *testing.T) {
			s := newCluster(t).startStore(newMemoryOptions("store"))
			settle(s)
			for id := range objects {
				requireError(t, s.uploadObject(id, forgeObject(t, id)), storeclient.ErrInvalidSegment)
			}
			require.Empty(t, s.listFiles("objects"))
		})
	}
}

func TestUploadOfSettledLedgersIsIndexedByTheStore(t *testing.T) {
	runInBubble(t, testUploadOfSettledLedgersIsIndexedByTheStore)
}

func testUploadOfSettledLedgersIsIndexedByTheStore(t *testing.T) {
	source, ledgers := newChain(t, 1), segmentSize.Range(0)
	otherIndex, err := newOtherChain(t, 1).OpenSegment(t, ledgers).Check(t.Context(), segment.CheckOptions{BuildsIndex: true})
	require.NoError(t, err)
	s := newCluster(t).startStore(newMemoryOptions("store"))
	s.cluster.watermark.Store(63)
	require.NoError(t, s.upload(append(bytes.Clone(otherIndex.UploadPrefix), source.WriteSegment(t, ledgers)...)))
	s.stitch(source, ledgers)
	_, err = s.reader.FindTransaction(t.Context(), findFirstTransaction(t, source, 2).Hash)
	require.NoError(t, err)
}
