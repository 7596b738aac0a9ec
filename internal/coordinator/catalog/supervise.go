package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

const (
	// abandonmentDelay outlasts a stale observation of a peer that has just started.
	abandonmentDelay = 8 * probeInterval
	// exclusionDelay outlasts a stale observation of the leader's membership.
	exclusionDelay = probeTimeout + 4*probeInterval
	// deadlockTimeout is how long all members may answer and elect nobody before one re-forms the catalog.
	deadlockTimeout = 8 * electionTimeout
	// maxSampleGap is the most that the time between two samples adds to a conditionTimer.
	maxSampleGap = 5 * probeInterval
	// settledInterval separates the checks of a settled member, which a new leader also starts.
	settledInterval = 2 * probeInterval
	// startDuration is how long a server runs before its start counts as finished.
	startDuration = time.Second
)

// conditionTimer measures how long a condition has been seen to hold. A pause of the
// process counts as one sample, since what it saw before the pause is stale.
type conditionTimer struct {
	sampleTime time.Time // zero unless the condition held at the last sample
	elapsed    time.Duration
}

// hasHeldFor records the present value of the condition and reports whether it has held for duration.
func (w *conditionTimer) hasHeldFor(condition bool, duration time.Duration) bool {
	switch {
	case !condition:
		*w = conditionTimer{}
		return false
	case !w.sampleTime.IsZero():
		w.elapsed += min(time.Since(w.sampleTime), maxSampleGap)
	}
	w.sampleTime = time.Now()
	return w.elapsed >= duration
}

// superviseServer returns errMustRejoin or errMustReform
// when raft alone cannot make s part of a working catalog.
func (m *member) superviseServer(ctx context.Context, s *server) error {
	var exclusion, divergence, deadlock, abandonment conditionTimer
	var lastIndex uint64
	hasStarted := false
	defer m.updateSettled(false, status{})
	for delay := pollInterval; s.waitForNewLeader(ctx, delay); {
		view, self := m.peers.getView(), m.getStatus()
		if !hasStarted && time.Since(s.startTime) > startDuration {
			hasStarted = true
			m.directory.resetStartCount()
		}
		leader := view.findLeader()
		isIncluded := leader != nil && slices.Contains(leader.MemberIDs, uint64(s.etcd.MemberID()))
		if isIncluded && leader.IsWarm {
			m.sawLeadership.Store(true)
		}
		isSettled := hasStarted && self.IsWarm && (isIncluded || self.IsLeading) && self.IsVoter && self.VoterCount == len(m.options.Peers) && s.etcd.Leader() != 0
		if m.updateSettled(isSettled, self); isSettled {
			delay = settledInterval
		} else if hasStarted {
			delay = probeInterval / 2
		}
		if exclusion.hasHeldFor(leader != nil && !isIncluded && (!self.IsLeading || leader.takesPrecedence(self)), exclusionDelay) {
			return errMustRejoin
		}
		// After an election among rolled-back logs, a voter with other committed entries can never append again.
		isDiverged := isIncluded && self.IsVoter && view.haveAllAnswered() && leader.VoterCount == len(m.options.Peers) &&
			self.AppliedIndex == lastIndex && self.AppliedIndex != leader.AppliedIndex
		if lastIndex = self.AppliedIndex; divergence.hasHeldFor(isDiverged, deadlockTimeout) {
			return errMustRejoin
		}

		isLeaderless := leader == nil && !s.isRaftLeader()
		rank := view.getRank(self)
		if isLeaderless && self.IsVoter && self.VoterCount == 1 {
			continue // it elects itself
		}

		// Every member answers, so no quorum can be at work unobserved.
		isCandidate := isLeaderless && view.haveAllAnswered() && rank == 0
		// A raft leader that cannot commit counts as none. Members that wait to start cannot re-form, so they have no rank here.
		running := slices.DeleteFunc(slices.Clone(view), func(peer observation) bool { return len(peer.MemberIDs) == 0 })
		isDeadlocked := deadlock.hasHeldFor(len(view) > 0 && leader == nil && !self.IsLeading && view.haveAllAnswered() && running.getRank(self) == 0, cmp.Or(m.options.deadlockTimeout, deadlockTimeout))
		// The last voter also precedes a learner with an equal index, which would re-form from an empty directory.
		isLastVoter := isLeaderless && self.IsVoter && self.AppliedIndex >= view.getHighestIndex() && hasLostQuorum(s.etcd.Cluster().Members(), view)
		if abandonment.hasHeldFor(isLastVoter || isCandidate && (view.areAllEmpty() || m.hasObsoleteMembership(s)), abandonmentDelay) || isDeadlocked {
			return errMustReform
		}
	}
	return nil
}

// hasLostQuorum reports whether no election can succeed: at least half of the voters among members have an
// empty directory, so their IDs never vote again, and every other peer runs as a learner, which cannot campaign.
func hasLostQuorum(members []*membership.Member, view peerView) bool {
	voters := slices.DeleteFunc(members, func(stored *membership.Member) bool { return stored.IsLearner })
	lostCount := 0
	for _, peer := range view {
		isEmpty, isLearner := peer.AppliedIndex == 0, len(peer.MemberIDs) > 0 && !peer.IsVoter
		if peer.reachability != answered || !isEmpty && !isLearner {
			return false
		}
		if isEmpty && slices.ContainsFunc(voters, func(voter *membership.Member) bool { return voter.Name == peer.Name }) {
			lostCount++
		}
	}
	return 2*lostCount >= len(voters)
}

// hasObsoleteMembership reports whether a majority of the stored members has an address that is no longer configured.
func (m *member) hasObsoleteMembership(s *server) bool {
	members := s.etcd.Cluster().Members()
	memberCount := len(members)
	obsolete := slices.DeleteFunc(members, func(stored *membership.Member) bool {
		return slices.Contains(m.options.Peers, Peer{Name: stored.Name, Address: getPeerAddress(stored)})
	})
	return len(obsolete) > memberCount/2
}
