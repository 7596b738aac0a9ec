package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/source/clonesource"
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

// Within a segment of the tip, a new leader polls its clone sources only after the follower has failed.
func TestBlockedFollowerIsRetriedOnceACloneSourceHasItsLedgers(t *testing.T) {
	// Without news of a source, the scheduler retries an unsupported ledger after a minute.
	const retryTimeout = 45 * time.Second
	n, stores := newTestNode(t, 1)
	upload(listReceipts(0, testSegmentCount-1), stores...)
	n.waitForWatermark(511)
	backup := t.TempDir()
	url, _ := startTipServer(t, testIdentity.Passphrase, newTrueAnchor(560))
	n.options.NetworkURLs, n.options.CloneSources = []string{url}, []string{"file://" + backup}
	n.restart("")
	n.waitForWatermark(511)
	worker := n.startWorker("worker", nil)
	var follower protocol.LeaseProgress
	hasNewFollower := func() bool {
		leases := worker.listLeases()
		index := slices.IndexFunc(leases, func(lease protocol.LeaseProgress) bool {
			return lease.Kind == protocol.LeaseFollow && lease.ID != follower.ID
		})
		if index >= 0 {
			follower = leases[index]
		}
		return index >= 0
	}
	testutil.WaitUntil(t, "the worker follows", hasNewFollower)
	// The leader may have polled the source before the store's inventory arrived, so the manifest appears only now.
	manifest, err := json.Marshal(&clonesource.Manifest{Identity: testIdentity, End: clonesource.Point{Ledger: 550}})
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(backup, clonesource.ManifestKey), manifest, 0o600)))
	worker.mutex.Lock()
	worker.leases = slices.DeleteFunc(worker.leases, func(lease protocol.LeaseProgress) bool { return lease.ID == follower.ID })
	worker.results = []protocol.LeaseResult{{LeaseProgress: follower, Outcome: protocol.OutcomeUnsupported, Message: "no meta", Ledger: 512}}
	worker.mutex.Unlock()
	testutil.WaitUntilWithin(t, retryTimeout, "the worker follows again", hasNewFollower)
}
