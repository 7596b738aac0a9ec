package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// The two remaining voters stand one heartbeat apart, so their pre-votes cross.
func TestVotersWhosePreVotesCrossElectALeaderInTheNextTerm(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.waitForVoters("c0", "store s0", "store s1", "store s2")
		// Each step is within the failure timeout of the previous one, so the leader stays.
		for latency := 100 * time.Millisecond; latency <= 2*time.Second; latency += 100 * time.Millisecond {
			c.network.SetLatency(latency, 0, 1)
			time.Sleep(5 * time.Second)
		}
		leader, previous := c.getRaftLeader("c0"), c.getStatus("c0").RaftTerm
		// Followers exchange no messages, and an election timeout suits only a link whose round trip is measured.
		followers := slices.DeleteFunc(slices.Clone(c.stores), func(name string) bool { return name == leader })
		first, second := c.hosts[followers[0]], c.hosts[followers[1]]
		for range 20 {
			first.handleEvent(func(time.Time) { first.machine.sendToAddress(second.options.Address, &message{Kind: kindHello}) })
			time.Sleep(time.Second)
		}
		c.kill(leader)
		c.waitUntil(time.Hour, "a commit in a later term", func() bool { return c.getStatus("c0").RaftTerm > previous })
		require.Equal(c.t, previous+1, c.getStatus("c0").RaftTerm)
	})
}

func TestPreCandidateWithdrawsOnceInATermForALowerRaftID(t *testing.T) {
	var filter preVoteFilter
	status := raft.BasicStatus{ID: 5, SoftState: raft.SoftState{RaftState: raft.StatePreCandidate}}
	isWithdrawnAfterReply := func(to, term uint64, isRejected bool) bool {
		filter.recordSent(&pb.Message{Type: pb.MsgPreVote.Enum(), To: &to, Term: &term}, status)
		filter.recordSent(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), To: &to, Term: &term, Reject: &isRejected}, status)
		require.True(t, filter.acceptsMessage(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), Reject: new(true)}), "a rejection")
		return !filter.acceptsMessage(&pb.Message{Type: pb.MsgPreVoteResp.Enum()})
	}
	require.False(t, isWithdrawnAfterReply(6, 3, false), "a higher raft ID")
	require.False(t, isWithdrawnAfterReply(4, 3, true), "a rejected pre-vote")
	require.True(t, isWithdrawnAfterReply(4, 3, false), "a lower raft ID")
	require.False(t, isWithdrawnAfterReply(4, 3, false), "the same term again")
	require.True(t, isWithdrawnAfterReply(4, 4, false), "the next term")
}
