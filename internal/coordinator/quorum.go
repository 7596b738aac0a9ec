package coordinator

import (
	"context"
	"errors"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/wire/protocol"
)

// storeWriteTimeout outlasts a write that is slow enough to cost a store its vote.
const storeWriteTimeout = 4 * consensus.FailureTimeout

// watchMember follows the member's status until ctx ends.
func (s *server) watchMember(ctx context.Context) {
	var elected consensus.Status
	for {
		status, changed := s.member.GetStatus()
		isNewRaftTerm := status.Generation != elected.Generation || status.RaftTerm != elected.RaftTerm
		if isNewRaftTerm && status.RaftLeader != "" {
			s.metrics.elections.Inc()
			elected = status
		}
		s.applyMemberStatus(&status)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (s *server) applyMemberStatus(status *consensus.Status) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if status.HasQuorum {
		s.quorumLossTime = time.Time{}
	} else if s.quorumLossTime.IsZero() {
		s.quorumLossTime = time.Now()
	}
	if record := status.Record; record != nil && record.Leader.Name != "" && record.Leader.Name != s.options.Name {
		s.hasSeenOtherLeader = true
	}
	if s.leader != nil {
		s.leader.wakeStep.Notify()
	}
}

// checkQuorum returns a refusal that names the absent members, once the quorum has been lost for timers.FailoverDelay.
func (s *server) checkQuorum() error {
	s.stateMutex.Lock()
	lossTime := s.quorumLossTime
	s.stateMutex.Unlock()
	status, _ := s.member.GetStatus()
	if status.HasQuorum || lossTime.IsZero() || time.Since(lossTime) < timers.FailoverDelay {
		return nil
	}
	if halt := s.replica.GetContents().Summary.LastHalt; halt.Message != "" {
		return newRefusal("%s. Also, the sync was halted before: %s", status.Cause, halt.Message)
	}
	return newRefusal("%s", status.Cause)
}

func (s *server) awaitLeadership(ctx context.Context) error {
	_, elected := s.getLeader()
	select {
	case <-elected:
		return nil
	case <-ctx.Done():
	}
	if err := s.checkQuorum(); err != nil {
		return err
	}
	return errNotLeader
}

// callWithQuorum runs an operation on the record for as long as the link needs, but ends it with the cause if the quorum is lost.
func (l *leader) callWithQuorum(ctx context.Context, operation func(context.Context) (*protocol.Record, error)) (*protocol.Record, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		ticker := time.NewTicker(protocol.HeartbeatInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-l.ctx.Done():
				cancel(errNotLeader)
			case <-ticker.C:
				if err := l.checkQuorum(); err != nil {
					cancel(err)
				}
			}
		}
	}()
	record, err := operation(ctx)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return record, err
}

// awaitStoreWrite precedes the reply to each command. It returns a refusal unless a store saves the committed record in time.
func (s *server) awaitStoreWrite(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeWriteTimeout+s.member.GetLinkDelay())
	defer cancel()
	if err := s.member.AwaitStoreWrite(ctx); err != nil {
		return newRefusal("the change is not durable, and the loss of the coordinators' disks undoes it; start or repair a store, "+
			"and repeat the command: %v", err)
	}
	return nil
}

// removeLostMember serves protocol.RemoveLostProcedure.
func (s *server) removeLostMember(_ context.Context, request *protocol.RemoveLostRequest) (*protocol.RemoveLostReply, error) {
	reply := &protocol.RemoveLostReply{HasSuccessor: s.member.HasSuccessor(request.Name)}
	err := s.member.DeclareLost(request.Name, request.IsUnsafe)
	reply.HasQuorum = errors.Is(err, consensus.ErrHasQuorum)
	if err != nil && !reply.HasQuorum {
		return nil, newRefusal("%v", err)
	}
	if record := s.getRecord(); record != nil {
		reply.IsStore = record.FindStore(request.Name) != nil
	}
	return reply, nil
}
