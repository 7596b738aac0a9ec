package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// preVoteFilter breaks the tie between voters that stand for election within one link delay of each other. Raft lets each
// grant the other's pre-vote, so both become candidates and may split the votes, which costs another election timeout.
// Here the one with the higher raft ID withdraws. It only discards messages, which raft always tolerates.
type preVoteFilter struct {
	// isWithdrawn is true from a withdrawal until this node's next pre-vote.
	isWithdrawn bool
	// withdrawnTerm is the term of the last withdrawal.
	withdrawnTerm uint64
}

// recordSent must see every message that the node with status produces.
func (f *preVoteFilter) recordSent(sent *pb.Message, status raft.BasicStatus) {
	if sent.GetType() == pb.MsgPreVote {
		f.isWithdrawn = false
	}
	// One withdrawal in a term: the other voter may be unable to receive, and would then prevent every election.
	if sent.GetTerm() <= f.withdrawnTerm {
		return
	}
	isTie := isPreVoteGrant(sent) && status.RaftState == raft.StatePreCandidate
	if isTie && sent.GetTo() < status.ID {
		f.isWithdrawn = true
		f.withdrawnTerm = sent.GetTerm()
	}
}

func (f *preVoteFilter) acceptsMessage(received *pb.Message) bool {
	return !f.isWithdrawn || !isPreVoteGrant(received)
}

func isPreVoteGrant(message *pb.Message) bool {
	return message.GetType() == pb.MsgPreVoteResp && !message.GetReject()
}
