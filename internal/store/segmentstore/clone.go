package segmentstore

import (
	"io"

	"ledgersync/internal/stellar/chain"
)

// FindLongest returns the longest stitched segment that starts at ledgers.First and includes ledgers.Last.
func (s *Store) FindLongest(ledgers chain.Range) (chain.Range, bool) {
	held := s.findInScope(ScopeStitched, ledgers.First, func(held chain.Range) bool { return held.First == ledgers.First && held.Last >= ledgers.Last })
	if held == nil {
		return chain.Range{}, false
	}
	return held.id.Range, true
}

// RawFile is an open file of a segment. Reads verify nothing.
type RawFile struct {
	*io.SectionReader
	io.Closer
}

// OpenRawFile opens the file of the segment of exactly ledgers.
func (s *Store) OpenRawFile(ledgers chain.Range) (RawFile, error) {
	held := s.findExact(ledgers)
	if held == nil {
		return RawFile{}, ErrNotHeld
	}
	file, err := s.options.FS.Open(s.getPath(held))
	if err != nil {
		return RawFile{}, err
	}
	return RawFile{io.NewSectionReader(file, 0, held.sizeBytes), file}, nil
}
