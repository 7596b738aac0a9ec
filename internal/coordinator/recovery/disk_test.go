package recovery

import (
	"fmt"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// newDisk returns a disk of a node whose stores s0 and s1 run on host. content distinguishes the chains after checkpoint 0.
func newDisk(nodeID string, epoch uint64, checkpointCount int, host string, content byte) Disk {
	digests := make([]chain.Hash, checkpointCount)
	for index := 1; index < checkpointCount; index++ {
		digests[index][0] = content
	}
	return Disk{Digests: protocol.NewDigestSample(digests), Record: protocol.Record{
		NodeID: nodeID, Epoch: epoch, Watermark: chain.Watermark{Ledger: chain.Sequence(checkpointCount*chain.CheckpointLedgers - 1)},
		Members: []protocol.Member{{Name: "s0", Address: host + ":1"}, {Name: "s1", Address: host + ":2"}},
	}}
}

func TestRecordsWithoutANodeID(t *testing.T) {
	own, upgraded, upgradedOther := newDisk("", 3, 5000, "own", 1), newDisk("id", 4, 5000, "own", 1), newDisk("other", 9, 9000, "other", 1)
	upgradedOther.Record.PredatesNodeID = true
	for name, test := range map[string]struct {
		catalog, s0, s1 Disk
		expectedForeign []string
	}{
		"longer fork":                            {own, newDisk("", 3, 90_000, "own", 2), own, []string{"s0", "s1"}},
		"shorter fork without a catalog":         {Disk{}, newDisk("", 3, 100, "own", 2), own, []string{"s0", "s1"}},
		"other node of the chain":                {own, newDisk("", 3, 9000, "other", 1), own, []string{"s0"}},
		"other node of the chain with an ID":     {own, upgradedOther, own, []string{"s0"}},
		"other node without a catalog":           {Disk{}, newDisk("", 3, 9000, "other", 1), own, []string{"s0", "s1"}},
		"old disk with former addresses":         {own, newDisk("", 1, 100, "former", 1), own, nil},
		"old catalog with former addresses":      {newDisk("", 1, 100, "former", 1), own, own, nil},
		"store that was absent in a rollback":    {own, newDisk("id", 2, 100, "own", 1), own, nil},
		"rollback without a catalog":             {Disk{}, newDisk("id", 2, 100, "own", 1), own, nil},
		"store that an earlier release has read": {upgraded, newDisk("", 4, 5000, "own", 1), upgraded, nil},
	} {
		for _, order := range [][]string{{"s0", "s1"}, {"s1", "s0"}} {
			t.Run(fmt.Sprint(name, order), func(t *testing.T) {
				m := New(State{Record: test.catalog.Record}, Config{StoreCount: 2}, true)
				for _, store := range order {
					m.Connect(protocol.Member{Name: store}, map[string]Disk{"s0": test.s0, "s1": test.s1}[store])
					m.Step()
				}
				if actual := listNames(sortMembers(m.ListForeign())); !slices.Equal(actual, test.expectedForeign) {
					t.Fatalf("foreign stores: expected %v, actual %v", test.expectedForeign, actual)
				}
				if m.IsRecovered() != (test.expectedForeign == nil) || m.IsRecovered() && m.GetFloor() != own.Record.Watermark.Ledger {
					t.Fatalf("IsRecovered is %v, with floor %d", m.IsRecovered(), m.GetFloor())
				}
			})
		}
	}
}

func TestStoreThatAnEarlierReleaseHasDrainedCausesNoConflict(t *testing.T) {
	for name, test := range map[string]struct {
		s0                Disk
		membershipVersion uint64
		drained           []string
		expectsConflict   bool
	}{
		"format 1":              {s0: newDisk("", 1, 100, "former", 1)},
		"format 2":              {s0: newDisk("", 1, 100, "former", 1), membershipVersion: 4, drained: []string{"s0"}},
		"not listed as drained": {s0: newDisk("", 1, 100, "former", 1), membershipVersion: 4, expectsConflict: true},
		"fork":                  {s0: newDisk("", 1, 100, "former", 2), expectsConflict: true},
		"higher watermark":      {s0: newDisk("", 1, 300, "former", 1), expectsConflict: true},
	} {
		s1 := newDisk("", 2, 200, "own", 1)
		s1.Record.Members, s1.Record.MembershipVersion, s1.Record.Drained = s1.Record.Members[1:], test.membershipVersion, test.drained
		m := New(State{}, Config{StoreCount: 2, StoreNames: []string{"s0", "s1"}}, true)
		m.Connect(protocol.Member{Name: "s0"}, test.s0)
		m.Connect(protocol.Member{Name: "s1"}, s1)
		if m.Step(); m.HasConflict() != test.expectsConflict || m.IsRecovered() == test.expectsConflict {
			t.Errorf("%s: HasConflict is %t, and IsRecovered is %t", name, m.HasConflict(), m.IsRecovered())
		}
	}
}

func TestOnlyStoreWithoutANodeIDNeedsTheAddressOfTheCatalog(t *testing.T) {
	catalog := newDisk("", 3, 1, "own", 1).Record
	catalog.Members = catalog.Members[:1]
	for _, test := range []struct {
		host                                string
		checkpointCount                     int
		hasStableAddresses, expectsRecovery bool
	}{
		{"own", 16, true, true}, {"own", 16, false, true},
		{"other", 16, true, false}, {"other", 16, false, false},
		{"other", 1, true, false}, {"other", 1, false, true},
	} {
		disk := newDisk("", 3, test.checkpointCount, test.host, 2)
		disk.Record.Members = disk.Record.Members[:1]
		m := New(State{catalog}, Config{StoreCount: 1, HasStableAddresses: test.hasStableAddresses}, true)
		m.Connect(catalog.Members[0], disk)
		if m.Step(); m.IsRecovered() != test.expectsRecovery {
			t.Errorf("%+v: IsRecovered is %t", test, m.IsRecovered())
		}
	}
}
