package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/transport"
)

const (
	joinProcedure = "/ledgersync.Catalog/Join"
	joinTimeout   = 3 * time.Second
	// electionWait is how long a starting member leaves the election to a
	// running majority of the others, before it adds its own unproven vote.
	electionWait = 4 * electionTimeout
	// peerStartWait lets members that start together compare their directories before one resumes.
	peerStartWait = 250 * time.Millisecond
)

// startMode is what a member does with its directory if no other member leads.
type startMode int

const (
	modeResume startMode = iota
	modeReform
	modeReformByOperator
)

// startServer waits until this member may start etcd, and starts it.
func (m *member) startServer(ctx context.Context, mode startMode) (*server, error) {
	startTime, warningTime := time.Now(), time.Now()
	var joinError error
	isRefused := func(peer observation) bool { return peer.reachability == refused }
	for ok := true; ok; ok = wait.Sleep(ctx, pollInterval) {
		view, self := m.peers.getView(), m.getStatus()
		runningVoterCount := view.countPeers(func(peer observation) bool { return peer.IsVoter })
		switch leader := view.findLeader(); {
		case leader != nil:
			var s *server
			if s, joinError = m.joinLeader(ctx, leader.address); joinError == nil {
				return s, nil
			}
			slog.Debug("joining the catalog failed", "leader", leader.Name, "error", joinError)
			wait.Sleep(ctx, retryInterval)
		case slices.ContainsFunc(view, func(peer observation) bool { return peer.reachability == notProbed || peer.IsRaftLeader }):
			// A leader without a quorum soon steps down. Until then its heartbeats would crash raft on an old log.
		case mode != modeReform && runningVoterCount >= m.getMajority() && time.Since(startTime) < electionWait:
		case mode == modeResume && view.getRank(self) >= m.getMajority():
			// Only the best majority resumes, so that two old directories cannot outvote a current one.
		case self.AppliedIndex > 0 && mode == modeResume && time.Since(startTime) < peerStartWait && view.countPeers(isRefused) > 0:
		case self.AppliedIndex > 0:
			if s, err := m.resumeServer(mode); s != nil || err != nil {
				return s, err
			}
		case mode != modeResume || view.areAllEmpty() && view.getRank(self) == 0:
			return m.createCatalog(mode)
		}
		if time.Since(warningTime) > warningInterval {
			warningTime = time.Now()
			slog.Warn("the catalog member waits for a leader, or for every peer to start; "+
				"if a majority of the coordinators is lost permanently, restart one with --reform",
				"peers", m.options.Peers, "answering_peers", view.countPeers(func(peer observation) bool { return peer.reachability == answered }),
				"join_error", joinError)
		}
	}
	return nil, context.Cause(ctx)
}

// createCatalog starts an empty catalog with this member as its only voter. The others then join it.
func (m *member) createCatalog(mode startMode) (*server, error) {
	if err := m.discardDirectory(); err != nil {
		return nil, err
	}
	s, err := m.newServer(bootstrap{peers: []Peer{{Name: m.options.Name, Address: m.address}}})
	if err != nil {
		return nil, fmt.Errorf("create the catalog in %s: %w", m.directory, err)
	}
	s.mayLeadAlone = mode == modeReformByOperator
	return s, nil
}

// resumeServer starts from the directory. If that is damaged, it discards it and returns nil, nil.
func (m *member) resumeServer(mode startMode) (*server, error) {
	// etcd re-forms by removing the other members, and panics if that leaves no voter.
	if mode != modeResume && m.isLearner.Load() {
		slog.Warn("discarding the catalog directory of a learner, which cannot re-form the catalog", "directory", m.directory)
		return nil, m.discardDirectory()
	}
	s, err := m.newServer(bootstrap{isReforming: mode != modeResume})
	if err == nil && mode != modeResume {
		// etcd shortens the first election only for a member that is alone when it loads.
		for len(s.etcd.Cluster().Members()) > 1 && time.Since(s.startTime) < electionTimeout {
			time.Sleep(pollInterval)
		}
		if len(s.etcd.Cluster().Members()) == 1 {
			if crash := s.stop(); crash != nil {
				return nil, m.handleCrash(crash)
			}
			s, err = m.newServer(bootstrap{})
		}
	}
	if err != nil {
		return nil, m.handleLoadError(err)
	}
	s.mayLeadAlone = mode == modeReformByOperator
	m.sawLeadership.Store(false)
	return s, nil
}

// joinLeader replaces this member by a learner with a new ID and an empty directory.
func (m *member) joinLeader(ctx context.Context, address string) (*server, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	// If a voter is paused now, the other one needs this member before etcd's timeouts end.
	initialView := m.peers.getView()
	isInterrupted := func() bool {
		for index, peer := range m.peers.getView() {
			if peer.reachability == silent && initialView[index].reachability != silent {
				return true
			}
		}
		return false
	}
	go func() {
		defer cancel()
		for wait.Sleep(ctx, probeInterval) && !isInterrupted() {
		}
	}()
	peers, err := transport.Call[Peer, []Peer](ctx, m.peers.client, address, joinProcedure, &Peer{Name: m.options.Name, Address: m.address})
	if err != nil {
		return nil, err
	}
	if err := m.discardDirectory(); err != nil {
		return nil, err
	}
	s, err := m.newServer(bootstrap{peers: *peers, isJoining: true, isInterrupted: isInterrupted})
	m.isLearner.Store(err == nil)
	return s, err
}

// admitPeer serves joinProcedure on the leader. It returns the new membership.
func (m *member) admitPeer(ctx context.Context, peer *Peer) (*[]Peer, error) {
	if !slices.Contains(m.options.Peers, *peer) || peer.Name == m.options.Name {
		return nil, fmt.Errorf("member %v is not among the other peers of %s: %v", *peer, m.options.Name, m.options.Peers)
	}
	m.joinMutex.Lock()
	defer m.joinMutex.Unlock()
	s := m.server.Load()
	if s == nil || !s.isRaftLeader() || s.etcd.ClusterVersion() == nil {
		return nil, errors.New("this member is not an initialized leader")
	}
	// peer runs no etcd now, so this read proves that a quorum remains without it.
	readContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := s.etcd.LinearizableReadNotify(readContext); err != nil {
		return nil, fmt.Errorf("confirm a quorum without %s: %w", peer.Name, err)
	}
	for _, existing := range s.etcd.Cluster().Members() {
		var err error
		switch address := getPeerAddress(existing); {
		case existing.ID == s.etcd.MemberID():
			if address != m.address {
				existing.PeerURLs = types.URLs{makePeerURL(m.address)}.StringSlice()
				_, err = s.etcd.UpdateMember(ctx, *existing)
			}
		case address == peer.Address || existing.Name == peer.Name:
			_, err = s.etcd.RemoveMember(ctx, uint64(existing.ID))
		}
		if err != nil {
			return nil, fmt.Errorf("change catalog member %s: %w", existing.Name, err)
		}
	}
	// The member ID is a hash of the token, so a random token never repeats a removed ID.
	members, err := s.etcd.AddMember(ctx, *membership.NewMemberAsLearner(peer.Name, types.URLs{makePeerURL(peer.Address)}, rand.Text(), nil))
	if err != nil {
		return nil, fmt.Errorf("add catalog member %s: %w", peer.Name, err)
	}
	peers := make([]Peer, len(members))
	for index, added := range members {
		peers[index] = Peer{Name: added.Name, Address: getPeerAddress(added)}
	}
	return &peers, nil
}

func getPeerAddress(stored *membership.Member) string {
	return strings.TrimPrefix(stored.PeerURLs[0], "https://")
}
