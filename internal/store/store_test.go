package store_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestConcurrentDuplicateUploadsGiveOneSegment(t *testing.T) {
	runInBubble(t, testConcurrentDuplicateUploadsGiveOneSegment)
}

func testConcurrentDuplicateUploadsGiveOneSegment(t *testing.T) {
	source, registry := newChain(t, 1), prometheus.NewRegistry()
	options := newMemoryOptions("store")
	options.Registerer = registry
	s := newCluster(t).startStore(options)
	content := source.WriteSegment(t, segmentSize.Range(0))
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			if err := s.upload(content); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	view := s.waitForView("the size is reported", func(view *sessionView) bool {
		return view.lastReport.StoredBytes == uint64(len(content)) && len(view.receipts) == 1
	})
	if expected := &source.OpenSegment(t, segmentSize.Range(0)).Info().Receipt; !expected.Equal(view.receipts[expected.Range]) {
		t.Fatalf("receipt: expected %+v, actual %+v", expected, view.receipts)
	}
	if files := s.listFiles("segments"); len(files) != 1 {
		t.Fatalf("expected one file, actual %q", files)
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "ledgersync_store_segments" && family.GetMetric()[0].GetGauge().GetValue() == 1 {
			return
		}
	}
	t.Fatal("ledgersync_store_segments is not 1")
}

func TestBadUploadsAreRefusedWithDistinctErrors(t *testing.T) {
	runInBubble(t, testBadUploadsAreRefusedWithDistinctErrors)
}

func testBadUploadsAreRefusedWithDistinctErrors(t *testing.T) {
	source := newChain(t, 2)
	s := newCluster(t).startStore(newMemoryOptions("store"))
	s.uploadRanges(source, segmentSize.Range(0))
	intact := source.WriteSegment(t, segmentSize.Range(1))
	flipped := slices.Clone(intact)
	flipped[len(flipped)/2] ^= 1
	fork := segmenttest.NewChain(t, segmenttest.Parameters{Seed: 2, LedgerCount: 63})
	otherNetwork := *fork
	otherNetwork.NetworkID[0]++
	for name, testCase := range map[string]struct {
		content  []byte
		expected error
	}{
		"flipped bit":        {flipped, storeclient.ErrInvalidSegment},
		"truncated":          {intact[:len(intact)-1], storeclient.ErrInvalidSegment},
		"empty":              {nil, storeclient.ErrInvalidSegment},
		"large garbage":      {make([]byte, 16<<20), storeclient.ErrInvalidSegment},
		"other network":      {otherNetwork.WriteSegment(t, chain.Range{First: 1, Last: 5}), storeclient.ErrOtherIdentity},
		"other segment size": {source.WriteSegment(t, chain.Range{First: 1, Last: 127}), storeclient.ErrOtherIdentity},
		"different content":  {fork.WriteSegment(t, segmentSize.Range(0)), storeclient.ErrConflict},
	} {
		if actual := s.upload(testCase.content); !errors.Is(actual, testCase.expected) {
			t.Errorf("%s: expected %v, actual %v", name, testCase.expected, actual)
		}
	}
	view := s.waitForView("the conflict is reported", func(view *sessionView) bool { return slices.Equal(view.conflicts, []chain.Range{segmentSize.Range(0)}) })
	if files := s.listFiles("segments"); len(files) != 1 || len(view.receipts) != 1 || len(view.lastReport.Problems) != 0 {
		t.Fatalf("expected one segment and no problem, actual files %q, report %+v", files, view.lastReport)
	}
}

func TestInventoryAfterRestart(t *testing.T) {
	runInBubble(t, testInventoryAfterRestart)
}

func testInventoryAfterRestart(t *testing.T) {
	source, c := newChain(t, 6), newCluster(t)
	s := c.startStore(newMemoryOptions("store"))
	short := chain.Range{First: 130, Last: 140}
	s.uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1), short, segmentSize.Range(3), segmentSize.Range(4), segmentSize.Range(5))
	s.waitForView("every upload is reported", func(view *sessionView) bool { return len(view.receipts) == 6 })
	s.send(newDeleteCommand(t, source, segmentSize.Range(5), chain.Range{First: 130, Last: 131}))
	s.waitForSegments(segmentSize.Range(0), segmentSize.Range(1), short, segmentSize.Range(3), segmentSize.Range(4))
	s.stitch(source, segmentSize.Range(0), segmentSize.Range(1), segmentSize.Range(3), segmentSize.Range(4))
	s.stop()
	if openCount := s.options.FS.(*memfs.FS).GetOpenFileCount(); s.err != nil || openCount != 0 {
		t.Fatalf("Run returned %v and left %d files open", s.err, openCount)
	}
	c.mutex.Lock()
	c.receiptsFrom = segmentSize.Range(4).First
	c.mutex.Unlock()
	s = c.startStore(s.options)
	s.waitForSegments(short, segmentSize.Range(4))
	view := s.getView()
	if expected := []chain.Range{{First: 1, Last: 127}, segmentSize.Range(3)}; !slices.Equal(view.held, expected) || *view.hello.Identity != testIdentity {
		t.Fatalf("expected runs %v and the identity, actual %v and %+v", expected, view.held, view.hello)
	}
}

func TestCopyFallsBackToAnIntactSource(t *testing.T) {
	runInBubble(t, testCopyFallsBackToAnIntactSource)
}

