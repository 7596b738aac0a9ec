package segmentstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// FileSuffix ends the name of a segment file, which is never modified.
const FileSuffix = segmentSuffix

// ListSegmentFiles is Store.ListSegments, in any order, for a store's directory that is not open. It modifies nothing.
func ListSegmentFiles(fileSystem vfs.FS, directory string) (files []SegmentFile, _ error) {
	names, err := vfs.ListIfExists(fileSystem, filepath.Join(directory, segmentDirectoryName))
	for _, held := range parseNames(names) {
		files = append(files, held.describeFile())
	}
	return files, err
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
		if index == 0 { // Every anchor is above the segment.
			continue
		}
		if !held.id.Range.Contains(anchors[index-1].Ledger) {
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

// ErrUnchecked reports that CheckAnySegment could not read the directory. A retry may succeed.
var ErrUnchecked = errors.New("the segments cannot be checked")

// CheckAnySegment returns an error if options.Directory holds intact segments, and none has options.Identity. That identity
// is then wrong, or the directory is another node's. It reads only options.FS, Directory and Identity, and modifies nothing.
func CheckAnySegment(options Options) (mismatch error) {
	files := newSegmentFiles(options.FS, options.Directory, options.Identity)
	names, err := vfs.ListIfExists(options.FS, files.directory)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnchecked, err)
	}
	for _, file := range parseNames(names) {
		_, err := files.readReceipt(file)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errForeignFile):
			mismatch = fmt.Errorf("%s: %w", files.getPath(file), err)
		case isDamage(err), files.isUnreadable(file, err): // It says nothing about the identity.
		default:
			return fmt.Errorf("%w: %w", ErrUnchecked, err)
		}
	}
	return mismatch
}
