package catalog

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"time"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/transport"
)

const (
	getStatusProcedure = "/ledgersync.Catalog/GetStatus"
	// probeInterval separates two status requests to a peer.
	probeInterval = 50 * time.Millisecond
	probeTimeout  = time.Second
	// maxReplyDelay is how long a settled member holds a status request while it has nothing new to tell.
	maxReplyDelay = 400 * time.Millisecond
)

// status is what a member tells its peers about itself.
type status struct {
	Name, Build string
	// AppliedIndex is 0 exactly if the directory is empty.
	AppliedIndex    uint64
	IsVoter         bool
	IsLearner       bool // its directory is that of a learner, whether or not a server runs
	HasLeader       bool // it knows of a raft leader
	IsRaftLeader    bool
	IsLeading       bool // IsRaftLeader, and a quorum has answered it recently
	IsWarm          bool // its next term would not be a cold start
	VoterCount      int
	MemberIDs       []uint64
	Clients         []string // of a voter
	StoreNames      []string
	HasReformOption bool
}

// differsFrom ignores AppliedIndex, which is compared only while no member is settled, or over seconds.
func (s status) differsFrom(other status) bool {
	s.AppliedIndex = other.AppliedIndex
	return !reflect.DeepEqual(s, other)
}

var getBuild = sync.OnceValue(func() string { return buildinfo.GetInfo().String() })

// PeerStatus is the outcome of the latest request to another member.
type PeerStatus struct {
	Name, Build string
	HasAnswered bool
	// Clients is the result of Options.ListClients, if the member could lead.
	Clients []string
	// StoreNames is the result of Options.ListStoreNames in the member's last answer, however old.
	StoreNames []string
}

// ListPeers returns the other members.
func (t *Term) ListPeers() (peers []PeerStatus) {
	for _, peer := range t.member.peers.getView() {
		peers = append(peers, PeerStatus{Name: peer.Name, Build: peer.Build, HasAnswered: peer.reachability == answered, Clients: peer.Clients, StoreNames: peer.StoreNames})
	}
	return peers
}

func (m *member) getStatus() status {
	result := m.getServerStatus()
	result.HasReformOption = m.options.Reform
	if m.options.ListStoreNames != nil {
		result.StoreNames = m.options.ListStoreNames()
	}
	return result
}

func (m *member) getServerStatus() status {
	s := m.server.Load()
	if s == nil {
		return status{Name: m.options.Name, Build: getBuild(), AppliedIndex: m.storedIndex.Load(), IsLearner: m.isLearner.Load()}
	}
	result := status{
		Name: m.options.Name, Build: getBuild(), AppliedIndex: max(s.etcd.AppliedIndex(), m.storedIndex.Load(), 1),
		IsVoter: s.isVoter(), IsRaftLeader: s.isRaftLeader(), IsLeading: s.isLeading(), VoterCount: s.countVoters(),
		IsWarm: m.sawLeadership.Load(), HasLeader: s.etcd.Leader() != 0,
	}
	result.IsLearner = m.isLearner.Load() && !result.IsVoter
	if result.IsVoter && m.options.ListClients != nil {
		result.Clients = m.options.ListClients()
	}
	for _, other := range s.etcd.Cluster().Members() {
		result.MemberIDs = append(result.MemberIDs, uint64(other.ID))
	}
	return result
}

// serveStatus serves getStatusProcedure. While the catalog is settled, it answers once the status differs from
// known or after maxReplyDelay, so that an idle catalog exchanges few messages and a change is still seen at once.
func (m *member) serveStatus(ctx context.Context, known *status) (*status, error) {
	if settled := m.settled.Load(); settled != nil && !m.getStatus().differsFrom(*known) {
		select {
		case <-settled.ended:
		case <-ctx.Done():
		case <-time.After(maxReplyDelay):
		}
	}
	return new(m.getStatus()), nil
}

// settledPeriod lasts while a member keeps its status, and votes in a complete catalog that has a recovered leader.
type settledPeriod struct {
	status status
	ended  chan struct{}
}

// updateSettled starts, continues or ends the settled period. Only the supervisor calls it.
func (m *member) updateSettled(isSettled bool, self status) {
	period := m.settled.Load()
	if period != nil && (!isSettled || self.differsFrom(period.status)) {
		m.settled.Store(nil)
		close(period.ended)
	} else if period == nil && isSettled {
		m.settled.Store(&settledPeriod{status: self, ended: make(chan struct{})})
	}
}

// reachability is the outcome of the latest status request to a peer.
type reachability int

