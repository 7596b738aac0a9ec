package segmentstore

import (
	"fmt"
	"path/filepath"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// foreignDirectoryName is the directory, within the store's, of the segment files of another
// node or chain. They may be that node's only copies, so the store never reads or deletes them.
const foreignDirectoryName = "foreign"

func (s *Store) getForeignPath(name string) string {
	return filepath.Join(s.options.Directory, foreignDirectoryName, name)
}

// RemoveForeign is Delete for a segment of another node or chain. Its file moves to foreignDirectoryName.
func (s *Store) RemoveForeign(ledgers chain.Range) {
	if held := s.findExact(ledgers); held != nil {
		s.revokeMark(held.id)
		s.remove(held, func(path string) error { return s.moveFile(path, s.getForeignPath(held.getName())) })
	}
}

// ReportForeign reports a problem if foreignDirectoryName has files.
func (s *Store) ReportForeign() {
	if names, _ := s.options.FS.List(s.getForeignPath("")); len(names) > 0 { // usually absent
		s.reportProblem(nil, fmt.Errorf("%d segment files of another node or chain, such as %s, were moved to %s and are not served; remove them from there",
			len(names), slices.Min(names), s.getForeignPath("")))
	}
}
