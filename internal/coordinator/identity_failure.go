package coordinator

import (
	"math"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/wire/protocol"
)

// identityFailure is why a new node lacks its passphrase or its segment size. It is zero unless an attempt has failed.
type identityFailure struct {
	err   error
	party protocol.Party
	// since is the start of the failed attempts.
	since time.Time
	// block is set if a file has no good copy.
	block *scheduler.Block
}

// getIdentityFailure returns the failure of the search for the passphrase, or once that has ended, for the segment size.
func (l *leader) getIdentityFailure() identityFailure {
	if l.finder != nil || !l.isSegmentSizeAssumed {
		return l.finder.getSearch().identityFailure
	}
	return l.backupSizeSearch.getFailure(l.nodeSettings.TransientTimeout)
}

// setRootFileBlock halts the sync for a file that belongs to no checkpoint, so that the publish grace does not apply.
func (f *identityFailure) setRootFileBlock(path string, answers []protocol.MirrorAnswer) {
	f.block = &scheduler.Block{
		Cause: protocol.OutcomeNoGoodCopy, Message: f.err.Error(), Since: f.since,
		File: &protocol.FileFailure{Path: path, Answers: answers, VerifiedCheckpoint: math.MaxUint32},
	}
}
