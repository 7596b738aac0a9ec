package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func init() { rootCommands = append(rootCommands, newStatusCommand) }

// statusRetryTimeout outlasts a coordinator failover.
const statusRetryTimeout = 4 * time.Second

func newStatusCommand() *cobra.Command {
	var node nodeFlags
	var asJSON bool
	command := &cobra.Command{
		Use:     "status (--node URL | --config FILE)",
		Short:   "Show a node's progress, mirrors, workers and errors",
		Example: "  ledgersync status --node http://127.0.0.1:8000\n  ledgersync status --config ledgersync.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := fetchStatus(command.Context(), &node)
			if err != nil {
				return err
			}
			if !asJSON {
				return statustext.WriteStatus(command.OutOrStdout(), status)
			}
			return jsonreply.WriteIndented(command.OutOrStdout(), status)
		},
	}
	node.register(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print the status as JSON, like GET /v1/status")
	return command
}

// fetchStatus asks the query endpoint. With --config alone it first asks the
// coordinators, since this machine may run no store.
func fetchStatus(ctx context.Context, node *nodeFlags) (*protocol.Status, error) {
	settings, err := node.readConfiguration()
	if err != nil {
		return nil, err
	}
	var leaderError error
	if node.url == "" && len(settings.CoordinatorAddresses) > 0 {
		var status *protocol.Status
		if status, leaderError = fetchLeaderStatus(ctx, settings.Membership); leaderError == nil {
			return status, nil
		}
	}
	client, err := node.newClient()
	if err != nil {
		return nil, errors.Join(leaderError, err)
	}
	defer client.Close()
	client.RetryTimeout, client.StallTimeout = statusRetryTimeout, 2*statusRetryTimeout
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, errors.Join(leaderError, err)
	}
	return status, nil
}

func fetchLeaderStatus(ctx context.Context, membership config.Membership) (*protocol.Status, error) {
	credentials, err := membership.Resolve()
	if err != nil {
		return nil, err
	}
	leader := transport.NewLeaderClient(credentials, membership.CoordinatorAddresses)
	defer leader.Close()
	ctx, cancel := context.WithTimeout(ctx, statusRetryTimeout)
	defer cancel()
	return transport.CallLeader[protocol.Empty, protocol.Status](ctx, leader, protocol.GetStatusProcedure, &protocol.Empty{})
}
