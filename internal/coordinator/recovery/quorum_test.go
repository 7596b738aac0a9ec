package recovery

import (
	"errors"
	"strings"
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

func TestOnlyEveryRunningMemberEndsTheWaitForTheCount(t *testing.T) {
	for name, test := range map[string]struct {
		members  []string
		change   func(*Disk)
		expected bool
	}{
		"only a coordinator restarted":           {[]string{"a", "b"}, func(*Disk) {}, true},
		"store c may know that both are drained": {[]string{"a", "b", "c"}, func(*Disk) {}, false},
		"a store restarted":                      {[]string{"a", "b"}, func(disk *Disk) { disk.IsCurrent = false }, false},
		"a store is a duplicate":                 {[]string{"a", "b"}, func(disk *Disk) { disk.Record.IsDuplicate = true }, false},
		"the catalog is old":                     {[]string{"a", "b"}, func(disk *Disk) { disk.Record.Watermark.Ledger++ }, false},
	} {
		record := newTestRecord(test.members...)
		disk := Disk{Record: record, IsCurrent: true}
		m := New(State{record}, Config{StoreCount: 3}, true)
		m.Connect(record.Members[0], disk)
		test.change(&disk)
		m.Connect(record.Members[1], disk)
		if m.Step(); m.IsRecovered() != test.expected {
			t.Errorf("%s: IsRecovered: expected %t, actual %t", name, test.expected, m.IsRecovered())
		}
	}
}

func TestReplacedMajorityOfCoordinatorsBlocksAColdStart(t *testing.T) {
	for _, test := range []struct {
		recorded, configured string
		isBlocked            bool
	}{
		{"x y z", "z y x", false}, {"x y z", "x y w", false}, {"x", "x y z", false}, {"", "x", false}, {"x", "", false},
		{"x y z", "u v w", true}, {"x y z", "x v w", true}, {"x y z", "x", true}, {"x", "y", true},
	} {
		record := newTestRecord("a")
		record.Coordinators = strings.Fields(test.recorded)
		for _, stored := range []State{{}, {record}} {
			m := New(stored, Config{StoreCount: 1, Coordinators: strings.Fields(test.configured)}, true)
			m.Connect(record.Members[0], Disk{Record: record})
			if m.Step(); m.IsRecovered() == test.isBlocked {
				t.Errorf("%+v, catalog epoch %d: IsRecovered is %t", test, stored.Record.Epoch, m.IsRecovered())
			}
			m.AcceptReplacement()
			if m.Step(); !m.IsRecovered() || strings.Join(m.GetState().Record.Coordinators, " ") != test.configured {
				t.Errorf("%+v: expected a recovery with the configured coordinators, actual %+v", test, m.GetState().Record)
			}
		}
	}
}

// The catalog is that of an earlier node whose stores a and b are gone, and store c has the present node.
func TestCatalogThatNoStoreConfirmsWaitsForAForeignStore(t *testing.T) {
	m, present := New(State{newTestRecord("a", "b")}, Config{StoreCount: 2}, true), newTestRecord("a", "c")
	present.NodeID = "present"
	m.Connect(protocol.Member{Name: "c"}, Disk{Record: present})
	m.Connect(protocol.Member{Name: "d"}, Disk{})
	err := errors.Join(m.Drain("a", 1, nil), m.Drain("b", 1, nil))
	if m.Step(); err != nil || m.IsRecovered() {
		t.Fatalf("expected a wait for store c, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}
	m.Connect(protocol.Member{Name: "c"}, Disk{})
	if m.Step(); !m.IsRecovered() {
		t.Fatalf("expected a recovery once store c is empty, actual absence %+v", m.GetAbsence())
	}
}

func TestNewNodeFormsAfterTheDrainOfMostOfItsStores(t *testing.T) {
	m := New(State{}, Config{StoreCount: 3, StoreNames: []string{"a", "b", "c"}}, true)
	m.Connect(protocol.Member{Name: "a"}, Disk{})
	if err := errors.Join(m.Drain("b", 1, nil), m.Drain("c", 1, nil)); err != nil {
		t.Fatal(err)
	}
	if m.Step(); len(m.GetState().Record.Members) != 1 {
		t.Fatalf("expected the member a, actual %s", describeRecord(m.GetState().Record))
	}
}

// Store a starts on an empty directory, and is stopped to get its own. Store b then loses the other copy.
func TestStoreThatHasDisconnectedIsAwaitedAgain(t *testing.T) {
	record := newTestRecord("a", "b")
	record.Watermark.Ledger = 63
	m := New(State{}, Config{StoreCount: 2, StoreNames: []string{"a", "b"}}, true)
	m.Connect(record.Members[0], Disk{})
	m.Disconnect("a")
	m.Connect(record.Members[1], Disk{})
	m.Step()
	m.Connect(record.Members[0], Disk{Record: record})
	if m.Step(); !m.IsRecovered() || m.GetFloor() != 63 {
		t.Fatalf("expected a recovery at ledger 63, actual %s", describeRecord(m.GetState().Record))
	}
}

func TestRepeatedDrainCountsBesideANewStore(t *testing.T) {
	record := newTestRecord("a")
	record.Drained = []string{"b"}
	m := New(State{record}, Config{StoreCount: 3}, true)
	m.Connect(record.Members[0], Disk{Record: record})
	firstError := m.Drain("b", 1, nil)
	m.Connect(protocol.Member{Name: "c"}, Disk{})
	if m.Step(); m.IsRecovered() {
		t.Fatal("expected a wait, since store c may replace store b, actual a recovery")
	}
	err := errors.Join(firstError, m.Drain("b", 1, nil))
	if m.Step(); err != nil || !m.IsRecovered() {
		t.Fatalf("expected a recovery, actual absence %+v and error %v", m.GetAbsence(), err)
	}
}

// Only store c and the lost part of the catalog had received the changes.
func TestUncommittedChangesOfAnUnheardStoreReplaceNoLaterOne(t *testing.T) {
	record := newTestRecord("a", "b")
	record.Settings.Revision = 1
	m := New(State{record}, Config{StoreCount: 3}, true)
	for _, member := range record.Members {
		m.Connect(member, Disk{Record: record, IsCurrent: true})
	}
	m.Step()
	m.SetSettings(protocol.NodeSettings{Replicas: 2})
	record.Settings, record.Draining, record.MembershipVersion = protocol.NodeSettings{Revision: 3, Replicas: 1}, []string{"a"}, 3
	m.Connect(protocol.Member{Name: "c"}, Disk{Record: record})
	if actual := m.GetState().Record; actual.Settings.Replicas != 2 || len(actual.Draining) > 0 {
		t.Fatalf("expected 2 replicas and no drain, actual %d and %v", actual.Settings.Replicas, actual.Draining)
	}
}

func TestRepeatedDrainKeepsTheOnlyRecord(t *testing.T) {
	record := newTestRecord("a")
	record.Drained, record.Watermark.Ledger = []string{"b"}, 63
	m := New(State{}, Config{StoreCount: 2}, true)
	m.Connect(record.Members[0], Disk{})
	m.Connect(protocol.Member{Name: "b"}, Disk{Record: record})
	err := m.Drain("b", 1, nil)
	m.Connect(record.Members[0], Disk{}) // Each session rebuilds the state.
	if m.Step(); err != nil || !m.IsRecovered() || m.GetFloor() != 63 {
		t.Fatalf("expected a recovery at ledger 63, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}
}

// Store d replaces the drained store b, so the two must not count in place of store c.
func TestDrainOfANamedStoreLapsesWithTheOnlyRecord(t *testing.T) {
	record := newTestRecord("a", "b", "c")
	m := New(State{}, Config{StoreCount: 3}, true)
	m.Connect(protocol.Member{Name: "d"}, Disk{})
	m.Connect(record.Members[0], Disk{Record: record})
	err := m.Drain("b", 1, nil)
	m.Connect(record.Members[0], Disk{})
	if m.Step(); err != nil || m.IsRecovered() {
		t.Fatalf("expected a wait for store c, actual %s and error %v", describeRecord(m.GetState().Record), err)
	}
}

func TestDuplicateOfADrainedStoreJoinsOnceThatHasStopped(t *testing.T) {
	record := newTestRecord("a")
	record.Drained = []string{"b"}
	m := New(State{record}, Config{StoreCount: 2}, false)
	m.Connect(record.Members[0], Disk{Record: record})
	record.IsDuplicate = true
	m.Connect(protocol.Member{Name: "b"}, Disk{Record: record})
	if persistRecord(m, "a", "b"); m.GetRole("b") != Active {
		t.Fatalf("expected the member b, actual %s", describeRecord(m.GetState().Record))
	}
}
