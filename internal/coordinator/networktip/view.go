package networktip

import (
	"cmp"
	"fmt"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// View is what the leader knows of the trusted network.
type View struct {
	WasPolled bool
	// Latest is the highest ledger that the network has given, and checkpoint its newest anchored checkpoint.
	Latest, Checkpoint chain.Anchor
	// AnsweredLedger is the newest ledger in the last answers of the endpoints, which may be below latest.
	AnsweredLedger chain.Sequence
	// AnswerTime is that of the last answer, and AdvanceTime that of the last which raised an earlier latest.
	AnswerTime, AdvanceTime time.Time
	// answerLatency is the duration of the poll that ended at AnswerTime. The answer may be from its start.
	answerLatency time.Duration
	// firstAnswerTime is that of the Monitor's first answer, and startWatermark the node's watermark at its start.
	firstAnswerTime time.Time
	startWatermark  chain.Sequence
	// isBelowWatermark is true if the last answer was below the watermark. evidenceTime is the start of the last poll whose answer was not.
	isBelowWatermark bool
	evidenceTime     time.Time
	// Err is that of the last poll, which has recurred since errorTime.
	Err       error
	errorTime time.Time
	// Unhealthy is set while the endpoint says that it is behind the network itself, as it has since unhealthyTime.
	Unhealthy     error
	unhealthyTime time.Time
	// isRateLimited is true while the endpoints make polls wait.
	isRateLimited bool
	// readTime is when the leader took this view from its Monitor.
	readTime time.Time
}

// GetDownDelay returns how long the network may give no answer before it counts as down.
func (v *View) GetDownDelay() time.Duration {
	if v.isRateLimited {
		return evidenceLifetime
	}
	return networkDownDelay
}

// DescribeDoubt returns why latest may not be the network's tip, or "". The text holds no address.
func (v *View) DescribeDoubt(now time.Time) string {
	switch {
	case v.AnswerTime.IsZero():
		return "the network has not answered yet"
	case getElapsed(v.AnswerTime, now)+v.answerLatency > evidenceLifetime:
		return fmt.Sprintf("the network has not answered for over %v", evidenceLifetime)
	case v.Unhealthy != nil:
		return "the network endpoint reports that it is not current"
	case !v.AdvanceTime.IsZero() && v.AnswerTime.Sub(v.AdvanceTime) > frozenTipDelay:
		return fmt.Sprintf("the network endpoint has had no new ledger for over %v", frozenTipDelay)
	case v.isBelowWatermark && getElapsed(v.evidenceTime, now) > evidenceLifetime:
		return "the network endpoint is below the node's watermark"
	}
	return ""
}

// Advance is the highest tip that a leader has seen, and when the node first saw it. Time is zero until a tip has risen.
type Advance struct {
	Ledger chain.Sequence
	Time   time.Time
}

// InheritAdvance continues AdvanceTime from that of the earlier leaders, and returns what the next one inherits.
// Only a ledger that is new to the node renews it. v must have an answer.
func (v *View) InheritAdvance(earlier Advance) Advance {
	isAboveWatermark := v.Latest.Ledger > v.startWatermark
	switch {
	case earlier.Time.IsZero():
	case isAboveWatermark && !v.AdvanceTime.IsZero(): // This also replaces an earlier.Ledger that the network has withdrawn.
	case isAboveWatermark && v.Latest.Ledger > earlier.Ledger:
		v.AdvanceTime = v.firstAnswerTime
	default:
		v.AdvanceTime = earlier.Time
		if earlier.Time.After(v.firstAnswerTime) { // The earlier leader's clock was ahead.
			v.AdvanceTime = v.firstAnswerTime
		}
		return Advance{max(earlier.Ledger, v.Latest.Ledger), v.AdvanceTime}
	}
	return Advance{v.Latest.Ledger, v.AdvanceTime}
}

// getElapsed returns the time from start to end. It also asks the wall clock, since the monotonic one stops while a machine is suspended.
func getElapsed(start, end time.Time) time.Duration {
	return max(end.Sub(start), end.Round(0).Sub(start.Round(0)))
}

// ListProblems returns the failure or the doubt of the last poll, if there is one.
// It judges as of readTime, since the network is not to blame for a view that a blocked leader has not renewed.
func (v *View) ListProblems() []protocol.Problem {
	problem := protocol.Problem{Party: protocol.PartyTrust}
	switch doubt := v.DescribeDoubt(v.readTime); {
	case v.Err != nil:
		problem.Time = v.errorTime
		problem.Message = v.Err.Error()
	case v.Unhealthy != nil:
		problem.Time = v.unhealthyTime
		problem.Message = v.Unhealthy.Error()
	case v.WasPolled && doubt != "":
		problem.Time = cmp.Or(v.AdvanceTime, v.AnswerTime)
		problem.Message = doubt
	default:
		return nil
	}
	return []protocol.Problem{problem}
}

// SetRefusal records that the leader has refused a later view because of err.
func (v *View) SetRefusal(now time.Time, err error) {
	if v.Err == nil {
		v.errorTime = now
	}
	v.WasPolled = true
	v.Err = err
}
