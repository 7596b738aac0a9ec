package segmentstore

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

func TestFilesCopiedBeforeOpenSurviveAPowerLoss(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	content, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	openStore := func(fileSystem vfs.FS) *Store {
		s, err := Open(Options{
			FS: fileSystem, Directory: testDirectory, ReportProblem: func(protocol.Problem) {},
			Identity: protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64},
		})
		require.NoError(t, err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	writeWithoutSync := func(fileSystem vfs.FS, path string, data []byte) {
		require.NoError(t, fileSystem.MkdirAll(filepath.Dir(path)))
		file, err := fileSystem.Create(path)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(data)
		require.NoError(t, err)
	}
	originalDisk, copyDisk := memfs.New(), memfs.New()
	for id, object := range objects {
		path := filepath.Join(testDirectory, "objects", fmt.Sprintf("%s-%d.bucket", id, len(object)))
		writeWithoutSync(originalDisk, path, object)
		writeWithoutSync(copyDisk, path, object)
	}
	original := openStore(originalDisk)
	require.NoError(t, original.Put(bytes.NewReader(content), 0))
	writeWithoutSync(copyDisk, original.files.getPath(original.table.findExact(source.GetRange())), content)
	openStore(copyDisk)

	s := openStore(copyDisk.Reboot(rand.New(rand.NewPCG(1, 1))))
	held := s.table.findExact(source.GetRange())
	if held == nil {
		t.Fatal("the copied segment is lost")
	}
	if _, err := s.validate(held, io.Discard); err != nil || len(objects) == 0 {
		t.Errorf("expected an intact segment with objects, actual %d objects and error %v", len(objects), err)
	}
	for id, object := range objects {
		if !s.Objects.HoldsObject(id) || s.Objects.GetObjectSize(id) != int64(len(object)) {
			t.Errorf("expected the intact object %s of %d bytes", id, len(object))
		}
	}
}

// syncCountingFS counts the syncs of files that were opened for reading.
type syncCountingFS struct {
	vfs.OS
	syncCount *atomic.Int32
}

type syncCountingFile struct {
	vfs.File
	syncCount *atomic.Int32
}

func (c syncCountingFS) Open(path string) (vfs.File, error) {
	file, err := c.OS.Open(path)
	return syncCountingFile{file, c.syncCount}, err
}

func (c syncCountingFile) Sync() error {
	c.syncCount.Add(1)
	return c.File.Sync()
}

func TestKnownSegmentThatWasJustWrittenIsSyncedAtOpen(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63})
	var syncCount atomic.Int32
	options := Options{
		FS: syncCountingFS{syncCount: &syncCount}, Directory: t.TempDir(), ReportProblem: func(protocol.Problem) {},
		Identity: protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64},
	}
	s, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, s.Put(bytes.NewReader(source.WriteSegment(t, source.GetRange())), 0))
	s.Close()
	syncCount.Store(0)
	s, err = Open(options)
	require.NoError(t, err)
	defer s.Close()
	if actual := syncCount.Load(); actual != 1 || s.hasUnknownOrigin(s.table.findExact(source.GetRange())) {
		t.Errorf("expected one sync of a segment of known origin, actual %d", actual)
	}
}

// slowSyncFS delays the syncs of files that were opened for reading by a second, and counts those that have ended.
type slowSyncFS struct{ syncCountingFS }

type slowSyncFile struct{ vfs.File }

func (s slowSyncFS) Open(path string) (vfs.File, error) {
	file, err := s.syncCountingFS.Open(path)
	return slowSyncFile{file}, err
}

func (s slowSyncFile) Sync() error {
	time.Sleep(time.Second)
	return s.File.Sync()
}

func TestSegmentsAreSyncedConcurrentlyAtOpen(t *testing.T) {
	const segmentCount = 4
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 64*segmentCount - 1})
	var syncCount atomic.Int32
	s, err := Open(Options{
		FS: vfs.OS{}, Directory: t.TempDir(), ReportProblem: func(protocol.Problem) {},
		Identity: protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64},
	})
	require.NoError(t, err)
	for index := range chain.Sequence(segmentCount) {
		require.NoError(t, s.Put(bytes.NewReader(source.WriteSegment(t, (64*index+63).CheckpointRange())), 0))
	}
	s.Close()
	s.options.FS = slowSyncFS{syncCountingFS{syncCount: &syncCount}}
	synctest.Test(t, func(t *testing.T) { // The clock is virtual, and precedes the ctime of every file.
		startTime := time.Now()
		s.syncCopiedFiles()
		if duration := time.Since(startTime); duration != time.Second || syncCount.Load() != segmentCount {
			t.Errorf("expected %d completed syncs after 1s, actual %d after %v", segmentCount, syncCount.Load(), duration)
		}
	})
}
