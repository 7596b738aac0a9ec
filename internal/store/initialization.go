package store

import (
	"errors"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/storage/vfs"
)

// deferInitialization returns nil if err, the error of acceptIdentity, is a disk error of a store without
// segments. The session then stays open, so that the leader reports that error, while openOnCommit tries again.
func (s *session) deferInitialization(err error) error {
	if errors.Is(err, nodestate.ErrOtherNode) || errors.Is(err, vfs.ErrBlocked) {
		return err
	}
	if s.countSegmentBytes() > 0 {
		return err // The leader would count the segments of a connected store as copies.
	}
	s.hasInitializationFailure.Store(true)
	s.requestReport()
	return nil
}

// checkInitialization ends a session whose commands were discarded once the segments are open, so that the leader sends its state again.
func (s *session) checkInitialization() error {
	if s.segments.Load() == nil {
		return nil
	}
	return errors.New("the directory is initialized after a disk error, so the store reconnects")
}
