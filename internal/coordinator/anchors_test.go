package coordinator

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// startTipServer returns the URL of an endpoint that states passphrase and the value of latest.
func (n *testNode) startTipServer(passphrase string, anchor chain.Anchor) (url string, latest *atomic.Pointer[chain.Anchor]) {
	latest = new(atomic.Pointer[chain.Anchor])
	latest.Store(&anchor)
	return n.startServer(newTipHandler(passphrase, latest)), latest
}

func (n *testNode) setNetwork(urls ...string) {
	n.Helper()
	require.NoError(n.T, n.administer(protocol.AdminRequest{
		ChangeSettings: &protocol.SettingsChange{NetworkURLs: urls, RemoveNetwork: len(urls) == 0},
	}))
}

func (n *testNode) waitForTarget(expected chain.Sequence) {
	n.Helper()
	n.waitForStatus(fmt.Sprint("the target is ", expected), func(status *protocol.Status) bool {
		return status.Target == expected && !slices.ContainsFunc(status.Errors, func(problem protocol.Problem) bool {
			return problem.Party == protocol.PartyTrust
		})
	})
}

func TestWatermarkReplyStatesTheTip(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const tip = 560
		n, stores := newTestNode(t, 1)
		upload(listReceipts(0, testSegmentCount-1), stores...)
		n.waitForWatermark(511)
		url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(tip))
		n.setNetwork(url)
		n.waitForStatus("the target is the tip", func(status *protocol.Status) bool { return status.Target == tip })
		reply, err := transport.CallLeader[protocol.Empty, protocol.WatermarkReply](
			t.Context(), n.client, protocol.GetWatermarkProcedure, &protocol.Empty{})
		require.NoError(t, err)
		require.EqualValues(t, tip, reply.Tip)
	})
}

func TestWrongNetworkSettingCanBeCorrected(t *testing.T) {
	for name, test := range map[string]struct {
		passphrase    string
		latest        chain.Sequence
		expectedError string
	}{
		"other passphrase":              {"other", 2047, "is another chain"},
		"fork at a stitched ledger":     {testIdentity.Passphrase, 127, "different chains"},
		"fork at a trusted hash":        {testIdentity.Passphrase, 511, "different chains"},
		"fork above the trusted hashes": {testIdentity.Passphrase, 2047, ""},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			upload(listReceipts(0, 1), stores...)
			n.waitForWatermark(127)
			wrongURL, _ := n.startTipServer(test.passphrase, newFalseAnchor(test.latest))
			if n.setNetwork(wrongURL); test.expectedError == "" {
				n.waitForTarget(test.latest)
			} else {
				n.waitForProblem(protocol.PartyTrust, test.expectedError)
			}
			n.requireWatermark(127)
			n.restart()
			n.requireWatermark(127)
			url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(575))
			n.setNetwork(url)
			n.waitForTarget(575)
			n.restart()
			n.waitForTarget(575)
		})
	}
}

func TestContradictedAnchorOfAnEndpointIsDiscarded(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		url, latest := n.startTipServer(testIdentity.Passphrase, newFalseAnchor(575))
		n.setNetwork(url)
		n.waitForTarget(575)
		n.requireWatermark(0)
		latest.Store(new(newTrueAnchor(575)))
		testutil.WaitUntil(t, "the anchor is replaced", func() bool { return n.getAudit().Trust.HighestAnchor == newTrueAnchor(575) })
		n.waitForTarget(575)
		n.restart()
		if n.waitForTarget(575); n.getAudit().Trust.HighestAnchor != newTrueAnchor(575) {
			t.Fatalf("anchor after a restart: expected %v, actual %v", newTrueAnchor(575), n.getAudit().Trust.HighestAnchor)
		}
	})
}

func TestRevokedAnchorsDoNotReturnWithAnOldDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 3)
		wrongURL, _ := n.startTipServer(testIdentity.Passphrase, newFalseAnchor(2047))
		n.setNetwork(wrongURL)
		n.waitForTarget(2047)
		oldDisk := copyDisk(t, n.disk)
		url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(575))
		n.setNetwork(url)
		n.waitForTarget(575)
		n.restartOn(oldDisk)
		if actual := n.requireWatermark(0).Target; actual != 575 {
			t.Fatalf("target: expected 575, actual %d", actual)
		}
	})
}

func TestRemovingTheNetworkCancelsTheFollowers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(575))
		n.setNetwork(url)
		worker := n.startWorker("worker", nil)
		isFollowing := func() bool {
			return slices.ContainsFunc(worker.listLeases(), func(lease protocol.LeaseProgress) bool { return lease.Kind == protocol.LeaseFollow })
		}
		testutil.WaitUntil(t, "the worker follows", isFollowing)
		n.setNetwork()
		testutil.WaitUntil(t, "the follower is cancelled", func() bool { return !isFollowing() })
		n.waitForTarget(511)
	})
}

func TestLostLedgersAboveTheLastAnchorAreReplayed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		followed := newReceipt(512, 518)
		upload(append(listReceipts(0, testSegmentCount-1), followed), stores...)
		n.waitForWatermark(518)
		stopStores(stores...)
		delete(stores[0].receipts, followed.Range)
		startStores(stores...)
		n.startWorker("worker", nil).waitForLease(t, followed.Range)
	})
}

func TestWithdrawnTipIsNoLongerTheTarget(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		url, latest := n.startTipServer(testIdentity.Passphrase, newFalseAnchor(1<<20-1))
		n.setNetwork(url)
		n.waitForTarget(1<<20 - 1)
		ledger := chain.Sequence(511)
		hasTrueTarget := func(status *protocol.Status) bool {
			ledger += chain.CheckpointLedgers
			latest.Store(new(newTrueAnchor(ledger)))
			return status.Target > 511 && status.Target < 1<<20-1
		}
		n.waitForStatus("the target is of the true chain", hasTrueTarget)
		n.restart()
		if status := n.requireWatermark(0); status.Target > ledger {
			t.Errorf("target after a restart: expected at most %d, actual %d", ledger, status.Target)
		}
	})
}

func TestLeaderReachesTheNetworkThroughAnotherCoordinator(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := startTestNode(t, 3, 3)
		url := n.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Via") == "" { // The request is the leader's own.
				panic(http.ErrAbortHandler)
			}
			fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":575}}`, testIdentity.Passphrase, newTrueAnchor(575).Hash)
		})
		n.setNetwork(url)
		n.waitForTarget(575)
	})
}
