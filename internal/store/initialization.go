package store

import (
	"errors"
	"time"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// initializationFailure is the last failed attempt to write the first files of a new directory.
type initializationFailure struct {
	admission *protocol.StoreCommand
	time      time.Time
}

// deferInitialization returns nil if err, the error of applying admission, is a disk error of a new store.
// The session then stays open, so that the leader reports that error.
func (s *session) deferInitialization(admission *protocol.StoreCommand, err error) error {
	_, isRefused := errors.AsType[*transport.RefusedError](err)
	isNew := s.identity.Load() == nil || s.record.GetState().Record.Watermark.Ledger == 0 // A record may precede the settings.
	if isRefused || errors.Is(err, vfs.ErrBlocked) || !isNew {
		return err
	}
	if _, segmentBytes := s.describeDirectory(); segmentBytes > 0 {
		return err // The leader would count the segments of a connected store as copies.
	}
	s.initializationFailure.Store(&initializationFailure{admission: admission, time: time.Now()})
	s.requestReport()
	return nil
}

// retryInitialization discards command and repeats the admission, at most once per reportInterval. It ends the
// session after a success or if command revokes the admission, so that the leader sends its state again.
func (s *session) retryInitialization(failure *initializationFailure, command *protocol.StoreCommand) error {
	admission := failure.admission
	switch {
	case command.IsOtherNode || command.IsDisputed:
		return errors.New("the coordinator has revoked the admission of the uninitialized directory")
	case command.Settings != nil:
		admission = command
	case time.Since(failure.time) < reportInterval:
		return nil
	}
	if err := s.applyAdmission(admission); err != nil {
		return s.deferInitialization(admission, err)
	}
	return errors.New("the directory is initialized after a disk error, so the store reconnects")
}
