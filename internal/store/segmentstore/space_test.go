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
