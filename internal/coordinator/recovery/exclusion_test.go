package recovery

import (
	"testing"

	"ledgersync/internal/wire/protocol"
)

// persistRecord steps m, and has the stores of names acknowledge its record.
func persistRecord(m *Machine, names ...string) {
	m.Step()
	m.MarkSaved(m.GetState())
	for _, name := range names {
		m.Acknowledge(name, *m.GetRecordFor(name))
	}
	m.Step()
}

// newMachineWithExclusion returns the leader of the stores a and b, which has excluded b.
func newMachineWithExclusion(t *testing.T) *Machine {
	record := newTestRecord("a", "b")
	m := New(State{record}, Config{StoreCount: 2}, false)
	for _, member := range record.Members {
		m.Connect(member, Disk{Record: record})
	}
	err := m.Drain("b", 1, nil)
	persistRecord(m, "a")
	if m.ExcludeFromQuorums("b"); err != nil || !m.isExcluded("b") {
		t.Fatalf("expected the exclusion of b, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}
	persistRecord(m, "a")
	return m
}

func TestExcludedStoreStaysListedWhileDisconnected(t *testing.T) {
	m := newMachineWithExclusion(t)
	m.Disconnect("b")
	for name, leader := range map[string]*Machine{"same leader": m, "failover": New(m.GetState(), m.GetConfig(), false), "cold start": New(m.GetState(), m.GetConfig(), true)} {
		if leader.Connect(protocol.Member{Name: "a"}, Disk{}); !hasMember(leader.ListStores(), "b") {
			t.Errorf("%s: expected store b, actual %v", name, leader.ListStores())
		}
		if err := leader.Drain("b", 1, nil); err != nil || hasMember(leader.ListStores(), "b") {
			t.Errorf("%s: expected the removal of store b, actual %v and error %v", name, leader.ListStores(), err)
		}
	}
}

func TestCancelledDrainKeepsAnExcludedStore(t *testing.T) {
	m := newMachineWithExclusion(t)
	err := m.CancelDrain("b")
	if m.Disconnect("b"); err != nil || m.GetRole("b") != Active {
		t.Errorf("expected the member b, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}

	m = newMachineWithExclusion(t)
	m.Connect(protocol.Member{Name: "c"}, Disk{})
	persistRecord(m, "a", "c")
	if err := m.CancelDrain("b"); err == nil || m.GetRole("b") != Draining {
		t.Errorf("expected a refusal, since c has replaced b, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}
}

// Store a would keep the earlier epoch, and so confirm that epoch's leader.
func TestOnlyMemberIsNotExcluded(t *testing.T) {
	record := newTestRecord("a")
	m := New(State{record}, Config{StoreCount: 2}, false)
	m.Connect(record.Members[0], Disk{Record: record})
	m.Connect(protocol.Member{Name: "b"}, Disk{})
	persistRecord(m, "b")
	err := m.Drain("a", 1, nil)
	persistRecord(m, "b")
	if m.ExcludeFromQuorums("a"); err != nil || m.isExcluded("a") {
		t.Fatalf("expected a draining member, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}
}
