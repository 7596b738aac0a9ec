package index

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
)

// openIndexWithOneFile returns an index whose only run is a file of about 100 pages, and that file's content.
func openIndexWithOneFile(t *testing.T, fileSystem vfs.FS) (x *testIndex, segments []SegmentID, content []byte) {
	for first := chain.Sequence(1); len(segments) < flushRunCount; first += 700 {
		segments = append(segments, SegmentID{Range: chain.Range{First: first, Last: first + 699}})
	}
	x = openTestIndex(t, fileSystem, nil)
	addSegments(t, x, segments)
	content, err := vfs.ReadFile(fileSystem, x.runs[0].path)
	require.NoError(t, err)
	return x, segments, content
}

func overwriteBytes(t *testing.T, fileSystem vfs.FS, path string, offset, sizeBytes int) {
	file, err := fileSystem.OpenReadWrite(path)
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{0x5a}, sizeBytes), int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

func requireContent(t *testing.T, fileSystem vfs.FS, path string, expected []byte) {
	t.Helper()
	if actual, err := vfs.ReadFile(fileSystem, path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s differs from its original content, error %v", path, err)
	}
}

func TestEveryBadPageIsRepairedWithoutReadingASegment(t *testing.T) {
	fileSystem := memfs.New()
	x, segments, content := openIndexWithOneFile(t, fileSystem)
	path := x.runs[0].path
	for offset := 0; offset < len(content); offset += pageBytes {
		overwriteBytes(t, fileSystem, path, offset, min(pageBytes, len(content)-offset))
		if err := x.Scrub(t.Context(), io.Discard); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("offset %d: expected ErrCorrupt, actual %v", offset, err)
		}
		requireContent(t, fileSystem, path, content)
	}
	// A restart reads the last page, and the searches the others.
	require.NoError(t, x.Close())
	overwriteBytes(t, fileSystem, path, len(content)-100, 100)
	restarted := openTestIndex(t, fileSystem, segments)
	defer restarted.Close()
	overwriteBytes(t, fileSystem, path, 3*pageBytes, 16*pageBytes)
	checkIndex(t, restarted, segments)
	requireContent(t, fileSystem, path, content)
	if loadCount := x.loadCount.Load() + restarted.loadCount.Load(); loadCount != 0 || restarted.damageCount.Load() == 0 {
		t.Errorf("expected reports of damage and no load, actual %d reports and %d loads", restarted.damageCount.Load(), loadCount)
	}
}

// badSectorReader fails the reads that touch one byte.
type badSectorReader struct {
	io.ReaderAt
	badOffset int64
}

