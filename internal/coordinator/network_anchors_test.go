package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// startTipServer returns the URL of an endpoint that states passphrase and the value of latest.
func startTipServer(t *testing.T, passphrase string, anchor chain.Anchor) (url string, latest *atomic.Pointer[chain.Anchor]) {
	latest = new(atomic.Pointer[chain.Anchor])
	latest.Store(&anchor)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		current := latest.Load()
		fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":%d}}`, passphrase, current.Hash, current.Ledger)
	}))
	t.Cleanup(server.Close)
	return server.URL, latest
}

func newTrueAnchor(ledger chain.Sequence) chain.Anchor {
	return chain.Anchor{Ledger: ledger, Hash: newBoundary(ledger).HeaderHash}
}

func newFalseAnchor(ledger chain.Sequence) chain.Anchor {
	return chain.Anchor{Ledger: ledger, Hash: chain.Hash{9}}
}

func (n *testNode) setNetwork(urls ...string) {
	n.Helper()
	requireNoError(n.T, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{NetworkURLs: urls, RemoveNetwork: len(urls) == 0}}))
}

func (n *testNode) waitForTarget(expected chain.Sequence) {
	n.Helper()
	n.waitForStatus(fmt.Sprint("the target is ", expected), func(status *protocol.Status) bool {
		return status.Target == expected && !slices.ContainsFunc(status.Errors, func(problem protocol.Problem) bool { return problem.Party == protocol.PartyTrust })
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
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			upload(listReceipts(0, 1), stores...)
			n.waitForWatermark(127)
			wrongURL, _ := startTipServer(t, test.passphrase, newFalseAnchor(test.latest))
			if n.setNetwork(wrongURL); test.expectedError == "" {
				n.waitForTarget(test.latest)
			} else {
				n.waitForProblem(protocol.PartyTrust, test.expectedError)
			}
			n.requireWatermark(127)
			n.restart("")
			n.requireWatermark(127)
			url, _ := startTipServer(t, testIdentity.Passphrase, newTrueAnchor(575))
			n.setNetwork(url)
			n.waitForTarget(575)
			n.restart("")
			n.waitForTarget(575)
		})
	}
}

func TestContradictedAnchorOfAnEndpointIsDiscarded(t *testing.T) {
	n, _ := newTestNode(t, 1)
	url, latest := startTipServer(t, testIdentity.Passphrase, newFalseAnchor(575))
	n.setNetwork(url)
	n.waitForTarget(575)
	epoch := n.requireWatermark(0).Epoch
	latest.Store(new(newTrueAnchor(575)))
	n.waitForStatus("a new leadership begins", func(status *protocol.Status) bool { return status.Epoch > epoch })
	n.waitForTarget(575)
}

func TestUpgradeDiscardsTheAnchorsOfAnUnknownEndpoint(t *testing.T) {
	n, _ := newTestNode(t, 1)
	url, _ := startTipServer(t, testIdentity.Passphrase, newTrueAnchor(575))
	n.setNetwork(url)
	n.waitForTarget(575)
	requireNoError(t, n.stop())
	page, err := transport.Codec{}.Marshal([]chain.Anchor{newFalseAnchor(2047)})
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requireNoError(t, catalog.Run(ctx, n.options.Catalog, func(ctx context.Context, term *catalog.Term) error {
		err := term.Save(ctx, catalog.Entry{Key: anchorPrefix + "0000002047-test", Value: page}, catalog.Entry{Key: anchorOriginKey})
		if err == nil {
			cancel()
		}
		return err
	}))
	n.start()
	n.waitForTarget(575)
}

func TestRemovingTheNetworkCancelsTheFollowers(t *testing.T) {
	n, _ := newTestNode(t, 1)
	url, _ := startTipServer(t, testIdentity.Passphrase, newTrueAnchor(575))
	n.setNetwork(url)
	worker := n.startWorker("worker", nil)
	isFollowing := func() bool {
		return slices.ContainsFunc(worker.listLeases(), func(lease protocol.LeaseProgress) bool { return lease.Kind == protocol.LeaseFollow })
	}
	testutil.WaitUntil(t, "the worker follows", isFollowing)
	n.setNetwork()
	testutil.WaitUntil(t, "the follower is cancelled", func() bool { return !isFollowing() })
	n.waitForTarget(511)
}

func TestLostLedgersAboveTheLastAnchorAreReplayed(t *testing.T) {
	n, stores := newTestNode(t, 1)
	followed := newReceipt(512, 518)
	upload(append(listReceipts(0, testSegmentCount-1), followed), stores...)
	n.waitForWatermark(518)
	stopStores(stores...)
	delete(stores[0].receipts, followed.Range)
	startStores(stores...)
	n.startWorker("worker", nil).waitForLease(t, followed.Range)
}
