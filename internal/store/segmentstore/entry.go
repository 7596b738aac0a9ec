package segmentstore

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// entry is one segment file. It is identified by its address.
type entry struct {
	id        index.SegmentID
	sizeBytes int64
	// isUpload is true if Put has created the entry.
	isUpload bool
	// isCurrentFormat is set once the file is known to need no conversion.
	isCurrentFormat atomic.Bool
	// isStitched marks a segment that clients may read.
	isStitched atomic.Bool
	// isProven is set once this store has recomputed the hashes of the file and of its objects.
	isProven atomic.Bool
	// isFalse is set if those hashes differ although the checksums hold, so that reads have returned false content.
	isFalse atomic.Bool
	objects objectState
	// checksumMutex lets concurrent reads share one proof of the page checksums.
	checksumMutex wait.Mutex
}

func (e *entry) getName() string {
	return fmt.Sprintf("%010d-%010d-%016x-%d%s", e.id.Range.First, e.id.Range.Last, e.id.Digest, e.sizeBytes, segmentSuffix)
}

func parseName(name string) (*entry, bool) {
	fields := strings.Split(strings.TrimSuffix(name, segmentSuffix), "-")
	if len(fields) != 4 {
		return nil, false
	}
	first, firstError := strconv.ParseUint(fields[0], 10, 32)
	last, lastError := strconv.ParseUint(fields[1], 10, 32)
	digest, digestError := strconv.ParseUint(fields[2], 16, 64)
	sizeBytes, sizeError := strconv.ParseInt(fields[3], 10, 64)
	if cmp.Or(firstError, lastError, digestError, sizeError) != nil {
		return nil, false
	}
	if first == 0 || first > last {
		return nil, false
	}
	ledgers := chain.Range{First: chain.Sequence(first), Last: chain.Sequence(last)}
	parsed := &entry{id: index.SegmentID{Range: ledgers, Digest: digest}, sizeBytes: sizeBytes}
	return parsed, parsed.getName() == name
}

func sortEntries(entries []*entry) {
	slices.SortFunc(entries, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.id.Range.First, b.id.Range.First), cmp.Compare(a.id.Range.Last, b.id.Range.Last))
	})
}

// SegmentFile describes the file of a segment.
type SegmentFile struct {
	Range     chain.Range
	Digest    uint64 // of index.SegmentID
	SizeBytes int64
}

func (e *entry) describeFile() SegmentFile {
	return SegmentFile{Range: e.id.Range, Digest: e.id.Digest, SizeBytes: e.sizeBytes}
}

// parseNames returns the entries of those names that are segment files.
func parseNames(names []string) (files []*entry) {
	for _, name := range names {
		if file, isSegment := parseName(name); isSegment {
			files = append(files, file)
		}
	}
	return files
}

func (e *entry) isInScope(scope Scope) bool { return scope == ScopeAll || e.isStitched.Load() }

func (e *entry) intersects(ledgers chain.Range) bool {
	return e.id.Range.First <= ledgers.Last && ledgers.First <= e.id.Range.Last
}

func listIDs(entries []*entry) (ids []chain.SegmentID) {
	for _, held := range entries {
		ids = append(ids, held.id)
	}
	return ids
}
