package consensus

import (
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// retainedEntries is the length of the applied log. A node that lags further gets a snapshot, which is as small as one entry.
	retainedEntries     = 32
	maxInflightMessages = 256
	maxMessageBytes     = 1 << 20
)

// replica is one raft node with its log, in memory.
type replica struct {
	*raft.RawNode
	raftID, generation uint64
	storage            *raft.MemoryStorage
	// applied and last are the States of the last committed entry and the last entry. Both are nil before the first snapshot.
	applied, last *State
	configuration *pb.ConfState
	// configurationIndex is the index of the latest change of the configuration that was appended.
	configurationIndex uint64
}

// snapshotStorage builds a snapshot only when raft asks for one.
type snapshotStorage struct {
	*raft.MemoryStorage
	replica *replica
}

func (s snapshotStorage) Snapshot() (*pb.Snapshot, error) {
	if s.replica.applied == nil {
		return s.MemoryStorage.Snapshot()
	}
	return newSnapshot(s.replica.applied, s.replica.configuration), nil
}

func newSnapshot(state *State, configuration *pb.ConfState) *pb.Snapshot {
	return &pb.Snapshot{Data: encodeValue(state), Metadata: &pb.SnapshotMetadata{
		Index: new(state.Position.Index), Term: new(state.Position.Term), ConfState: proto.CloneOf(configuration),
	}}
}

// newReplica returns a node that starts from first, or with nil waits for a leader's snapshot.
func newReplica(raftID, generation uint64, first *State) *replica {
	r := &replica{raftID: raftID, generation: generation, storage: raft.NewMemoryStorage()}
	config := &raft.Config{
		ID: raftID, ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, Storage: snapshotStorage{r.storage, r},
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		CheckQuorum: true, PreVote: true, AsyncStorageWrites: true,
		// A previous voter can be elected during a change, and then completes its own removal.
		StepDownOnRemoval: true,
		// The leader compares each proposal with its last entry before it appends it.
		DisableProposalForwarding: true,
	}
	if first != nil {
		r.restoreSnapshot(newSnapshot(first, &pb.ConfState{Voters: listRaftIDs(first.Voters), Learners: listRaftIDs(first.Learners)}))
		mustNotFail(r.storage.SetHardState(&pb.HardState{Term: new(first.Position.Term), Commit: new(first.Position.Index)}))
		config.Applied = first.Position.Index
	}
	r.RawNode = mustSucceed(raft.NewRawNode(config))
	return r
}

func listRaftIDs(nodes []Node) (raftIDs []uint64) {
	for _, node := range nodes {
		raftIDs = append(raftIDs, node.RaftID)
	}
	return raftIDs
}

// processReady appends and applies what raft has produced. It returns the messages to deliver, also those to this node.
func (r *replica) processReady() (messages []*pb.Message, reads []raft.ReadState) {
	ready := r.Ready()
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			r.appendEntries(message)
			messages = append(messages, message.GetResponses()...)
		case raft.LocalApplyThread:
			r.applyEntries(message.GetEntries())
			messages = append(messages, message.GetResponses()...)
		default:
			messages = append(messages, message)
		}
	}
	return messages, ready.ReadStates
}

func (r *replica) appendEntries(message *pb.Message) {
	if !raft.IsEmptySnap(message.GetSnapshot()) {
		r.restoreSnapshot(message.GetSnapshot())
	}
	entries := message.GetEntries()
	if len(entries) == 0 {
		return
	}
	mustNotFail(r.storage.Append(entries))
	// The entries may have replaced earlier ones, so all that are not applied are read from the log.
	lastIndex := entries[len(entries)-1].GetIndex()
	unapplied := mustSucceed(r.storage.Entries(r.applied.Position.Index+1, lastIndex+1, math.MaxUint64))
	r.last = r.decodeState(unapplied)
	r.configurationIndex = 0
	for _, entry := range unapplied {
		if entry.GetType() == pb.EntryConfChangeV2 {
			r.configurationIndex = entry.GetIndex()
		}
	}
}

func (r *replica) restoreSnapshot(snapshot *pb.Snapshot) {
	mustNotFail(r.storage.ApplySnapshot(snapshot))
	r.applied = decodeValue[State](snapshot.GetData())
	r.last = r.applied
	r.configurationIndex = 0
	r.configuration = snapshot.GetMetadata().GetConfState()
}

func (r *replica) applyEntries(entries []*pb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == pb.EntryConfChangeV2 {
			r.configuration = r.ApplyConfChange(decodeChange(entry))
		}
	}
	r.applied = r.decodeState(entries)
	firstIndex := mustSucceed(r.storage.FirstIndex())
	if index := r.applied.Position.Index; index >= firstIndex+2*retainedEntries {
		mustNotFail(r.storage.Compact(index - retainedEntries))
	}
}

// decodeState returns the State after entries, which follow the applied one. The first entry of a term has no data.
func (r *replica) decodeState(entries []*pb.Entry) *State {
	lastEntry := entries[len(entries)-1]
	position := Position{r.generation, lastEntry.GetTerm(), lastEntry.GetIndex()}
	if position == r.last.Position {
		return r.last
	}
	state := new(*r.applied)
	for _, entry := range slices.Backward(entries) {
		data := entry.GetData()
		if entry.GetType() == pb.EntryConfChangeV2 {
			data = decodeChange(entry).GetContext()
		}
		if len(data) > 0 {
			state = decodeValue[State](data)
			break
		}
	}
	state.Position = position
	return state
}

func decodeChange(entry *pb.Entry) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	mustNotFail(proto.Unmarshal(entry.GetData(), change))
	return change
}

// hasCommitted reports whether applied is on the disks of a quorum. The first State of a generation is only in memory.
func (r *replica) hasCommitted() bool { return r.applied != nil && r.applied.Position.Term > firstTerm }

// isEstablishedLeader reports whether this node leads, and has applied every entry of earlier terms.
func (r *replica) isEstablishedLeader() bool {
	status := r.BasicStatus()
	return status.RaftState == raft.StateLeader && r.applied.Position.Term == status.GetTerm()
}

// isLearner reports whether no acknowledgement of raftID can commit an entry that this leader has now.
func (r *replica) isLearner(raftID uint64) bool {
	return r.isEstablishedLeader() && !r.applied.isVoter(raftID) && !r.last.isVoter(raftID)
}

// findNode returns the node with raftID in the last or the applied configuration, or nil.
func (r *replica) findNode(raftID uint64) *Node {
	if r.applied == nil {
		return nil
	}
	if node := r.last.findNode(raftID); node != nil {
		return node
	}
	return r.applied.findNode(raftID)
}
