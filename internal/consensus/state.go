package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"ledgersync/internal/wire/protocol"
)

// Position orders the States of a node.
type Position struct {
	// Generation grows with each cold start. It is 0 on an empty disk and on one that an earlier release wrote.
	Generation uint64
	// Term and Index are those of the raft log entry.
	Term, Index uint64
}

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// State is the content of a log entry, and of a member's disk. There it is that of the last entry, which may be uncommitted.
// A State is never modified once it is shared.
type State struct {
	Position Position
	// Version grows with each change of Record. A proposal names the version that it replaces.
	Version uint64
	Record  protocol.Record
	// Coordinators lists those that may hold this State or a later one.
	Coordinators []protocol.Member `json:",omitempty"`
	// ForgottenStores names the members that hold no later State, since they have had no raft node from this one on.
	ForgottenStores []string `json:",omitempty"`
	Voters          []Node   `json:",omitempty"`
	// PreviousVoters is set during a change of the raft configuration. A quorum then needs a majority of both lists.
	PreviousVoters []Node `json:",omitempty"`
	// Learners and PendingStores are not stored, since no cold start needs them.
	Learners []Node `json:"-" cbor:"Learners,omitempty"`
	// PendingStores names the added stores that get no raft node until another store has saved their addition.
	PendingStores []string `json:"-" cbor:"PendingStores,omitempty"`
}

// Node is one raft node: a process of a member, between two losses of its raft state.
type Node struct {
	Process
	RaftID uint64
}

// Process is one run of a member.
type Process struct {
	memberKey
	Address   string
	ProcessID uint64
	Zone      string `json:",omitempty"`
}

// memberKey identifies a member across its restarts.
type memberKey struct {
	Role Role
	Name string
}

func (k memberKey) String() string { return string(k.Role) + " " + k.Name }

func (k memberKey) compare(other memberKey) int {
	return cmp.Or(cmp.Compare(k.Role, other.Role), cmp.Compare(k.Name, other.Name))
}

// listVoterSets returns each list of which a quorum needs a majority.
func (s *State) listVoterSets() [][]Node {
	if len(s.PreviousVoters) == 0 {
		return [][]Node{s.Voters}
	}
	return [][]Node{s.Voters, s.PreviousVoters}
}

// isQuorum reports whether the voters that satisfy isCounted can commit an entry.
func (s *State) isQuorum(isCounted func(Node) bool) bool {
	for _, voters := range s.listVoterSets() {
		if !isMajority(voters, isCounted) {
			return false
		}
	}
	return true
}

// hasMajority reports whether the voters that satisfy isCounted are a quorum before or after the change of the configuration.
func (s *State) hasMajority(isCounted func(Node) bool) bool {
	return slices.ContainsFunc(s.listVoterSets(), func(voters []Node) bool { return isMajority(voters, isCounted) })
}

func (s *State) canCommitWithoutStores() bool {
	return s.hasMajority(func(voter Node) bool { return voter.Role == RoleCoordinator })
}

func isMajority(voters []Node, isCounted func(Node) bool) bool {
	count := 0
	for _, voter := range voters {
		if isCounted(voter) {
			count++
		}
	}
	return 2*count > len(voters)
}

func (s *State) isVoter(raftID uint64) bool {
	return hasNode(s.Voters, raftID) || hasNode(s.PreviousVoters, raftID)
}

// findNode returns the voter or learner with raftID, or nil.
func (s *State) findNode(raftID uint64) *Node {
	for _, nodes := range [][]Node{s.Voters, s.PreviousVoters, s.Learners} {
		if index := indexNode(nodes, raftID); index >= 0 {
			return &nodes[index]
		}
	}
	return nil
}

func indexNode(nodes []Node, raftID uint64) int {
	return slices.IndexFunc(nodes, func(node Node) bool { return node.RaftID == raftID })
}

func hasNode(nodes []Node, raftID uint64) bool { return indexNode(nodes, raftID) >= 0 }

// admits reports whether the member may have a raft node. Any coordinator of the node may.
func (s *State) admits(key memberKey) bool {
	return key.Role == RoleCoordinator || s.Record.IsMember(key.Name)
}

// mayHoldLaterState reports whether a cold start from s must hear store.
func (s *State) mayHoldLaterState(store protocol.StoreMember) bool {
	return store.State != protocol.MemberRemoved && !slices.Contains(s.ForgottenStores, store.Name)
}

// listRemovedVoters returns the names of the removed stores that a quorum or a cold start from s may still need.
func (s *State) listRemovedVoters() (names []string) {
	for _, voter := range slices.Concat(s.Voters, s.PreviousVoters) {
		if !s.admits(voter.memberKey) && !slices.Contains(names, voter.Name) {
			names = append(names, voter.Name)
		}
	}
	return names
}

// lineage is the part of a Record that never changes once it is set.
type lineage struct {
	InstanceID string
	Identity   protocol.Identity
}

func (s *State) getLineage() lineage {
	return lineage{s.Record.GetSettledInstanceID(), s.Record.Identity}
}

// getLineageAgainst is getLineage for a cold start that also hears other. If s has the higher position,
// its Record would replace that of other, so its instance ID counts even if it is not settled.
func (s *State) getLineageAgainst(other *State) lineage {
	if s.Position.compare(other.Position) > 0 {
		return lineage{s.Record.InstanceID, s.Record.Identity}
	}
	return s.getLineage()
}

// checkMatch returns an error if other belongs to another node. A part that is not set yet matches any value.
func (l lineage) checkMatch(other lineage) error {
	if areSetAndDifferent(l.Identity, other.Identity) {
		return l.Identity.CheckMatch(other.Identity)
	}
	if areSetAndDifferent(l.InstanceID, other.InstanceID) {
		return fmt.Errorf("instance ID is %q, expected %q", other.InstanceID, l.InstanceID)
	}
	return nil
}

func areSetAndDifferent[T comparable](a, b T) bool {
	var zero T
	return a != zero && b != zero && a != b
}

// The encoding is deterministic, so equal values have equal bytes. Text from mirrors may be invalid UTF-8.
var (
	encodeMode = mustSucceed(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339NanoUTC}.EncMode())
	decodeMode = mustSucceed(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode())
)

// mustSucceed panics on an error that only a bug can cause.
func mustSucceed[T any](value T, err error) T {
	mustNotFail(err)
	return value
}

func mustNotFail(err error) {
	if err != nil {
		panic(fmt.Errorf("consensus: %w", err))
	}
}

func encodeValue(value any) []byte { return mustSucceed(encodeMode.Marshal(value)) }

// decodeValue decodes what encodeValue returned in a process of this protocol version.
func decodeValue[T any](data []byte) *T {
	value := new(T)
	mustNotFail(decodeMode.Unmarshal(data, value))
	return value
}
