package index

import (
	"cmp"
	"math"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// maxScannedMembers bounds the time of one SearchMembers, which may omit any number of removed offers.
const maxScannedMembers = 1 << 18

// MemberEvent is an entry of a List.
type MemberEvent struct {
	_      struct{} `cbor:",toarray"`
	Member uint64
	Ledger chain.Sequence
	Flags  Flags
}

// MemberPage is the events of the members of a List up to Last, in the order of their members and ledgers.
type MemberPage struct {
	Events []MemberEvent
	// Last is LastMember at the end of the list.
	Last uint64
}

// Merge adds the events of another page that starts at the same member. The result ends where the first of both does.
func (p *MemberPage) Merge(other *MemberPage) {
	p.Last = min(p.Last, other.Last)
	p.Events = slices.DeleteFunc(append(p.Events, other.Events...), func(event MemberEvent) bool { return event.Member > p.Last })
	p.Events = sortEvents(p.Events)
}

// sortEvents also drops duplicates, which overlapping segments cause.
func sortEvents(events []MemberEvent) []MemberEvent {
	slices.SortFunc(events, func(a, b MemberEvent) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Flags, b.Flags))
	})
	return slices.Compact(events)
}

// Candidate is a member that may be in its List.
type Candidate struct {
	Member uint64
	// Ledgers is ascending, and has the ledgers that created its entries. For an address it has the first that named it.
	Ledgers []chain.Sequence
	// MaxLiveCount bounds the number of its entries that exist.
	MaxLiveCount int
}

// ListCandidates returns the members of list with more creations than removals. p must have the events of every searched ledger.
func (p *MemberPage) ListCandidates(list List) (candidates []Candidate) {
	for events := p.Events; len(events) > 0; {
		candidate, isRepeated := Candidate{Member: events[0].Member}, false
		if list.HasAddresses() {
			candidate.Ledgers, candidate.MaxLiveCount = []chain.Sequence{events[0].Ledger}, math.MaxInt
		}
		for ; len(events) > 0 && events[0].Member == candidate.Member; events = events[1:] {
			if events[0].Flags&flagCreated != 0 {
				candidate.Ledgers = append(candidate.Ledgers, events[0].Ledger)
				candidate.MaxLiveCount++
			}
			if events[0].Flags&flagRemoved != 0 {
				candidate.MaxLiveCount--
			}
			isRepeated = isRepeated || events[0].Flags&flagRepeated != 0
		}
		if isRepeated {
			candidate.MaxLiveCount = math.MaxInt
		}
		if candidate.MaxLiveCount > 0 && len(candidate.Ledgers) > 0 {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// SearchMembers returns the events in the covered ledgers within a range of at most limit members of list above after. It omits
// the offers whose creation and removal it both has, since an ID is never reused, and all but the first events of an address.
func (s *Snapshot) SearchMembers(list List, after uint64, within chain.Range, limit int) (*MemberPage, error) {
	page := &MemberPage{Last: LastMember}
	if after == LastMember {
		return page, nil
	}
	start := Entry{Key: list.GetKey(after + 1)}
	runs, err := s.selectRuns(start.Key, within)
	if err != nil {
		return nil, err
	}
	search := memberSearch{list: list, prefix: start.Key.Prefix, within: within, scans: make([]memberScan, len(runs))}
	for i, current := range runs {
		scan := &search.scans[i]
		*scan = memberScan{cursor: newCursor(current.runReader, false), run: current}
		defer scan.release()
		search.updateHead(scan, scan.seekAtOrAbove(&start))
	}
	for scannedCount, memberCount := 0, 0; ; scannedCount++ {
		member := search.findNextMember()
		if member == 0 {
			break
		} else if memberCount >= limit || scannedCount == maxScannedMembers {
			page.Last = member - 1
			break
		}
		eventCount := len(page.Events)
		if page.Events = search.appendEvents(page.Events, member); len(page.Events) > eventCount {
			memberCount++
		}
	}
	for _, scan := range search.scans {
		if scan.err != nil {
			return nil, s.index.handleReadError(scan.run.run, scan.err)
		}
	}
	page.Events = sortEvents(page.Events)
	return page, nil
}

// memberSearch merges the members that several runs have in one List.
type memberSearch struct {
	list   List
	prefix uint64
	within chain.Range
	scans  []memberScan
}

type memberScan struct {
	*cursor
	run  runView
	head uint64 // the current member, or 0 at the end of the list
}

// updateHead follows a move of scan, which returned isValid.
func (m *memberSearch) updateHead(scan *memberScan, isValid bool) {
	if scan.head = 0; isValid && scan.getEntry().Key.Prefix == m.prefix {
		scan.head = scan.getEntry().Key.Suffix[0]
	}
}

// findNextMember returns 0 if there is none.
func (m *memberSearch) findNextMember() (member uint64) {
	for i := range m.scans {
		if head := m.scans[i].head; head != 0 && (member == 0 || head < member) {
			member = head
		}
	}
	return member
}

// appendEvents moves every scan beyond member.
func (m *memberSearch) appendEvents(events []MemberEvent, member uint64) []MemberEvent {
	var union Flags
	previous := events
	for i := range m.scans {
		for scan := &m.scans[i]; scan.head == member; {
			entry := *scan.getEntry()
			isSelected := m.within.Contains(entry.Ledger) && scan.run.isValidLedger(entry.Ledger)
			if scan.run.isOutdated() && entry.Flags&flagRemoved != 0 {
				entry.Flags |= flagRepeated // Such a run may have the removals of a segment that has left, so they exclude no member.
			}
			if isSelected {
				events = append(events, MemberEvent{Member: member, Ledger: entry.Ledger, Flags: entry.Flags})
				union |= entry.Flags
			}
			if m.list.HasAddresses() && (isSelected || entry.Ledger > m.within.Last) {
				m.updateHead(scan, scan.seekAtOrAbove(&Entry{Key: Key{Prefix: m.prefix, Suffix: [2]uint64{member, 1}}}))
			} else {
				m.updateHead(scan, scan.moveNext())
			}
		}
	}
	if m.list.Kind == listOffers && union == flagCreated|flagRemoved {
		return events[:len(previous)]
	}
	return events
}
