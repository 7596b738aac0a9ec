package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// GroupMember is what a store needs of consensus.Member.
type GroupMember interface {
	reader.Group
	RegisterHandler(mux *http.ServeMux)
	Run(ctx context.Context) error
	GetStatus() (consensus.Status, <-chan struct{})
}

func (s *server) newMember() GroupMember {
	options := consensus.Options{
		NodeID: s.options.NodeID, Role: consensus.RoleStore, Name: s.options.Name, Address: s.options.Address, Zone: s.options.Zone,
		Coordinators: s.options.Coordinators, Credentials: s.options.Credentials, Logger: s.logger,
		State: s.initial.Consensus, Save: s.saveState,
	}
	if s.options.NewMember != nil {
		return s.options.NewMember(options)
	}
	return consensus.New(options)
}

func (s *server) saveState(state consensus.State) error {
	err := s.directory.SaveState(state)
	s.hasRecordFailure.Store(err != nil)
	s.reportDiskError(err)
	return err
}

// getCommittedRecord returns nil until the store has joined the consensus.
func (s *server) getCommittedRecord() *protocol.Record {
	status, _ := s.member.GetStatus()
	return status.Record
}

// followRecord passes each committed record to the reader until ctx ends. It never waits for the disk.
func (s *server) followRecord(ctx context.Context) {
	var previous *protocol.Record
	for {
		status, changed := s.member.GetStatus()
		if status.Record != previous {
			s.raiseEpoch(status.Record.Epoch)
			s.reader.ApplyRecord(status.Record)
			if previous == nil {
				close(s.hasRecord)
			}
			previous = status.Record
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// raiseEpoch records a committed epoch, and returns the highest one.
func (s *server) raiseEpoch(epoch uint64) uint64 {
	for {
		known := s.epoch.Load()
		if known >= epoch || s.epoch.CompareAndSwap(known, epoch) {
			return max(known, epoch)
		}
	}
}

// checkLeader returns an error unless the store may obey command.
func (s *server) checkLeader(ctx context.Context, command *protocol.StoreCommand) error {
	// A store that has just started knows no epoch, so it removes no segment before it has caught up.
	if !command.Requests.Removals.IsEmpty() {
		select {
		case <-s.hasRecord:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(joinTimeout):
			return errors.New("the store removes no segment until it has joined the consensus")
		}
	}
	if highest := s.raiseEpoch(command.Epoch); command.Epoch < highest {
		return fmt.Errorf("stale epoch %d: this store has seen epoch %d", command.Epoch, highest)
	}
	return nil
}

// openOnCommit opens the segments once the record has an identity, so that a store with an empty disk needs no coordinator to answer.
// It returns an error if the directory holds another chain, and otherwise nil when the segments are open or ctx ends.
func (s *server) openOnCommit(ctx context.Context) error {
	for {
		status, changed := s.member.GetStatus()
		var retry <-chan time.Time
		if status.Record != nil && status.Record.Identity != (protocol.Identity{}) {
			err := s.acceptIdentity(status.Record.Identity)
			if err == nil || errors.Is(err, nodestate.ErrOtherNode) {
				return err
			}
			changed, retry = nil, time.After(recheckInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-retry:
		}
	}
}

// acceptIdentity persists the committed identity of the node's data, or compares it with that of the directory, and opens the segments.
func (s *server) acceptIdentity(identity protocol.Identity) error {
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	var mismatch error
	if stored := s.directory.GetSnapshot().Chain; stored != nil {
		mismatch = identity.CheckMatch(*stored)
	} else {
		mismatch = segmentstore.CheckAnySegment(s.getSegmentOptions(identity))
	}
	if errors.Is(mismatch, segmentstore.ErrUnchecked) {
		s.reportDiskError(mismatch)
		return mismatch
	}
	if mismatch != nil {
		return fmt.Errorf("%w: %w", nodestate.ErrOtherNode, mismatch)
	}
	if s.segments.Load() != nil {
		return nil
	}
	err := s.directory.SaveChain(identity)
	if err == nil {
		err = s.openSegments(identity)
	}
	s.reportDiskError(err)
	return err
}

func (s *server) getSegmentOptions(identity protocol.Identity) segmentstore.Options {
	return segmentstore.Options{
		FS: s.options.FS, Directory: s.options.Directory, Identity: identity, NodeID: s.options.NodeID,
		Watermark: s.initial.Consensus.Record.Watermark, Committed: s.initial.Committed,
		Digests: s.digests, CheckMemoryBytes: s.options.RequestMemoryBytes,
		History: &nodeHistory{server: s}, ReportProblem: s.reportProblem, ProveMerges: s.newMergeProver(),
	}
}

func (s *server) openSegments(identity protocol.Identity) error {
	startTime := time.Now()
	segments, err := segmentstore.Open(s.getSegmentOptions(identity))
	if err != nil {
		return err
	}
	s.hasSetAside.Store(true) // Open may have.
	s.converter = segmentstore.NewConverter(segments)
	s.reader.SetSegments(segments)
	s.segments.Store(segments)
	close(s.hasIdentity)
	s.background.Go(func() { segments.PreloadIndex(s.ctx, machine.GetMemoryBytes()/preloadDivisor) })
	segmentCount, storedBytes := segments.GetUsage()
	s.logger.Info("store opened", "directory", s.options.Directory, "segments", segmentCount, "bytes", storedBytes,
		"duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// countSegmentBytes returns the size of the segment files, which need not be open.
func (s *server) countSegmentBytes() (segmentBytes uint64) {
	for _, file := range segmentstore.ListSegmentFiles(s.options.FS, s.options.Directory) {
		segmentBytes += uint64(file.SizeBytes)
	}
	return segmentBytes
}
