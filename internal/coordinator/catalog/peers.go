package catalog

import (
	"cmp"
	"context"
	"errors"
	"net/http"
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
	// probeInterval separates two status requests to a peer while some member leads.
	probeInterval = 50 * time.Millisecond
	probeTimeout  = time.Second
)

// status is what a member tells its peers about itself.
type status struct {
	Name, Build string
	// AppliedIndex is 0 exactly if the directory is empty.
	AppliedIndex uint64
	IsVoter      bool
	IsRaftLeader bool
	IsLeading    bool // IsRaftLeader, and a quorum has answered it recently
	IsWarm       bool // its next term would not be a cold start
	VoterCount   int
	MemberIDs    []uint64
}

var getBuild = sync.OnceValue(func() string { return buildinfo.GetInfo().String() })

// PeerStatus is the outcome of the latest request to another member.
type PeerStatus struct {
	Name, Build string
	HasAnswered bool
}

// ListPeers returns the other members.
func (t *Term) ListPeers() (peers []PeerStatus) {
	for _, peer := range t.member.peers.getView() {
		peers = append(peers, PeerStatus{Name: peer.Name, Build: peer.Build, HasAnswered: peer.reachability == answered})
	}
	return peers
}

func (m *member) getStatus() status {
	s := m.server.Load()
	if s == nil {
		return status{Name: m.options.Name, Build: getBuild(), AppliedIndex: m.storedIndex.Load()}
	}
	result := status{
		Name: m.options.Name, Build: getBuild(), AppliedIndex: max(s.etcd.AppliedIndex(), m.storedIndex.Load(), 1),
		IsVoter: s.isVoter(), IsRaftLeader: s.isRaftLeader(), IsLeading: s.isLeading(), VoterCount: s.countVoters(),
		IsWarm: m.sawLeadership.Load(),
	}
	for _, other := range s.etcd.Cluster().Members() {
		result.MemberIDs = append(result.MemberIDs, uint64(other.ID))
	}
	return result
}

// reachability is the outcome of the latest status request to a peer.
type reachability int

const (
	notProbed reachability = iota
	answered
	refused // the process is not running
	silent  // paused, cut off, or failing in another way
)

// observation is the latest knowledge of a peer. Unless it answered, status holds only its name.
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

func (v peerView) getHighestIndex() (index uint64) {
	for _, peer := range v {
		index = max(index, peer.AppliedIndex)
	}
	return index
}

// getRank returns the number of answering peers with a better claim to lead than self.
func (v peerView) getRank(self status) int {
	return v.countPeers(func(peer observation) bool {
		return peer.reachability == answered && cmp.Or(cmp.Compare(self.AppliedIndex, peer.AppliedIndex), cmp.Compare(peer.Name, self.Name)) < 0
	})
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

// pollPeers updates the view until ctx ends.
func (p *peerMonitor) pollPeers(ctx context.Context) {
	defer p.client.CloseIdleConnections()
	var group sync.WaitGroup
	for index, peer := range p.getView() {
		group.Go(func() {
			// Polls are frequent at first, because start-up waits for them.
			for delay := pollInterval; ctx.Err() == nil; delay = min(delay+delay/16, probeInterval) {
				observed := p.probePeer(ctx, peer.Name, peer.address)
				p.mutex.Lock()
				p.view[index] = observed
				p.mutex.Unlock()
				wait.Sleep(ctx, delay)
			}
		})
	}
	group.Wait()
}

func (p *peerMonitor) probePeer(ctx context.Context, name, address string) observation {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reply, err := transport.Call[struct{}, status](ctx, p.client, address, getStatusProcedure, &struct{}{})
	switch {
	case err == nil && reply.Name == name:
		return observation{status: *reply, address: address, reachability: answered}
	case errors.Is(err, syscall.ECONNREFUSED):
		return observation{status: status{Name: name}, address: address, reachability: refused}
	default:
		return observation{status: status{Name: name}, address: address, reachability: silent}
	}
}
