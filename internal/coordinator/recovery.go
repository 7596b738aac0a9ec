package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// errColdStart ends a leadership whose view of the sources of trust may predate the watermarks that a cold start has missed.
var errColdStart = fmt.Errorf("%w: a cold start needs a target that is read after it", errRestart)

// recoveryState is a leadership's progress in ending protocol.Record.RecoveryGeneration.
type recoveryState struct {
	// generation is that of the record at the start of the leadership, which has read nothing earlier.
	generation uint64
	// readings is nil until the leadership knows the network's passphrase. tips is its latest result.
	readings *networktip.Readings
	tips     []networktip.Reading
	// target is the first one that the leadership has read from every source of trust. It is valid if hasTarget is true.
	target    chain.Sequence
	hasTarget bool
}

// updateRecovery reads the target of the record's recovery, which is the highest tip of all sources of trust.
// No timeout replaces the answer of an endpoint, since that may be the only one that does not lag.
func (l *leader) updateRecovery() error {
	r := &l.recovery
	switch l.record.RecoveryGeneration {
	case 0:
		r.stopReadings()
		return nil
	case r.generation:
	default:
		return errColdStart
	}
	if l.identity.Passphrase == "" {
		return nil
	}
	if urls := l.listRecoveryEndpoints(); r.readings == nil || !slices.Equal(urls, r.readings.URLs) {
		r.stopReadings()
		readings, err := networktip.StartReadings(l.ctx, &l.background, l.relays, urls, l.identity.Passphrase, l.wakeStep)
		if err != nil {
			return &ConfigurationError{err}
		}
		r.readings = readings
	}
	r.tips = r.readings.List(l.prefix.Anchors.Check)
	target := l.getRecoveryTarget()
	for _, reading := range r.tips {
		if reading.Err != nil {
			r.hasTarget = false
			return nil
		}
		target = max(target, l.findLastSyncable(reading.Tip.Ledger))
	}
	if !r.hasTarget || target < r.target { // A tip of another chain is withdrawn.
		r.target = target
	}
	r.hasTarget = true
	return nil
}

func (r *recoveryState) stopReadings() {
	if r.readings != nil {
		r.readings.Stop()
	}
	*r = recoveryState{generation: r.generation}
}

// listRecoveryEndpoints includes the configured endpoints, since the settings may be as old as the watermark until a command renews them.
func (l *leader) listRecoveryEndpoints() []string {
	urls := slices.Clone(l.record.Settings.NetworkURLs)
	if l.record.NetworkGeneration != l.record.RecoveryGeneration {
		urls = append(urls, l.options.NetworkURLs...)
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

// getRecoveryTarget prefers the configured hashes to the saved anchors, so that a lower hash ends the recovery of a halted sync.
func (l *leader) getRecoveryTarget() chain.Sequence {
	hashes := l.options.TrustedHashes
	if len(hashes) == 0 {
		return l.getTarget()
	}
	return l.findLastSyncable(max(hashes[len(hashes)-1].Ledger, l.tip.Latest.Ledger))
}

// findEndedRecovery returns the record's RecoveryGeneration if the watermark has reached its target, and otherwise 0.
func (l *leader) findEndedRecovery() uint64 {
	if r := &l.recovery; r.hasTarget && l.record.Watermark.Ledger >= r.target {
		return l.record.RecoveryGeneration
	}
	return 0
}

// awaitRecovery gives a short recovery the time to end, so that a request after a restart is not refused needlessly.
func (l *leader) awaitRecovery(ctx context.Context) {
	status, changed := l.member.GetStatus()
	if !status.Record.IsWatermarkWithheld() {
		return
	}
	for timeout := time.After(reportableWait); status.Record.IsWatermarkWithheld(); status, changed = l.member.GetStatus() {
		select {
		case <-changed:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// checkRecovery returns a refusal if the record of a linearizable read withholds its watermark.
// The adopted record must not decide: it may have ended the recovery before a step has raised the reported watermark.
func (l *leader) checkRecovery(record *protocol.Record) error {
	if !record.IsWatermarkWithheld() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	refusal := &transport.RefusedError{Reason: l.appendProgress(l.describeRecovery(time.Now()))}
	if halt := l.condition.GetHalt(l.reported.Ledger); halt != nil && l.condition.State.NeedsRepair(halt) {
		refusal.Halt = &protocol.HaltSummary{Cause: halt.Cause, Settled: halt.Settled}
	}
	return refusal
}

// getAdminStatus serves protocol.GetAdminStatusProcedure.
func (l *leader) getAdminStatus(ctx context.Context, _ *protocol.Empty) (*protocol.AdminStatus, error) {
	record, err := l.awaitState(ctx, l.getReportable())
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.buildStatus()
	reply := &protocol.AdminStatus{
		Status: status, IsWatermarkWithheld: record.IsWatermarkWithheld(),
		Anchor: chain.Anchor{Ledger: status.Watermark, Hash: status.HeaderHash},
	}
	if reply.IsWatermarkWithheld {
		reply.Status = &protocol.Status{
			Identity: status.Identity, Replicas: status.Replicas, Following: status.Following, Mirrors: status.Mirrors,
			Stores: status.Stores, Voters: status.Voters, Halt: status.Halt, UnavailableRanges: status.UnavailableRanges,
			Progress: protocol.Progress{SegmentsUnderReplicated: status.Progress.SegmentsUnderReplicated},
		}
	}
	return reply, nil
}

// describeRecovery returns why the watermark is withheld, and what delays its progress.
func (l *leader) describeRecovery(now time.Time) string {
	cause := protocol.WithheldCause
	if endpoints := l.describeAwaitedEndpoints(); endpoints != "" {
		cause += ". Also, " + endpoints
	}
	if l.record.MinWatermark > l.getTarget() {
		cause += fmt.Sprintf(". Also, a member has the watermark %d, which no source of trust reaches; "+
			"configure a trusted hash at or above that ledger, or set a network that has it", l.record.MinWatermark)
	}
	if halt := l.condition.GetHalt(l.reported.Ledger); halt != nil {
		return cause + ". Also, the sync is halted: " + halt.Message
	}
	if problems, _ := l.listProblems(now, l.nodeSettings.Mirrors); len(problems) > 0 {
		cause += ". Also, " + problems[0].Message
	}
	return cause
}

// describeAwaitedEndpoints names the endpoints that keep the recovery from ending, and the command that ends the wait. It may return "".
func (l *leader) describeAwaitedEndpoints() string {
	var causes []string
	for _, reading := range l.recovery.tips {
		isFollowed := slices.Contains(l.nodeSettings.NetworkURLs, reading.URL)
		switch {
		case reading.Err != nil:
			causes = append(causes, fmt.Sprintf("it needs the tip of network %s (%v)", reading.Name, reading.Err))
		case !isFollowed && l.findLastSyncable(reading.Tip.Ledger) > l.getTarget():
			causes = append(causes, fmt.Sprintf("network %s has ledger %d, and is in the configuration of %s but not in the node's settings",
				reading.Name, reading.Tip.Ledger, l.options.Name))
		}
	}
	if len(causes) == 0 {
		return ""
	}
	remedy := "run 'ledgersync settings set network=URL' with each endpoint that is current"
	if l.options.isRunBySync() {
		remedy = "restart sync with --network for each endpoint that is current"
	}
	return strings.Join(causes, "; ") + "; to end the wait, " + remedy
}
