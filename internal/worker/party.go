package worker

import (
	"errors"
	"io/fs"
	"os"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// partyError is an error whose type does not show the responsible party.
type partyError struct {
	error
	party protocol.Party
}

func (e partyError) Unwrap() error { return e.error }

// findParty returns who is responsible for err, which has ended a lease with protocol.OutcomeLocalError.
// Only an error of a file operation or of a local file's content names the disk.
func findParty(err error) protocol.Party {
	stated, isStated := errors.AsType[partyError](err)
	_, isDiskError := errors.AsType[*bucketlist.DiskError](err)
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	switch {
	case isStated:
		return stated.party
	case isDiskError, vfs.IsDiskFull(err), errors.Is(err, storeclient.ErrInvalidSegment):
		return protocol.PartyLocalDisk
	case errors.Is(err, storeclient.ErrConflict): // The leader reports the same conflict with this party.
		return protocol.PartyReplay
	case errors.Is(err, storeclient.ErrMirrorsUnavailable), getFileFailure(err) != nil:
		return protocol.PartyMirror
	case isPathError, isLinkError:
		return protocol.PartyLocalDisk
	}
	return protocol.PartyCluster
}
