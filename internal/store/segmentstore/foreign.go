package segmentstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/stellar/chain"
)

// foreignDirectoryName is the directory, within the store's, of the segment files of another
// node or chain. They may be that node's only copies, so the store never reads or deletes them.
const foreignDirectoryName = "foreign"

func (s *Store) getForeignPath(name string) string {
	return filepath.Join(s.options.Directory, foreignDirectoryName, name)
}

// errForeignFile reports an intact file of another network, engine or segment size. An ID covers only
// content, so such a file can have the ID of a stitched segment.
var errForeignFile = errors.New("the file belongs to another node")

// RemoveForeign is Delete for a segment of another node or chain. Its file moves to foreignDirectoryName.
func (s *Store) RemoveForeign(ledgers chain.Range) {
	if held := s.findExact(ledgers); held != nil {
		s.removeForeignEntry(held)
	}
}

func (s *Store) removeForeignEntry(held *entry) {
	s.remove(held, func(path string) error {
		if held.isStitched.Load() {
			s.marks.Invalidate()
		}
		return s.MoveToForeign(path)
	})
}

// MoveToForeign moves the file at path, which is not a member, to foreignDirectoryName. It overwrites nothing.
func (s *Store) MoveToForeign(path string) error {
	defer s.hasNewForeign.Store(true)
	name := filepath.Base(path)
	if s.mayExist(s.getForeignPath(name)) {
		name = fmt.Sprint(time.Now().UnixNano(), "-", name)
	}
	return s.moveFile(path, s.getForeignPath(name))
}

// removeForeignDuplicates returns files without those that have errForeignFile and the ID of another file.
func (s *Store) removeForeignDuplicates(files []*entry) (_ []*entry, err error) {
	counts := make(map[chain.SegmentID]int, len(files))
	for _, file := range files {
		counts[file.id]++
	}
	files = slices.DeleteFunc(files, func(file *entry) bool {
		isForeign := counts[file.id] > 1 && errors.Is(s.readUncached(file, func(*handle) error { return nil }), errForeignFile)
		if isForeign {
			err = cmp.Or(err, s.MoveToForeign(s.getPath(file)))
		}
		return isForeign
	})
	return files, err
}

// listForeignLedgers returns the ledgers of the segment files in foreignDirectoryName.
func (s *Store) listForeignLedgers() *roaring.Bitmap {
	ledgers := roaring.New()
	names, _ := s.options.FS.List(s.getForeignPath("")) // usually absent
	for _, name := range names {
		if file, isSegment := parseName(name); isSegment {
			ledgers.AddRange(uint64(file.id.Range.First), uint64(file.id.Range.Last)+1)
		}
	}
	return ledgers
}

// ReportForeign reports a problem if foreignDirectoryName has files.
func (s *Store) ReportForeign() {
	s.hasNewForeign.Store(false)
	if names, _ := s.options.FS.List(s.getForeignPath("")); len(names) > 0 { // usually absent
		s.reportProblem(nil, fmt.Errorf("%d segment files of another node or chain, such as %s, were moved to %s and are not served; remove them from there",
			len(names), slices.Min(names), s.getForeignPath("")))
	}
}

// ReportNewForeign calls ReportForeign if a file has moved since its last call.
func (s *Store) ReportNewForeign() {
	if s.hasNewForeign.Load() {
		s.ReportForeign()
	}
}
