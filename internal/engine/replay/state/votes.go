package state

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// minVoterBalance is the balance from which an account votes: 100 lumens.
const minVoterBalance = 1_000_000_000

// voteTally holds the sums of votes by inflation destination.
type voteTally map[envelope.AccountID]int64

// add adds sign times the vote of an account's xdr(LedgerEntry), which may be empty.
func (t voteTally) add(value []byte, sign int64) {
	if len(value) == 0 || binary.BigEndian.Uint32(value[inflationOffset:]) == 0 {
		return
	}
	if balance := int64(binary.BigEndian.Uint64(value[balanceOffset:])); balance >= minVoterBalance {
		destination := envelope.AccountID(value[inflationOffset+8:])
		if t[destination] += sign * balance; sign < 0 && t[destination] == 0 {
			delete(t, destination)
		}
	}
}

// Candidate is an inflation destination with its votes.
type Candidate struct {
	ID    envelope.AccountID
	Votes int64
}

// ListCandidates returns the inflation destinations with at least minVotes, in
// no particular order. The first call reads every account once.
func (s *State) ListCandidates(minVotes int64) (candidates []Candidate) {
	if s.votes == nil {
		s.loadVotes()
	} else {
		s.addUncommittedVotes(1)
	}
	for id, votes := range s.votes {
		if votes >= max(minVotes, 1) {
			candidates = append(candidates, Candidate{ID: id, Votes: votes})
		}
	}
	// Between calls the tally is that of the last commit.
	s.addUncommittedVotes(-1)
	return candidates
}

// loadVotes tallies the current state.
func (s *State) loadVotes() {
	s.votes = voteTally{}
	keyPrefix := getTypePrefix(xdr.LedgerEntryTypeAccount)
	s.scanReader(keyPrefix, func(entry []byte) { s.votes.add(entry, 1) })
	var closed []byte
	for e := range s.listChanged(keyPrefix) {
		var err error
		if closed, _, err = s.reader.Get(closed[:0], e.key); err != nil && s.err == nil {
			s.err = err
		}
		s.votes.add(e.value, 1)
		s.votes.add(closed, -1)
	}
}

// addUncommittedVotes adds sign times the change of votes since the last commit.
func (s *State) addUncommittedVotes(sign int64) {
	for index := range s.undoLog {
		if record := &s.undoLog[index]; record.previousNumber == 0 && record.entry.getType() == xdr.LedgerEntryTypeAccount {
			s.votes.add(record.entry.value, sign)
			s.votes.add(s.getSavedValue(record), -sign)
		}
	}
}
