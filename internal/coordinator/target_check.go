package coordinator

import (
	"fmt"

	"ledgersync/internal/stellar/chain"
)

// findFinalTarget returns the ledger at which the trusted hashes end the sync. isFinal is false with a
// network, also if a command has removed the configured one, since another command can restore that.
func (l *leader) findFinalTarget() (target chain.Sequence, isFinal bool) {
	target = max(l.findLastSyncable(l.prefix.anchors.GetHighest()), l.prefix.floor.Ledger)
	return target, l.network == nil && len(l.options.NetworkURLs) == 0
}

// checkTargetIsSyncable refuses trusted hashes with which the engine can sync no ledger.
func (l *leader) checkTargetIsSyncable() error {
	highest := l.prefix.anchors.GetHighest()
	if target, isFinal := l.findFinalTarget(); !isFinal || target > 0 || highest == 0 {
		return nil
	}
	return &FlagError{&ConfigurationError{fmt.Errorf("the highest trusted hash is that of ledger %d, but --engine %s syncs only whole checkpoints; "+
		"add a --trusted-hash at or above ledger %d, or a --network", highest, l.identity.Engine, highest.Checkpoint())}}
}
