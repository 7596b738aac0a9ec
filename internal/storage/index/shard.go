package index

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/chain"
)

// A key's position is the first positionBits of its digest, so the keys of each kind are spread evenly over the positions.
const (
	positionBits  = 16
	positionShift = kindShift - positionBits
	// maxPageEntries bounds the time and the size of an EntryPage.
	maxPageEntries = 1 << 16
)

// shardedKinds are those of the searches that a Shard answers.
var shardedKinds = []keyKind{kindTransaction, kindAccount, kindEntry, kindTrustLine, kindMemo, kindEvent}

// Slice is part Index of Count equal parts of the positions. The zero value is empty.
type Slice struct {
	_            struct{} `cbor:",toarray"`
	Index, Count int
}

// FindSlice returns the slice, of sliceCount, that has key. It is empty for a key that no Shard has.
func FindSlice(key Key, sliceCount int) Slice {
	if !slices.Contains(shardedKinds, key.getKind()) {
		return Slice{}
	}
	position := int(key.Prefix >> positionShift % (1 << positionBits))
	return Slice{Index: position * sliceCount >> positionBits, Count: sliceCount}
}

// getBounds returns the least entry of a kind in s, and the least above s.
func (s Slice) getBounds(kind keyKind) (start, end Entry) {
	getFirstEntry := func(index int) Entry {
		position := (index<<positionBits + s.Count - 1) / s.Count
		prefix := uint64(kind)<<kindShift + uint64(position)<<positionShift
		if prefix == 0 && index > 0 { // the end of the last kind
			return endEntry
		}
		return Entry{Key: Key{Prefix: prefix}}
	}
	return getFirstEntry(s.Index), getFirstEntry(s.Index + 1)
}

// getDigest distinguishes the files of different slices and sources.
func (s Slice) getDigest(sourceID string) uint64 {
	return (uint64(s.Index)<<32 | uint64(s.Count)) ^ xxhash.Sum64String(sourceID)
}

// PageRequest selects the entries from Start up to, and without, End whose ledger is in Within.
type PageRequest struct {
	Start, End Entry
	Within     chain.Range
}

// EntryPage is a run with the selected entries below Next. It may also have some that equal Next.
type EntryPage struct {
	Run  []byte
	Next Entry
}

// ReadPage returns the first entries of request among the stitched ledgers that are indexed under the present rules.
func (s *Snapshot) ReadPage(request *PageRequest) (*EntryPage, error) {
	var runs []runView
	var readers []*runReader
	for _, current := range s.runs {
		if !current.isOutdated() && current.isSearchable(Key{}, request.Within) {
			runs, readers = append(runs, current), append(readers, current.runReader)
		}
	}
	var encoded bytes.Buffer
	page, writer, scannedCount := &EntryPage{Next: request.End}, runWriter{output: &encoded}, 0
	failed, err := visitEntries(readers, &request.Start, &request.End, func(entry *Entry, source int) bool {
		if scannedCount++; scannedCount > maxPageEntries {
			page.Next = *entry
			return false
		}
		if request.Within.Contains(entry.Ledger) && runs[source].isValidLedger(entry.Ledger) {
			writer.addEntry(entry)
		}
		return true
	})
	if err != nil {
		return nil, s.index.handleReadError(runs[failed].run, err)
	}
	err = writer.finish(nil)
	page.Run = encoded.Bytes()
	return page, err
}

// Shard indexes one Slice of the keys of all stores, so that a search asks one store. It is a copy of their
// indexes, and simply lacks the ledgers of a damaged file. Its Index must not be modified otherwise.
type Shard struct {
	*Index
	Slice  Slice
	digest uint64
}

// OpenShard opens the files of slice and sourceID in options.Directory, and deletes the others. It ignores options.LoadRun.
// sourceID identifies the content that the shard copies.
func OpenShard(options Options, slice Slice, sourceID string) (*Shard, error) {
	digest := slice.getDigest(sourceID)
	options.LoadRun = nil
	options.adoptsSegment = func(id SegmentID) bool { return id.Digest == digest }
	opened, err := Open(options, nil)
	return &Shard{opened, slice, digest}, err
}

// AddLedgers copies the entries of a range of ledgers into a file. fetchPages returns pages of stores that together cover the range.
func (s *Shard) AddLedgers(within chain.Range, fetchPages func(*PageRequest) ([]*EntryPage, error)) error {
	id := SegmentID{Range: within, Digest: s.digest}
	s.mutex.Lock()
	number := s.nextFileNumber
	s.nextFileNumber++
	s.mutex.Unlock()
	added, err := s.createFile(number, func(file io.Writer) error {
		writer := runWriter{output: file, salt: generateSalt()}
		for _, kind := range shardedKinds {
			request := PageRequest{Within: within}
			for request.Start, request.End = s.Slice.getBounds(kind); request.Start.isLess(&request.End) && writer.err == nil; {
				pages, err := fetchPages(new(request))
				if err == nil {
					request.Start, err = writer.addPages(pages, &request)
				}
				if err != nil {
					return err
				}
			}
		}
		return writer.finish([]SegmentID{id})
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attachRun(id, added)
	return nil
}

// addPages adds the entries up to where the shortest of pages ends, and returns that entry.
func (w *runWriter) addPages(pages []*EntryPage, request *PageRequest) (next Entry, err error) {
	next = request.End
	readers := make([]*runReader, len(pages))
	for i, page := range pages {
		if page.Next.isLess(&next) {
			next = page.Next
		}
		if readers[i], _, err = openRun(bytes.NewReader(page.Run), int64(len(page.Run))); err != nil {
			return next, err
		}
	}
	if !request.Start.isLess(&next) {
		return next, fmt.Errorf("page of index entries ends at %v, expected after its start %v", next, request.Start)
	}
	_, err = visitEntries(readers, &request.Start, &next, func(entry *Entry, _ int) bool {
		w.addEntry(entry)
		return true
	})
	return next, err
}

// GetLastContiguous returns the last ledger up to which s covers every ledger under the present rules, or 0.
func (s *Snapshot) GetLastContiguous() (last chain.Sequence) {
	for _, part := range s.covered[:PartRules3] {
		for _, ledgers := range part.Ranges {
			if ledgers.First <= last+1 {
				last = max(last, ledgers.Last)
			}
		}
	}
	return last
}
