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
	// catchUpPollInterval separates the calls to a leader that is catching up, by at most maxCatchUpLedgers.
	catchUpPollInterval = protocol.HeartbeatInterval / 5
	maxCatchUpLedgers   = 32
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
	evidence, err := r.fetchEvidence(ctx)
	deadline := time.Now().Add(closedLedgerTimeout + r.options.Group.GetLinkDelay())
	for err == nil && isLeaderCatchingUp(&evidence) && time.Now().Before(deadline) {
		resume := admission.Suspend(ctx)
		wait.Sleep(ctx, catchUpPollInterval)
		resume()
		evidence, err = r.fetchEvidence(ctx)
	}
	if err != nil {
		return HistoryEnd{}, err
	}
	syncable := max(evidence.Target, r.record.Load().Stitched.Ledger) // No wait brings the ledgers above it.
	end := HistoryEnd{
		Watermark: evidence.Watermark, Doubt: describeDoubt(&evidence), Target: max(syncable, evidence.GetHighestClosed()),
		IsFollowing: evidence.Following, IsHalted: evidence.State == protocol.StateHalted, HasLeader: !r.isLeaderAbsent(),
	}
	if evidence.HasOnlyGap {
		end.Gap = evidence.NotCurrent
	}
	if end.Doubt != "" || end.Watermark.Ledger >= end.Target {
		return end, nil
	}
	if end.Gap == "" { // A gap stops the watermark.
		if end.Watermark, err = r.waitForWatermark(ctx, syncable, deadline); err != nil {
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

// isLeaderCatchingUp reports whether the state is about to be synced. A new leader first needs a tip, and a watermark that equals it.
func isLeaderCatchingUp(evidence *protocol.WatermarkReply) bool {
	watermark := evidence.Watermark.Ledger
	if !evidence.Following || watermark == 0 || evidence.Target > watermark+maxCatchUpLedgers {
		return false
	}
	return evidence.State == protocol.StateStarting || (evidence.State == protocol.StateSyncing && evidence.NotCurrent == "")
}

// fetchEvidence returns a linearizable watermark, with a condition that held for it during this call. A condition from
// the session may have waited in a buffer or behind a blocked write for any time, so it counts only if it is final.
func (r *Reader) fetchEvidence(ctx context.Context) (protocol.WatermarkReply, error) {
	isLeaderAskedFirst := hasNetwork(r.record.Load()) // No condition is final then, and the leader reads the record itself.
	if isLeaderAskedFirst {
		if evidence, isAnswered := r.askLeader(ctx); isAnswered {
			return evidence, nil
		}
	}
	record, err := r.readRecord(ctx)
	if err != nil {
		return protocol.WatermarkReply{}, err
	}
	last := r.getLastCondition()
	if isFinal(&last, record) {
		return last, nil
	}
	if !isLeaderAskedFirst {
		if evidence, isAnswered := r.askLeader(ctx); isAnswered {
			return evidence, nil
		}
	}
	unconfirmed := protocol.WatermarkReply{
		Watermark: record.Watermark, Target: last.Target, Tip: last.Tip, Following: hasNetwork(record),
		NotCurrent: "no leading coordinator has confirmed the state of the node to this store",
	}
	if last.State == protocol.StateHalted {
		unconfirmed.State = last.State
	}
	return unconfirmed, nil
}

// askLeader drops the error of the call, which may hold addresses.
func (r *Reader) askLeader(ctx context.Context) (evidence protocol.WatermarkReply, isAnswered bool) {
	if r.isLeaderAbsent() {
		return evidence, false
	}
	defer admission.Suspend(ctx)()
	evidence, err := r.GetCondition(ctx)
	// A request that starts with the leader's pause times out before the leader counts as absent, so it also uses the remaining time.
	if endTime := r.condition.Load().endTime; err != nil && !endTime.IsZero() && !r.isLeaderAbsent() {
		retryContext, cancel := context.WithDeadline(ctx, endTime.Add(leaderTimeout))
		defer cancel()
		evidence, err = r.GetCondition(retryContext)
	}
	return evidence, err == nil
}

func hasNetwork(record *protocol.Record) bool { return len(record.Settings.NetworkURLs) > 0 }

// isFinal reports whether condition says that the history of a node without a network ends at the watermark of record.
// It needs no clock: only a network or a new leader, with other trusted hashes, can raise the target, and record names both.
func isFinal(condition *protocol.WatermarkReply, record *protocol.Record) bool {
	if condition.Following || hasNetwork(record) {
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

// waitForWatermark returns the watermark once it has reached ledger, or at deadline.
func (r *Reader) waitForWatermark(ctx context.Context, ledger chain.Sequence, deadline time.Time) (chain.Watermark, error) {
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	resume := admission.Suspend(ctx)
	for r.GetReportedLedger() < ledger && waitContext.Err() == nil {
		wait.Sleep(waitContext, closedLedgerPollInterval)
	}
	resume()
	reply, err := r.GetWatermark(ctx)
	return reply.Watermark, err
}
