package worker

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestSegmentsDoNotDependOnChunkBoundaries(t *testing.T) {
	t.Parallel()
	for _, engineName := range []string{engine.NameReplay, engine.NameNone} {
		t.Run(engineName, func(t *testing.T) {
			f := newFixture(t, 575)
			f.settings.Identity.Engine = engineName
			f.startWorker()
			requireEqual(t, "uploaded", 575, f.waitForResult(f.assignReplay(1, 575), protocol.OutcomeDone).Uploaded)
			requireEqual(t, "segments", makeRanges(1, 127, 128, 255, 256, 383, 384, 511, 512, 575), f.stores[0].listRanges())
			expected := f.stores[0].takeSegments()
			for _, id := range []protocol.LeaseID{f.assignReplay(384, 575), f.assignReplay(128, 383), f.assignReplay(1, 127)} {
				f.waitForResult(id, protocol.OutcomeDone)
			}
			requireEqual(t, "segments are identical", true, maps.EqualFunc(expected, f.stores[0].takeSegments(), bytes.Equal))
		})
	}
}

func TestRetainedSessionNeedsNoSnapshot(t *testing.T) {
	f := newFixture(t, 383)
	f.removeFile(archive.CategoryHistory, 255)
	f.startWorker()
	f.assignReplay(1, 255)
	report := f.waitForReport("the lease ends", func(report *protocol.WorkerReport) bool { return len(report.Results) > 0 })
	requireEqual(t, "RetainedLedger", 255, report.RetainedLedger)
	requireEqual(t, "VerifiedCheckpoint", 255, report.VerifiedCheckpoint)
	f.waitForResult(f.assignReplay(256, 383), protocol.OutcomeDone)
}

func TestShortenedLeaseStopsAtASegmentBoundary(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ last, expected chain.Sequence }{"ahead": {383, 383}, "passed": {127, 255}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 639)
			release := f.holdFile(archive.CategoryTransactions, 255)
			f.startWorker()
			id := f.assignReplay(1, 639)
			f.waitForProgress(id, func(progress protocol.LeaseProgress) bool { return progress.Replayed == 191 })
			update := &protocol.WorkerCommand{Leases: []protocol.Lease{{ID: id, Kind: protocol.LeaseReplay, Range: chain.Range{First: 1, Last: test.last}}}}
			f.commands <- update
			f.waitForProgress(id, func(progress protocol.LeaseProgress) bool { return progress.Range.Last == test.last })
			release()
			requireEqual(t, "uploaded", test.expected, f.waitForResult(id, protocol.OutcomeDone).Uploaded)
			f.commands <- update // crosses the result, and must not start the lease again
			f.waitForResult(f.assignReplay(1, 127), protocol.OutcomeDone)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			resultCount := 0
			for _, report := range f.reports {
				resultCount += len(report.Results)
			}
			requireEqual(t, "results", 2, resultCount)
		})
	}
}

func TestMissingInputEndsWithAShortSegment(t *testing.T) {
	f := newFixture(t, 383)
	path := f.removeFile(archive.CategoryTransactions, 255)
	f.startWorker()
	result := f.waitForResult(f.assignReplay(1, 383), protocol.OutcomeNoGoodCopy)
	requireEqual(t, "path", path, result.File.Path)
	requireEqual(t, "uploaded", 191, result.Uploaded)
	requireEqual(t, "segments", makeRanges(1, 127, 128, 191), f.stores[0].listRanges())

	retry := protocol.Lease{Kind: protocol.LeaseReplay, Range: chain.Range{First: 128, Last: 383}, RetryCheckpoint: 255}
	requireEqual(t, "path", path, f.waitForResult(f.assignLease(retry), protocol.OutcomeNoGoodCopy).File.Path)
	requireEqual(t, "state file requests", 0, f.countRequests("history/"))
}

func TestMissingSnapshotIsReportedAsSuch(t *testing.T) {
	t.Parallel()
	for _, category := range []archive.Category{archive.CategoryHistory, archive.CategoryLedger} {
		t.Run(string(category), func(t *testing.T) {
			f := newFixture(t, 255)
			path := f.removeFile(category, 127)
			f.startWorker()
			requireEqual(t, "path", path, f.waitForResult(f.assignReplay(128, 255), protocol.OutcomeBadSnapshot).File.Path)
		})
	}
}

// failingEngine fails with err at a ledger.
type failingEngine struct {
	engine.Engine
	engine.Session
	ledger chain.Sequence
	err    error
}

func (e failingEngine) Open(ctx context.Context, start *chain.Ledger) (_ engine.Session, err error) {
	e.Session, err = e.Engine.Open(ctx, start)
	return e, err
}

func (e failingEngine) Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error) {
	index := slices.IndexFunc(input, func(ledger chain.Ledger) bool { return ledger.Sequence == e.ledger })
	if index < 0 {
		return e.Session.Advance(ctx, input, horizon)
	}
	batch, _ := e.Session.Advance(ctx, input[:index], horizon)
	return batch, e.err
}

