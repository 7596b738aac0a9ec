package coordinator

import (
	"context"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// fence asks the stores which leadership they have persisted. A re-formed or replaced catalog
// and the old one can both have a leader, so the catalog alone cannot confirm a read.
type fence struct {
	*hub
	sequence uint64
	sessions map[*confirmSession]struct{}
	// answered uses the hub's mutex.
	answered *sync.Cond
	// confirmedMemberIDs holds the catalog's members before the last confirmation of runMemberConfirmations.
	confirmedMemberIDs []uint64
}

func newFence(h *hub) *fence {
	return &fence{hub: h, sessions: map[*confirmSession]struct{}{}, answered: sync.NewCond(&h.mutex)}
}

// awaitAnswers returns true once isConfirmed accepts the answers, by store name, that were
// given after the call started, and false when ctx ends. It requires the mutex, and releases it while it waits.
func (f *fence) awaitAnswers(ctx context.Context, isConfirmed func(map[string]protocol.Leadership) bool) bool {
	f.sequence++
	for session := range f.sessions {
		session.wake.Notify()
	}
	defer context.AfterFunc(ctx, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.answered.Broadcast()
	})()
	for sequence := f.sequence; ctx.Err() == nil; f.answered.Wait() {
		answers := map[string]protocol.Leadership{}
		for session := range f.sessions {
			if session.answer.Sequence >= sequence {
				answers[session.answer.Name] = session.answer.Persisted
			}
		}
		if isConfirmed(answers) {
			return true
		}
	}
	return false
}

type confirmSession struct {
	session
	fence  *fence
	answer protocol.ConfirmReport
}

func (f *fence) runSession(ctx context.Context, stream transport.Stream[protocol.ConfirmCommand, protocol.ConfirmReport]) error {
	current := &confirmSession{session: newSession(ctx, &protocol.Hello{}), fence: f}
	defer current.end(nil)
	f.mutex.Lock()
	f.sessions[current] = struct{}{}
	f.mutex.Unlock()
	return serveSession(f.hub, &current.session, stream, current)
}

func (s *confirmSession) applyReport(_ time.Time, report *protocol.ConfirmReport) {
	s.answer = *report
	s.fence.answered.Broadcast()
}

func (s *confirmSession) buildCommand() *protocol.ConfirmCommand {
	return &protocol.ConfirmCommand{Sequence: s.fence.sequence}
}

func (s *confirmSession) disconnect(time.Time, error) { delete(s.fence.sessions, s) }
