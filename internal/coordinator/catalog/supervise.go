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
	// startDuration is how long a server runs before it may be settled.
	startDuration = time.Second
	// stableDuration is how long a server runs before its start counts as finished.
	stableDuration = time.Minute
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
	var exclusion, divergence, deadlock, abandonment, interruption conditionTimer
	var lastIndex uint64
	isStable := false
	defer m.updateSettled(false, status{})
	for delay := pollInterval; s.waitForNewLeader(ctx, delay); {
		view, self := m.peers.getView(), m.getStatus()
		hasStarted := time.Since(s.startTime) > startDuration
		if !isStable && time.Since(s.startTime) > stableDuration {
			isStable = true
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
		// If both voters have re-formed the catalog, the one that no peer has joined becomes stale.
		isSuperseded := self.VoterCount == 1 && !s.mayLeadAlone && slices.ContainsFunc(view, func(peer observation) bool {
			return peer.IsVoter && peer.HasLeader && peer.IsWarm && !slices.Contains(peer.MemberIDs, uint64(s.etcd.MemberID()))
		})
		if lastIndex = self.AppliedIndex; divergence.hasHeldFor(isDiverged || isSuperseded, deadlockTimeout) {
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
		isLastVoter := isLeaderless && self.IsVoter && rank == 0 && hasLostQuorum(s.etcd.Cluster().Members(), view)
		if abandonment.hasHeldFor(isLastVoter || isCandidate && (view.areAllEmpty() || m.hasObsoleteMembership(s)), abandonmentDelay) || isDeadlocked {
			return errMustReform
		}
		// A joiner that ranks higher has been promoted, and may win an election.
		interruptionDelay := abandonmentDelay
		if rank > 0 {
			interruptionDelay = electionWait
		}
		if interruption.hasHeldFor(isJoinInterrupted(self, s.etcd.Cluster().Members(), view), interruptionDelay) {
			return errMustReform
		}
	}
	return nil
}

// isJoinInterrupted reports whether self is one of only two voters among members, the other is unreachable, and the
// third peer waits for a leader. Both voters hold every entry that two have committed, so self may re-form the catalog.
// If the other voter does the same, only the one that the third peer joins begins a term.
func isJoinInterrupted(self status, members []*membership.Member, view peerView) bool {
	if !self.IsVoter || self.VoterCount != 2 || len(view) != 2 {
		return false
	}
	isStoredVoter := func(peer observation) bool {
		return slices.ContainsFunc(members, func(stored *membership.Member) bool { return !stored.IsLearner && stored.Name == peer.Name })
	}
	isAbsentVoter := func(peer observation) bool {
		return isStoredVoter(peer) && (peer.reachability == refused || peer.reachability == silent && !self.IsLeading)
	}
	isWaiting := func(peer observation) bool {
		hasLaterMembership := peer.outranks(self) && !slices.Equal(peer.MemberIDs, self.MemberIDs)
		return peer.reachability == answered && (!peer.IsVoter || !peer.HasLeader) && !hasLaterMembership
	}
	return slices.ContainsFunc(view, isAbsentVoter) && slices.ContainsFunc(view, isWaiting)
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
