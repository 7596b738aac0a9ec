package index

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

// mergeHashes returns a file of count transaction hashes, and its keys. All such files have one layout.
func mergeHashes(t *testing.T, firstNumber, count int) (content []byte, entries []Entry) {
	for number := range count {
		entries = append(entries, newEntry(NewTransactionKey(getTestHash(firstNumber+number)), 1))
	}
	input := encodeRun(entries)
	reader, _, err := openRun(bytes.NewReader(input), int64(len(input)))
	require.NoError(t, err)
	var file bytes.Buffer
	job := newMerge([]*run{newRun(reader, nil)})
	job.owned = []*CoveragePart{nil}
	require.NoError(t, job.writeRun(t.Context(), &file))
	return file.Bytes(), entries
}

func TestPageOfAnotherFileNeverHidesAKey(t *testing.T) {
	content, entries := mergeHashes(t, 0, 6000)
	other, _ := mergeHashes(t, 6000, 6000)
	for offset := 0; offset < len(content); offset += pageBytes {
		damaged := bytes.Clone(content)
		reader, _, err := openRun(bytes.NewReader(damaged), int64(len(damaged)))
		require.NoError(t, err)
		copy(damaged[offset:], other[offset:min(offset+pageBytes, len(other))])
		var buffer []byte
		for index := 0; index < len(entries); index += 7 {
			search := newCursor(reader, false)
			isFound, err := reader.mayContain(&buffer, entries[index].Key.Prefix)
			if isFound = isFound && search.seekAtOrBelow(&entries[index]) && *search.getEntry() == entries[index]; !isFound && !errors.Is(errors.Join(err, search.err), ErrCorrupt) {
				t.Fatalf("a foreign page at offset %d hides entry %d", offset, index)
			}
			search.release()
		}
	}
}

func TestScrubDetectsAnotherIntactFile(t *testing.T) {
	fileSystem := memfs.New()
	x, segments, _ := openIndexWithOneFile(t, fileSystem)
	defer x.Close()
	other, _ := mergeHashes(t, 0, 6000)
	require.NoError(t, fileSystem.Remove(x.runs[0].path+paritySuffix))
	require.NoError(t, vfs.WriteFile(fileSystem, x.runs[0].path, other))
	if err := x.Scrub(t.Context(), io.Discard); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("expected ErrCorrupt, actual %v", err)
	}
	x.waitUntilIdle()
	checkIndex(t, x, segments)
}

func TestFileWithoutSaltIsRewrittenWithoutReadingASegment(t *testing.T) {
	fileSystem := memfs.New()
	x, segments, _ := openIndexWithOneFile(t, fileSystem)
	var unsalted bytes.Buffer
	path, writer, scan := x.runs[0].path, runWriter{output: &unsalted}, newCursor(x.runs[0].runReader, true)
	for isValid := scan.seekFirst(); isValid; isValid = scan.moveNext() {
		writer.addEntry(scan.getEntry())
	}
	require.NoError(t, errors.Join(writer.finish(segments), x.Close(), fileSystem.Remove(path+paritySuffix)))
	require.NoError(t, vfs.WriteFile(fileSystem, path, unsalted.Bytes()))
	upgraded := openTestIndex(t, fileSystem, segments)
	defer upgraded.Close()
	upgraded.waitUntilIdle()
	checkIndex(t, upgraded, segments)
	if len(upgraded.runs) != 1 || upgraded.runs[0].salt == 0 || upgraded.loadCount.Load()+upgraded.damageCount.Load() != 0 {
		t.Errorf("expected one salted file, no load and no damage, actual %d files, %d loads and %d reports", len(upgraded.runs), upgraded.loadCount.Load(), upgraded.damageCount.Load())
	}
}
