package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func newMirrorCommand() *cobra.Command {
	return newParentCommand("mirror", "Add or remove a mirror of a running cluster",
		newMirrorAddCommand(),
		newMirrorRemoveCommand(),
	)
}

// adminTimeout bounds the wait for a leading coordinator.
const adminTimeout = 8 * protocol.FailureTimeout

func newMirrorAddCommand() *cobra.Command {
	command := newAdminCommand(&cobra.Command{
		Use:   "add URL",
		Short: "Add a mirror, or change its caps",
		Long: `A mirror that does not answer or holds another chain is refused. A path must exist on
every machine that runs a worker. It may hold a single file of the archive.`,
		Example: `  ledgersync mirror add --config ledgersync.toml 'https://archive.example#max_concurrency=8&max_mbit_s=500'
  ledgersync mirror add --data node ./recovered-files`,
	}, "The mirror is in use.", func(argument string) (protocol.AdminRequest, error) {
		mirror, err := config.ParseMirror(argument)
		if err == nil {
			err = config.CheckMirrorDirectory(mirror)
		}
		return protocol.AdminRequest{SetMirror: &mirror}, err
	})
	command.Flags().Bool("no-check", false, "add the mirror without probing it from this machine")
	return command
}

func newMirrorRemoveCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "remove URL",
		Short:   "Remove a mirror",
		Example: "  ledgersync mirror remove --config ledgersync.toml https://archive.example",
	}, "The mirror is removed.", func(argument string) (protocol.AdminRequest, error) {
		mirror, err := config.ParseMirror(argument)
		return protocol.AdminRequest{RemoveMirror: mirror.URL}, err
	})
}

// newAdminCommand completes a command that turns its arguments, joined by spaces, into a request to the leading coordinator.
func newAdminCommand(command *cobra.Command, confirmation string, parseRequest func(string) (protocol.AdminRequest, error)) *cobra.Command {
	var target clusterSelector
	target.addFlags(command)
	if command.Args == nil {
		command.Args = cobra.ExactArgs(1)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, err := parseRequest(strings.Join(arguments, " "))
		if err != nil {
			return newUsageError("%w", err)
		}
		membership, credentials, err := target.resolve()
		if err != nil {
			return err
		}
		if err := target.checkAddedStore(request.AddStore); err != nil {
			return err
		}
		leader := transport.NewLeaderClient(credentials, membership.CoordinatorAddresses)
		defer leader.Close()
		if request.SetMirror != nil {
			if err := checkAddedMirror(command, leader, &request); err != nil {
				return err
			}
		}
		if err := checkAddedNetworks(command, leader, &request); err != nil {
			return err
		}
		if err := confirmAdminRequest(command, leader, &request); err != nil {
			return err
		}
		if _, err := sendAdminRequest(command.Context(), leader, &request); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), confirmation)
		return err
	}
	return makeConfigurable(command)
}

func sendAdminRequest(ctx context.Context, leader *transport.LeaderClient, request *protocol.AdminRequest) (*protocol.AdminReply, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return transport.CallLeader[protocol.AdminRequest, protocol.AdminReply](ctx, leader, protocol.AdministerProcedure, request)
}
