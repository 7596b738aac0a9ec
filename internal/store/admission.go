package store

import (
	"cmp"
	"fmt"
	"sync"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// A directory may be another node's, and only a leader can tell. Until one has admitted
// it, the store does not open its segments, so it neither serves nor upgrades nor moves them.

// openAdmittedDirectory opens the segments if the cluster has admitted the directory in an earlier run.
func (s *server) openAdmittedDirectory() error {
	identity, nodeID := s.identity.Load(), s.record.GetState().Record.NodeID
	if identity == nil {
		return nil
	}
	if !s.admission.IsAdmitted(nodeID) {
		s.logger.Info("the directory is served once a leader of this cluster has admitted it", "directory", s.options.Directory)
		return nil
	}
	return s.openSegments(*identity, nodeID)
}

// describeDirectory returns the hello from which a leader decides on the admission, and the size of the segment files.
func (s *server) describeDirectory() (hello *protocol.StoreHello, segmentBytes uint64) {
	var files []segmentstore.SegmentFile
	if segments := s.segments.Load(); segments != nil {
		files = segments.ListSegments()
	} else if s.identity.Load() != nil {
		files = segmentstore.ListSegmentFiles(s.options.FS, s.options.Directory)
	}
	for _, file := range files {
		segmentBytes += uint64(file.SizeBytes)
	}
	state, digests := s.record.GetState(), s.digests.ListDigests()
	hello = &protocol.StoreHello{
		Hello: protocol.NewHello(s.options.Name), Address: s.options.Address, Ledgers: listLedgerRuns(files),
		Digests: protocol.NewDigestSample(digests[:min(len(digests), (int(state.Record.Watermark.Ledger)+1)/chain.CheckpointLedgers)]),
	}
	hello.Identity, hello.HasAcceptedRecord = s.identity.Load(), s.record.HasAcceptedRecord()
	hello.WasAdmitted = s.wasAdmitted.Load()
	return hello, segmentBytes
}

// applyAdmission applies the leader's decision on the directory, if command has one.
func (s *server) applyAdmission(command *protocol.StoreCommand) error {
	switch {
	case command.IsOtherNode:
		s.isRefused = true
		nodeID := s.record.GetState().Record.NodeID
		s.reportDiskError(s.admissionWrite.run(func() error { return s.admission.RevokeAdmission(nodeID) }))
	case command.Settings != nil:
		if command.Publish == nil || !command.Publish.IsDuplicate { // A refused duplicate gets the settings too.
			s.wasAdmitted.Store(true)
		}
		if err := s.acceptIdentity(command.Settings.Identity, command.NodeID); err != nil {
			return err
		}
		s.isRefused = false
		nodeID := command.NodeID
		s.reportDiskError(s.admissionWrite.run(func() error { return s.admission.RecordAdmission(nodeID) }))
	}
	s.reader.SetForeign(s.isRefused || command.IsDisputed)
	if s.reader.CheckNode() != nil || s.segments.Load() != nil {
		s.receivedCommand.Notify()
	}
	return nil
}

// retriedWrite serializes writes, and keeps the latest one until it succeeds.
type retriedWrite struct {
	mutex   sync.Mutex
	pending func() error
}

// run replaces the pending write by write, unless that is nil, and attempts it.
func (w *retriedWrite) run(write func() error) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if write != nil {
		w.pending = write
	}
	if w.pending != nil {
		if err = w.pending(); err == nil {
			w.pending = nil
		}
	}
	return err
}

// acceptIdentity persists the identity of the cluster, or checks it against that of the directory, and opens the segments.
func (s *server) acceptIdentity(identity protocol.Identity, nodeID string) (err error) {
	stored := s.identity.Load()
	switch {
	case stored != nil:
		err = identity.CheckMatch(*stored)
	case identity.FormatVersion != protocol.FormatVersion:
		err = fmt.Errorf("this build writes format version %d, expected %d", protocol.FormatVersion, identity.FormatVersion)
	default:
		err = segmentstore.CheckAdoption(s.getSegmentOptions(identity, nodeID))
	}
	if err != nil {
		return &transport.RefusedError{Reason: fmt.Sprintf("the directory does not belong to this cluster: %v", err)}
	}
	if stored == nil {
		err = statefile.WriteIdentity(s.options.FS, s.options.Directory, identity)
	}
	if err == nil && s.segments.Load() == nil {
		s.identity.Store(&identity)
		err = s.openSegments(identity, nodeID)
	}
	s.reportDiskError(err)
	return err
}

func (s *server) getSegmentOptions(identity protocol.Identity, nodeID string) segmentstore.Options {
	record := s.record.GetState().Record
	return segmentstore.Options{
		FS: s.options.FS, Directory: s.options.Directory, Identity: identity, History: &nodeHistory{server: s}, ReportProblem: s.reportProblem,
		NodeID: nodeID, PreviousNodeID: cmp.Or(s.admission.GetNodeID(), nodeID), HasRecordedNodeID: record.NodeID != "",
		Watermark: record.Watermark, Digests: s.digests, CheckMemoryBytes: s.options.RequestMemoryBytes,
	}
}

func (s *server) openSegments(identity protocol.Identity, nodeID string) error {
	upgrade := &statefile.IdentityUpgrade{FS: s.options.FS, Directory: s.options.Directory}
	if err := upgrade.RaiseVersion(); err != nil && !vfs.IsDiskFull(err) {
		return err
	}
	options := s.getSegmentOptions(identity, nodeID)
	options.RaiseFormatVersion, options.ProveMerges = upgrade.RaiseVersion, s.newMergeProver()
	segments, err := segmentstore.Open(options)
	if err != nil {
		return err
	}
	s.hasSetAside.Store(true) // Open may have.
	s.reader.SetNodeID(nodeID)
	s.reader.SetSegments(segments)
	s.segments.Store(segments)
	close(s.hasIdentity)
	s.background.Go(func() { segments.PreloadIndex(s.ctx, machine.GetMemoryBytes()/preloadDivisor) })
	segmentCount, storedBytes := segments.GetUsage()
	s.logger.Info("store opened", "directory", s.options.Directory, "segments", segmentCount, "bytes", storedBytes)
	return nil
}
