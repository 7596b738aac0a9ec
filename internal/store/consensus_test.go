package store_test

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/migration"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// realNode is stores with the real consensus, and a coordinator that is a real member and a fake leader.
type realNode struct {
	*testCluster
	source          *segmenttest.Chain
	stores          []*testStore
	coordinator     *consensus.Member
	address         string
	stopCoordinator func()
}

func startRealNode(t *testing.T, storeNames ...string) *realNode {
	n := &realNode{testCluster: newCluster(t), source: newChain(t, 3)}
	local := n.startHost("member")
	n.address = local.listener.Addr().String()
	n.coordinator = consensus.New(consensus.Options{
		NodeID: testNodeID, Role: consensus.RoleCoordinator, Name: "coordinator", Address: n.address, Coordinators: []string{n.address},
		StoreNames: storeNames, Save: func(consensus.State) error { return nil }, Credentials: n.credentials, Logger: slog.Default(),
	})
	mux := http.NewServeMux()
	n.coordinator.RegisterHandler(mux)
	transport.HandleAwaitLeadership(mux, func(context.Context) error { return nil })
	transport.HandleSession(mux, protocol.StoreSessionProcedure, n.runSession)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = transport.Serve(ctx, local.listener, n.credentials, mux) })
	running.Go(func() { _ = n.coordinator.Run(ctx) })
	n.stopCoordinator = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(n.stopCoordinator)
	for _, name := range storeNames {
		n.stores = append(n.stores, n.runStore(newMemoryOptions(name), n.address))
	}
	return n
}

// stitchSegment gives every store the segment with index, and commits it.
func (n *realNode) stitchSegment(index int) {
	ledgers := segmentSize.Range(index)
	id := n.source.OpenSegment(n.t, ledgers).Info().Receipt.GetSegmentID()
	for _, s := range n.stores {
		s.uploadRanges(n.source, ledgers)
		s.applyState(protocol.StoreState{Digests: computeDigests(n.source)[:index+1], Stitched: []chain.SegmentID{id}})
	}
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	defer cancel()
	_, err := n.coordinator.Update(ctx, func(record *protocol.Record) error {
		record.Identity = testIdentity
		record.Watermark = newWatermark(n.source, ledgers.Last)
		return nil
	})
	require.NoError(n.t, err)
	time.Sleep(time.Second) // Learners save the record in the background.
}

// requireNoStaleAnswer asks s until it answers. Each answer must be right for the watermark 191.
func requireNoStaleAnswer(t *testing.T, s *testStore, source *segmenttest.Chain) {
	t.Helper()
	hash := findFirstTransaction(t, source, 128).Hash
	testutil.WaitUntilWithin(t, testTimeout, s.Name+" answers", func() bool {
		reply, watermarkError := s.reader.GetWatermark(t.Context())
		if watermarkError == nil && reply.Watermark.Ledger != 191 {
			t.Fatalf("watermark: expected 191, actual %d", reply.Watermark.Ledger)
		}
		_, transactionError := s.reader.FindTransaction(t.Context(), hash)
		_, ledgerError := s.reader.ReadLedger(t.Context(), 191)
		isAnswered := true
		for _, err := range []error{watermarkError, transactionError, ledgerError} {
			if err != nil {
				requireError(t, err, reader.ErrUnavailable)
				isAnswered = false
			}
		}
		return isAnswered
	})
	requireLedger(t, s, source, 191)
	_, err := s.reader.FindTransaction(t.Context(), absentHash)
	requireError(t, err, reader.ErrNotFound)
	_, err = s.reader.ReadLedger(t.Context(), 192)
	requireError(t, err, reader.ErrNotSynced)
}

func TestStoreWithAnyDiskGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"same", "old", "empty"} {
		for suffix, stopsCoordinator := range map[string]bool{" disk": false, " disk, no coordinator": true} {
			runSubtest(t, disk+suffix, func(t *testing.T) {
				n := startRealNode(t, "a", "b", "c", "d")
				n.stitchSegment(0)
				options := n.stores[0].options
				current := options.FS.(*memfs.FS)
				disks := map[string]*memfs.FS{"same": current, "old": current.Copy("/store", "/store"), "empty": memfs.New()}
				n.stitchSegment(1)
				n.stitchSegment(2)
				if stopsCoordinator {
					n.stopCoordinator()
				}
				n.stores[0].stop()
				options.FS = disks[disk]
				if disk == "empty" { // It knows only the coordinator, so the others must know its address. The other disks move.
					options.Address = n.stores[0].Address
				}
				n.stores[0] = n.runStore(options, n.address)
				for _, s := range n.stores {
					requireNoStaleAnswer(t, s, n.source)
				}
			})
		}
	}
}

func TestDirectoryOfAnEarlierNodeWithTheSameNodeIDIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		earlier, later := startRealNode(t, "a"), startRealNode(t, "a", "b", "c")
		earlier.stitchSegment(0)
		later.stitchSegment(0)
		earlier.stores[0].stop()
		later.stores[0].stop()
		later.withholdsMarks.Store(true)
		options := earlier.stores[0].options
		expected := readTree(options.FS, options.Directory)
		s := later.runStore(options, later.address)
		testutil.WaitUntil(t, "the store ends", s.hasEnded)
		if !migration.IsRefusal(s.err) {
			t.Fatalf("expected a refusal, actual %v", s.err)
		}
		for path, content := range expected {
			if readTree(options.FS, options.Directory)[path] != content {
				t.Errorf("%s has changed", path)
			}
		}
	})
}
