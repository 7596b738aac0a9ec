package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

func TestPeerDropsTheLedgersOfARevokedSegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, other, ledgers := newChain(t, 1), newOtherChain(t, 1), segmentSize.Range(0)
		c := newCluster(t)
		stores := c.startStores(2)
		stores[1].uploadRanges(other, ledgers)
		stores[1].stitch(other, ledgers)
		stores[0].waitForRecord()
		requireLedger(t, stores[0], other, 30)

		removals := protocol.RemovalRequests{Foreign: listSegmentIDs(t, other, ledgers)}
		stores[1].apply(&protocol.StoreCommand{Requests: protocol.StoreRequests{Removals: removals}})
		stores[1].uploadRanges(source, ledgers)
		c.commit(func(record *protocol.Record) { record.ContentGeneration = 2 })
		stores[1].stitch(source, ledgers)
		stores[0].waitForRecord()
		for _, s := range stores {
			requireLedger(t, s, source, 30)
		}
	})
}

// slowSegmentFS delays each opening of a segment file.
type slowSegmentFS struct {
	vfs.FS
	delay time.Duration
}

func (f slowSegmentFS) Open(path string) (vfs.File, error) {
	if strings.HasSuffix(path, ".segment") {
		time.Sleep(f.delay)
	}
	return f.FS.Open(path)
}

func TestSearchAfterARestartWaitsForAFewUnindexedSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newChain(t, 1)
		s := startStitchedStore(t, source, segmentSize.Range(0))
		s.stop()
		s.options.FS = slowSegmentFS{s.options.FS, 700 * time.Millisecond}
		s = s.cluster.launchStore(s.options)
		s.waitForView("it reports the segment", func(view *sessionView) bool { return view.firstReport.UnindexedCount == 1 })
		_, err := s.reader.FindTransaction(t.Context(), chain.Hash{1})
		require.ErrorIs(t, err, reader.ErrNotFound)
	})
}
