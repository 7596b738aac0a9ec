package condition

import (
	"errors"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestMissingFileIsDueOnlyIfALaterCheckpointPrecededTheAttempt(t *testing.T) {
	input, now := &Input{Settings: &protocol.NodeSettings{PublishGrace: time.Minute}, VerifiedCheckpoint: 1023}, time.Now()
	for verifiedCheckpoint, expected := range map[chain.Sequence]bool{895: false, 1023: true} {
		block := &scheduler.BlockedRange{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: now, File: &protocol.FileFailure{
			Range: chain.Range{First: 896, Last: 959}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}},
			VerifiedCheckpoint: verifiedCheckpoint,
		}}
		if actual := input.isDue(now, block); actual != expected {
			t.Errorf("checkpoint %d verified before the attempt: expected due %t, actual %t", verifiedCheckpoint, expected, actual)
		}
	}
}

func TestOutageOfEveryMirrorIsDueBelowTheNewestCheckpoint(t *testing.T) {
	settings, now := &protocol.NodeSettings{PublishGrace: time.Minute, TransientTimeout: time.Second}, time.Now()
	for _, test := range []struct {
		target      chain.Sequence
		otherAnswer protocol.AnswerKind
		expected    bool
	}{{1023, protocol.AnswerTransient, true}, {1022, protocol.AnswerTransient, false}, {1023, protocol.AnswerMissing, false}} {
		block := &scheduler.BlockedRange{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: now, File: &protocol.FileFailure{
			Range: chain.Range{First: 832, Last: 895}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerTransient}, {Kind: test.otherAnswer}},
		}}
		if actual := (&Input{Settings: settings, Target: test.target}).isDue(now, block); actual != test.expected {
			t.Errorf("target %d, other answer %s: expected due %t, actual %t", test.target, test.otherAnswer, test.expected, actual)
		}
	}
}

func TestUnpublishedCheckpointIsNoErrorUntilThePublishGraceEnds(t *testing.T) {
	since := time.Now()
	block := scheduler.BlockedRange{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: since, File: &protocol.FileFailure{
		Range: chain.Range{First: 896, Last: 959}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}}, VerifiedCheckpoint: 895,
	}}
	var c Tracker
	for age := time.Duration(0); age <= nodesettings.DefaultPublishGrace; age += time.Second {
		c.Update(since.Add(age), &Input{
			Settings: &protocol.NodeSettings{PublishGrace: nodesettings.DefaultPublishGrace, TransientTimeout: nodesettings.DefaultTransientTimeout},
			Reported: 895, Target: 1023, VerifiedCheckpoint: 895, Blocks: []scheduler.BlockedRange{block}, IsTipKnown: true, IsScheduling: true,
		})
		isDue := age == nodesettings.DefaultPublishGrace
		if (c.State == protocol.StateHalted) != isDue || (c.GetHalt(895) != nil) != isDue || (len(c.ListProblems()) > 0) != isDue {
			t.Fatalf("after %v: expected due %t, actual state %s with errors %+v", age, isDue, c.State, c.ListProblems())
		}
	}
}

func TestSavedHaltLastsUntilTheWatermarkPassesIt(t *testing.T) {
	expected := SavedHalt{Message: "no good copy", Boundary: 63}
	c, input := Tracker{LastHalt: expected}, Input{Reported: 63, Target: 255, IsScheduling: true}
	if c.Update(time.Now(), &input); c.LastHalt != expected {
		t.Fatalf("lastHalt at its boundary: expected %+v, actual %+v", expected, c.LastHalt)
	}
	input.Reported++
	if c.Update(time.Now(), &input); c.LastHalt != (SavedHalt{}) {
		t.Fatalf("lastHalt above its boundary: expected none, actual %+v", c.LastHalt)
	}
}

func TestUnconfirmedBlockIsAnErrorButNoHalt(t *testing.T) {
	now, c := time.Now(), Tracker{}
	c.Update(now, &Input{
		Settings: &protocol.NodeSettings{PublishGrace: nodesettings.DefaultPublishGrace}, Reported: 63, Target: 1023, IsScheduling: true,
		Blocks: []scheduler.BlockedRange{{Cause: protocol.OutcomeNoGoodCopy, Boundary: 63, Since: now, IsUnconfirmed: true}},
	})
	if halt := c.GetHalt(63); halt != nil || len(c.ListProblems()) != 1 {
		t.Fatalf("expected one error and no halt, actual %+v and %+v", c.ListProblems(), halt)
	}
}

func TestFileThatOnlyBackupsLackIsDueWithoutThePublishGrace(t *testing.T) {
	since := time.Now()
	block := &scheduler.BlockedRange{Cause: protocol.OutcomeNoGoodCopy, Boundary: 767, Since: since, File: &protocol.FileFailure{
		Range: chain.Range{First: 768, Last: 831}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}},
	}}
	for _, hasNetwork := range []bool{false, true} {
		settings := &protocol.NodeSettings{PublishGrace: nodesettings.DefaultPublishGrace}
		input := &Input{Settings: settings, HasOnlyBackups: true, HasNetwork: hasNetwork}
		if actual := input.isDue(since.Add(invalidGrace), block); actual == hasNetwork {
			t.Errorf("hasNetwork=%t: expected due %t, actual %t", hasNetwork, !hasNetwork, actual)
		}
	}
}

func TestNodeIsSyncedOnlyWithRecentEvidenceOfTheTip(t *testing.T) {
	now := time.Now()
	for expected, view := range map[string]networktip.View{
		"":                 {AnswerTime: now.Add(-time.Second), Err: errors.New("one failed poll")},
		"not answered yet": {},
		"not answered for": {AnswerTime: now.Add(-30 * time.Second)},
		"not current":      {AnswerTime: now, Unhealthy: errors.New("stale")},
		"no new ledger":    {AnswerTime: now, AdvanceTime: now.Add(-time.Minute)},
	} {
		doubt := view.DescribeDoubt(now)
		if !strings.Contains(doubt, expected) || (doubt == "") != (expected == "") {
			t.Errorf("expected a doubt with %q, actual %q", expected, doubt)
		}
		c := Tracker{State: protocol.StateSynced}
		c.Update(now, &Input{Reported: 100, Target: 100, IsScheduling: true, IsTipKnown: doubt == ""})
		if (c.State == protocol.StateSynced) != (expected == "") {
			t.Errorf("doubt %q: unexpected state %s", doubt, c.State)
		}
	}
}

// A backup never publishes the missing file, so PublishGrace must not delay the polling of the clone sources.
func TestBlockThatIsNotDueNeedsTheCloneSourcesOnlyIfAllMirrorsAreBackups(t *testing.T) {
	for _, hasOnlyBackups := range []bool{true, false} {
		now, c := time.Unix(1e9, 0), Tracker{}
		file := &protocol.FileFailure{Range: chain.Range{First: 512, Last: 575}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}}}
		c.Update(now, &Input{
			Settings: &protocol.NodeSettings{PublishGrace: nodesettings.DefaultPublishGrace}, Reported: 709, Target: 720,
			HasOnlyBackups: hasOnlyBackups,
			Blocks:         []scheduler.BlockedRange{{Cause: protocol.OutcomeNoGoodCopy, Boundary: 709, File: file, Since: now}},
		})
		if halt := c.GetHalt(709); c.IsBlocked != hasOnlyBackups || halt != nil {
			t.Errorf("hasOnlyBackups=%t: expected isBlocked %[1]t and no halt, actual %t and %+v", hasOnlyBackups, c.IsBlocked, halt)
		}
	}
}
