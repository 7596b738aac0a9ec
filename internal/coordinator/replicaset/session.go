package replicaset

import (
	"context"
	"time"

	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/survival"
	"ledgersync/internal/replication"
)

// Session is the connection of one member.
type Session struct {
	session.Session
	replicas *Set
	hello    *replication.Hello
	peer     *replication.Peer
}

// NewSession returns a session that connect can add. It reads no state of s.
func (s *Set) NewSession(ctx context.Context, hello *replication.Hello) *Session {
	return &Session{Session: session.New(ctx, &hello.Hello), replicas: s, hello: hello}
}

// Connect replaces the session of the same role and name by current.
func (s *Set) Connect(now time.Time, current *Session, report *replication.Report) {
	hello := current.hello
	if previous := current.getSessions()[hello.Name]; previous != nil {
		previous.End(session.ErrReplaced)
	}
	current.peer = s.Source.NewPeer(report, hello.IsCoordinator)
	current.getSessions()[hello.Name] = current
	s.ChangeTime = now
	s.RecordZone(survival.Member{IsStore: !hello.IsCoordinator, Name: hello.Name, Zone: hello.Zone})
	if hello.IsCoordinator {
		s.CoordinatorNames[hello.Address] = hello.Name
	}
	s.selectReceivers()
}

// RecordZone keeps the zone of member for the time of its absence.
func (s *Set) RecordZone(member survival.Member) {
	if member.Zone != s.Zones[member.GetLabel()] {
		s.Zones[member.GetLabel()] = member.Zone
	}
}

// getSessions returns the sessions of the same role.
func (s *Session) getSessions() map[string]*Session {
	if s.hello.IsCoordinator {
		return s.replicas.coordinators
	}
	return s.replicas.stores
}

// ApplyReport records the next report of the process.
func (s *Session) ApplyReport(_ time.Time, report *replication.Report) {
	previousFailure := s.peer.GetFailure()
	if !s.peer.ApplyReport(report) {
		return
	}
	if s.peer.GetFailure() != previousFailure {
		s.replicas.selectReceivers()
	}
	if s.hello.IsCoordinator {
		s.replicas.UpdateFailure(s.hello.Name, s.peer.GetFailure())
	}
	s.Wake.Notify()
}

// BuildCommand returns the next command, with everything that is queued.
func (s *Session) BuildCommand() *replication.Command { return s.peer.BuildCommand(time.Now()) }

// Disconnect removes the session from its set, unless another has replaced it. The cause is nil if the leadership has ended.
func (s *Session) Disconnect(now time.Time, _ error) {
	if sessions := s.getSessions(); sessions[s.hello.Name] == s {
		delete(sessions, s.hello.Name)
		s.replicas.ChangeTime = now
		s.replicas.selectReceivers()
		if s.hello.IsCoordinator {
			s.replicas.UpdateFailure(s.hello.Name, "") // Its absence is the error now.
		}
	}
}