func testCopyFallsBackToAnIntactSource(t *testing.T) {
	source, stores := newChain(t, 1), newCluster(t).startStores(4)
	ledgers := segmentSize.Range(0)
	stores[1].uploadRanges(source, ledgers)
	stores[2].uploadRanges(source, ledgers)
	flipBit(t, stores[1].options.FS, stores[1].listFiles("segments")[0], 5000)
	request := protocol.CopyRequest{Range: ledgers, Sources: []protocol.Member{stores[0].Member, stores[1].Member, stores[2].Member}}
	stores[3].requestCopies(request, request)
	stores[3].waitForSegments(ledgers)
	stores[1].waitForDiskProblem("segment 1..63 is damaged")
	stores[1].waitForSegments()
}

func TestFullDiskIsReportedAndRecovers(t *testing.T) {
	runInBubble(t, testFullDiskIsReportedAndRecovers)
}

func testFullDiskIsReportedAndRecovers(t *testing.T) {
	source := newChain(t, 2)
	s := newCluster(t).startStore(newMemoryOptions("store"))
	fileSystem := s.options.FS.(*memfs.FS)
	s.uploadRanges(source, segmentSize.Range(0))
	s.waitForRecord()
	fileSystem.SetCapacity(0)
	requireError(t, s.upload(source.WriteSegment(t, segmentSize.Range(1))), storeclient.ErrDiskFull)
	s.waitForDiskProblem("no space left in /store")
	s.waitForView("the disk is full", func(view *sessionView) bool { return view.lastReport.Disk.IsFull })
	// The watermark and reads need no space.
	s.applyState(protocol.StoreState{Digests: computeDigests(source)[:1]})
	s.cluster.commitWatermark(newWatermark(source, 63))
	s.waitForRecord()
	requireLedger(t, s, source, 63)

	fileSystem.SetCapacity(1 << 30)
	s.waitForView("the disk has space", func(view *sessionView) bool { return !view.lastReport.Disk.IsFull })
	s.uploadRanges(source, segmentSize.Range(1))
	s.waitForSegments(segmentSize.Range(0), segmentSize.Range(1))
}

// misreportingFS shows free space although writes fail, as under a quota.
type misreportingFS struct{ *memfs.FS }

func (misreportingFS) GetFreeBytes(string) (uint64, error) { return 1 << 40, nil }

func TestFailedWriteLeavesNothingPartial(t *testing.T) {
	runInBubble(t, testFailedWriteLeavesNothingPartial)
}

func testFailedWriteLeavesNothingPartial(t *testing.T) {
	options := newMemoryOptions("store")
	fileSystem := misreportingFS{memfs.New()}
	options.FS = fileSystem
	s := newCluster(t).startStore(options)
	fileSystem.SetCapacity(1000)
	content := newChain(t, 1).WriteSegment(t, segmentSize.Range(0))
	requireError(t, s.upload(content), storeclient.ErrDiskFull)
	if files := s.listFiles("segments"); len(files) != 0 {
		t.Fatalf("expected no file, actual %q", files)
	}
	fileSystem.SetCapacity(1 << 30)
	testutil.WaitUntilWithin(t, testTimeout, "an upload succeeds", func() bool { return s.upload(content) == nil })
}

// slowFS delays the sync of a file.
type slowFS struct {
	vfs.FS
	delay atomic.Int64
}

type slowFile struct {
	vfs.File
	delay time.Duration
}

func (f *slowFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return slowFile{file, time.Duration(f.delay.Load())}, err
}

func (f slowFile) Sync() error {
	time.Sleep(f.delay)
	return f.File.Sync()
}

func TestUploadToleratesASlowStoreButNotAPausedOne(t *testing.T) {
	runInBubble(t, testUploadToleratesASlowStoreButNotAPausedOne)
}

func testUploadToleratesASlowStoreButNotAPausedOne(t *testing.T) {
	options := newMemoryOptions("store")
	fileSystem := &slowFS{FS: options.FS}
	options.FS = fileSystem
	s := newCluster(t).startStore(options)
	content := newChain(t, 1).WriteSegment(t, segmentSize.Range(0))
	fileSystem.delay.Store(int64(storeclient.DefaultStallTimeout + time.Second))
	require.NoError(t, s.upload(content))
	s.host.setPaused(true)
	s.cluster.client.StallTimeout = 100 * time.Millisecond
	requireError(t, s.upload(content), storeclient.ErrStalled)
}

// brokenSource fails after a prefix, as a worker that dies in an upload.
type brokenSource struct{ prefix []byte }

func (s brokenSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= int64(len(s.prefix)) {
		return 0, io.ErrClosedPipe
	}
	return copy(buffer, s.prefix[offset:]), nil
}

func TestInterruptedUploadIsInvisible(t *testing.T) {
	runInBubble(t, testInterruptedUploadIsInvisible)
}

func testInterruptedUploadIsInvisible(t *testing.T) {
	s := newCluster(t).startStore(newMemoryOptions("store"))
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 2 << 20})
	content := source.WriteSegment(t, segmentSize.Range(0))
	if s.cluster.client.UploadSegment(context.Background(), s.Address, brokenSource{bytes.Clone(content[:len(content)-10])}, int64(len(content)), nil) == nil {
		t.Fatal("an incomplete upload succeeded")
	}
	s.stop()
	if files := s.listFiles("segments"); len(files) != 0 {
		t.Fatalf("expected no file, actual %q", files)
	}
}
