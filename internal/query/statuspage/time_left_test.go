package statuspage_test

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/browser"
	"ledgersync/internal/wire/protocol"
)

func TestTimeLeftHasItsDateOrTheReasonForItsAbsence(t *testing.T) {
	t.Parallel()
	status := newLargeStatus()
	status.Progress.SecondsLeft = 3 * 24 * 3600
	node := startFakeNode(t, status)
	page := browser.Open(t, node.url)
	page.WaitForText("#figures", "3 days")
	page.Require(`/until about \d\d:\d\d on \d+ \w+ \d{4}/.test(document.getElementById("figures").innerText)`)
	for expected, change := range map[string]func(*protocol.Status){
		"an estimate needs more measured progress": func(*protocol.Status) {},
		"no worker is connected":                   func(status *protocol.Status) { status.Workers = []protocol.WorkerStatus{} },
		"the workers are loading their snapshots":  func(status *protocol.Status) { status.Workers = status.Workers[7:8] },
		"every mirror is failing": func(status *protocol.Status) {
			status.Mirrors = status.Mirrors[:1]
			status.Mirrors[0].FailingSince = time.Now()
		},
	} {
		status := newLargeStatus()
		status.Progress.SecondsLeft = 0
		change(status)
		node.status.Store(status)
		page.WaitForText("#figures", "Time left\n\nunknown\n\n"+expected)
	}
}

func TestSyncedNodeThatLagsShowsItsStateAndTheCause(t *testing.T) {
	t.Parallel()
	synced := newLargeStatus()
	synced.State, synced.LagLedgers, synced.Progress.SecondsLeft = protocol.StateSynced, new(chain.Sequence(16)), 0
	node := startFakeNode(t, synced)
	node.warning.Store(new("The node is 16 ledgers behind."))
	page := browser.Open(t, node.url)
	requireState := func(state, timeLeft string) {
		page.WaitForText("#state", state)
		page.WaitForText("#figures", "Time left\n\n"+timeLeft)
	}
	requireState("behind", "unknown\n\nthe node is not keeping up")
	withoutWorkers, withoutTip := *synced, *synced
	withoutWorkers.Workers = []protocol.WorkerStatus{}
	node.status.Store(&withoutWorkers)
	requireState("behind", "unknown\n\nno worker is connected")
	withoutTip.State, withoutTip.LagLedgers = protocol.StateSyncing, nil
	node.status.Store(&withoutTip)
	requireState("syncing", "unknown\n\nthe tip of the network is unknown")
	node.warning.Store(nil)
	node.status.Store(synced)
	requireState("synced", "none")
}
