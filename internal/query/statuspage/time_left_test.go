package statuspage_test

import (
	"testing"
	"time"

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
