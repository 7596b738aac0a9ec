package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	// removalCallTimeout bounds the wait for one coordinator, which may itself be the lost member.
	removalCallTimeout = 4 * protocol.FailureTimeout
	// coldStartTimeout bounds the wait for the cold start that a removal permits.
	coldStartTimeout = 8 * protocol.FailureTimeout
)

// ErrRemovalPending reports that the node still has no quorum. Until it has, only the coordinators' memory holds the removal.
var ErrRemovalPending = errors.New("the removal is not durable yet, and a restart of a coordinator undoes it")

// RemoveLostMembers does what the command "member remove --lost" does. It returns nil only once the node has a quorum, and no store
// with one of names. The running node forgets an absent coordinator by itself.
func RemoveLostMembers(ctx context.Context, credentials *transport.Credentials, addresses, names []string, isUnsafe bool) error {
	// The coordinators would keep the first declaration, and act on it after they have refused the second.
	if len(names) > 1 && !isUnsafe {
		return fmt.Errorf("%d members may have a majority of the votes. If they still run, they report another watermark than the others. "+
			"Make sure that they are stopped, and repeat the command with --unsafe", len(names))
	}
	var removedNames []string
	for _, name := range names {
		reply, err := DeclareLost(ctx, credentials, addresses, protocol.RemoveLostRequest{Name: name, IsUnsafe: isUnsafe})
		if err != nil {
			return err
		}
		_, isCoordinator := parseProcessName(RoleCoordinator, name)
		if reply.HasQuorum && !reply.IsStore && !isCoordinator && !slices.Contains(addresses, name) {
			return fmt.Errorf("%.100q is no member, expected the name of a store, or the name or address of a coordinator", name)
		}
		if reply.HasQuorum || !reply.HasSuccessor {
			removedNames = append(removedNames, name)
		}
	}
	leader := transport.NewLeaderClient(credentials, addresses)
	defer leader.Close()
	return completeRemoval(ctx, leader, removedNames)
}

// completeRemoval waits for a quorum, and removes the stores with one of names that no cold start has removed.
func completeRemoval(ctx context.Context, leader *transport.LeaderClient, names []string) error {
	members, err := waitForMembers(ctx, leader)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRemovalPending, err)
	}
	for _, coordinator := range members.Coordinators {
		if coordinator.Connected && slices.Contains(names, coordinator.Name) {
			return fmt.Errorf("%s is connected, so it is not lost; stop it to remove it", coordinator.Name)
		}
	}
	for _, store := range members.Stores {
		if store.Waiting || !slices.Contains(names, store.Name) {
			continue
		}
		if store.Connected {
			return fmt.Errorf("store %s is connected, so it is not lost; remove it with 'ledgersync store drain'", store.Name)
		}
		// The copies of a lost store are gone already.
		reply, err := administer(ctx, leader, &protocol.AdminRequest{DrainStore: store.Name, DiscardsLastCopies: true})
		if err != nil {
			return err
		}
		if !reply.IsRemoved {
			return fmt.Errorf("store %s has just connected, and is draining; 'ledgersync store drain --cancel' keeps it", store.Name)
		}
	}
	return nil
}

// waitForMembers returns the first list within coldStartTimeout, or else the last cause for which it was withheld.
func waitForMembers(ctx context.Context, leader *transport.LeaderClient) (members *protocol.MemberList, cause error) {
	ctx, cancel := context.WithTimeout(ctx, coldStartTimeout)
	defer cancel()
	wait.Retry(ctx, wait.Constant(maxPollInterval), func() bool {
		var err error
		members, err = transport.CallLeader[protocol.Empty, protocol.MemberList](ctx, leader, protocol.ListMembersProcedure, &protocol.Empty{})
		isCutShort := err != nil && ctx.Err() != nil
		if !isCutShort || cause == nil {
			cause = err
		}
		return err == nil
	})
	return members, cause
}

// DeclareLost tells every coordinator, since any may lead the cold start, that a member is lost.
// It returns the reply of a coordinator with a quorum, or else any reply, or else any refusal.
func DeclareLost(
	ctx context.Context, credentials *transport.Credentials, addresses []string, request protocol.RemoveLostRequest,
) (*protocol.RemoveLostReply, error) {
	ctx, cancel := context.WithTimeout(ctx, removalCallTimeout)
	defer cancel()
	client := transport.NewCallClient(credentials)
	defer client.CloseIdleConnections()
	replies := make([]*protocol.RemoveLostReply, len(addresses))
	errs := make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			replies[index], errs[index] = transport.Call[protocol.RemoveLostRequest, protocol.RemoveLostReply](
				ctx, client, address, protocol.RemoveLostProcedure, &request)
		})
	}
	group.Wait()
	var accepted *protocol.RemoveLostReply
	for _, reply := range replies {
		if reply != nil && (accepted == nil || reply.HasQuorum) {
			accepted = reply
		}
	}
	// One coordinator suffices for the cold start, after which another refuses a request that arrives late.
	if accepted != nil {
		return accepted, nil
	}
	if refusal, isRefused := errors.AsType[*transport.RefusedError](errors.Join(errs...)); isRefused {
		return nil, refusal
	}
	return nil, fmt.Errorf("no coordinator among %v answers; start one: %w", addresses, errs[0])
}

func administer(ctx context.Context, leader *transport.LeaderClient, request *protocol.AdminRequest) (*protocol.AdminReply, error) {
	return transport.CallLeader[protocol.AdminRequest, protocol.AdminReply](ctx, leader, protocol.AdministerProcedure, request)
}

// AddStore does what the command "store add" does.
func (c *Cluster) AddStore(ctx context.Context, name string) error {
	_, err := administer(ctx, c.leader, &protocol.AdminRequest{AddStore: name})
	return err
}

// DrainStore does what the command "store drain" does.
func (c *Cluster) DrainStore(ctx context.Context, name string) error {
	_, err := administer(ctx, c.leader, &protocol.AdminRequest{DrainStore: name})
	return err
}

// RemoveLostMember lets a cold start proceed without the named member. It does not wait for that start.
func (c *Cluster) RemoveLostMember(ctx context.Context, name string, isUnsafe bool) error {
	_, err := DeclareLost(ctx, c.credentials, c.coordinatorAddresses, protocol.RemoveLostRequest{Name: name, IsUnsafe: isUnsafe})
	return err
}

// RemoveRetiredCoordinators lets the node start without the coordinators that an earlier run had and this one lacks.
// That is safe: they cannot run while the directory is locked, and ReadRecord has found no newer record on their disks.
// It returns once the node has a quorum, or ctx ends.
func (c *Cluster) RemoveRetiredCoordinators(ctx context.Context) {
	for len(c.directory.retiredCoordinators) > 0 && wait.Sleep(ctx, maxPollInterval) {
		for _, name := range c.directory.retiredCoordinators {
			reply, err := DeclareLost(ctx, c.credentials, c.coordinatorAddresses, protocol.RemoveLostRequest{Name: name, IsUnsafe: true})
			if err != nil {
				slog.Debug("a coordinator of an earlier run is not removed yet", "name", name, "error", err)
			} else if reply.HasQuorum {
				return
			}
		}
	}
}
