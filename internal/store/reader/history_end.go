package reader

import (
	"context"
	"fmt"
	"time"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// closedLedgerTimeout is how long FindHistoryEnd waits for a ledger that the network has closed. It outlasts a follower's poll and commit.
	closedLedgerTimeout = 12 * protocol.HeartbeatInterval
	// closedLedgerPollInterval separates the atomic reads of the reported ledger during that wait.
	closedLedgerPollInterval = protocol.HeartbeatInterval / 50
)

// HistoryEnd says whether history ends at the watermark.
type HistoryEnd struct {
	Watermark chain.Watermark
	// Doubt is why history may continue above Watermark, or "". It holds no address.
	Doubt string
	// Gap names ledgers below Watermark without a connected copy, or is "". It is no doubt, since each read that needs them fails.
	Gap string
	// Target is the highest ledger that the node knows to be closed.
	Target chain.Sequence
	// The other fields describe the node, and prove nothing.
	IsFollowing, IsHalted, HasLeader bool
}

// FindHistoryEnd is the only function that decides whether history ends at the watermark. An empty Doubt means that the
// watermark covers every ledger that the node knew to be closed at the start of the call, and that its tip was recent then.
// It is linearizable, and fails only without a quorum.
func (r *Reader) FindHistoryEnd(ctx context.Context) (HistoryEnd, error) {
	record, err := r.readRecord(ctx)
	if err != nil {
		return HistoryEnd{}, err
	}
	evidence := r.fetchEvidence(ctx, record)
	end := HistoryEnd{
		Watermark: record.Watermark, Doubt: describeDoubt(&evidence), Target: max(evidence.Target, record.Stitched.Ledger),
		IsFollowing: evidence.Following, IsHalted: evidence.State == protocol.StateHalted, HasLeader: !r.isLeaderAbsent(),
	}
	if evidence.Watermark.Ledger > end.Watermark.Ledger {
		end.Watermark = evidence.Watermark
	}
	if evidence.HasOnlyGap {
		end.Gap = evidence.NotCurrent
	}
	if end.Doubt != "" || end.Watermark.Ledger >= end.Target {
		return end, nil
	}
	if end.Gap == "" { // A gap stops the watermark.
		if end.Watermark, err = r.waitForWatermark(ctx, end.Target); err != nil {
			return HistoryEnd{}, err
		}
	}
	if end.Watermark.Ledger < end.Target {
		end.Doubt = fmt.Sprintf("the watermark is %d, and the network has closed ledger %d", end.Watermark.Ledger, end.Target)
	}
	return end, nil
}

// describeDoubt returns why history may continue above the target of evidence, or "".
func describeDoubt(evidence *protocol.WatermarkReply) string {
	switch {
	case evidence.NotCurrent != "" && !evidence.HasOnlyGap:
		return evidence.NotCurrent
	case evidence.Watermark.Ledger == 0:
		return "no ledger is synced yet"
	case evidence.State != protocol.StateSynced && !evidence.HasOnlyGap:
		return fmt.Sprintf("state is %s, expected %s", evidence.State, protocol.StateSynced)
	}
	return ""
}

// fetchEvidence returns a condition that held during this call. One from the session may have waited in a buffer or behind a blocked
// write for any time, so it counts only if it is final. Otherwise the leader is asked.
func (r *Reader) fetchEvidence(ctx context.Context, record *protocol.Record) protocol.WatermarkReply {
	last := r.getLastCondition()
	if isFinal(&last, record) {
		return last
	}
	if !r.isLeaderAbsent() {
		resume := admission.Suspend(ctx)
		evidence, err := r.GetCondition(ctx)
		resume()
		if err == nil {
			return evidence
		}
	}
	return protocol.WatermarkReply{
		State: last.State, Target: last.Target, Following: len(record.Settings.NetworkURLs) > 0,
		NotCurrent: "no leading coordinator has confirmed the state of the node to this store",
	}
}

// isFinal reports whether condition says that the history of a node without a network ends at the watermark of record.
// It needs no clock: only a network or a new leader, with other trusted hashes, can raise the target, and record names both.
func isFinal(condition *protocol.WatermarkReply, record *protocol.Record) bool {
	if condition.Following || len(record.Settings.NetworkURLs) > 0 {
		return false
	}
	isOfRecord := condition.Epoch == record.Epoch && condition.Watermark == record.Watermark
	return isOfRecord && condition.Target <= record.Watermark.Ledger && describeDoubt(condition) == ""
}

// isLeaderAbsent reports whether the store has had no session for longer than a failover, so that a call would only time out.
func (r *Reader) isLeaderAbsent() bool {
	condition := r.condition.Load()
	return condition == nil || (!condition.endTime.IsZero() && time.Since(condition.endTime) > leaderTimeout)
}

// waitForWatermark returns the watermark once it has reached ledger, or after closedLedgerTimeout.
func (r *Reader) waitForWatermark(ctx context.Context, ledger chain.Sequence) (chain.Watermark, error) {
	waitContext, cancel := context.WithTimeout(ctx, closedLedgerTimeout+r.options.Group.GetLinkDelay())
	defer cancel()
	resume := admission.Suspend(ctx)
	for r.GetReportedLedger() < ledger && waitContext.Err() == nil {
		wait.Sleep(waitContext, closedLedgerPollInterval)
	}
	resume()
	reply, err := r.GetWatermark(ctx)
	return reply.Watermark, err
}
