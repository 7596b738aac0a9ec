package segmentstore

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
)

// suspectSet holds the segments whose reads have failed. It does no I/O and is safe for concurrent use.
type suspectSet struct {
	mutex sync.Mutex
	// failingSince holds the members that gave an I/O error and no complete read since.
	failingSince map[*entry]time.Time
	// quarantined holds the files of the quarantine directory by name.
	quarantined map[string]*quarantinedFile
}

type quarantinedFile struct {
	*entry
	since, nextCheck time.Time
}

func newSuspectSet() *suspectSet {
	return &suspectSet{failingSince: map[*entry]time.Time{}, quarantined: map[string]*quarantinedFile{}}
}

// addFailing reports whether no other read was failing.
func (s *suspectSet) addFailing(held *entry) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst = len(s.failingSince) == 0
	if _, isKnown := s.failingSince[held]; !isKnown {
		s.failingSince[held] = time.Now()
	}
	return isFirst
}

func (s *suspectSet) removeFailing(held *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.failingSince, held)
}

func (s *suspectSet) addQuarantined(file *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.quarantined[file.getName()] = &quarantinedFile{entry: file, since: time.Now()}
}

// removeQuarantined reports false if the name of file is now that of a replacement, which has failed too.
func (s *suspectSet) removeQuarantined(file *entry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.quarantined[file.getName()]
	if current == nil || current.entry != file {
		return false
	}
	delete(s.quarantined, file.getName())
	return true
}

func (s *suspectSet) isQuarantined(sequence chain.Sequence) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.quarantined {
		if file.id.Range.Contains(sequence) {
			return true
		}
	}
	return false
}

func (s *suspectSet) listSuspects() (failingSince map[*entry]time.Time, quarantined []*quarantinedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.failingSince), slices.Collect(maps.Values(s.quarantined))
}
