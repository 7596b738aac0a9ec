package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/wire/protocol"
)

func newMemberCommand() *cobra.Command {
	return newParentCommand("member", "Remove a lost store or coordinator from a cluster",
		newMemberRemoveCommand(),
	)
}

// removalTimeout bounds the removal of lost members, which includes a cold start.
const removalTimeout = 48 * protocol.FailureTimeout

func newStoreAddCommand() *cobra.Command {
	const confirmation = "The store is a member. Add its name to store_names too, so that it is known even if older disks are restored."
	return newAdminCommand(&cobra.Command{
		Use:   "add NAME",
		Short: "Make a store a member of a running cluster",
		Long: `Start the store with --name NAME, before or after this command. It then receives its share of the
segments. No process needs a restart. A drained store may be added again.

Add NAME to store_names too, right away. Otherwise it must be added again if every other member is restored
from a copy that was made before it joined.`,
		Example: "  ledgersync store add --config ledgersync.toml store-3",
	}, confirmation, func(name string) (protocol.AdminRequest, error) {
		return protocol.AdminRequest{AddStore: name}, config.CheckName("NAME", name)
	})
}

func newMemberRemoveCommand() *cobra.Command {
	var target clusterSelector
	var isLost, isUnsafe bool
	command := &cobra.Command{
		Use:   "remove --lost NAME...",
		Short: "Let a cluster start without a store or coordinator that is permanently gone",
		Long: `After a majority of its voters has restarted, a node waits for every member, since an absent one may
hold the newest watermark. Status names those. This command states that they will not return.
NAME is a store's name, or a coordinator's name or address.

Two or more members may hold a majority of the votes, so their removal also needs --unsafe. Make sure
that they are stopped: if they still run, their clients get a stale watermark.
Any removal needs --unsafe if too many running members have empty or restored disks.

If processes with other addresses and disks have taken the names of a majority, name those with --unsafe.
That states that the former processes are stopped, and removes no member.

The exit code is 0 once the node runs without them, and 4 if it still waits for another member.`,
		Example: "  ledgersync member remove --config ledgersync.toml --lost store-2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !isLost {
				return newUsageError("--lost is required, and states that %s is permanently gone; 'ledgersync store drain' removes a running store",
					arguments[0])
			}
			membership, credentials, err := target.resolve()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), removalTimeout)
			defer cancel()
			err = cluster.RemoveLostMembers(ctx, credentials, membership.CoordinatorAddresses, arguments, isUnsafe)
			if errors.Is(err, cluster.ErrRemovalPending) {
				return &exitError{code: exitNotDurable, err: err}
			} else if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The node runs without %s.\n", strings.Join(arguments, ", "))
			return err
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&isLost, "lost", false, "state that the member is permanently gone")
	command.Flags().BoolVar(&isUnsafe, "unsafe", false, "state that they are stopped, and remove them even if the newest record may be lost")
	return makeConfigurable(command)
}
