package segmentstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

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
			FS: fileSystem, Directory: testDirectory, HasRecordedNodeID: true, ReportProblem: func(protocol.Problem) {},
			Identity: protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64},
		})
		requireNoError(t, err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	writeWithoutSync := func(fileSystem vfs.FS, path string, data []byte) {
		requireNoError(t, fileSystem.MkdirAll(filepath.Dir(path)))
		file, err := fileSystem.Create(path)
		requireNoError(t, err)
		defer file.Close()
		_, err = file.Write(data)
		requireNoError(t, err)
	}
	originalDisk, copyDisk := memfs.New(), memfs.New()
	for id, object := range objects {
		path := filepath.Join(testDirectory, objectDirectoryName, objectFile{id, int64(len(object))}.getName(objectSuffix))
		writeWithoutSync(originalDisk, path, object)
		writeWithoutSync(copyDisk, path, object)
	}
	original := openStore(originalDisk)
	requireNoError(t, original.Put(bytes.NewReader(content), 0))
	writeWithoutSync(copyDisk, original.getPath(original.findExact(source.GetRange())), content)
	openStore(copyDisk)

	s := openStore(copyDisk.Reboot(rand.New(rand.NewPCG(1, 1))))
	held := s.findExact(source.GetRange())
	if held == nil {
		t.Fatal("the copied segment is lost")
	}
	if _, err := s.validate(held, io.Discard); err != nil || len(objects) == 0 {
		t.Errorf("expected an intact segment with objects, actual %d objects and error %v", len(objects), err)
	}
	for id, object := range objects {
		requireNoError(t, s.verifyObjectFile(objectFile{id, int64(len(object))}))
	}
}
