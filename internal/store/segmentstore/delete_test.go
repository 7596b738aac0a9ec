package segmentstore

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// The scrub may not have reached the file yet.
func TestDeletionOfAMissingFileBlamesTheDisk(t *testing.T) {
	fileSystem, identity := loadStoredNode(t, "node-format-1.zip")
	problems := make(chan protocol.Problem, 16)
	s, err := Open(Options{FS: fileSystem, Directory: testDirectory, Identity: identity, ReportProblem: func(problem protocol.Problem) { problems <- problem }})
	require.NoError(t, err)
	defer s.Close()
	entries := s.table.listEntries()
	s.received.add(entries[0].id, entries[1].id)
	if s.Delete(entries[0].id); len(problems) > 0 {
		t.Fatalf("expected no problem for an existing file, actual %+v", <-problems)
	}
	path := s.files.getPath(entries[1])
	require.NoError(t, fileSystem.Remove(path))
	if s.Delete(entries[1].id); len(problems) != 1 {
		t.Fatalf("problems: expected 1, actual %d", len(problems))
	}
	if problem := <-problems; problem.Party != protocol.PartyLocalDisk || !strings.Contains(problem.Message, path) {
		t.Errorf("expected a problem of the local disk with %s, actual %+v", path, problem)
	}
}

func TestQuarantinedSegmentOutlastsTheAbsenceOfItsObject(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	for id, object := range objects {
		require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(len(object)), bytes.NewReader(object)))
		require.NoError(t, s.Put(bytes.NewReader(file), 0))
		path := s.Objects.GetObjectPath(id, int64(len(object)))
		require.NoError(t, fileSystem.Rename(path, path+".moved"))
		s.ScrubSegments(t.Context(), io.Discard)
		isReplaced := func(chain.Range) bool { return false }
		if s.RecheckSuspects(t.Context(), isReplaced); s.Holds(source.GetRange()) {
			t.Fatal("expected the segment in quarantine")
		}
		require.NoError(t, fileSystem.Rename(path+".moved", path))
		testutil.WaitUntil(t, "the return of the segment", func() bool {
			s.RecheckSuspects(t.Context(), isReplaced)
			return s.Holds(source.GetRange())
		})
	}
}

// sortedFS lists names in ascending order, and so the file of 1 byte first.
type sortedFS struct{ *memfs.FS }

func (f sortedFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	slices.Sort(names)
	return names, err
}

// An unsynced move to the quarantine is undone by a power loss, after the replacement has arrived.
func TestOfTwoFilesOfARangeTheIntactOneSurvives(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, MaxTransactions: 1})
	file, fileSystem := source.WriteSegment(t, source.GetRange()), sortedFS{memfs.New()}
	options := Options{FS: fileSystem, Directory: testDirectory, Identity: protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64}, ReportProblem: func(protocol.Problem) {}}
	s, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(s.Put(bytes.NewReader(file), 0), s.Close()))
	damaged, err := fileSystem.Create(s.files.getPath(&entry{id: s.table.listEntries()[0].id, sizeBytes: 1}))
	require.NoError(t, err)
	require.NoError(t, damaged.Close())
	s, err = Open(options)
	require.NoError(t, err)
	defer s.Close()
	testutil.WaitUntil(t, "the intact file", func() bool {
		s.RecheckSuspects(t.Context(), func(chain.Range) bool { return false })
		return s.Read(1, func(*segment.Reader) error { return nil }) == nil
	})
}

func TestObjectThatAppearsAfterOpenIsKeptAndUsed(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	s.orphanTimeout = 0
	require.NoError(t, fileSystem.MkdirAll(filepath.Join(testDirectory, "objects")))
	for id, object := range objects {
		output, err := fileSystem.Create(s.Objects.GetObjectPath(id, int64(len(object))))
		require.NoError(t, err)
		for part := range slices.Chunk(object, len(object)/2+1) { // as in a slow restore
			_, err = output.Write(part)
			require.NoError(t, err)
			for range 3 {
				s.ReconcileDirectory(t.Context(), isAlwaysAwaited)
			}
		}
		require.NoError(t, output.Close())
	}
	if err := s.Put(bytes.NewReader(file), 0); err != nil || len(objects) == 0 {
		t.Fatalf("expected the segment of the %d objects to be accepted, actual %v", len(objects), err)
	}
}

func TestQuarantinedSegmentOutlastsAnUnmarkedOneOfOtherContent(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, MaxTransactions: 1})
	other := segmenttest.NewChain(t, segmenttest.Parameters{Seed: 2, LedgerCount: 63, MaxTransactions: 1})
	s := openTestStore(t, memfs.New(), testChainIdentity)
	defer s.Close()
	ledgers, isReplaced := source.GetRange(), func(chain.Range) bool { return false }
	require.NoError(t, s.Put(bytes.NewReader(source.WriteSegment(t, ledgers)), 0))
	s.MarkStitched(s.ListUnmarked())
	_ = s.quarantine(s.table.findExact(ledgers), io.ErrUnexpectedEOF) // The result describes the damage.
	require.NoError(t, s.Put(bytes.NewReader(other.WriteSegment(t, ledgers)), 0))
	if s.RecheckSuspects(t.Context(), isReplaced); !s.suspects.isQuarantined(1) {
		t.Fatal("the only copy of the stitched content is deleted")
	}
	s.Delete(s.getHeldID(ledgers))
	testutil.WaitUntil(t, "the return of the segment", func() bool {
		s.RecheckSuspects(t.Context(), isReplaced)
		return len(s.VerifyStitched(t.Context(), ledgers)) == 1
	})
}
