package networktip

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/chaintest"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
)

func TestOnlyAHealthyAdvancingEndpointWithdrawsATip(t *testing.T) {
	start := time.Now()
	late := start.Add(evidenceLifetime + time.Second)
	for name, test := range map[string]struct {
		view              View
		isBelow, expected bool
	}{
		"advancing": {View{AnswerTime: late, AnsweredLedger: 101}, true, true},
		"early":     {View{AnswerTime: start.Add(evidenceLifetime), AnsweredLedger: 101}, true, false},
		"frozen":    {View{AnswerTime: late, AnsweredLedger: 100}, true, false},
		"unhealthy": {View{AnswerTime: late, AnsweredLedger: 101, Unhealthy: errors.New("behind")}, true, false},
		"confirmed": {View{AnswerTime: late, AnsweredLedger: 101}, false, false},
	} {
		var withdrawal Withdrawal
		withdrawal.ApplyView(&View{AnswerTime: start, AnsweredLedger: 100}, true)
		if actual := withdrawal.ApplyView(&test.view, test.isBelow); actual != test.expected {
			t.Errorf("%s: expected isWithdrawn=%t, actual %t", name, test.expected, actual)
		}
	}
}

func TestViewThatTheLeaderHasNotRenewedDoesNotBlameTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &Monitor{view: View{WasPolled: true, AnswerTime: time.Now()}}
		view := monitor.GetView()
		time.Sleep(2 * evidenceLifetime)
		require.NotEmpty(t, view.DescribeDoubt(time.Now()))
		require.Empty(t, view.ListProblems())
		view = monitor.GetView()
		require.Len(t, view.ListProblems(), 1)
	})
}

func TestForeignCheckpointThatTheNetworkHasPassedIsCorrected(t *testing.T) {
	const latest = 640
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Params struct{ StartLedger chain.Sequence }
		}
		_ = json.NewDecoder(request.Body).Decode(&call)
		fmt.Fprintf(writer, `{"result":{"id":"%s","sequence":%d,"ledgers":[{"hash":"%s","sequence":%d}]}}`,
			chaintest.NewTrueAnchor(latest).Hash, latest, chaintest.NewTrueAnchor(call.Params.StartLedger).Hash, call.Params.StartLedger)
	}))
	defer server.Close()
	client, err := tip.NewClient(server.URL)
	require.NoError(t, err)
	defer client.Close()
	monitor, view := &Monitor{Client: client}, View{Latest: chaintest.NewFalseAnchor(576), Checkpoint: chaintest.NewFalseAnchor(575)}
	for _, expected := range []chain.Anchor{chaintest.NewTrueAnchor(575), chaintest.NewTrueAnchor(639)} {
		if monitor.poll(t.Context(), &view, false); view.Checkpoint != expected {
			t.Fatalf("checkpoint: expected %v, actual %v, %v", expected, view.Checkpoint, view.Err)
		}
	}
}

func TestFailingEndpointKeepsItsLastAnswer(t *testing.T) {
	current := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":639}}`, chaintest.Identity.Passphrase,
			chaintest.NewTrueAnchor(639).Hash)
	}))
	defer current.Close()
	var latest atomic.Pointer[chain.Anchor]
	latest.Store(new(chaintest.NewTrueAnchor(511)))
	lagging := httptest.NewServer(chaintest.NewTipHandler(chaintest.Identity.Passphrase, &latest))
	defer lagging.Close()
	client, err := tip.NewClient(current.URL, lagging.URL)
	require.NoError(t, err)
	monitor, view := &Monitor{Client: client}, View{}
	testutil.WaitUntil(t, "the current endpoint has answered", func() bool {
		monitor.poll(t.Context(), &view, false)
		return view.AnsweredLedger == 639
	})
	current.Close()
	for range 3 { // The first poll can return a late answer.
		monitor.poll(t.Context(), &view, false)
	}
	if view.Err != nil || view.AnsweredLedger != 639 {
		t.Errorf("answeredLedger: expected 639, actual %d and error %v", view.AnsweredLedger, view.Err)
	}
}

func TestTipIsAsOldAsTheStartOfItsPoll(t *testing.T) {
	now := time.Now()
	view := View{AnswerTime: now, answerLatency: evidenceLifetime + time.Second} // The process was paused during the poll.
	require.Contains(t, view.DescribeDoubt(now), "has not answered")
}

func TestOnlyANewLedgerRenewsTheAdvanceOfAnEarlierLeader(t *testing.T) {
	now := time.Now()
	old, first := now.Add(-time.Minute), now.Add(-time.Second)
	for name, test := range map[string]struct {
		latest            chain.Sequence
		ownTime           time.Time
		earlier, expected Advance
	}{
		"same tip":                {100, time.Time{}, Advance{100, old}, Advance{100, old}},
		"same tip, node behind":   {110, time.Time{}, Advance{110, old}, Advance{110, old}},
		"lower tip":               {105, time.Time{}, Advance{110, old}, Advance{110, old}},
		"outdated summary":        {100, time.Time{}, Advance{98, old}, Advance{100, old}},
		"rise to the watermark":   {100, now, Advance{100, old}, Advance{100, old}},
		"new first tip":           {101, time.Time{}, Advance{100, old}, Advance{101, first}},
		"rise after a withdrawal": {102, now, Advance{900, old}, Advance{102, now}},
		"earlier clock ahead":     {100, time.Time{}, Advance{100, now.Add(time.Hour)}, Advance{100, first}},
	} {
		view := View{
			Latest: chain.Anchor{Ledger: test.latest}, AnswerTime: now, AdvanceTime: test.ownTime, firstAnswerTime: first, startWatermark: 100,
		}
		require.Equal(t, test.expected, view.InheritAdvance(test.earlier), name)
		require.Equal(t, test.expected.Time.Equal(old), view.DescribeDoubt(now) != "", name)
	}
}

func TestAnswerBelowTheWatermarkIsNoEvidence(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var latest atomic.Pointer[chain.Anchor]
		client, err := tip.NewClient(bubble.StartServer(t, chaintest.NewTipHandler(chaintest.Identity.Passphrase, &latest)).URL)
		require.NoError(t, err)
		defer client.Close()
		monitor, view := &Monitor{Client: client}, View{}
		monitor.SetWatermark(639)
		pollLedger := func(ledger chain.Sequence) string {
			latest.Store(new(chaintest.NewTrueAnchor(ledger)))
			monitor.poll(t.Context(), &view, false)
			return view.DescribeDoubt(time.Now())
		}
		require.Contains(t, pollLedger(575), "below the node's watermark")
		require.Empty(t, pollLedger(639))
		require.Empty(t, pollLedger(575), "the earlier answer is still evidence")
		time.Sleep(evidenceLifetime + time.Second)
		require.Contains(t, pollLedger(575), "below the node's watermark")
	})
}
