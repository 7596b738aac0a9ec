package catalog

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestPauseDoesNotExpireAConditionTimer(t *testing.T) {
	paused := conditionTimer{sampleTime: time.Now().Add(-time.Hour)}
	if paused.hasHeldFor(true, deadlockTimeout) {
		t.Error("one sample after a pause counts as the whole timeout")
	}
	if !paused.hasHeldFor(true, maxSampleGap) {
		t.Errorf("elapsed: expected at least %v, actual %v", maxSampleGap, paused.elapsed)
	}
	if paused.hasHeldFor(false, 0) || paused.elapsed != 0 {
		t.Errorf("elapsed after a false sample: expected 0, actual %v", paused.elapsed)
	}
}

// newStoppedMember returns the first of three members. It has no server, and does not probe its peers.
func newStoppedMember(t *testing.T) *member {
	options := newTestCluster(t, 3).options[0]
	m := &member{options: options, address: options.ListenAddress, directory: directory(options.Directory), peers: newPeerMonitor(options.Credentials, options.Peers[1:])}
	requireNoError(t, m.directory.prepare(options.Credentials))
	return m
}

// The member has re-formed the catalog alone. It cannot reach the leader of another catalog, only a follower.
func TestSupersededMemberRejoins(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mode           startMode
		isFollowerWarm bool
		expected       error
	}{
		"recovered catalog":         {modeReform, true, errMustRejoin},
		"unrecovered catalog":       {modeReform, false, nil},
		"re-formed by the operator": {modeReformByOperator, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newStoppedMember(t)
			m.peers.view[0].reachability = silent
			follower := &m.peers.view[1]
			follower.reachability = answered
			follower.status = status{Name: follower.Name, AppliedIndex: 9, IsVoter: true, HasLeader: true, IsWarm: test.isFollowerWarm, VoterCount: 2, MemberIDs: []uint64{1, 2}}
			s, err := m.createCatalog(test.mode)
			requireNoError(t, err)
			m.server.Store(s)
			timeout := testTimeout
			if test.expected == nil {
				timeout = deadlockTimeout + 2*electionTimeout
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if actual := m.superviseServer(ctx, s); !errors.Is(actual, test.expected) {
				t.Errorf("expected %v, actual %v", test.expected, actual)
			}
			requireNoError(t, s.stop())
		})
	}
}
