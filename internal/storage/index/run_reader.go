package index

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"ledgersync/internal/stellar/chain"
)

// partition is a row of a run's directory, the only part that stays in memory.
type partition struct {
	first           Entry
	dataOffset      int64
	fenceOffset     int64
	blockCount      int32
	filterLineCount int32
}

func (p *partition) getFenceBytes() int { return int(p.blockCount)*fenceBytes + checksumBytes }

func (p *partition) getFilterOffset() int64 { return p.fenceOffset + int64(p.getFenceBytes()) }

// runReader reads a run. It is safe for concurrent use.
type runReader struct {
	source     io.ReaderAt
	sizeBytes  int64
	partitions []partition
	parity     *parityFile // nil in memory
	salt       uint32      // 0 in memory, and in a file of an earlier release
	// rulesVersion is the KeyRulesVersion of the build that wrote the run.
	rulesVersion uint32
}

// openRun reads the directory of a run and returns the segments that it lists.
func openRun(source io.ReaderAt, sizeBytes int64) (*runReader, []SegmentID, error) {
	return openProtectedRun(source, sizeBytes, nil)
}

// openProtectedRun is openRun for a run whose bad pages parity restores.
func openProtectedRun(source io.ReaderAt, sizeBytes int64, parity *parityFile) (*runReader, []SegmentID, error) {
	reader := &runReader{source: source, sizeBytes: sizeBytes, parity: parity}
	var buffer []byte
	trailer, err := reader.readBlock(&buffer, sizeBytes-trailerBytes, trailerBytes)
	if err != nil {
		return nil, nil, err
	}
	reader.salt = byteOrder.Uint32(trailer) ^ runMagic
	if reader.rulesVersion = byteOrder.Uint32(trailer[4:]); reader.rulesVersion > KeyRulesVersion {
		return nil, nil, fmt.Errorf("%w: version %d, expected at most %d", errNewerRules, reader.rulesVersion, KeyRulesVersion)
	}
	partitionCount, segmentCount := int(byteOrder.Uint32(trailer[8:])), int(byteOrder.Uint32(trailer[12:]))
	directoryBytes := partitionCount*partitionRowBytes + segmentCount*segmentRowBytes + checksumBytes
	directoryOffset := sizeBytes - trailerBytes - int64(directoryBytes)
	directory, err := reader.readBlock(&buffer, directoryOffset, directoryBytes)
	if err != nil {
		return nil, nil, err
	}
	reader.partitions = make([]partition, partitionCount)
	var offset int64
	for i := range reader.partitions {
		row := directory[i*partitionRowBytes:]
		current := partition{
			first:           parseFixedEntry(row),
			dataOffset:      offset,
			fenceOffset:     int64(byteOrder.Uint64(row[fixedEntryBytes:])),
			blockCount:      int32(byteOrder.Uint32(row[fixedEntryBytes+8:])),
			filterLineCount: int32(byteOrder.Uint32(row[fixedEntryBytes+12:])),
		}
		if current.blockCount < 1 || current.blockCount > blocksPerPartition || current.filterLineCount < 1 ||
			current.fenceOffset <= offset || current.fenceOffset > directoryOffset {
			return nil, nil, newCorruptionError("partition %d has invalid fields %+v", i, current)
		}
		reader.partitions[i] = current
		offset = current.getFilterOffset() + int64(current.filterLineCount)*filterLineBytes
	}
	if offset != directoryOffset {
		return nil, nil, newCorruptionError("partitions end at offset %d, expected %d", offset, directoryOffset)
	}
	segments := make([]SegmentID, segmentCount)
	for i := range segments {
		row := directory[partitionCount*partitionRowBytes+i*segmentRowBytes:]
		ledgers := chain.Range{First: chain.Sequence(byteOrder.Uint32(row)), Last: chain.Sequence(byteOrder.Uint32(row[4:]))}
		segments[i] = SegmentID{Range: ledgers, Digest: byteOrder.Uint64(row[8:])}
	}
	return reader, segments, nil
}

// readBytes reads into *buffer, which it grows as needed.
func (r *runReader) readBytes(buffer *[]byte, offset int64, sizeBytes int) ([]byte, error) {
	if offset < 0 || int64(sizeBytes) > r.sizeBytes-offset {
		return nil, newCorruptionError("%d bytes at offset %d exceed the size %d", sizeBytes, offset, r.sizeBytes)
	}
	*buffer = slices.Grow((*buffer)[:0], sizeBytes)[:sizeBytes]
	if err := readFully(r.source, *buffer, offset); err != nil {
		return *buffer, r.restoreBytes(*buffer, offset, err)
	}
	return *buffer, nil
}

func readFully(source io.ReaderAt, buffer []byte, offset int64) error {
	count, err := source.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return newCorruptionError("truncated at offset %d, expected at least %d bytes", offset+int64(count), offset+int64(len(buffer)))
	default:
		return err
	}
}

// verifyOrRestore is verifyBlock, except that it first restores a block with a wrong checksum if it can.
func (r *runReader) verifyOrRestore(block []byte, offset int64) ([]byte, error) {
	payload, err := verifyBlock(block, offset, r.salt)
	if err != nil && r.restoreBytes(block, offset, err) == nil {
		return verifyBlock(block, offset, r.salt)
	}
	return payload, err
}

// readBlock returns the verified payload of a block; sizeBytes includes the checksum.
func (r *runReader) readBlock(buffer *[]byte, offset int64, sizeBytes int) ([]byte, error) {
	block, err := r.readBytes(buffer, offset, sizeBytes)
	if err != nil {
		return nil, err
	}
	return r.verifyOrRestore(block, offset)
}

// findPartition returns the last partition whose first entry is at most target, or -1.
func (r *runReader) findPartition(target *Entry) int {
	return sort.Search(len(r.partitions), func(i int) bool { return target.isLess(&r.partitions[i].first) }) - 1
}

// findFilter returns the partition whose filter has prefix if the run does, or nil.
func (r *runReader) findFilter(prefix uint64) *partition {
	// If any partition holds the prefix, the last one that starts at or below it does.
	if next := sort.Search(len(r.partitions), func(i int) bool { return prefix < r.partitions[i].first.Key.Prefix }); next > 0 {
		return &r.partitions[next-1]
	}
	return nil
}

// getLineOffset returns the offset of the line for prefix within the partition's filter.
func (p *partition) getLineOffset(prefix uint64) int64 {
	return int64(filterProbe(prefix).getLine(int(p.filterLineCount))) * filterLineBytes
}

// mayContain returns false only if no key of the run has the given prefix.
func (r *runReader) mayContain(buffer *[]byte, prefix uint64) (bool, error) {
	current := r.findFilter(prefix)
	if current == nil {
		return false, nil
	}
	line, err := r.readBlock(buffer, current.getFilterOffset()+current.getLineOffset(prefix), filterLineBytes)
	return err == nil && filterProbe(prefix).hasBits(line), err
}

// verifyFilters checks the blocks that a scan of the entries does not read.
func (r *runReader) verifyFilters(sink io.Writer) error {
	var buffer []byte
	for i := range r.partitions {
		offset := r.partitions[i].getFilterOffset()
		filter, err := r.readBytes(&buffer, offset, int(r.partitions[i].filterLineCount)*filterLineBytes)
		for start := 0; err == nil && start < len(filter); start += filterLineBytes {
			_, err = r.verifyOrRestore(filter[start:start+filterLineBytes], offset+int64(start))
		}
		if err != nil {
			return err
		}
		_, _ = sink.Write(filter)
	}
	return nil
}
