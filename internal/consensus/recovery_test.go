package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// newRestartRound returns the round of three voting stores and a coordinator that have restarted at the watermark 5.
// The member with the index of an element of continuities has that continuity.
func newRestartRound(hasFollowedNetwork bool, continuities [4]Continuity) *round {
	r := &round{ballot: ballot{Generation: 2}, roster: roster{storeNames: []string{"s0", "s1", "s2"}, coordinatorAddresses: []string{"c0"}}}
	state := &State{Position: Position{Generation: 1}}
	state.Record = protocol.Record{InstanceID: "instance", Epoch: 1, HasFollowedNetwork: hasFollowedNetwork}
	state.Record.Watermark.Ledger = 5
	for index, key := range []memberKey{{RoleStore, "s0"}, {RoleStore, "s1"}, {RoleStore, "s2"}, {RoleCoordinator, "c0"}} {
		node := Node{Process{memberKey: key, Address: key.Name, ProcessID: uint64(index + 1)}, uint64(index + 1)}
		if key.Role == RoleStore {
			state.Voters = append(state.Voters, node)
			member := protocol.Member{Name: key.Name, Address: node.Address}
			state.Record.Stores = append(state.Record.Stores, protocol.StoreMember{Member: member, State: protocol.MemberActive})
		} else {
			state.Coordinators = []protocol.Member{{Name: key.Name, Address: node.Address}}
		}
		node.ProcessID += 100
		r.sealed = append(r.sealed, report{Node: node, state: state, isWritable: true, continuity: continuities[index]})
	}
	return r
}

func TestColdStartWithholdsTheWatermarkUnlessItsDisksExcludeALaterOne(t *testing.T) {
	const none, file, mount = ContinuityNone, ContinuityFile, ContinuityMount
	for _, test := range []struct {
		continuities                                  [4]Continuity
		isWithheldDuringSync, isWithheldWhenFollowing bool
	}{
		{[4]Continuity{mount, mount, mount, mount}, false, false},
		{[4]Continuity{mount, mount, none, none}, false, false},
		{[4]Continuity{mount, file, file, mount}, false, true},
		{[4]Continuity{mount, none, none, mount}, true, true},
		{[4]Continuity{none, none, none, none}, true, true},
	} {
		for hasFollowedNetwork, expected := range map[bool]bool{false: test.isWithheldDuringSync, true: test.isWithheldWhenFollowing} {
			actual := newRestartRound(hasFollowedNetwork, test.continuities).buildState("").Record.IsWatermarkWithheld()
			require.Equal(t, expected, actual, "continuities %v, hasFollowedNetwork %v", test.continuities, hasFollowedNetwork)
		}
	}
}

var intactDisks = [4]Continuity{ContinuityMount, ContinuityMount, ContinuityMount, ContinuityMount}

func TestFollowingNodeWithholdsTheWatermarkBesideAForgottenStore(t *testing.T) {
	r := newRestartRound(true, intactDisks)
	r.roster.storeNames = append(r.roster.storeNames, "s3")
	r.sealed[0].state.ForgottenStores = []string{"s3"}
	require.NoError(t, r.roster.checkReports(r.sealed))
	require.True(t, r.buildState("").Record.IsWatermarkWithheld())
}

func TestColdStartCountsAWatermarkThatAStoreHasOnlySeenCommitted(t *testing.T) {
	r := newRestartRound(false, intactDisks)
	r.sealed[1].watermark = 7
	record := r.buildState("").Record
	for ledger, expected := range map[int]bool{5: true, 6: true, 7: false} {
		record.Watermark.Ledger = chain.Sequence(ledger)
		require.Equal(t, expected, record.IsWatermarkWithheld(), "watermark %d", ledger)
	}
}

func TestMajorityAtOtherAddressesNeedsTheDisksOfItsVoters(t *testing.T) {
	for continuity, isRefused := range map[Continuity]bool{ContinuityNone: true, ContinuityFile: false} {
		r := newRestartRound(false, [4]Continuity{ContinuityMount, continuity, continuity, ContinuityMount})
		r.sealed[1].Address = "other-1"
		require.NoError(t, r.roster.checkReports(r.sealed), "one of three voters")
		r.sealed[2].Address = "other-2"
		require.Equal(t, isRefused, r.roster.checkReports(r.sealed) != nil, fmt.Sprint("continuity ", continuity))
		r.roster.isSupervised = true
		require.NoError(t, r.roster.checkReports(r.sealed))
	}
}

// No member notices its old disk here, so only the late store shows that the watermark was higher.
func TestStoreThatMissedAColdStartContributesItsWatermark(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		c.kill("s3")
		c.mustUpdate("c0", func(record *protocol.Record) { record.FindStore("s3").IsReplaced = true })
		time.Sleep(2 * absenceTimeout)
		others, oldDisks := c.listOthers("s3"), map[string]State{}
		for _, name := range others {
			oldDisks[name] = c.hosts[name].readDisk()
		}
		c.start("s3")
		c.setWatermark("c0", 9)
		c.waitUntil(10*time.Second, "the watermark on s3", func() bool { return c.hosts["s3"].readDisk().Record.Watermark.Ledger == 9 })
		c.kill(c.listAll()...)
		for name, state := range oldDisks {
			c.hosts[name].writeDisk(state)
		}
		c.start(others...)
		c.waitForQuorum(10*time.Second, others...)
		c.start("s3")
		record, err := c.read("s3", 10*time.Second)
		require.NoError(c.t, err)
		require.EqualValues(c.t, 9, record.MinWatermark)
	})
}

func TestAnyTwoSuccessorsNeedConsentIfTheVotersMayBeOutdated(t *testing.T) {
	for continuity, isRefused := range map[Continuity]bool{ContinuityNone: true, ContinuityMount: false} {
		r := newRestartRound(false, [4]Continuity{ContinuityMount, continuity, ContinuityNone, ContinuityNone})
		r.sealed[2].Address = "other-2"
		r.sealed[3].Address = "other-3"
		require.Equal(t, isRefused, r.roster.checkReports(r.sealed) != nil, "continuity %d", continuity)
	}
}

func TestRivalColdStartTrustsNewVotersThatHaveYetToWrite(t *testing.T) {
	r := newRestartRound(false, [4]Continuity{ContinuityMount, ContinuityNone, ContinuityNone, ContinuityMount})
	for index, voter := range r.sealed[0].state.Voters {
		r.sealed[index].ProcessID = voter.ProcessID
	}
	require.False(t, r.buildState("").Record.IsWatermarkWithheld())
}

func TestEmptyStoreThatOnlyTheConfigurationNamesWithholdsNothing(t *testing.T) {
	r := newRestartRound(false, [4]Continuity{ContinuityMount, ContinuityNone, ContinuityNone, ContinuityNone})
	state := r.sealed[0].state
	state.Record.Stores = state.Record.Stores[:1]
	state.Voters[1].Role, state.Voters[2].Role = RoleCoordinator, RoleCoordinator
	require.True(t, excludesLaterState(r.sealed, ContinuityFile))
}