func (r badSectorReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= r.badOffset && r.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestUnreadablePageIsRestoredOnAReadOnlyDisk(t *testing.T) {
	fileSystem := memfs.New()
	x, segments, _ := openIndexWithOneFile(t, fileSystem)
	defer x.Close()
	x.runs[0].source = badSectorReader{x.runs[0].source, 5 * pageBytes}
	fileSystem.SetFault(func(operation, _ string) error {
		if operation == "write" {
			return syscall.EROFS
		}
		return nil
	})
	checkIndex(t, x, segments)
	if x.loadCount.Load() != 0 || x.damageCount.Load() == 0 {
		t.Errorf("expected reports of damage and no load, actual %d reports and %d loads", x.damageCount.Load(), x.loadCount.Load())
	}
}

func TestParityRestoresAMebibyteAnywhere(t *testing.T) {
	const path = "/run"
	fileSystem, content := memfs.New(), make([]byte, (2*pagesPerStripe+700)*pageBytes+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, vfs.WriteFile(fileSystem, path, content))
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	reader := &runReader{source: file, sizeBytes: int64(len(content)), parity: &parityFile{fs: fileSystem, runPath: path, reportRepair: func(error) {}}}
	var parity bytes.Buffer
	require.NoError(t, writeParity(&parity, func(output io.Writer) error { return reader.copyContent(t.Context(), output) }))
	if int64(parity.Len()) != computeParityBytes(reader.sizeBytes) || parity.Len() > len(content)/20 {
		t.Fatalf("parity has %d bytes for %d, expected %d", parity.Len(), len(content), computeParityBytes(reader.sizeBytes))
	}
	require.NoError(t, errors.Join(vfs.WriteFile(fileSystem, path+paritySuffix, parity.Bytes()), reader.verifyParity(t.Context(), io.Discard)))
	for offset, sizeBytes := range map[int]int{77 * pageBytes: 1 << 20, (pagesPerStripe - 9) * pageBytes: 1 << 20, len(content) - 1_000_000: 1_000_000} {
		overwriteBytes(t, fileSystem, path, offset, sizeBytes)
		require.NoError(t, reader.restoreBytes(make([]byte, sizeBytes), int64(offset), ErrCorrupt))
		requireContent(t, fileSystem, path, content)
	}
}

func TestFileBeyondRepairAnswersFromItsIntactBlocksUntilItIsReplaced(t *testing.T) {
	fileSystem := memfs.New()
	x, segments, _ := openIndexWithOneFile(t, fileSystem)
	defer x.Close()
	isLoadAllowed := make(chan struct{})
	x.options.LoadRun = func(id SegmentID) ([]byte, error) {
		<-isLoadAllowed
		return buildTestRun(id), nil
	}
	overwriteBytes(t, fileSystem, x.runs[0].path, 0, 16*pageBytes)
	overwriteBytes(t, fileSystem, x.runs[0].path+paritySuffix, 0, 16*parityRecordBytes)
	scrubError := x.Scrub(t.Context(), io.Discard)
	snapshot := x.Acquire()
	var hitCount, errorCount int
	for ledger := chain.Sequence(1); ledger <= 1000; ledger++ {
		switch found, err := collectSearch(snapshot, listTestKeys(ledger)[0], allLedgers, Ascending); {
		case errors.Is(err, ErrCorrupt):
			errorCount++
		case slices.Equal(found, []chain.Sequence{ledger}):
			hitCount++
		}
	}
	snapshot.Release()
	close(isLoadAllowed)
	if !errors.Is(scrubError, ErrCorrupt) || hitCount < 300 || hitCount+errorCount != 1000 {
		t.Errorf("expected mostly hits and otherwise errors, actual %d hits and %d errors; scrub: %v", hitCount, errorCount, scrubError)
	}
	x.waitUntilIdle()
	checkIndex(t, x, segments)
}

func TestMissingOrDamagedParityIsWrittenAgain(t *testing.T) {
	fileSystem := memfs.New()
	x, segments, _ := openIndexWithOneFile(t, fileSystem)
	path := x.runs[0].path + paritySuffix
	expected, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	overwriteBytes(t, fileSystem, path, len(expected)/2, 4)
	if err := x.Scrub(t.Context(), io.Discard); !errors.Is(err, ErrCorrupt) {
		t.Errorf("expected ErrCorrupt, actual %v", err)
	}
	requireContent(t, fileSystem, path, expected)

	// The directory of a release without parity, with the parity file of a deleted run.
	require.NoError(t, errors.Join(x.Close(), fileSystem.Rename(path, testDirectory+"/00000000000000ff.run"+paritySuffix)))
	x = openTestIndex(t, fileSystem, segments)
	defer x.Close()
	testutil.WaitUntil(t, "the run has parity", func() bool {
		actual, _ := vfs.ReadFile(fileSystem, path)
		return bytes.Equal(actual, expected)
	})
	if names, _ := fileSystem.List(testDirectory); len(names) != 2 || x.loadCount.Load()+x.damageCount.Load() != 0 {
		t.Errorf("expected a run and its parity, actual %v after %d loads and %d reports of damage", names, x.loadCount.Load(), x.damageCount.Load())
	}
}
