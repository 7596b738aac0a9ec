package store_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

func listCheckedStores(result reader.CheckResult) (names []string) {
	for _, check := range result.Segments {
		names = append(names, check.Store)
	}
	return names
}

// blockSegmentReads makes the reads of the segments of s wait until the returned function is called.
func blockSegmentReads(s *testStore) (releaseReads func()) {
	released := make(chan struct{})
	s.options.FS.(*memfs.FS).SetFault(func(operation, path string) error {
		if operation == "read" && strings.HasSuffix(path, ".segment") {
			<-released
		}
		return nil
	})
	return sync.OnceFunc(func() { close(released) })
}

func TestSegmentThatMovesDuringACheckIsCheckedAtItsNewStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, ledgers := newChain(t, 1), segmentSize.Range(0)
		_, stores := startReplicatedCluster(t, source)
		releaseReads := blockSegmentReads(stores[1])
		defer releaseReads()
		results := make(chan reader.CheckResult, 1)
		go func() { results <- stores[0].reader.CheckSegments(t.Context(), ledgers) }()
		time.Sleep(protocol.HeartbeatInterval) // The other stores have replied.
		stores[2].uploadRanges(source, ledgers)
		stores[0].send(newDeleteCommand(t, source, ledgers))
		stores[0].waitForSegments()
		releaseReads()
		result := <-results
		require.Empty(t, result.Problems)
		require.ElementsMatch(t, []string{stores[1].Name, stores[2].Name}, listCheckedStores(result))
	})
}

func TestShortSegmentThatIsReplacedDuringACheckIsCheckedInItsReplacement(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, full := newChain(t, 1), segmentSize.Range(0)
		short, stores := chain.Range{First: full.First, Last: 10}, newCluster(t).startStores(3)
		stores[0].uploadRanges(source, short)
		stores[1].uploadRanges(source, short)
		releaseReads := blockSegmentReads(stores[1])
		defer releaseReads()
		results := make(chan reader.CheckResult, 1)
		go func() { results <- stores[0].reader.CheckSegments(t.Context(), short) }()
		time.Sleep(protocol.HeartbeatInterval) // The other stores have replied.
		stores[0].uploadRanges(source, full)
		stores[0].send(newDeleteCommand(t, source, short))
		stores[0].waitForSegments(full)
		releaseReads()
		result := <-results
		require.Empty(t, result.Problems)
		actual := map[string]chain.Range{}
		for _, check := range result.Segments {
			actual[check.Store] = check.Range
		}
		require.Equal(t, map[string]chain.Range{stores[0].Name: full, stores[1].Name: short}, actual)
	})
}

func TestCheckWithoutAMemberOfTheRecordIsIncomplete(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, stores := startReplicatedCluster(t, newChain(t, 1))
		stores[0].reader.SetLeaderStores(listStores(stores[0], stores[2]))
		result := stores[0].reader.CheckSegments(t.Context(), segmentSize.Range(0))
		require.Len(t, result.Problems, 1)
		require.Equal(t, []string{stores[0].Name}, listCheckedStores(result))
	})
}