func TestEngineFailureNamesTheResponsibleParty(t *testing.T) {
	t.Parallel()
	for outcome, err := range map[protocol.Outcome]error{
		protocol.OutcomeDiverged:    &engine.DivergenceError{Ledger: 150},
		protocol.OutcomeUnsupported: &engine.UnsupportedError{Ledger: 150},
		protocol.OutcomeLocalError:  &bucketlist.DiskError{Path: "bucket", Err: bucketlist.ErrDamaged},
	} {
		t.Run(string(outcome), func(t *testing.T) {
			f := newFixture(t, 255)
			f.options.WrapEngine = func(inner engine.Engine, _ func()) engine.Engine {
				return failingEngine{Engine: inner, ledger: 150, err: err}
			}
			f.startWorker()
			requireEqual(t, "ledger", 150, f.waitForResult(f.assignReplay(1, 255), outcome).Ledger)
			requireEqual(t, "segments", makeRanges(1, 127, 128, 149), f.stores[0].listRanges())
			if outcome == protocol.OutcomeLocalError {
				f.waitForProblem(protocol.PartyLocalDisk)
			}
		})
	}
}

func TestInvalidLeaseIsRefused(t *testing.T) {
	f := newFixture(t, 255)
	f.startWorker()
	for _, assignment := range []protocol.Lease{
		{Kind: protocol.LeaseReplay, Range: chain.Range{First: 64, Last: 255}},
		{Kind: protocol.LeaseReplay, Range: chain.Range{First: 65, Last: 127}},
		{Kind: protocol.LeaseReplay, Range: chain.Range{First: 128, Last: 127}},
		{Kind: protocol.LeaseReplay, Range: chain.Range{First: 1, Last: 127}, Anchors: f.anchors[1:]},
		{Kind: protocol.LeaseFollow, Range: chain.Range{First: 128}},
		{Kind: "other", Range: chain.Range{First: 1, Last: 127}},
	} {
		f.waitForResult(f.assignLease(assignment), protocol.OutcomeLocalError)
	}
}

func TestUploadFallsToTheNextStore(t *testing.T) {
	f := newFixture(t, 767)
	f.addStore()
	f.addStore()
	f.settings.Replicas = 2
	f.startWorker()
	f.waitForResult(f.assignReplay(1, 767), protocol.OutcomeDone)
	for index, store := range f.stores {
		var expected []chain.Range
		for segmentIndex := range 6 {
			if slices.Contains(protocol.RankStores(f.infos, uint64(segmentIndex))[:2], f.infos[index].Member) {
				expected = append(expected, f.settings.Identity.SegmentSize.Range(segmentIndex))
			}
		}
		requireEqual(t, "segments", expected, store.listRanges())
		store.takeSegments()
	}
	f.stores[1].setRefusal(storeclient.ErrDiskFull)
	f.waitForResult(f.assignReplay(1, 767), protocol.OutcomeDone)
	requireEqual(t, "segment counts", []int{6, 6}, []int{len(f.stores[0].listRanges()), len(f.stores[2].listRanges())})
}

func TestUploadWaitsForAStore(t *testing.T) {
	f := newFixture(t, 255)
	f.stores[0].setRefusal(storeclient.ErrDiskFull)
	f.startWorker()
	id := f.assignReplay(1, 255)
	f.waitForProblem(protocol.PartyCluster)
	f.waitForProgress(id, func(progress protocol.LeaseProgress) bool { return progress.Replayed == 255 && progress.Uploaded == 0 })
	f.stores[0].setRefusal(nil)
	requireEqual(t, "uploaded", 255, f.waitForResult(id, protocol.OutcomeDone).Uploaded)

	f.stores[0].setRefusal(storeclient.ErrConflict)
	result := f.waitForResult(f.assignReplay(1, 255), protocol.OutcomeLocalError)
	requireEqual(t, "uploaded", 0, result.Uploaded)
	requireEqual(t, "party", protocol.PartyReplay, result.Party)
}

func TestFullDiskDelaysTheLease(t *testing.T) {
	f := newFixture(t, 255)
	disk := memfs.New()
	disk.SetCapacity(1)
	f.fs, f.memory.spool = disk, newByteBudget(0)
	f.startWorker()
	id := f.assignReplay(1, 255)
	f.waitForProblem(protocol.PartyLocalDisk)
	disk.SetCapacity(1 << 30)
	requireEqual(t, "uploaded", 255, f.waitForResult(id, protocol.OutcomeDone).Uploaded)
	requireEqual(t, "open files", 0, disk.GetOpenFileCount())
}

func TestTinyBudgetsDoNotDeadlock(t *testing.T) {
	f := newFixture(t, 1023)
	f.memory.input, f.memory.batches, f.memory.spool = newByteBudget(2), newByteBudget(1), newByteBudget(spoolBlockBytes)
	f.memory.advanceBytes, f.memory.workingSets = 8<<10, newByteBudget(1)
	f.startWorker()
	for _, id := range []protocol.LeaseID{f.assignReplay(1, 511), f.assignReplay(512, 1023)} {
		f.waitForResult(id, protocol.OutcomeDone)
	}
	requireEqual(t, "segment count", 8, len(f.stores[0].listRanges()))
}
