package coordinator

import (
	"testing"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestMissingFileIsDueOnlyIfALaterCheckpointPrecededTheAttempt(t *testing.T) {
	input, now := &conditionInput{settings: &protocol.NodeSettings{PublishGrace: time.Minute}, verifiedCheckpoint: 1023}, time.Now()
	for verifiedCheckpoint, expected := range map[chain.Sequence]bool{895: false, 1023: true} {
		block := &scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: now, File: &protocol.FileFailure{
			Range: chain.Range{First: 896, Last: 959}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}}, VerifiedCheckpoint: verifiedCheckpoint,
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
		block := &scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: now, File: &protocol.FileFailure{
			Range: chain.Range{First: 832, Last: 895}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerTransient}, {Kind: test.otherAnswer}},
		}}
		if actual := (&conditionInput{settings: settings, target: test.target}).isDue(now, block); actual != test.expected {
			t.Errorf("target %d, other answer %s: expected due %t, actual %t", test.target, test.otherAnswer, test.expected, actual)
		}
	}
}

func TestUnpublishedCheckpointIsNoErrorUntilThePublishGraceEnds(t *testing.T) {
	since := time.Now()
	block := scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: since, File: &protocol.FileFailure{
		Range: chain.Range{First: 896, Last: 959}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}}, VerifiedCheckpoint: 895,
	}}
	var c condition
	for age := time.Duration(0); age <= DefaultPublishGrace; age += time.Second {
		c.update(since.Add(age), &conditionInput{
			settings: &protocol.NodeSettings{PublishGrace: DefaultPublishGrace, TransientTimeout: DefaultTransientTimeout},
			reported: 895, target: 1023, verifiedCheckpoint: 895, blocks: []scheduler.Block{block}, isTipKnown: true, isScheduling: true,
		})
		isDue := age == DefaultPublishGrace
		if (c.state == protocol.StateHalted) != isDue || (c.getHalt(895) != nil) != isDue || (len(c.listProblems()) > 0) != isDue {
			t.Fatalf("after %v: expected due %t, actual state %s with errors %+v", age, isDue, c.state, c.listProblems())
		}
	}
}

func TestSavedHaltLastsUntilTheWatermarkPassesIt(t *testing.T) {
	expected := savedHalt{Message: "no good copy", Boundary: 63}
	c, input := condition{lastHalt: expected}, conditionInput{reported: 63, target: 255, isScheduling: true}
	if c.update(time.Now(), &input); c.lastHalt != expected {
		t.Fatalf("lastHalt at its boundary: expected %+v, actual %+v", expected, c.lastHalt)
	}
	input.reported++
	if c.update(time.Now(), &input); c.lastHalt != (savedHalt{}) {
		t.Fatalf("lastHalt above its boundary: expected none, actual %+v", c.lastHalt)
	}
}

func TestUnconfirmedBlockIsAnErrorButNoHalt(t *testing.T) {
	now, c := time.Now(), condition{}
	c.update(now, &conditionInput{
		settings: &protocol.NodeSettings{PublishGrace: DefaultPublishGrace}, reported: 63, target: 1023, isScheduling: true,
		blocks: []scheduler.Block{{Cause: protocol.OutcomeNoGoodCopy, Boundary: 63, Since: now, IsUnconfirmed: true}},
	})
	if halt := c.getHalt(63); halt != nil || len(c.listProblems()) != 1 {
		t.Fatalf("expected one error and no halt, actual %+v and %+v", c.listProblems(), halt)
	}
}

func TestFileThatOnlyBackupsLackIsDueWithoutThePublishGrace(t *testing.T) {
	since := time.Now()
	block := &scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: 767, Since: since, File: &protocol.FileFailure{
		Range: chain.Range{First: 768, Last: 831}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}},
	}}
	for _, hasNetwork := range []bool{false, true} {
		settings := &protocol.NodeSettings{PublishGrace: DefaultPublishGrace}
		input := &conditionInput{settings: settings, hasOnlyBackups: true, hasNetwork: hasNetwork}
		if actual := input.isDue(since.Add(invalidGrace), block); actual == hasNetwork {
			t.Errorf("hasNetwork=%t: expected due %t, actual %t", hasNetwork, !hasNetwork, actual)
		}
	}
}
