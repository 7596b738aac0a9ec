package coordinator

import (
	"net/http"
	"slices"
	"strings"
	"testing"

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

// hasErrorBesidesWorkerAbsence ignores the error that a node without workers reports after timers.AbsenceDelay.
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
