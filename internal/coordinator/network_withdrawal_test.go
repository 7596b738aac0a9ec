package coordinator

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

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

func TestOnlyAHealthyAdvancingEndpointWithdrawsATip(t *testing.T) {
	start := time.Now()
	late := start.Add(evidenceLifetime + time.Second)
	for name, test := range map[string]struct {
		view              tipView
		isBelow, expected bool
	}{
		"advancing": {tipView{answerTime: late, answeredLedger: 101}, true, true},
		"early":     {tipView{answerTime: start.Add(evidenceLifetime), answeredLedger: 101}, true, false},
		"frozen":    {tipView{answerTime: late, answeredLedger: 100}, true, false},
		"unhealthy": {tipView{answerTime: late, answeredLedger: 101, unhealthy: errors.New("behind")}, true, false},
		"confirmed": {tipView{answerTime: late, answeredLedger: 101}, false, false},
	} {
		var withdrawal tipWithdrawal
		withdrawal.applyView(&tipView{answerTime: start, answeredLedger: 100}, true)
		if actual := withdrawal.applyView(&test.view, test.isBelow); actual != test.expected {
			t.Errorf("%s: expected isWithdrawn=%t, actual %t", name, test.expected, actual)
		}
	}
}

func TestForeignCheckpointThatTheNetworkHasPassedIsCorrected(t *testing.T) {
	const latest = 640
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Params struct{ StartLedger chain.Sequence }
		}
		_ = json.NewDecoder(request.Body).Decode(&call)
		fmt.Fprintf(writer, `{"result":{"id":"%s","sequence":%d,"ledgers":[{"hash":"%s","sequence":%d}]}}`,
			newTrueAnchor(latest).Hash, latest, newTrueAnchor(call.Params.StartLedger).Hash, call.Params.StartLedger)
	}))
	defer server.Close()
	client, err := tip.NewClient(server.URL)
	requireNoError(t, err)
	defer client.Close()
	monitor, view := &networkMonitor{client: client}, tipView{latest: newFalseAnchor(576), checkpoint: newFalseAnchor(575)}
	for _, expected := range []chain.Anchor{newTrueAnchor(575), newTrueAnchor(639)} {
		if monitor.poll(t.Context(), &view, false); view.checkpoint != expected {
			t.Fatalf("checkpoint: expected %v, actual %v, %v", expected, view.checkpoint, view.err)
		}
	}
}

func TestFailingEndpointKeepsItsLastAnswer(t *testing.T) {
	current := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":639}}`, testIdentity.Passphrase, newTrueAnchor(639).Hash)
	}))
	defer current.Close()
	var latest atomic.Pointer[chain.Anchor]
	latest.Store(new(newTrueAnchor(511)))
	lagging := httptest.NewServer(newTipHandler(testIdentity.Passphrase, &latest))
	defer lagging.Close()
	client, err := tip.NewClient(current.URL, lagging.URL)
	requireNoError(t, err)
	monitor, view := &networkMonitor{client: client}, tipView{}
	testutil.WaitUntil(t, "the current endpoint has answered", func() bool {
		monitor.poll(t.Context(), &view, false)
		return view.answeredLedger == 639
	})
	current.Close()
	for range 3 { // The first poll can return a late answer.
		monitor.poll(t.Context(), &view, false)
	}
	if view.err != nil || view.answeredLedger != 639 {
		t.Errorf("answeredLedger: expected 639, actual %d and error %v", view.answeredLedger, view.err)
	}
}
