package worker

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// startHeldLease starts a worker whose lease of ledgers 1 to 383 waits after ledger 191.
func startHeldLease(t *testing.T) (f *fixture, id protocol.LeaseID, release func()) {
	f = newFixture(t, 383)
	f.options.ExitWhenIdle = true
	release = f.holdFile(archive.CategoryTransactions, 255)
	f.startWorker()
	id = f.assignReplay(1, 383)
	f.waitForProgress(id, func(progress protocol.LeaseProgress) bool {
		return progress.Replayed == 191 && progress.Uploaded == 127
	})
	return f, id, release
}

func TestNewSessionRestatesLeases(t *testing.T) {
	f, id, release := startHeldLease(t)
	f.commands <- nil
	report := f.waitForReport("a second session starts", func(report *protocol.WorkerReport) bool {
		return report.Hello != nil && len(report.Leases) > 0
	})
	requireEqual(t, "identity", &f.settings.Identity, report.Hello.Identity)
	requireEqual(t, "uploaded", 127, report.Leases[0].Uploaded)
	release()
	f.waitForResult(id, protocol.OutcomeDone)
}

func TestCancelledLeaseUploadsNothingMore(t *testing.T) {
	f, id, _ := startHeldLease(t)
	f.commands <- &protocol.WorkerCommand{Cancel: []protocol.LeaseID{id}, NoWorkLeft: true}
	require.NoError(t, <-f.workerDone)
	report := f.waitForReport("the worker leaves", func(report *protocol.WorkerReport) bool { return report.Leaving })
	requireEqual(t, "leases and results", 0, len(report.Leases)+len(report.Results))
	requireEqual(t, "segments", makeRanges(1, 127), f.stores[0].listRanges())
}

func TestBusyWorkerStaysUntilItIsStopped(t *testing.T) {
	f, id, _ := startHeldLease(t)
	f.commands <- &protocol.WorkerCommand{NoWorkLeft: true}
	f.waitForResult(f.assignReplay(1, 127), protocol.OutcomeDone)
	f.stopWorker()
	require.NoError(t, <-f.workerDone)
	report := f.waitForReport("the worker leaves", func(report *protocol.WorkerReport) bool { return report.Leaving })
	requireEqual(t, "lease handed back", id, report.Leases[0].ID)
}

func TestSettingsOfAnotherChainAreRefused(t *testing.T) {
	f := newFixture(t, 127)
	f.startWorker()
	other := f.settings
	other.Identity.Passphrase = "another network"
	f.commands <- &protocol.WorkerCommand{Settings: &other}
	err := <-f.workerDone
	if _, isRefused := errors.AsType[*transport.RefusedError](err); !isRefused {
		t.Fatalf("error: expected a RefusedError, actual %v", err)
	}
}
