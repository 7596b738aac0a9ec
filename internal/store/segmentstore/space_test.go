package segmentstore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/wire/storeclient"
)

func TestUploadsLeaveSpaceForTheNextIndexMerge(t *testing.T) {
	source, fileSystem := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 21, MaxTransactions: 50}), memfs.New()
	s := openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	var runBytes int
	for sequence := chain.Sequence(1); sequence <= 20; sequence++ {
		ledgers := chain.Range{First: sequence, Last: sequence}
		require.NoError(t, s.Put(bytes.NewReader(source.WriteSegment(t, ledgers)), 0))
		run, err := source.OpenSegment(t, ledgers).BuildIndexRun()
		require.NoError(t, err)
		runBytes += len(run)
	}
	last := source.WriteSegment(t, chain.Range{First: 21, Last: 21})
	_, storedBytes := s.GetUsage()
	fileSystem.SetCapacity(storedBytes + localdisk.ReservedBytes + int64(len(last)+runBytes-1))
	if err := s.Put(bytes.NewReader(last), int64(len(last))); !errors.Is(err, storeclient.ErrDiskFull) {
		t.Fatalf("with less space than the %d bytes of unmerged runs: expected ErrDiskFull, actual %v", runBytes, err)
	}
}

func TestFullDiskIsReportedWithoutAnUpload(t *testing.T) {
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	fileSystem.SetCapacity(0)
	if err := s.Disk.GetSpace().FullError; !errors.Is(err, storeclient.ErrDiskFull) {
		t.Fatalf("expected ErrDiskFull, actual %v", err)
	}
}
