package coordinator

import (
	"context"
	"testing"
	"time"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// startWithoutInventory is start for a store that is paused before it lists its segments.
func (s *fakeStore) startWithoutInventory() {
	s.stop, s.done = startTask(s.node.T, func(ctx context.Context) error {
		return transport.RunSessions(ctx, s.node.client, protocol.StoreSessionProcedure, func() transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand] {
			s.update(func() {
				s.pending = protocol.StoreReport{Hello: &protocol.StoreHello{Hello: s.hello, Address: s.address}, Record: new(s.record)}
			})
			return transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand]{SendReports: s.sendReports, ApplyCommand: func(ctx context.Context, command *protocol.StoreCommand) error {
				command.Inventory = nil
				return s.applyCommand(ctx, command)
			}}
		})
	})
}

// The inventory of a new store follows its found segments, which replay would make useless.
func TestReplayWaitsForTheFirstInventoryOfEveryStore(t *testing.T) {
	n, stores := newTestNode(t, 3)
	for _, store := range stores {
		store.wipeDisk()
	}
	n.restart(t.TempDir())
	startTime, worker := time.Now(), n.startWorker("worker", nil)
	stores[0].start()
	stores[1].start()
	stores[2].startWithoutInventory()
	testutil.WaitUntil(t, "the third store is a member", func() bool { return stores[2].getRecord().Epoch > 0 })
	_ = stores[2].stop() // Its error is the cancellation.
	n.waitForStatus("the start of the sync", func(status *protocol.Status) bool {
		return status.State == protocol.StateSyncing && len(status.Workers) == 1
	})
	n.requireWatermark(0)
	if leases := worker.listLeases(); len(leases) > 0 && time.Since(startTime) < cloning.SourceTimeout {
		t.Fatalf("expected no lease before the inventory or the timeout, actual %+v", leases)
	}
	stores[2].start()
	testutil.WaitUntil(t, "the start of replay", func() bool { return len(worker.listLeases()) > 0 })
}
