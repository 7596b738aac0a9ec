package export_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/export"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
)

func newChain(t *testing.T, seed uint64, ledgerCount int) *segmenttest.Chain {
	return segmenttest.NewChain(t, segmenttest.Parameters{Seed: seed, LedgerCount: ledgerCount, MaxTransactions: 1, BucketBytes: 5000})
}

func serveFiles(files map[string][]byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		content, isPresent := files[strings.TrimPrefix(request.URL.Path, "/archive/")]
		if !isPresent {
			writer.WriteHeader(http.StatusNotFound)
		}
		_, _ = writer.Write(content)
	}
}

func runExport(t *testing.T, source *segmenttest.Chain, handler http.Handler, directory string) (export.Summary, error) {
	client := source.StartNode(t, source.NewStatus(source.GetRange().Last), handler)
	return export.Run(t.Context(), client, export.Options{Directory: directory})
}

func readDirectory(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}

func requireArchive(t *testing.T, directory string, expected map[string][]byte) {
	t.Helper()
	actual := readDirectory(t, directory)
	anchors, err := archive.ReadTrustedHashes(bytes.NewReader(actual[export.TrustedHashesName]))
	require.NoError(t, err)
	if state, err := archive.ParseState(expected[archive.RootStatePath]); err != nil || anchors[0].Ledger != state.CurrentLedger {
		t.Fatalf("trusted hashes %v are not at the last ledger of %+v: %v", anchors, state, err)
	}
	if delete(actual, export.TrustedHashesName); !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("directory with %d files differs from the archive with %d", len(actual), len(expected))
	}
}

func TestExportExtendsAndRepairsADirectory(t *testing.T) {
	directory, short, long := t.TempDir(), newChain(t, 1, 200), newChain(t, 1, 4200)
	_, err := runExport(t, short, serveFiles(short.WriteArchive(t)), directory)
	require.NoError(t, err)
	requireArchive(t, directory, short.WriteArchive(t))

	files := long.WriteArchive(t)
	bucketPath := archive.GetBucketPath(long.Snapshots[127].NewBuckets[0].Hash())
	headerPath := archive.GetCheckpointPath(archive.CategoryLedger, 63)
	statePath := archive.GetCheckpointPath(archive.CategoryHistory, 63)
	for path, content := range map[string][]byte{
		bucketPath:                       files[bucketPath][:len(files[bucketPath])-1],
		headerPath:                       nil,
		headerPath + vfs.TemporarySuffix: make([]byte, 100_000),
		statePath:                        bytes.Replace(files[statePath], []byte("Test"), []byte("Best"), 1),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), content, 0o600))
	}
	_, err = runExport(t, long, serveFiles(files), directory)
	require.NoError(t, err)
	requireArchive(t, directory, files)

	summary, err := runExport(t, long, serveFiles(files), directory)
	if err != nil || summary.FilesWritten != 0 || summary.Checkpoint != 4159 || summary.LedgersDone != 4159 {
		t.Fatalf("export into a complete directory: summary %+v, error %v", summary, err)
	}
}

func TestExportRetriesTransientFailures(t *testing.T) {
	directory, source := t.TempDir(), newChain(t, 1, 63)
	files := source.WriteArchive(t)
	var mutex sync.Mutex
	attemptCounts := map[string]int{}
	_, err := runExport(t, source, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		content := files[strings.TrimPrefix(request.URL.Path, "/archive/")]
		switch attemptCounts[request.URL.Path]++; attemptCounts[request.URL.Path] {
		case 1:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case 2:
			writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = writer.Write(content[:len(content)/2])
		default:
			_, _ = writer.Write(content)
		}
	}), directory)
	require.NoError(t, err)
	requireArchive(t, directory, files)
}

func TestWrongFileIsNotWrittenAndLeavesNoRootState(t *testing.T) {
	source, fork := newChain(t, 1, 127), newChain(t, 2, 127)
	forkFiles := fork.WriteArchive(t)
	replacements := map[string][]byte{
		archive.GetBucketPath(source.Snapshots[127].NewBuckets[0].Hash()): forkFiles[archive.GetBucketPath(fork.Snapshots[127].NewBuckets[0].Hash())],
	}
	for _, category := range []archive.Category{archive.CategoryHistory, archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults} {
		replacements[archive.GetCheckpointPath(category, 63)] = forkFiles[archive.GetCheckpointPath(category, 63)]
	}
	for path, content := range replacements {
		directory, files := t.TempDir(), source.WriteArchive(t)
		files[path] = content
		if _, err := runExport(t, source, serveFiles(files), directory); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("expected an error that names %s, actual %v", path, err)
		}
		for written := range readDirectory(t, directory) {
			if strings.HasPrefix(written, path) || written == archive.RootStatePath {
				t.Errorf("wrong %s: %s was written", path, written)
			}
		}
	}
}

func TestExportRefusesADirectory(t *testing.T) {
	directory, source := t.TempDir(), newChain(t, 1, 127)
	files := source.WriteArchive(t)
	_, err := runExport(t, source, serveFiles(files), directory)
	require.NoError(t, err)
	for expected, other := range map[string]*segmenttest.Chain{
		"hash mismatch":              newChain(t, 2, 200),
		"beyond the node's last":     newChain(t, 1, 100),
		"has no stitched checkpoint": newChain(t, 1, int(chain.CheckpointLedgers)-2),
	} {
		if _, err := runExport(t, other, http.NotFoundHandler(), directory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
	lock, err := vfs.OS{}.Lock(directory)
	require.NoError(t, err)
	defer lock.Close()
	if _, err := runExport(t, source, serveFiles(files), directory); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("expected ErrLocked, actual %v", err)
	}
	requireArchive(t, directory, files)
}
