package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/config"
	"ledgersync/internal/wire/protocol"
)

// newRecord returns a record whose stores have the given states, in the order of their indexes.
func newRecord(states ...protocol.MemberState) (record protocol.Record) {
	for index, state := range states {
		record.Stores = append(record.Stores, protocol.StoreMember{Member: protocol.Member{Name: getProcessName(RoleStore, index)}, State: state})
	}
	return record
}

func TestMembersAreSelectedFirst(t *testing.T) {
	drained := newRecord(protocol.MemberRemoved, protocol.MemberActive, protocol.MemberActive)
	for name, test := range map[string]struct {
		previous Layout
		record   protocol.Record
		expected []int
	}{
		"new node":      {Layout{}, protocol.Record{}, []int{0, 1}},
		"lowered count": {Layout{Stores: 3}, drained, []int{1, 2}},
		"raised count":  {Layout{Stores: 2, StoreIndexes: []int{1, 2}}, drained, []int{1, 2, 3}},
		"same count":    {Layout{Stores: 3}, drained, []int{0, 1, 2}},
		"lost layout":   {Layout{}, protocol.Record{Stores: drained.Stores[1:]}, []int{1, 2}},
		"lost records":  {Layout{Stores: 2, StoreIndexes: []int{1, 2}}, protocol.Record{}, []int{1, 2}},
	} {
		var spec Spec
		spec.Node.Stores = len(test.expected)
		err := spec.SelectStores(test.previous, &test.record)
		if actual := listStoreIndexes(spec.storeIndexes, spec.Node.Stores); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected %v, actual %v with error %v", name, test.expected, actual, err)
		}
	}
}

func TestDrainingStoreIsNotOmitted(t *testing.T) {
	var spec Spec
	spec.Node.Stores = 1
	if spec.SelectStores(Layout{Stores: 2}, new(newRecord(protocol.MemberActive, protocol.MemberDraining))) == nil {
		t.Fatal("expected a refusal of --stores 1, actual none")
	}
}

func TestDrainedStoreHoldsNoReplica(t *testing.T) {
	record := new(newRecord(protocol.MemberActive, protocol.MemberRemoved))
	for storeCount, isValid := range map[int]bool{2: false, 3: true} {
		spec := Spec{Node: config.Node{Stores: storeCount, Replicas: 2}}
		require.NoError(t, spec.SelectStores(Layout{Stores: 2}, record))
		require.Equal(t, isValid, spec.CheckReplicas() == nil, "with %d stores", storeCount)
	}
}
