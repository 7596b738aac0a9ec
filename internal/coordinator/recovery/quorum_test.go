package recovery

import (
	"testing"

	"ledgersync/internal/wire/protocol"
)

func newTestRecord(names ...string) protocol.Record {
	record := protocol.Record{NodeID: "node", Epoch: 1, MembershipVersion: 1}
	for _, name := range names {
		record.Members = append(record.Members, protocol.Member{Name: name})
	}
	return record
}

func TestStoresThatIntersectEveryMajorityConfirmALeader(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	for storeCount, requiredCount := range map[int]int{1: 1, 2: 1, 3: 2, 4: 2} {
		record := newTestRecord(names[:storeCount]...)
		m := New(State{record}, Config{StoreCount: storeCount}, false)
		m.MarkSaved(m.GetState())
		for _, member := range record.Members {
			m.Connect(member, Disk{Record: m.GetState().Record})
		}
		m.Step()
		answers := map[string]protocol.Leadership{}
		for _, name := range names[:requiredCount] {
			if m.IsConfirmed(answers) {
				t.Errorf("%d of %d stores confirm the leader", len(answers), storeCount)
			}
			answers[name] = m.GetPublishedRecord().GetLeadership()
		}
		if !m.IsConfirmed(answers) {
			t.Errorf("%d of %d stores do not confirm the leader", requiredCount, storeCount)
		}
	}
}