const (
	notProbed reachability = iota
	answered
	refused // the process is not running
	silent  // paused, cut off, or failing in another way
)

// observation is the latest knowledge of a peer. Unless it answered, status holds only its name and its last StoreNames.
type observation struct {
	status
	address      string
	reachability reachability
}

// peerView holds an observation of each other member.
type peerView []observation

func (v peerView) countPeers(matches func(observation) bool) int {
	count := 0
	for _, peer := range v {
		if matches(peer) {
			count++
		}
	}
	return count
}

func (v peerView) haveAllAnswered() bool {
	return !slices.ContainsFunc(v, func(peer observation) bool { return peer.reachability != answered })
}

func (v peerView) areAllEmpty() bool {
	return v.haveAllAnswered() && !slices.ContainsFunc(v, func(peer observation) bool { return peer.AppliedIndex > 0 })
}

// getRank returns the number of answering peers with a better claim to lead than self.
func (v peerView) getRank(self status) int {
	return v.countPeers(func(peer observation) bool {
		return peer.reachability == answered && peer.outranks(self)
	})
}

// outranks prefers the directory of a voter, since a learner can neither vote nor re-form the catalog with its content.
func (s status) outranks(other status) bool {
	if s.IsLearner != other.IsLearner && min(s.AppliedIndex, other.AppliedIndex) > 0 {
		return other.IsLearner
	}
	return cmp.Or(cmp.Compare(other.AppliedIndex, s.AppliedIndex), cmp.Compare(s.Name, other.Name)) < 0
}

// findLeader returns the leading peer that takes precedence, or nil.
func (v peerView) findLeader() *observation {
	var leader *observation
	for index, peer := range v {
		if peer.IsLeading && (leader == nil || peer.takesPrecedence(leader.status)) {
			leader = &v[index]
		}
	}
	return leader
}

// takesPrecedence orders the leaders of separate memberships, which exist after
// a re-formation or the return of an old directory.
func (s status) takesPrecedence(other status) bool {
	return cmp.Or(cmp.Compare(other.VoterCount, s.VoterCount), cmp.Compare(s.Name, other.Name)) < 0
}

// peerMonitor polls the status of the other members.
type peerMonitor struct {
	client *http.Client
	mutex  sync.Mutex
	view   peerView
}

func newPeerMonitor(credentials *transport.Credentials, peers []Peer) *peerMonitor {
	monitor := &peerMonitor{client: transport.NewCallClient(credentials)}
	for _, peer := range peers {
		monitor.view = append(monitor.view, observation{status: status{Name: peer.Name}, address: peer.Address})
	}
	return monitor
}

func (p *peerMonitor) getView() peerView {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.view)
}

// hasResumedVoter reports whether a peer may vote with a directory that it has resumed.
// A peer can start its server and vote between two polls, so one that had no server is probed again.
// Its IsWarm then proves nothing, since it may have been taken from this member.
func (p *peerMonitor) hasResumedVoter(ctx context.Context) bool {
	return slices.ContainsFunc(p.getView(), func(peer observation) bool {
		if peer.reachability == silent || len(peer.MemberIDs) > 0 {
			return peer.IsVoter && !peer.IsWarm
		}
		return p.probePeer(ctx, peer).IsVoter
	})
}

// pollPeers updates the view until ctx ends.
func (p *peerMonitor) pollPeers(ctx context.Context) {
	defer p.client.CloseIdleConnections()
	var group sync.WaitGroup
	for index, peer := range p.getView() {
		group.Go(func() {
			// Polls are frequent at first, because start-up waits for them.
			for delay := pollInterval; ctx.Err() == nil; delay = min(delay+delay/16, probeInterval) {
				peer = p.probePeer(ctx, peer)
				p.mutex.Lock()
				p.view[index] = peer
				p.mutex.Unlock()
				wait.Sleep(ctx, delay)
			}
		})
	}
	group.Wait()
}

func (p *peerMonitor) probePeer(ctx context.Context, previous observation) observation {
	name, address := previous.Name, previous.address
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reply, err := transport.Call[status, status](ctx, p.client, address, getStatusProcedure, &previous.status)
	switch {
	case err == nil && reply.Name == name:
		return observation{status: *reply, address: address, reachability: answered}
	case errors.Is(err, syscall.ECONNREFUSED):
		return observation{status: status{Name: name, StoreNames: previous.StoreNames}, address: address, reachability: refused}
	default:
		return observation{status: status{Name: name, StoreNames: previous.StoreNames}, address: address, reachability: silent}
	}
}
