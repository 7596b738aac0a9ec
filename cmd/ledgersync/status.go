package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// statusRetryTimeout outlasts a coordinator failover.
const statusRetryTimeout = 16 * protocol.HeartbeatInterval

type statusFlags struct {
	node              nodeFlags
	asJSON, isWaiting bool
	timeout           time.Duration
}

func newStatusCommand() *cobra.Command {
	var flags statusFlags
	command := &cobra.Command{
		Use:   "status (--node URL | --config FILE)",
		Short: "Show a node's progress, mirrors, workers and errors",
		Long: `Status shows a node's progress, mirrors, workers and errors. With --wait it first waits
until the node is synced and every segment has all its replicas, also while the node
is down or starting.

Exit codes: 0 success, 1 failure or timeout, 2 usage, 3 the node halted (with --wait).`,
		Example: "  ledgersync status --node http://127.0.0.1:8000\n  ledgersync status --config ledgersync.toml --wait --timeout 8h",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runStatus(command, &flags) },
	}
	flags.node.register(command)
	command.Flags().BoolVar(&flags.asJSON, "json", false, "print the status as JSON, like GET /v1/status")
	command.Flags().BoolVar(&flags.isWaiting, "wait", false, "wait until the node is synced and every segment has all its replicas, or the node halts")
	command.Flags().DurationVar(&flags.timeout, "timeout", 0, "`duration` after which --wait fails, such as 90s or 8h (default: none)")
	return command
}

// limitWait returns the context of command, which ends after timeout if --timeout is set. isWaiting is the value of --wait.
func limitWait(command *cobra.Command, isWaiting bool, timeout time.Duration) (context.Context, context.CancelFunc, error) {
	if !command.Flag("timeout").Changed {
		return command.Context(), func() {}, nil
	}
	if !isWaiting || timeout <= 0 {
		return nil, nil, newUsageError("--timeout is %v, expected a positive duration together with --wait", timeout)
	}
	ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("timeout after %v", timeout))
	return ctx, cancel, nil
}

func runStatus(command *cobra.Command, flags *statusFlags) error {
	ctx, cancel, err := limitWait(command, flags.isWaiting, flags.timeout)
	if err != nil {
		return err
	}
	defer cancel()
	source, err := openStatusSource(&flags.node)
	if err != nil {
		return err
	}
	defer source.close()
	var status *protocol.Status
	if flags.isWaiting {
		source.retryTimeout = 0 // each poll is a retry
		status, err = statustext.WaitUntilSynced(ctx, source.fetchStatus, command.ErrOrStderr())
	} else {
		status, err = source.fetchStatus(ctx)
	}
	if errors.Is(err, statustext.ErrHalted) {
		err = &exitError{exitNoGoodCopy, err}
	}
	if status == nil {
		return err
	}
	return errors.Join(writeStatus(command.OutOrStdout(), status, flags.asJSON), err)
}

func writeStatus(output io.Writer, status *protocol.Status, asJSON bool) error {
	if !asJSON {
		return statustext.WriteStatus(output, status)
	}
	return jsonreply.WriteIndented(output, status)
}

// statusSource asks the query endpoint. With --config alone it first asks the
// coordinators, since this machine may run no store. Either leader or node may be nil.
type statusSource struct {
	leader       *transport.LeaderClient
	node         *nodeFlags
	retryTimeout time.Duration
}

func openStatusSource(flags *nodeFlags) (source statusSource, err error) {
	settings, err := flags.readConfiguration()
	if err != nil {
		return source, err
	}
	var leaderError error
	if flags.url == "" && len(settings.CoordinatorAddresses) > 0 {
		credentials, err := settings.Resolve()
		if leaderError = err; err == nil {
			source.leader = transport.NewLeaderClient(credentials, settings.CoordinatorAddresses)
		}
	}
	if client, err := flags.newClient(); err == nil {
		client.Close()
		source.node, source.retryTimeout = flags, statusRetryTimeout
	} else if source.leader == nil {
		return source, errors.Join(leaderError, err)
	}
	return source, nil
}

func (s statusSource) close() {
	if s.leader != nil {
		s.leader.Close()
	}
}

// fetchNodeStatus locates the node again for each request, since a sync command that starts later may take another port.
func (s statusSource) fetchNodeStatus(ctx context.Context) (*protocol.Status, error) {
	client, err := s.node.newClient()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	client.RetryTimeout, client.StallTimeout = s.retryTimeout, 2*statusRetryTimeout
	return client.GetStatus(ctx)
}

func (s statusSource) fetchStatus(ctx context.Context) (*protocol.Status, error) {
	var leaderError error
	if s.leader != nil {
		ctx, cancel := context.WithTimeout(ctx, statusRetryTimeout)
		defer cancel()
		status, err := transport.CallLeader[protocol.Empty, protocol.Status](ctx, s.leader, protocol.GetStatusProcedure, &protocol.Empty{})
		if leaderError = err; err == nil {
			return status, nil
		} else if s.node == nil {
			return nil, err
		}
	}
	status, err := s.fetchNodeStatus(ctx)
	if err != nil {
		return nil, errors.Join(leaderError, err)
	}
	return status, nil
}

// fetchAdminStatus is for the commands that change a node, which must work while it withholds its watermark.
func fetchAdminStatus(ctx context.Context, leader *transport.LeaderClient) (*protocol.AdminStatus, error) {
	return transport.CallLeader[protocol.Empty, protocol.AdminStatus](ctx, leader, protocol.GetAdminStatusProcedure, &protocol.Empty{})
}
