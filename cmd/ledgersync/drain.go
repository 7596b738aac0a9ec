package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

type drainFlags struct {
	target                                 clusterSelector
	cancels, discardsLastCopies, isWaiting bool
	timeout                                time.Duration
}

func newStoreDrainCommand() *cobra.Command {
	var flags drainFlags
	command := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Move the segments of stores to the others, and remove them from the cluster",
		Long: `A store that is not connected is removed at once. A drain is refused if the remaining connected stores
could not advance the watermark, or if a store that is not connected may hold the last copies of reported ledgers.
The configuration needs no change, and no process needs a restart.

Name all the stores in one command, so that no segment moves to a store that leaves later. After a refusal, the
earlier names keep draining. With --wait, the exit code is 0 once all of them may be stopped.

A drain needs a quorum. If the node waits for a store that is gone, use 'ledgersync member remove --lost'.`,
		Example: `  ledgersync store drain --config ledgersync.toml store-2
  ledgersync store drain --config ledgersync.toml --wait --timeout 2h store-6 store-7`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error { return runDrain(command, &flags, names) },
	}
	flags.target.addFlags(command)
	command.Flags().BoolVar(&flags.cancels, "cancel", false, "cancel the drain, or let a drained store join again")
	command.Flags().BoolVar(&flags.discardsLastCopies, "discard-last-copies", false,
		"remove a store that is not connected even if no other has its ledgers, which are then replayed")
	command.Flags().BoolVar(&flags.isWaiting, "wait", false, "wait until the stores have left the node and may be stopped")
	command.Flags().DurationVar(&flags.timeout, "timeout", 0, "`duration` after which --wait fails, while the drain goes on (default: none)")
	return makeConfigurable(command)
}

func runDrain(command *cobra.Command, flags *drainFlags, names []string) error {
	if slices.Contains(names, "") {
		return newUsageError("NAME is empty, expected a store that 'ledgersync status' lists")
	}
	if flags.cancels && flags.isWaiting {
		return newUsageError("--cancel and --wait are both set, expected at most one")
	}
	ctx, cancel, err := limitWait(command, flags.isWaiting, flags.timeout)
	if err != nil {
		return err
	}
	defer cancel()
	membership, credentials, err := flags.target.resolve()
	if err != nil {
		return err
	}
	leader := transport.NewLeaderClient(credentials, membership.CoordinatorAddresses)
	defer leader.Close()
	for _, name := range names {
		confirmation, err := requestDrain(ctx, leader, flags, name)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", name, confirmation); err != nil {
			return err
		}
	}
	if !flags.isWaiting {
		return nil
	}
	fetchStatus := func(ctx context.Context) (*protocol.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, statusRetryTimeout)
		defer cancel()
		reply, err := fetchAdminStatus(ctx, leader)
		if err != nil {
			return nil, err
		}
		return reply.Status, nil
	}
	if err := statustext.WaitUntilDrained(ctx, names, fetchStatus, command.ErrOrStderr()); err != nil {
		return err
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), "The drain is complete, and the stores may be stopped.")
	return err
}

// requestDrain starts or cancels the drain of the store name, and describes the result.
func requestDrain(ctx context.Context, leader *transport.LeaderClient, flags *drainFlags, name string) (confirmation string, _ error) {
	if flags.cancels {
		_, err := sendAdminRequest(ctx, leader, &protocol.AdminRequest{CancelDrain: name})
		return "The store is not drained.", err
	}
	reply, err := sendAdminRequest(ctx, leader, &protocol.AdminRequest{DrainStore: name, DiscardsLastCopies: flags.discardsLastCopies})
	switch {
	case err != nil:
		return "", err
	case reply.IsRemoved:
		return "The store is removed from the node.", nil
	case flags.isWaiting:
		return "The store is draining.", nil
	}
	return "The store is draining. Stop it once 'ledgersync status' no longer lists it.", nil
}
