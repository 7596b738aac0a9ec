package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// removalCallTimeout bounds the wait for one coordinator, which may itself be the lost member.
const removalCallTimeout = 5 * time.Second

// Removal describes the outcome of RemoveLostMember to an operator.
type Removal string

// Outcomes of RemoveLostMember.
const (
	RemovalCommitted Removal = "The store is removed from the node."
	RemovalDeclared  Removal = "The node starts without this member, once every other one is present or removed. " +
		"Repeat the command if a coordinator restarts before that."
	RemovalUnneeded Removal = "The node runs and waits for no member. It forgets an absent coordinator by itself."
)

// RemoveLostMember does what the command "member remove --lost" does. It asks every coordinator, since any may lead the cold start.
func RemoveLostMember(
	ctx context.Context, credentials *transport.Credentials, addresses []string, request protocol.RemoveLostRequest,
) (Removal, error) {
	reply, err := declareLost(ctx, credentials, addresses, request)
	switch {
	case err != nil:
		return "", err
	case !reply.HasQuorum:
		return RemovalDeclared, nil
	case !reply.IsStore:
		return RemovalUnneeded, nil
	}
	leader := transport.NewLeaderClient(credentials, addresses)
	defer leader.Close()
	status, err := transport.CallLeader[protocol.Empty, protocol.Status](ctx, leader, protocol.GetStatusProcedure, &protocol.Empty{})
	if err != nil {
		return "", err
	}
	for _, store := range status.Stores {
		if store.Name == request.Name && store.Connected {
			return "", fmt.Errorf("store %s is connected, so it is not lost; remove it with 'ledgersync store drain'", request.Name)
		}
	}
	// The copies of a lost store are gone already.
	return RemovalCommitted, administer(ctx, leader, &protocol.AdminRequest{DrainStore: request.Name, DiscardsLastCopies: true})
}

// declareLost returns the reply of a coordinator with a quorum, or else any refusal, or else any reply.
func declareLost(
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
	if accepted != nil && accepted.HasQuorum {
		return accepted, nil
	}
	if refusal, isRefused := errors.AsType[*transport.RefusedError](errors.Join(errs...)); isRefused {
		return nil, refusal
	}
	if accepted == nil {
		return nil, fmt.Errorf("no coordinator among %v answers; start one: %w", addresses, errs[0])
	}
	return accepted, nil
}

func administer(ctx context.Context, leader *transport.LeaderClient, request *protocol.AdminRequest) error {
	_, err := transport.CallLeader[protocol.AdminRequest, protocol.AdminReply](ctx, leader, protocol.AdministerProcedure, request)
	return err
}

// AddStore does what the command "store add" does.
func (c *Cluster) AddStore(ctx context.Context, name string) error {
	return administer(ctx, c.leader, &protocol.AdminRequest{AddStore: name})
}

// DrainStore does what the command "store drain" does.
func (c *Cluster) DrainStore(ctx context.Context, name string) error {
	return administer(ctx, c.leader, &protocol.AdminRequest{DrainStore: name})
}

// RemoveLostMember does what the command "member remove --lost" does.
func (c *Cluster) RemoveLostMember(ctx context.Context, name string, isUnsafe bool) error {
	_, err := RemoveLostMember(ctx, c.credentials, c.coordinatorAddresses, protocol.RemoveLostRequest{Name: name, IsUnsafe: isUnsafe})
	return err
}

// RemoveRetiredCoordinators lets the node start without the coordinators that an earlier run had and this one lacks.
// That is safe: they cannot run while the directory is locked, and ReadRecord has found no newer record on their disks.
// It returns once the node has a quorum, or ctx ends.
func (c *Cluster) RemoveRetiredCoordinators(ctx context.Context) {
	for len(c.directory.retiredCoordinators) > 0 && wait.Sleep(ctx, maxPollInterval) {
		for _, name := range c.directory.retiredCoordinators {
			reply, err := declareLost(ctx, c.credentials, c.coordinatorAddresses, protocol.RemoveLostRequest{Name: name, IsUnsafe: true})
			if err != nil {
				slog.Debug("a coordinator of an earlier run is not removed yet", "name", name, "error", err)
			} else if reply.HasQuorum {
				return
			}
		}
	}
}
