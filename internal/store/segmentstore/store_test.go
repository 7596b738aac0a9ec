package segmentstore

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

func TestOpenFilesAreBoundedAndAReadOutlivesADeletion(t *testing.T) {
	source, fileSystem := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 6}), memfs.New()
	s, err := Open(Options{
		FS: fileSystem, Directory: "/store", MaxOpenFiles: 2,
		Identity:      protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64},
		ReportProblem: func(problem protocol.Problem) { t.Error(problem.Message) },
	})
	require.NoError(t, err)
	defer s.Close()
	for sequence := chain.Sequence(1); sequence <= 6; sequence++ {
		ledgers := chain.Range{First: sequence, Last: sequence}
		require.NoError(t, s.Put(bytes.NewReader(source.WriteSegment(t, ledgers)), 0))
		require.NoError(t, s.Read(sequence, func(reader *segment.Reader) error {
			if sequence == 1 {
				s.Delete(s.getHeldID(ledgers))
			}
			_, err := reader.ReadLedger(sequence)
			return err
		}))
	}
	if err := s.Read(1, nil); !errors.Is(err, ErrNotHeld) || fileSystem.GetOpenFileCount() != 2 {
		t.Fatalf("expected ErrNotHeld and 2 open files, actual %v and %d", err, fileSystem.GetOpenFileCount())
	}
}

func TestGroupSyncStartsAfterEachCaller(t *testing.T) {
	var writeCount, syncedCount atomic.Int64
	group := newGroupSync(func() error {
		syncedCount.Store(writeCount.Load())
		return nil
	})
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for range 500 {
				written := writeCount.Add(1)
				if err := group.wait(); err != nil || syncedCount.Load() < written {
					t.Errorf("write %d returned before its sync: %v", written, err)
				}
			}
		})
	}
	writers.Wait()
}

func FuzzParseName(f *testing.F) {
	f.Add("0000000001-0000000063-00000000000000ff-4096.segment")
	f.Add("17.tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, isSegment := parseName(name); isSegment && (parsed.getName() != name || parsed.id.Range.Count() < 1) {
			t.Fatalf("name %q was parsed as %+v", name, parsed)
		}
	})
}
