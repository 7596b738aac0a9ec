package coordinator

import (
	"cmp"
	"fmt"

	"ledgersync/internal/coordinator/discovery"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

var errSegmentSizeChanged = fmt.Errorf("%w: the stores or backups have another segment size than the assumed one", errRestart)

// selectIdentity returns the record's identity, or the configured part of a new node's. It refuses options that contradict the record.
func selectIdentity(record *protocol.Record, options *Options) (protocol.Identity, error) {
	identity := protocol.Identity{
		FormatVersion: protocol.FormatVersion, Engine: options.Engine, Passphrase: options.Passphrase, SegmentSize: options.SegmentSize,
	}
	stored := record.Identity
	if stored == (protocol.Identity{}) {
		return identity, nil
	}
	identity = completeIdentity(identity, stored.Passphrase, stored.SegmentSize)
	if err := identity.CheckMatch(stored); err != nil {
		return identity, newMismatchError(err)
	}
	return identity, nil
}

// completeIdentity returns identity with passphrase and size in place of those that it lacks.
func completeIdentity(identity protocol.Identity, passphrase string, size chain.SegmentSize) protocol.Identity {
	identity.Passphrase = cmp.Or(identity.Passphrase, passphrase)
	identity.SegmentSize = cmp.Or(identity.SegmentSize, size)
	return identity
}

// isIdentityFound reports whether the identity is complete, and has the segment size with which this leadership was built.
func (l *leader) isIdentityFound() bool {
	return l.identity.Passphrase != "" && l.identity.SegmentSize == l.prefix.Size
}

// updateIdentity searches for what the record, the configuration and the stores have not given.
func (l *leader) updateIdentity() error {
	if err := l.survey.GetIntervalError(); err != nil && l.prefix.Floor.Ledger == 0 {
		return &ConfigurationError{err}
	}
	// A store that has lost only its record still knows the identity.
	if !l.hasIdentity() && !l.isWorking {
		return nil
	}
	if l.identity.Passphrase == "" || l.identity.SegmentSize == 0 {
		outcome := l.updateSearch()
		l.identity = completeIdentity(l.identity, outcome.Passphrase, outcome.SegmentSize)
		l.identityFailure = outcome.Failure
	}
	if l.identity.Passphrase == "" {
		if l.identityFailure.IsFinal {
			return &ConfigurationError{l.identityFailure.Err}
		}
		return nil
	}
	if l.network != nil {
		l.network.Client.RequirePassphrase(l.identity.Passphrase)
	}
	if l.identity.SegmentSize == 0 {
		return nil
	}
	if l.search != nil {
		l.search.Stop()
		l.search = nil
		l.identityFailure = discovery.Failure{}
	}
	if !l.isIdentityFound() {
		l.restart.identity = l.identity
		return errSegmentSizeChanged
	}
	return nil
}

// updateSearch starts the search if it does not run, and gives it the present sources.
func (l *leader) updateSearch() discovery.Outcome {
	input := discovery.Input{Settings: l.nodeSettings}
	input.StoreAddresses = l.stores.ListAddresses()
	input.VerifiedCheckpoint = l.survey.FindTrustedCheckpoint()
	if l.search == nil {
		options := &l.options
		l.search = discovery.Start(l.ctx, &l.background, discovery.Options{
			Passphrase: l.identity.Passphrase, SegmentSize: cmp.Or(l.identity.SegmentSize, options.SourceSegmentSize),
			TrustedHashes: options.TrustedHashes, CloneSources: options.CloneSources, Directory: options.Directory,
			Credentials: options.Credentials, Pool: l.survey.GetPool(), Relays: l.relays.List(), Changed: l.wakeStep,
		}, input)
	}
	return l.search.Update(input)
}

// hasIdentity reports whether the identity is committed.
func (l *leader) hasIdentity() bool { return l.record.Identity != protocol.Identity{} }
