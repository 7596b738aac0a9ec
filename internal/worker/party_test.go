package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestWrappedErrorKeepsItsParty(t *testing.T) {
	for cause, expected := range map[error]protocol.Party{
		&fs.PathError{Op: "write", Err: syscall.EIO}:        protocol.PartyLocalDisk,
		&bucketlist.DiskError{Err: bucketlist.ErrDamaged}:   protocol.PartyLocalDisk,
		storeclient.ErrInvalidSegment:                       protocol.PartyLocalDisk,
		storeclient.ErrConflict:                             protocol.PartyReplay,
		storeclient.ErrMirrorsUnavailable:                   protocol.PartyMirror,
		bucketlist.ErrDeepUnavailable:                       protocol.PartyCluster,
		errors.New("unknown lease kind"):                    protocol.PartyCluster,
		partyError{errors.New("fork"), protocol.PartyTrust}: protocol.PartyTrust,
	} {
		requireEqual(t, cause.Error(), expected, findParty(fmt.Errorf("lease: %w", errors.Join(cause))))
	}
}
