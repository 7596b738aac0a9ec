package coordinator

import (
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestAbsenceOfEveryWorkerIsAnErrorUntilOneConnects(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		node, _ := newTestNode(t, 1)
		worker := node.startWorker("worker", nil)
		node.waitForStatus("the worker is connected", func(status *protocol.Status) bool { return len(status.Workers) == 1 })
		_ = worker.stop()
		progress := node.waitForProblem(protocol.PartyCluster, "no worker is connected").Progress
		if progress.Limit != "" || progress.SecondsLeft != 0 {
			t.Errorf("expected no limit and no time left, actual %+v", progress)
		}
		node.startWorker("worker", nil)
		node.waitForStatus("the error ends", func(status *protocol.Status) bool { return len(status.Errors) == 0 })
	})
}

func TestBadSnapshotIsNoErrorOnceItsLedgersAreStitched(t *testing.T) {
	for _, file := range []protocol.FileFailure{
		{Path: archive.GetCheckpointPath(archive.CategoryLedger, 127), Range: chain.Range{First: 64, Last: 127}}, {Path: archive.GetBucketPath(chain.Hash{1})},
	} {
		workers, now := newWorkerSet(newHub(testIdentity, new(protocol.Record)), newPrefix(testSegmentSize, nil), 0, 0), time.Now()
		workers.logger, workers.verifiedCheckpoint = slog.Default(), 511
		workers.addBadSnapshotProblem(now, &protocol.LeaseResult{
			Outcome: protocol.OutcomeBadSnapshot, LeaseProgress: protocol.LeaseProgress{Range: chain.Range{First: 128, Last: 255}}, File: &file,
		})
		now = now.Add(problemlog.MinDuration)
		if present, _ := workers.problems.List(now); len(present) != 1 && file.Range.Last == 0 {
			t.Errorf("%s: expected an error before the ledgers are stitched, actual %+v", file.Path, present)
		}
		workers.prefix.floor.Ledger = 191
		if present, _ := workers.problems.List(now); len(present) > 0 {
			t.Errorf("%s: expected no error, actual %+v", file.Path, present)
		}
	}
}

// hasErrorBesidesWorkerAbsence ignores the error that a node without workers reports after absenceDelay.
func hasErrorBesidesWorkerAbsence(status *protocol.Status) bool {
	return slices.ContainsFunc(status.Errors, func(problem protocol.Problem) bool {
		return !strings.HasPrefix(problem.Message, "no worker is connected")
	})
}

func TestEndedDerivedErrorIsListedAsResolved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		node, stores := newTestNode(t, 3)
		stopStores(stores[2])
		node.waitForProblem(protocol.PartyCluster, "is not connected")
		startStores(stores[2])
		status := node.waitForStatus("the error ends", func(status *protocol.Status) bool { return !hasErrorBesidesWorkerAbsence(status) })
		if !hasProblem(status.ResolvedErrors, "is not connected") {
			t.Errorf("resolved errors: expected the store's absence, actual %+v", status.ResolvedErrors)
		}
	})
}

// requireUnresolvedError lets setReason change the text of an error that persists, and fails if the first text is then listed as resolved.
func (n *testNode) requireUnresolvedError(party protocol.Party, setReason func(reason string)) {
	n.Helper()
	setReason("first reason")
	n.waitForProblem(party, "first reason")
	setReason("second reason")
	for _, problem := range n.waitForProblem(party, "second reason").ResolvedErrors {
		if strings.Contains(problem.Message, "first reason") {
			n.Errorf("expected no resolved error while the cause persists, actual %+v", problem)
		}
	}
}

func TestUnhealthyEndpointWithAChangingMessageIsNotResolved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		node, _ := newTestNode(t, 1)
		endpoint := new(fakeEndpoint)
		setReason := func(reason string) {
			endpoint.serveHealth.Store(newHealthHandler(http.StatusOK, `{"error":{"code":-32603,"message":"`+reason+`"}}`))
		}
		setReason("initial reason")
		endpoint.latest.Store(63)
		node.setNetwork(node.startServer(endpoint.ServeHTTP))
		node.requireUnresolvedError(protocol.PartyTrust, setReason)
	})
}

func TestFailingCopyWithAChangingMessageIsNotResolved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		node, stores := newTestNode(t, 2)
		setReason := func(reason string) { stores[1].update(func() { stores[1].copyFailure = reason }) }
		setReason("first reason")
		upload(listReceipts(0, 0), stores[0])
		node.requireUnresolvedError(protocol.PartyCluster, setReason)
	})
}

func TestLocalErrorWithAChangingMessageIsOneErrorForEachWorker(t *testing.T) {
	workers, now := newWorkerSet(newHub(testIdentity, new(protocol.Record)), newPrefix(testSegmentSize, nil), 0, 0), time.Now()
	workers.logger = slog.Default()
	failLease := func(name string) {
		(&workerSession{workers: workers, name: name}).logResult(
			now,
			&protocol.LeaseResult{Outcome: protocol.OutcomeLocalError, Message: name + now.String()},
		)
	}
	requireCounts := func(expectedPresent, expectedResolved int) {
		t.Helper()
		if present, resolved := workers.problems.List(now); len(present) != expectedPresent || len(resolved) != expectedResolved {
			t.Fatalf("expected %d present and %d resolved errors, actual %+v and %+v", expectedPresent, expectedResolved, present, resolved)
		}
	}
	for range 5 {
		now = now.Add(problemlog.MinDuration / 2)
		failLease("first")
		failLease("second")
		requireCounts(2, 0)
	}
	now = now.Add(problemlog.MinDuration)
	requireCounts(0, 2)
	failLease("first")
	requireCounts(1, 2)
}
