package segmentstore

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

func TestUploadsLeaveSpaceForTheNextIndexMerge(t *testing.T) {
	source, fileSystem := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 21, MaxTransactions: 50}), memfs.New()
	s := openTestStore(t, fileSystem, protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64})
	defer s.Close()
	var runBytes int
	for sequence := chain.Sequence(1); sequence <= 20; sequence++ {
		ledgers := chain.Range{First: sequence, Last: sequence}
		requireNoError(t, s.Put(bytes.NewReader(source.WriteSegment(t, ledgers)), 0))
		run, err := source.OpenSegment(t, ledgers).BuildIndexRun()
		requireNoError(t, err)
		runBytes += len(run)
	}
	last := source.WriteSegment(t, chain.Range{First: 21, Last: 21})
	_, storedBytes := s.GetUsage()
	fileSystem.SetCapacity(storedBytes + reservedBytes + int64(len(last)+runBytes-1))
	if err := s.Put(bytes.NewReader(last), int64(len(last))); !errors.Is(err, storeclient.ErrDiskFull) {
		t.Fatalf("with less space than the %d bytes of unmerged runs: expected ErrDiskFull, actual %v", runBytes, err)
	}
}

func TestFullDiskIsReportedWithoutAnUpload(t *testing.T) {
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64})
	defer s.Close()
	fileSystem.SetCapacity(0)
	if err := s.GetSpace().FullError; !errors.Is(err, storeclient.ErrDiskFull) {
		t.Fatalf("expected ErrDiskFull, actual %v", err)
	}
}

func TestObjectThatDoesNotFitIsRefusedBeforeItIsWritten(t *testing.T) {
	const spareBytes = 1 << 20
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64})
	defer s.Close()
	fileSystem.SetCapacity(reservedBytes + spareBytes)
	createObject := func(expectedBytes int64) (isWritten bool, err error) {
		err = s.CreateObject(segment.ObjectID{Checkpoint: 63, Hash: chain.Hash{1}}, expectedBytes, func(file io.Writer) error {
			isWritten = true
			_, err := file.Write(make([]byte, expectedBytes))
			return err
		})
		return isWritten, err
	}
	if isWritten, err := createObject(spareBytes / 8); !isWritten || err != nil {
		t.Fatalf("small object: expected a write and no error, actual %t and %v", isWritten, err)
	}
	if isWritten, err := createObject(2 * spareBytes); isWritten || !errors.Is(err, storeclient.ErrDiskFull) {
		t.Fatalf("large object: expected no write and ErrDiskFull, actual %t and %v", isWritten, err)
	}
}

// openStoreWithSpareBytes returns a store whose disk has spareBytes beside the reserve.
func openStoreWithSpareBytes(t *testing.T, spareBytes int64) *Store {
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64})
	t.Cleanup(func() { s.Close() })
	fileSystem.SetCapacity(reservedBytes + spareBytes)
	return s
}

func TestConcurrentFilesAreAdmittedOnlyIfAllFit(t *testing.T) {
	const sizeBytes = 1 << 20
	s := openStoreWithSpareBytes(t, sizeBytes*5/2)
	// createObjects writes half of an object, creates the next one, and then finishes its own.
	var createObjects func(index byte) error
	errorsByIndex := map[byte]error{}
	createObjects = func(index byte) error {
		return s.CreateObject(segment.ObjectID{Checkpoint: 63, Hash: chain.Hash{index}}, sizeBytes, func(file io.Writer) error {
			_, err := file.Write(make([]byte, sizeBytes/2))
			if index < 3 {
				errorsByIndex[index+1] = createObjects(index + 1)
			}
			_, lastError := file.Write(make([]byte, sizeBytes/2))
			return errors.Join(err, lastError)
		})
	}
	if err := createObjects(1); err != nil || errorsByIndex[2] != nil || !errors.Is(errorsByIndex[3], storeclient.ErrDiskFull) {
		t.Fatalf("expected two objects and a refusal, actual %v and %v", err, errorsByIndex)
	}
	if unwrittenBytes := s.space.unwrittenBytes.Load(); unwrittenBytes != 0 {
		t.Errorf("%d bytes stay reserved", unwrittenBytes)
	}
}

func TestObjectOfUnknownSizeThatDidNotFitKeepsTheStoreFull(t *testing.T) {
	const spareBytes = 4 << 20
	s := openStoreWithSpareBytes(t, spareBytes)
	writtenBytes := 0
	err := s.CreateObject(segment.ObjectID{Checkpoint: 63, Hash: chain.Hash{1}}, 0, func(file io.Writer) (err error) {
		for err == nil {
			var byteCount int
			byteCount, err = file.Write(make([]byte, 64<<10))
			writtenBytes += byteCount
		}
		return err
	})
	if !errors.Is(err, storeclient.ErrDiskFull) || writtenBytes > spareBytes {
		t.Errorf("expected ErrDiskFull within %d bytes, actual %v after %d", spareBytes, err, writtenBytes)
	}
	s.space.fullSince = s.space.fullSince.Add(-minFullDuration)
	if s.GetSpace().FullError == nil {
		t.Error("the store accepts files again, although no space was freed")
	}
}
