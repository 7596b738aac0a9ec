package coordinator

import (
	"fmt"
	"time"

	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
)

// getTarget returns the ledger that the node is syncing to.
func (l *leader) getTarget() chain.Sequence {
	return max(l.findLastSyncable(max(l.prefix.Anchors.GetHighest(), l.tip.Latest.Ledger)), l.reported.Ledger, l.options.ContentDigest.Ledger)
}

// findLastSyncable returns the highest ledger up to limit at which the engine can end a segment.
func (l *leader) findLastSyncable(limit chain.Sequence) chain.Sequence {
	if engine.ComputesState(l.identity.Engine) {
		return limit
	}
	return limit.LastCheckpoint()
}

// findFinalTarget returns the ledger at which the trusted hashes end the sync. isFinal is false with a
// network, also if a command has removed the configured one, since another command can restore that.
func (l *leader) findFinalTarget() (target chain.Sequence, isFinal bool) {
	target = max(l.findLastSyncable(l.prefix.Anchors.GetHighest()), l.prefix.Floor.Ledger)
	return target, l.network == nil && len(l.options.NetworkURLs) == 0
}

// checkTargetIsSyncable refuses trusted hashes with which the engine can sync no ledger.
func (l *leader) checkTargetIsSyncable() error {
	highest := l.prefix.Anchors.GetHighest()
	if target, isFinal := l.findFinalTarget(); !isFinal || target > 0 || highest == 0 {
		return nil
	}
	return &FlagError{&ConfigurationError{fmt.Errorf("the highest trusted hash is that of ledger %d, "+
		"but --engine %s syncs only whole checkpoints; add a --trusted-hash at or above ledger %d, or a --network",
		highest, l.identity.Engine, highest.Checkpoint())}}
}

// checkContentDigest finds the node's content digest at the configured ledger, once that is stitched.
// Cloned meta was checked before it was stored, so the cause of a difference is a wrong argument or data of an earlier run.
func (l *leader) checkContentDigest(now time.Time) error {
	if !l.prefix.AwaitsContentDigest() {
		return nil
	}
	ledger := l.options.ContentDigest.Ledger
	if l.prefix.Stitcher.GetWatermark().Ledger < ledger {
		return l.checkDigestIsReachable()
	}
	isKnown, err := l.prefix.CompareContentDigest(ledger == l.getTarget() && l.network == nil)
	if err != nil {
		return &ConfigurationError{err}
	}
	if isKnown || now.Sub(l.digestRequestTime) <= timers.ReplyTimeout {
		return nil
	}
	if isSent := l.stores.RequestRunningDigest(ledger); isSent {
		l.digestRequestTime = now
	}
	return nil
}

// checkDigestIsReachable refuses a content digest above every trusted hash, which the node would never compare.
func (l *leader) checkDigestIsReachable() error {
	ledger := l.options.ContentDigest.Ledger
	end, isFinal := l.findFinalTarget()
	if ledger <= end || !isFinal {
		return nil
	}
	return &FlagError{&ConfigurationError{fmt.Errorf("--content-digest is at ledger %d, but the trusted hashes end the sync at ledger %d; "+
		"add a --trusted-hash at or above ledger %[1]d, such as the one that backup printed, or a --network", ledger, end)}}
}
