package segmentstore

import (
	"cmp"
	"path/filepath"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// FileSuffix ends the name of a segment file, which is never modified.
const FileSuffix = segmentSuffix

// ListSegmentFiles is Store.ListSegments, in any order, for a store's directory that is not open. It modifies nothing.
func ListSegmentFiles(fileSystem vfs.FS, directory string) (files []SegmentFile) {
	names, _ := fileSystem.List(filepath.Join(directory, segmentDirectoryName)) // an unreadable directory holds nothing
	for _, name := range names {
		if held, isSegment := parseName(name); isSegment {
			files = append(files, held.describeFile())
		}
	}
	return files
}

// FindStoredAnchor returns the highest of anchors (ascending) whose ledger an
// intact segment in a store's directory holds, and that ledger's stored hash.
// It takes no lock and modifies nothing.
func FindStoredAnchor(fileSystem vfs.FS, directory string, anchors []chain.Anchor) (anchor chain.Anchor, storedHash chain.Hash, found bool) {
	directory = filepath.Join(directory, segmentDirectoryName)
	names, _ := fileSystem.List(directory) // an absent directory holds nothing
	slices.Sort(names)                     // by first ledger
	for _, name := range slices.Backward(names) {
		held, isSegment := parseName(name)
		if !isSegment {
			continue
		}
		index, _ := slices.BinarySearchFunc(anchors, held.id.Range.Last+1, func(anchor chain.Anchor, ledger chain.Sequence) int {
			return cmp.Compare(anchor.Ledger, ledger)
		})
		if index == 0 || !held.id.Range.Contains(anchors[index-1].Ledger) {
			continue
		}
		if ledger, err := readStoredLedger(fileSystem, filepath.Join(directory, name), held.sizeBytes, anchors[index-1].Ledger); err == nil {
			return anchors[index-1], ledger.Hash, true
		}
	}
	return chain.Anchor{}, chain.Hash{}, false
}

func readStoredLedger(fileSystem vfs.FS, path string, sizeBytes int64, sequence chain.Sequence) (chain.Ledger, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return chain.Ledger{}, err
	}
	defer file.Close()
	reader, err := segment.Open(file, sizeBytes)
	if err != nil {
		return chain.Ledger{}, err
	}
	return reader.ReadLedger(sequence)
}
