package coordinator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestNodeIsSyncedOnlyWithRecentEvidenceOfTheTip(t *testing.T) {
	now := time.Now()
	for expected, view := range map[string]tipView{
		"":                 {answerTime: now.Add(-time.Second), err: errors.New("one failed poll")},
		"not answered yet": {},
		"not answered for": {answerTime: now.Add(-30 * time.Second)},
		"not current":      {answerTime: now, unhealthy: errors.New("stale")},
		"no new ledger":    {answerTime: now, advanceTime: now.Add(-time.Minute)},
	} {
		doubt := view.describeDoubt(now)
		if !strings.Contains(doubt, expected) || (doubt == "") != (expected == "") {
			t.Errorf("expected a doubt with %q, actual %q", expected, doubt)
		}
		c := condition{state: protocol.StateSynced}
		c.update(now, &conditionInput{reported: 100, target: 100, maxLag: maxFollowerLag, isScheduling: true, isTipKnown: doubt == ""})
		if (c.state == protocol.StateSynced) != (expected == "") {
			t.Errorf("doubt %q: unexpected state %s", doubt, c.state)
		}
	}
}
