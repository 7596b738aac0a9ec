package storeset

import (
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// ExecuteRepairs sends the copies and deletions that the table plans.
func (s *Set) ExecuteRepairs(now time.Time, uploads []chain.Range, isIdle bool) {
	s.blameLostSegments(now)
	s.prefix.Table.SetUploading(uploads)
	s.prefix.Table.SetSyncing(!isIdle)
	actions := s.prefix.Table.Plan(now, s.prefix.Floor.Ledger)
	for _, action := range actions {
		session := s.getSession(action.Store.Name)
		if session == nil || action.Store.Condition != inventory.Connected {
			continue
		}
		switch pending := &session.pending; action.Kind {
		case inventory.Copy:
			pending.Copies.Start = append(pending.Copies.Start, protocol.CopyRequest{Range: action.Range, Sources: action.Sources})
		case inventory.CancelCopy:
			isCancelled := func(request protocol.CopyRequest) bool { return request.Range == action.Range }
			pending.Copies.Start = slices.DeleteFunc(pending.Copies.Start, isCancelled)
			pending.Copies.Cancel = append(pending.Copies.Cancel, action.Range)
		case inventory.Verify:
			pending.Reads.Verify = append(pending.Reads.Verify, action.GetSegmentID())
		case inventory.SetAside:
			pending.Removals.SetAside = append(pending.Removals.SetAside, action.GetSegmentID())
		case inventory.Delete:
			if s.prefix.IsReplaceable(action.Range) {
				pending.Removals.Delete = append(pending.Removals.Delete, action.GetSegmentID())
			} else {
				pending.Removals.SetAside = append(pending.Removals.SetAside, action.GetSegmentID())
			}
		}
		session.Wake.Notify()
	}
}

// blameLostSegments reports stitched ledgers that no store has although all are connected. Their
// files were lost while no leader ran, so that no store's inventory could be compared with an earlier one.
func (s *Set) blameLostSegments(now time.Time) {
	if s.hasCheckedInventories || slices.ContainsFunc(s.prefix.Table.ListStores(),
		func(store protocol.StoreInfo) bool { return !store.Connected }) {
		return
	}
	s.hasCheckedInventories = true
	if ranges := s.prefix.ListUnavailableRanges(s.record.Watermark.Ledger, 1); len(ranges) > 0 {
		s.outputs.Problems.Add(now, protocol.Problem{
			Party: protocol.PartyLocalDisk, Range: &ranges[0],
			Message: fmt.Sprintf("the stores' disks lack %d stitched segments, starting with ledgers %s; they are replayed again",
				s.prefix.CountUnavailable(), ranges[0]),
		}, s.prefix.IsAvailable)
	}
}
