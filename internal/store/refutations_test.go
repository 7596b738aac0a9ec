package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
)

func (s *testStore) stitchForgedSegment() {
	t, ledgers := s.cluster.t, segmentSize.Range(0)
	source := newChain(t, 1)
	require.NoError(t, s.upload(segmenttest.ForgeCloseTime(source.WriteSegment(t, ledgers))))
	s.stitch(source, ledgers)
}

func (s *testStore) requireMinGeneration(expected uint64) {
	s.cluster.t.Helper()
	time.Sleep(3 * protocol.HeartbeatInterval)
	require.Equal(s.cluster.t, expected, s.getView().lastReport.MinContentGeneration)
}

func TestRefutedSegmentIsReportedUntilTheGenerationChanges(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newCluster(t)
		s := c.startStores(1)[0]
		s.stitchForgedSegment()
		s.requireMinGeneration(0)
		s.reader.CheckSegments(t.Context(), segmentSize.Range(0))
		s.requireMinGeneration(1)

		s.stop()
		s = c.startStore(s.options)
		s.requireMinGeneration(1)
		c.commit(func(record *protocol.Record) { record.ContentGeneration = 2 })
		s.requireMinGeneration(0)

		s.stop()
		c.startStore(s.options).requireMinGeneration(0)
	})
}

func TestGenerationBeforeARefutationDoesNotAcknowledgeIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newCluster(t)
		s := c.startStores(1)[0]
		s.stitchForgedSegment()
		// The commit is visible to a linearizable read, and the member hears it only at its next heartbeat.
		record := *c.record.Load()
		record.ContentGeneration = 2
		c.record.Store(&record)
		s.reader.CheckSegments(t.Context(), segmentSize.Range(0))
		s.requireMinGeneration(3)
	})
}
