package survival

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/wire/protocol"
)

// newNode returns an intact node with a store and a coordinator in each of zones. Its members are s0, c0, s1 and so on.
func newNode(zones ...string) *Node {
	node := &Node{Replicas: 2}
	for index, zone := range zones {
		store := Member{IsStore: true, Name: fmt.Sprint("s", index), Zone: zone, IsConnected: true, CanVote: true}
		coordinator := store
		coordinator.IsStore = false
		coordinator.Name = fmt.Sprint("c", index)
		store.IsWritable = true
		store.AvailableBytes = 50 << 20
		node.Members = append(node.Members, store, coordinator)
		node.Voters = append(node.Voters, store.GetLabel())
		partner := fmt.Sprint("s", (index+1)%len(zones))
		node.Holdings = append(node.Holdings, inventory.Holding{StoreNames: []string{store.Name, partner}, SizeBytes: 50 << 20})
	}
	return node
}

func TestStatusNamesEachRiskOfAZoneLoss(t *testing.T) {
	node := newNode("a", "a", "b", "b", "c")
	node.Voters = node.Voters[:3]
	node.ConfinedCounts = map[string]int{"a": 7}
	node.Members[6].IsWritable = false
	for _, index := range []int{5, 7, 8, 9} {
		node.Members[index] = Member{IsStore: node.Members[index].IsStore, Name: node.Members[index].Name, Zone: node.Members[index].Zone}
	}
	require.Equal(t, []protocol.ZoneStatus{
		{Name: "a", Stores: 2, Coordinators: 2, Voters: 2, Risks: []string{
			"only 1 of the 3 voters would still work", "no coordinator is connected in another zone",
			"7 segments have no connected copy in another zone", "the other zones have 1 writable stores for 2 replicas",
		}},
		{Name: "b", Stores: 2, Voters: 1, Risks: []string{"the other zones lack 100 MiB to restore its copies"}},
		{Name: "c", SurvivesLoss: true, Risks: []string{}},
	}, node.ListZones())
}

func TestVoterThatCannotWriteSurvivesNothing(t *testing.T) {
	node := newNode("a", "b", "c")
	node.Members[4].CanVote = false
	var actual []bool
	for _, zone := range node.ListZones() {
		actual = append(actual, zone.SurvivesLoss)
	}
	require.Equal(t, []bool{false, false, true}, actual)
}

func TestRestartRisksAreThoseThatTheMembersCanAvoid(t *testing.T) {
	giveVoteToSecondZone := func(node *Node) { node.Voters[0] = "coordinator c1" }
	confineCopies := func(node *Node) { node.ConfinedCounts = map[string]int{"a": 7} }
	for name, test := range map[string]struct {
		zones    []string
		change   func(*Node)
		expected []string
	}{
		"intact":                       {[]string{"a", "b", "c"}, func(*Node) {}, nil},
		"intact, without zones":        {[]string{"", "", ""}, func(*Node) {}, nil},
		"two zones":                    {[]string{"a", "a", "b"}, func(*Node) {}, nil},
		"copies in the only zone":      {[]string{"a", "a", "a"}, confineCopies, nil},
		"copies in one of two zones":   {[]string{"a", "a", "b"}, confineCopies, []string{"without zone a, 7 segments"}},
		"a zone has yet to get a vote": {[]string{"a", "b", "c"}, giveVoteToSecondZone, []string{"without zone b, only 1 of the 3 voters"}},
		"a new leader has yet to hear a zone": {[]string{"a", "b", "c"}, func(node *Node) {
			giveVoteToSecondZone(node)
			node.Members[0] = Member{IsStore: true, Name: "s0"}
			node.Members[1] = Member{Name: "c0"}
		}, []string{"without zone b, only 1 of the 3 voters"}},
		"a voter without a zone is absent": {
			[]string{"", "", ""}, func(node *Node) { node.Members[0].CanVote = false }, []string{"without store s1", "without store s2"},
		},
		"a coordinator of two zones is absent": {[]string{"a", "a", "b"}, func(node *Node) {
			node.Members[1] = Member{Name: "c0"}
			node.RecallZones(map[string]string{"coordinator c0": "a"})
		}, nil},
		"a change": {[]string{"a", "b", "c"}, func(node *Node) { node.HasJustChanged = true }, []string{changeRisk}},
		"one replica": {[]string{"a", "b", "c"}, func(node *Node) {
			giveVoteToSecondZone(node)
			node.Replicas = 1
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			node := newNode(test.zones...)
			test.change(node)
			actual := node.ListRestartRisks()
			require.Len(t, actual, len(test.expected))
			for index, expected := range test.expected {
				require.Contains(t, actual[index], expected)
			}
		})
	}
}

func TestMissingSpaceCountsOnlyTheCopiesThatAreNeeded(t *testing.T) {
	isLeaving := func(member Member) bool { return member.Name == "s2" }
	node := newNode("a", "b", "c")
	require.Zero(t, node.ComputeMissingBytes(isLeaving))
	node.Members[0].AvailableBytes = 10 << 20
	node.Members[2].AvailableBytes = 1 << 40
	require.EqualValues(t, 40<<20, node.ComputeMissingBytes(isLeaving), "s1 cannot take the segments that it holds")
	node.Replicas = 1
	require.Zero(t, node.ComputeMissingBytes(isLeaving), "every segment has another copy")
}
