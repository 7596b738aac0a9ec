// Package discovery finds the network passphrase and the segment size of a new node from its sources.
// It knows nothing of the leader, which passes it values and commits its outcome.
package discovery

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Options is the part of the input that does not change during a search.
type Options struct {
	// Passphrase and SegmentSize are not searched if they are set.
	Passphrase  string
	SegmentSize chain.SegmentSize

	TrustedHashes []chain.Anchor // in ascending order
	CloneSources  []string
	// Directory receives temporary copies of a clone source's segments.
	Directory   string
	Credentials *transport.Credentials
	// Pool is given the mirrors of Input before each attempt.
	Pool   *mirror.Pool
	Relays []tip.Relay
	// Changed is notified after each attempt.
	Changed wait.Signal
}

// Input is what the next attempt uses. Its slices must not be modified afterwards.
type Input struct {
	Settings protocol.NodeSettings
	// StoreAddresses holds those of the connected stores, whose found segments can prove the passphrase.
	StoreAddresses []string
	// VerifiedCheckpoint is the highest checkpoint that a mirror is known to have published, or 0.
	VerifiedCheckpoint chain.Sequence
}

// Outcome is the state of a search. SegmentSize is 0 until Passphrase is known, and the search has ended once it is not.
type Outcome struct {
	Passphrase  string
	SegmentSize chain.SegmentSize
	Failure
}

// Failure is why the passphrase or the segment size is not known. It is zero unless an attempt has failed.
type Failure struct {
	Err   error
	Party protocol.Party
	// Since is the start of the failed attempts.
	Since time.Time
	// Block is set if a file has no good copy.
	Block *scheduler.BlockedRange
	// IsFinal is true if only a change of the configuration can end Err.
	IsFinal bool
}

// setRootFileBlock halts the sync for a file that belongs to no checkpoint, so that the publish grace does not apply.
func (f *Failure) setRootFileBlock(path string, answers []protocol.MirrorAnswer) {
	f.Block = &scheduler.BlockedRange{
		Cause: protocol.OutcomeNoGoodCopy, Message: f.Err.Error(), Since: f.Since,
		File: &protocol.FileFailure{Path: path, Answers: answers, VerifiedCheckpoint: math.MaxUint32},
	}
}

// Search repeats its attempts until it succeeds. Its methods must not be called concurrently.
type Search struct {
	options    Options
	ctx        context.Context
	stop       context.CancelFunc
	background *sync.WaitGroup
	finder     *passphraseFinder
	sizeSearch backupSizeSearch
}

// Start searches in goroutines of background, until ctx ends or Stop is called.
func Start(ctx context.Context, background *sync.WaitGroup, options Options, input Input) *Search {
	s := &Search{options: options, background: background, finder: newPassphraseFinder(options, input)}
	s.ctx, s.stop = context.WithCancel(ctx)
	if options.Passphrase == "" {
		background.Go(func() { s.finder.run(s.ctx) })
	}
	return s
}

// Stop ends the search without waiting for it.
func (s *Search) Stop() { s.stop() }

// Update gives input to the next attempt, and returns the latest outcome. It does not block.
func (s *Search) Update(input Input) Outcome {
	attempt := s.finder.update(input)
	passphrase, size := cmp.Or(s.options.Passphrase, attempt.passphrase), s.findSegmentSize(input.Settings.Mirrors)
	if passphrase == "" {
		return Outcome{Failure: attempt.Failure}
	}
	if size == 0 {
		return Outcome{Passphrase: passphrase, Failure: s.sizeSearch.getFailure(input.Settings.TransientTimeout)}
	}
	return Outcome{Passphrase: passphrase, SegmentSize: size}
}
