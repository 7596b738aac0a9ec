package segmentstore

import (
	"strings"
	"testing"

	"ledgersync/internal/wire/protocol"
)

// The scrub may not have reached the file yet.
func TestDeletionOfAMissingFileBlamesTheDisk(t *testing.T) {
	fileSystem, identity := loadFormat1Store(t)
	problems := make(chan protocol.Problem, 16)
	s, err := Open(Options{FS: fileSystem, Directory: testDirectory, Identity: identity, ReportProblem: func(problem protocol.Problem) { problems <- problem }})
	requireNoError(t, err)
	defer s.Close()
	entries := s.listEntries()
	if s.Delete(entries[0].id.Range); len(problems) > 0 {
		t.Fatalf("expected no problem for an existing file, actual %+v", <-problems)
	}
	path := s.getPath(entries[1])
	requireNoError(t, fileSystem.Remove(path))
	if s.Delete(entries[1].id.Range); len(problems) != 1 {
		t.Fatalf("problems: expected 1, actual %d", len(problems))
	}
	if problem := <-problems; problem.Party != protocol.PartyLocalDisk || !strings.Contains(problem.Message, path) {
		t.Errorf("expected a problem of the local disk with %s, actual %+v", path, problem)
	}
}
