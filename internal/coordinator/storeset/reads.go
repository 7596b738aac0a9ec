package storeset

import (
	"fmt"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// RequestPrefixReads asks the stores for the ledger hashes and the row checks that the prefix waits for.
func (s *Set) RequestPrefixReads(now time.Time) {
	for _, query := range s.prefix.TakeLedgerQueries(now) {
		s.requestHolderReads(query.Segment.Range, func(reads *protocol.ReadRequests) { reads.Ledgers = append(reads.Ledgers, query) })
	}
	for _, ledgers := range s.prefix.TakeRowChecks(now) {
		s.requestHolderReads(ledgers, func(reads *protocol.ReadRequests) { reads.CheckRows = append(reads.CheckRows, ledgers) })
	}
}

// requestHolderReads is requestReads for each connected member with the segment of ledgers.
func (s *Set) requestHolderReads(ledgers chain.Range, change func(*protocol.ReadRequests)) {
	for name, store := range s.members {
		if store.Condition == inventory.Connected && s.prefix.Table.HasCopy(store.Store, ledgers) {
			s.requestReads(name, change)
		}
	}
}

// requestReads lets change add to the reads in the next command of the named store, if that is connected.
func (s *Set) requestReads(name string, change func(*protocol.ReadRequests)) {
	if session := s.sessions[name]; session != nil {
		change(&session.pending.Reads)
		session.Wake.Notify()
	}
}

// RequestRunningDigest reports whether a store could be asked.
func (s *Set) RequestRunningDigest(ledger chain.Sequence) (isSent bool) {
	for name, store := range s.members {
		if store.Condition == inventory.Connected {
			s.requestReads(name, func(reads *protocol.ReadRequests) { reads.RunningDigest, isSent = ledger, true })
		}
	}
	return isSent
}

// applyReads passes the named store's running digest and row checks to the prefix.
func (s *Set) applyReads(now time.Time, name string, report *protocol.StoreReport) {
	if store, answer := s.members[name], report.Reads.RunningDigest; store != nil && answer != nil {
		if isAccepted := s.prefix.ApplyRunningDigest(now, store.Store, answer); isAccepted {
			s.outputs.WakeStep.Notify()
		}
	}
	if hasApplied := s.prefix.ApplyRowChecks(now, report.Reads.CheckedRows); hasApplied {
		s.outputs.WakeStep.Notify()
	}
}

// applyFound passes the segments that the named store has found in its directory to the planner of clones.
func (s *Set) applyFound(now time.Time, name string, report *protocol.StoreReport) {
	if count := s.prefix.Clones.AddFound(name, report.Found); count > 0 {
		message := fmt.Sprintf("%d segments found in the directory of %s are not used: they are longer than this node's --segment-ledgers, %d",
			count, name, s.prefix.Size)
		s.outputs.Problems.Add(now, protocol.Problem{
			Party: protocol.PartyCloneSource, Source: name, Message: message,
		}, problemlog.IsAlwaysResolved)
	}
	if answer := report.Reads.RunningDigest; answer != nil {
		s.prefix.Clones.AddFoundDigest(answer.Digest)
	}
}
