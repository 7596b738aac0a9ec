package recovery

import (
	"testing"

	"ledgersync/internal/wire/protocol"
)

func requireRole(t *testing.T, m *Machine, name string, expected Role) {
	t.Helper()
	if actual := m.GetRole(name); actual != expected || !m.IsCommitted() {
		t.Fatalf("store %s: expected the committed role %d, actual %d with %s", name, expected, actual, describeRecord(m.GetState().Record))
	}
}

func TestStoreJoinsOnlyAfterItHasPersistedTheRecord(t *testing.T) {
	record := newTestRecord("a")
	for _, disk := range []Disk{{}, {Record: record}} {
		m := New(State{record}, Config{StoreCount: 2}, false)
		m.Connect(record.Members[0], Disk{Record: record})
		m.Connect(protocol.Member{Name: "b"}, disk)
		persistRecord(m, "a")
		requireRole(t, m, "b", Waiting)

		m.Connect(protocol.Member{Name: "c"}, Disk{})
		for range 3 { // the record, and the start and the end of the change
			persistRecord(m, "a", "c")
		}
		requireRole(t, m, "c", Active)
	}
}

// newMachineWithRemoval returns the leader of a, b and c after the commit of the members without c, which has persisted nothing.
func newMachineWithRemoval(t *testing.T) *Machine {
	record := newTestRecord("a", "b", "c")
	m := New(State{record}, Config{StoreCount: 3}, false)
	for _, member := range record.Members {
		m.Connect(member, Disk{})
	}
	if err := m.Drain("c", 1, nil); err != nil {
		t.Fatal(err)
	}
	persistRecord(m, "a", "b")
	m.RemoveDrainingStore("c")
	persistRecord(m, "a", "b")
	persistRecord(m, "a", "b")
	return m
}

func TestDrainedStoreWithoutARecordStaysDrained(t *testing.T) {
	m, store := newMachineWithRemoval(t), protocol.Member{Name: "c"}
	m.RemoveDrainingStore("c")
	persistRecord(m, "a", "b")
	requireRole(t, m, "c", Drained)

	m.Connect(store, Disk{Passphrase: "test"}) // after the repair of its disk
	persistRecord(m, "a", "b")
	requireRole(t, m, "c", Drained)

	m.Connect(store, Disk{}) // a new store
	for range 3 {
		persistRecord(m, "a", "b", "c")
	}
	requireRole(t, m, "c", Active)
}

func TestDrainedStoreWithoutARecordStaysDrainedWithoutACatalog(t *testing.T) {
	record := newTestRecord("a", "b")
	record.Drained = []string{"c"}
	m := New(State{}, Config{StoreCount: 3}, true)
	for _, member := range record.Members {
		m.Connect(member, Disk{Record: record})
	}
	m.Connect(protocol.Member{Name: "c"}, Disk{WasAdmitted: true})
	if m.Step(); m.GetRole("c") != Drained {
		t.Fatalf("store c: expected the role %d, actual %d", Drained, m.GetRole("c"))
	}
}
